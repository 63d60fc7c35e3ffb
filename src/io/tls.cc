#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "io/socket.h"

namespace tidepool {
namespace {

constexpr size_t kWriteBatchSize = 256 << 10;
constexpr size_t kReadBufferSize = 96 << 10;  // Allocated only while records are being read.

// Returns a BIO method that appends to the std::string in the BIO's data pointer.
const BIO_METHOD* GetStringSinkMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "string sink");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

void ReadSubject(const X509& certificate, PeerIdentity& peer) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  for (int index = 0; index < X509_NAME_entry_count(subject); ++index) {
    const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, index);
    const ASN1_STRING* data = X509_NAME_ENTRY_get_data(entry);
    const std::string_view value(reinterpret_cast<const char*>(ASN1_STRING_get0_data(data)),
                                 ASN1_STRING_length(data));
    const int field = OBJ_obj2nid(X509_NAME_ENTRY_get_object(entry));
    if (field == NID_commonName) peer.name = value;
    if (const auto role = ParseRole(value); role && field == NID_organizationalUnitName) {
      peer.roles.Add(*role);
    }
  }
}

}  // namespace

TlsContext::TlsContext(bool checks_host_name)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free), checks_host_name_(checks_host_name) {
  SSL_CTX_set_min_proto_version(get(), TLS1_2_VERSION);
  SSL_CTX_set_ciphersuites(get(), "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  // Every protocol above TLS delimits its messages, so a missing close_notify hides no truncation.
  SSL_CTX_set_options(get(), SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(get(), 0);
  SSL_CTX_set_default_read_buffer_len(get(), kReadBufferSize);
}

std::string TakeTlsErrorReason() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown TLS error";
}

TlsSession::TlsSession(const TlsContext& context, Socket& socket, bool is_server)
    : socket_(socket), ssl_(SSL_new(context.get()), SSL_free) {
  BIO* sink = BIO_new(GetStringSinkMethod());
  BIO_set_data(sink, &pending_records_);
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket.descriptor(), BIO_NOCLOSE), sink);
  if (is_server) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  if (const auto server = ParseHostPort(socket.address()); server && context.checks_host_name()) {
    const char* host = server->host.c_str();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host) == 1) return;
    SSL_set1_host(ssl_.get(), host);
    SSL_set_tlsext_host_name(ssl_.get(), host);
  }
}

Task<Status> TlsSession::Handshake(PeerIdentity& peer) {
  while (true) {
    ERR_clear_error();
    const int ssl_error = SSL_get_error(ssl_.get(), SSL_do_handshake(ssl_.get()));
    Status status;
    if (ssl_error != SSL_ERROR_NONE && ssl_error != SSL_ERROR_WANT_READ) {
      status = MakeTlsError(ssl_error);
    }
    // After a failure, the records hold the alert that tells the peer the reason.
    const Status flushed = co_await FlushRecords();
    if (!status) co_return status;
    if (!flushed) co_return flushed;
    if (ssl_error == SSL_ERROR_NONE) break;
    co_await socket_.WaitReadable();
  }
  peer.roles = {};
  if (const X509* certificate = SSL_get0_peer_certificate(ssl_.get())) {
    ReadSubject(*certificate, peer);
  }
  SSL_set_read_ahead(ssl_.get(), 1);
  co_return Status{};
}

Task<Result<size_t>> TlsSession::ReadSome(MutableByteView buffer) {
  if (socket_.ShouldYieldRead()) co_await socket_.YieldRead();
  while (true) {
    ERR_clear_error();
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size) == 1) {
      socket_.CountRead(size);
      co_return size;
    }
    const int ssl_error = SSL_get_error(ssl_.get(), 0);
    if (ssl_error == SSL_ERROR_ZERO_RETURN) co_return 0;
    if (ssl_error != SSL_ERROR_WANT_READ) co_return MakeTlsError(ssl_error);
    co_await socket_.WaitReadable();
  }
}

Task<Status> TlsSession::WriteParts(std::span<const ByteView> parts) {
  for (ByteView part : parts) {
    while (!part.empty()) {
      if (pending_records_.size() >= kWriteBatchSize) {
        if (Status flushed = co_await FlushRecords(); !flushed) co_return flushed;
      }
      size_t size = std::min(part.size(), kWriteBatchSize);
      // Record headers and tags add 22 bytes to each 16 KiB.
      pending_records_.reserve(pending_records_.size() + size + 1024);
      ERR_clear_error();
      if (SSL_write_ex(ssl_.get(), part.data(), size, &size) != 1) {
        co_return MakeTlsError(SSL_get_error(ssl_.get(), 0));
      }
      part = part.subspan(size);
    }
  }
  co_return co_await FlushRecords();
}

Task<Status> TlsSession::FlushRecords() {
  const std::string records = std::exchange(pending_records_, {});
  const ByteView bytes = AsBytes(records);
  co_return co_await socket_.WriteParts({&bytes, 1});
}

std::unexpected<Error> TlsSession::MakeTlsError(int ssl_error) {
  if (ssl_error != SSL_ERROR_SSL) {
    return socket_.MakeSocketError(ssl_error == SSL_ERROR_SYSCALL ? errno : ECONNRESET);
  }
  const int reason_code = ERR_GET_REASON(ERR_peek_error());
  const bool is_damaged_record = reason_code == SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC ||
                                 reason_code == SSL_R_SSLV3_ALERT_BAD_RECORD_MAC;
  std::string reason = TakeTlsErrorReason();
  if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    reason += std::format(" ({})", X509_verify_cert_error_string(result));
  }
  return MakeError(is_damaged_record ? ErrorCode::kUnavailable : ErrorCode::kPermissionDenied,
                   "TLS with {} failed: {}", socket_.address(), reason);
}

}  // namespace tidepool
