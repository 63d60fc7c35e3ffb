#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/scope/defer.hpp>
#include <cerrno>
#include <system_error>
#include <utility>

#include "base/openssl_guard.h"
#include "io/socket.h"

namespace tidepool {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMaxEncryptedRecordSize = kRecordSize + SSL3_RT_MAX_ENCRYPTED_OVERHEAD;
// Without a pooled buffer, this is all the data that a blocked session holds.
constexpr size_t kUnpooledRecordSize = 8 << 10;
// Consecutive parts share a record if they fit in this size.
constexpr size_t kGatherSize = 4096;
constexpr size_t kCipherBlockSize = 16;
// A fatal protocol_version alert. OpenSSL sends no alert to a client that does not use TLS.
constexpr std::string_view kProtocolAlert("\x15\x03\x03\x00\x02\x02\x46", 7);

// The alerts by which a peer refuses this side's certificate or TLS parameters. In TLS 1.3, a
// client receives them after its handshake has ended.
constexpr std::array kRefusalAlerts = {SSL_AD_HANDSHAKE_FAILURE,
                                       SSL_AD_BAD_CERTIFICATE,
                                       SSL_AD_UNSUPPORTED_CERTIFICATE,
                                       SSL_AD_CERTIFICATE_REVOKED,
                                       SSL_AD_CERTIFICATE_EXPIRED,
                                       SSL_AD_CERTIFICATE_UNKNOWN,
                                       SSL_AD_UNKNOWN_CA,
                                       SSL_AD_ACCESS_DENIED,
                                       SSL_AD_DECRYPT_ERROR,
                                       SSL_AD_INSUFFICIENT_SECURITY,
                                       SSL_AD_UNRECOGNIZED_NAME,
                                       SSL_AD_CERTIFICATE_REQUIRED};
// Neither a damaged record nor the peer's internal error is a refusal of the handshake.
constexpr std::array kTransientHandshakeReasons = {SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC,
                                                   SSL_R_SSLV3_ALERT_BAD_RECORD_MAC,
                                                   SSL_R_TLSV1_ALERT_INTERNAL_ERROR};

// Removes the plaintext of one record from `parts`. Small parts are copied into `scratch`.
ByteView TakeRecordBytes(std::span<ByteView>& parts, size_t max_size, MutableByteView scratch) {
  size_t gathered_size = 0;
  while (!parts.empty() && parts.front().size() <= scratch.size() - gathered_size) {
    std::ranges::copy(parts.front(), scratch.data() + gathered_size);
    gathered_size += parts.front().size();
    parts = parts.subspan(1);
  }
  if (gathered_size > 0 || parts.empty()) return scratch.first(gathered_size);
  ByteView& part = parts.front();
  const ByteView bytes = part.first(std::min(part.size(), max_size));
  part = part.subspan(bytes.size());
  if (part.empty()) parts = parts.subspan(1);
  return bytes;
}

std::string_view GetText(const ASN1_STRING* data) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(data)),
          static_cast<size_t>(ASN1_STRING_length(data))};
}

// Returns the first DNS, URI or email alternative name, or else the whole subject.
std::string ReadAlternativeName(const X509& certificate) {
  auto* names = static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr));
  char* subject = X509_NAME_oneline(X509_get_subject_name(&certificate), nullptr, 0);
  const boost::scope::defer_guard cleanup([&] {
    GENERAL_NAMES_free(names);
    OPENSSL_free(subject);
  });
  for (int index = 0; index < sk_GENERAL_NAME_num(names); ++index) {
    int type = 0;
    const void* value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names, index), &type);
    if (type != GEN_DNS && type != GEN_URI && type != GEN_EMAIL) continue;
    const std::string_view name = GetText(static_cast<const ASN1_STRING*>(value));
    if (!name.empty()) return std::string(name);
  }
  return subject == nullptr ? "" : subject;
}

