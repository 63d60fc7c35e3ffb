#pragma once

#include <openssl/ssl.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "io/network.h"
#include "io/record_buffer_pool.h"

namespace tidepool {

class Socket;

// An immutable OpenSSL context. Internal to src/io.
class TlsContext {
 public:
  // RFC 8446, section 5.5, limits an AES-GCM key to about 360 GiB.
  static constexpr uint64_t kMaxBytesPerKey = uint64_t{256} << 30;

  explicit TlsContext(bool checks_host_name, uint64_t max_bytes_per_key = kMaxBytesPerKey);

  [[nodiscard]] SSL_CTX* get() const { return context_.get(); }
  [[nodiscard]] bool checks_host_name() const { return checks_host_name_; }
  [[nodiscard]] uint64_t max_bytes_per_key() const { return max_bytes_per_key_; }

 private:
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  bool checks_host_name_;
  uint64_t max_bytes_per_key_;
};

// Returns the reason for the calling thread's oldest OpenSSL error, and clears its error queue.
std::string TakeTlsErrorReason();

// TLS on a socket. Records are sent and received in batches, which saves system calls, and sending
// cannot raise SIGPIPE. `socket` and `buffers` must outlive the session.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, Socket& socket, RecordBufferPool& buffers, bool is_server,
             const Address& peer_address);
  TlsSession(TlsSession&&) = delete;

  // Performs the handshake without reading past its end, and sets `peer.name` and `peer.roles`.
  Task<Status> Handshake(PeerIdentity& peer);
  // It may wait until the records of `expected_size` bytes have arrived.
  Task<Result<size_t>> ReadSome(MutableByteView buffer, size_t expected_size);
  // Reads the bytes that follow the latest record, all of which ReadSome() must have returned.
  Task<Result<size_t>> ReadUnencrypted(MutableByteView buffer);
  // `flags` are those of sendmsg().
  Task<Status> WriteParts(std::span<const ByteView> parts, int flags = 0);

  // A detached session uses no buffer of a thread. See Stream::DetachFromThread().
  void Detach();
  void Attach(RecordBufferPool& buffers) { buffers_ = &buffers; }

 private:
  static const BIO_METHOD* GetBioMethod();
  // Fills `buffer` from `total_size` on, advances it, and returns an SSL_ERROR_* code.
  int DecryptRecords(MutableByteView buffer, size_t& total_size);
  // Like Socket::TryRead(), but reads ahead after the handshake.
  ssize_t ReceiveRecords(MutableByteView output);
  // Moves bytes from `parts` into records in `batch`: one record, and more while its capacity
  // lasts.
  Status EncryptBatch(std::span<ByteView>& parts, size_t record_size, std::string& batch);
  void ReleaseBuffers();
  // Updates the sending key if it cannot encrypt `size` further bytes.
  Status ReserveKeyUsage(size_t size);
  Task<Status> SendRecords(const std::string& records, int flags = 0);
  std::unexpected<Error> MakeTlsError(int ssl_error);

  Socket& socket_;
  RecordBufferPool* buffers_;
  uint64_t max_bytes_per_key_;
  uint64_t key_usage_bytes_ = 0;
  bool is_established_ = false;
  bool expects_unencrypted_bytes_ = false;
  RecordBufferPool::Lease received_records_;
  std::string detached_records_;    // Replaces `received_records_` after Detach().
  ByteView unread_records_;         // The part of either that OpenSSL has not read.
  std::string pending_records_;     // What OpenSSL has written.
  size_t partial_record_size_ = 0;  // What OpenSSL has read since it last returned bytes.
  Status read_status_;              // An error is returned after the bytes that preceded it.
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
};

}  // namespace tidepool
