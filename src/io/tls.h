#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <span>
#include <string>

#include "io/network.h"

namespace tidepool {

class Socket;

// An immutable OpenSSL context. Internal to src/io.
class TlsContext {
 public:
  explicit TlsContext(bool checks_host_name);

  [[nodiscard]] SSL_CTX* get() const { return context_.get(); }
  [[nodiscard]] bool checks_host_name() const { return checks_host_name_; }

 private:
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  bool checks_host_name_;
};

// Returns the reason for the calling thread's oldest OpenSSL error, and clears its error queue.
std::string TakeTlsErrorReason();

// TLS on a socket, which must outlive it. OpenSSL reads the socket directly. Written records are
// collected and sent in batches, which saves system calls and cannot raise SIGPIPE.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, Socket& socket, bool is_server);
  TlsSession(TlsSession&&) = delete;

  // Performs the handshake without reading past its end, and sets `peer.name` and `peer.roles`.
  Task<Status> Handshake(PeerIdentity& peer);
  Task<Result<size_t>> ReadSome(MutableByteView buffer);
  Task<Status> WriteParts(std::span<const ByteView> parts);

 private:
  Task<Status> FlushRecords();
  std::unexpected<Error> MakeTlsError(int ssl_error);

  Socket& socket_;
  std::string pending_records_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
};

}  // namespace tidepool