void ReadSubject(const X509& certificate, PeerIdentity& peer) {
  const OpenSslGuard guard;
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  for (int index = 0; index < X509_NAME_entry_count(subject); ++index) {
    const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, index);
    const std::string_view value = GetText(X509_NAME_ENTRY_get_data(entry));
    const int field = OBJ_obj2nid(X509_NAME_ENTRY_get_object(entry));
    if (field == NID_commonName) peer.name = value;
    if (const auto role = ParseRole(value); role && field == NID_organizationalUnitName) {
      peer.roles.Add(*role);
    }
  }
  // An empty name would own nothing, and equal every other empty name.
  if (peer.name.empty()) peer.name = ReadAlternativeName(certificate);
}

// Returns the SSL_ERROR_* code of `operation(ssl, arguments...)`.
int RunSslOperation(auto operation, SSL* ssl, auto... arguments) {
  const OpenSslGuard guard;
  ERR_clear_error();
  return SSL_get_error(ssl, operation(ssl, arguments...));
}

}  // namespace

TlsContext::TlsContext(bool checks_host_name, uint64_t max_bytes_per_key)
    : context_(CallOpenSsl(SSL_CTX_new, TLS_method()),
               [](SSL_CTX* context) { CallOpenSsl(SSL_CTX_free, context); }),
      checks_host_name_(checks_host_name),
      max_bytes_per_key_(max_bytes_per_key) {
  const OpenSslGuard guard;
  SSL_CTX_set_min_proto_version(get(), TLS1_2_VERSION);
  SSL_CTX_set_ciphersuites(get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  // Every protocol above TLS delimits its messages, so a missing close_notify hides no truncation.
  SSL_CTX_set_options(get(), SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(get(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(get(), 0);
}

std::string TakeTlsErrorReason() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown TLS error";
}

const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->pending_records_.append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) {
      TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(bio));
      const ssize_t size =
          session.ReceiveRecords(std::as_writable_bytes(std::span(data, capacity)));
      if (size > 0) session.partial_record_size_ += size;
      BIO_clear_retry_flags(bio);
      if (size < 0 && errno == EAGAIN) BIO_set_retry_read(bio);
      if (size == 0) BIO_set_flags(bio, BIO_FLAGS_IN_EOF);
      return static_cast<int>(size);
    });
    BIO_meth_set_ctrl(method, [](BIO* bio, int command, long, void*) {
      const bool is_end = command == BIO_CTRL_EOF && BIO_test_flags(bio, BIO_FLAGS_IN_EOF) != 0;
      return is_end || command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  return kMethod;
}

TlsSession::TlsSession(const TlsContext& context, Socket& socket, RecordBufferPool& buffers,
                       bool is_server, const Address& peer_address)
    : socket_(socket),
      buffers_(&buffers),
      max_bytes_per_key_(context.max_bytes_per_key()),
      ssl_(CallOpenSsl(SSL_new, context.get()), [](SSL* ssl) { CallOpenSsl(SSL_free, ssl); }) {
  const OpenSslGuard guard;
  BIO* bio = BIO_new(GetBioMethod());
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (is_server) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  if (const auto server = ParseHostPort(peer_address); server && context.checks_host_name()) {
    const char* host = server->host.c_str();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host) == 1) return;
    SSL_set1_host(ssl_.get(), host);
    SSL_set_tlsext_host_name(ssl_.get(), host);
  }
}

Task<Status> TlsSession::Handshake(PeerIdentity& peer) {
  while (true) {
    const int ssl_error = RunSslOperation(SSL_do_handshake, ssl_.get());
    Status status;
    if (ssl_error != SSL_ERROR_NONE && ssl_error != SSL_ERROR_WANT_READ) {
      status = MakeTlsError(ssl_error);
      if (ssl_error == SSL_ERROR_SSL && SSL_is_server(ssl_.get()) == 1 && pending_records_.empty())
        pending_records_ = kProtocolAlert;
    }
    // After a failure, the records hold the alert that tells the peer the reason.
    const std::string records = std::exchange(pending_records_, {});
    const Status flushed = co_await SendRecords(records);
    if (!status) co_return status;
    if (!flushed) co_return flushed;
    if (ssl_error == SSL_ERROR_NONE) break;
    // Sending may have suspended, so the socket is read again before a wait.
    if (records.empty()) co_await socket_.WaitReadable();
  }
  peer.roles = {};
  if (const X509* certificate = SSL_get0_peer_certificate(ssl_.get())) {
    ReadSubject(*certificate, peer);
  }
  is_established_ = true;
  ReleaseBuffers();
  co_return Status{};
}

Task<Result<size_t>> TlsSession::ReadSome(MutableByteView buffer, size_t expected_size) {
  size_t total_size = 0;
  while (read_status_) {
    const int ssl_error = DecryptRecords(buffer, total_size);
    if (ssl_error == SSL_ERROR_NONE || ssl_error == SSL_ERROR_ZERO_RETURN) break;
    if (ssl_error != SSL_ERROR_WANT_READ) read_status_ = MakeTlsError(ssl_error);
    if (!read_status_ || total_size > 0) break;
    if (expected_size == 1) ReleaseBuffers();
    // Records are longer than their plaintext, so at least this many bytes are still to come.
    co_await socket_.WaitReadable(expected_size -
                                  std::min(partial_record_size_, expected_size - 1));
  }
  if (total_size == 0 && !read_status_) co_return std::unexpected(read_status_.error());
  co_return total_size;
}

// One guard covers all records, because its atomic operations would wait for each record's stores.
int TlsSession::DecryptRecords(MutableByteView buffer, size_t& total_size) {
  const OpenSslGuard guard;
  ERR_clear_error();
  while (total_size < buffer.size()) {
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), &buffer[total_size], buffer.size() - total_size, &size) != 1) {
      return SSL_get_error(ssl_.get(), 0);
    }
    total_size += size;
    partial_record_size_ = 0;
    // A short record ends a part, and the caller may have another destination for the next.
    if (size < kGatherSize) break;
    expects_unencrypted_bytes_ = false;
  }
  return SSL_ERROR_NONE;
}

Task<Result<size_t>> TlsSession::ReadUnencrypted(MutableByteView buffer) {
  expects_unencrypted_bytes_ = true;
  if (unread_records_.empty()) co_return co_await socket_.ReadSome(buffer, buffer.size());
  co_return ReceiveRecords(buffer);
}

// OpenSSL's own read-ahead moves all buffered records to the front of its buffer after each record.
ssize_t TlsSession::ReceiveRecords(MutableByteView output) {
  if (unread_records_.empty()) {
    RecordBufferPool::Lease buffer = is_established_ ? buffers_->TryAcquire() : nullptr;
    if (!buffer) return socket_.TryRead(output);
    ssize_t size = 0;
    // Reading ahead into an unencrypted payload would copy it twice.
    const size_t max_size =
        expects_unencrypted_bytes_ ? kGatherSize : RecordBufferPool::kBufferSize;
    buffer->resize_and_overwrite(max_size, [&](char* data, size_t capacity) {
      size = socket_.TryRead(std::as_writable_bytes(std::span(data, capacity)));
      return std::max<ssize_t>(size, 0);
    });
    if (size <= 0) return size;
    unread_records_ = AsBytes(*buffer);
    received_records_ = std::move(buffer);
  }
  const ByteView bytes = unread_records_.first(std::min(output.size(), unread_records_.size()));
  std::ranges::copy(bytes, output.data());
  unread_records_ = unread_records_.subspan(bytes.size());
  if (unread_records_.empty()) {
    received_records_.reset();
    std::string().swap(detached_records_);
  }
  return std::ssize(bytes);
}

void TlsSession::Detach() {
  if (!received_records_) return;
  detached_records_ = AsString(unread_records_);
  unread_records_ = AsBytes(detached_records_);
  received_records_.reset();
}

Task<Status> TlsSession::WriteParts(std::span<const ByteView> parts, int flags) {
  boost::container::small_vector<ByteView, 12> part_list(parts.begin(), parts.end());
  Status status;
  for (std::span rest(part_list.data(), part_list.size()); status && !rest.empty();) {
    const RecordBufferPool::Lease buffer = buffers_->TryAcquire();
    std::string single_record;
    std::string& batch = buffer ? *buffer : single_record;
    status = EncryptBatch(rest, buffer ? kRecordSize : kUnpooledRecordSize, batch);
    if (rest.empty() || !buffer) ReleaseBuffers();
    if (status) status = co_await SendRecords(batch, flags);
  }
  co_return status;
}

Status TlsSession::EncryptBatch(std::span<ByteView>& parts, size_t record_size,
                                std::string& batch) {
  const OpenSslGuard guard;
  // Reads can leave records behind, such as the response to a key update.
  batch += std::exchange(pending_records_, {});
  pending_records_.swap(batch);
  const boost::scope::defer_guard on_exit([&] { pending_records_.swap(batch); });
  std::array<std::byte, kGatherSize> scratch;
  ERR_clear_error();
  do {
    const ByteView bytes = TakeRecordBytes(parts, record_size, scratch);
    if (Status status = ReserveKeyUsage(bytes.size()); !status) return status;
    size_t size = 0;
    if (!bytes.empty() && SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &size) != 1) {
      return MakeTlsError(SSL_get_error(ssl_.get(), 0));
    }
  } while (!parts.empty() &&
           pending_records_.size() + kMaxEncryptedRecordSize <= pending_records_.capacity());
  return {};
}

// An idle connection then holds no record buffers. SSL_MODE_RELEASE_BUFFERS would allocate and free
// one for each record. It has no effect while a record is partly read.
void TlsSession::ReleaseBuffers() { CallOpenSsl(SSL_free_buffers, ssl_.get()); }

Status TlsSession::ReserveKeyUsage(size_t size) {
  if (size == 0) return {};
  // A record encrypts its content type, the padding of its last block and one block for its tag.
  const size_t usage = size + (2 * kCipherBlockSize);
  key_usage_bytes_ += usage;
  if (key_usage_bytes_ <= max_bytes_per_key_) return {};
  if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) {
    // TLS 1.2 has no key update, so the transfer must continue on a new connection.
    return MakeError(ErrorCode::kUnavailable, "cannot update the TLS key for {} after {} bytes: {}",
                     socket_.address(), max_bytes_per_key_, TakeTlsErrorReason());
  }
  key_usage_bytes_ = usage;
  return {};
}

Task<Status> TlsSession::SendRecords(const std::string& records, int flags) {
  const ByteView bytes = AsBytes(records);
  co_return co_await socket_.WriteParts({&bytes, 1}, flags);
}

std::unexpected<Error> TlsSession::MakeTlsError(int ssl_error) {
  const OpenSslGuard guard;
  if (ssl_error != SSL_ERROR_SSL) {
    return socket_.MakeSocketError(ssl_error == SSL_ERROR_SYSCALL ? errno : ECONNRESET);
  }
  const int reason_code = ERR_GET_REASON(ERR_peek_error());
  const auto verify_result = SSL_get_verify_result(ssl_.get());
  // Any other error after the handshake is damage in transit, so a new connection may succeed.
  const bool is_refusal =
      std::ranges::contains(kRefusalAlerts, reason_code - SSL_AD_REASON_OFFSET) ||
      (!is_established_ && !std::ranges::contains(kTransientHandshakeReasons, reason_code));
  std::string reason = TakeTlsErrorReason();
  if (reason_code == SSL_R_WRONG_VERSION_NUMBER && !is_established_)
    reason = "the peer does not use TLS";
  if (verify_result != X509_V_OK) {
    reason += std::format(" ({})", X509_verify_cert_error_string(verify_result));
  }
  return MakeError(is_refusal ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                   "TLS with {} failed: {}", socket_.address(), reason);
}

}  // namespace tidepool
