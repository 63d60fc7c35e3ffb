#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"
#include "io/address.h"
#include "io/file_descriptor.h"
#include "io/security.h"

namespace tidepool {

// What the transport knows about the other end of a stream.
struct PeerIdentity {
  // Kernel-reported credentials of a Unix socket peer, in the observer's namespaces.
  struct LocalProcess {
    int32_t pid = 0;  // 0 if the peer is outside the observer's PID namespace.
    uint32_t uid = 0;
  };

  Address address;
  RoleSet roles = kAllRoles;  // A plaintext peer has every role.
  std::string name;           // The certificate's common name; empty for plaintext.
  std::optional<LocalProcess> process;
  // On the connecting side: the listener's ListenOptions::shared_descriptor. It is closed with the
  // last pointer, and in forked children.
  std::shared_ptr<const int> shared_descriptor;
};

// Bytes of a file whose pages are in memory.
struct ResidentFileRange {
  int descriptor = -1;
  uint64_t offset = 0;
  size_t size = 0;
};

// Bytes that have arrived on a stream, and that no read has returned.
struct UnreadInput {
  size_t size = 0;  // With TLS, of the records.
  Duration age{};   // Of the latest of them.
};

// An ordered byte stream, closed on destruction. One read and one write may be pending at a time,
// and both must end or be cancelled before the stream is destroyed. A cancelled operation never
// touches its buffer again; after a cancelled write the stream can only be destroyed. Connection
// failures are kUnavailable, and certificate failures are kPermissionDenied.
class Stream {
 public:
  virtual ~Stream() = default;

  // Reads at least one byte, or returns 0 at the end of the stream.
  virtual Task<Result<size_t>> ReadSome(MutableByteView buffer) = 0;
  // Like ReadSome(), when the peer is already sending enough bytes to fill `buffer`. It may wait
  // for many of them, which saves wake-ups, and GetUnreadInput() then shows their progress.
  virtual Task<Result<size_t>> ReadExpected(MutableByteView buffer) { return ReadSome(buffer); }
  [[nodiscard]] virtual UnreadInput GetUnreadInput() const { return {}; }
  // Writes all of `parts`, in order.
  virtual Task<Status> WriteParts(std::span<const ByteView> parts) = 0;
  // Whether the stream has TLS, and this end's Security lets payloads bypass it.
  [[nodiscard]] virtual bool AllowsUnencryptedPayloads() const { return false; }
  // Writes `parts`, and then `payload` between two TLS records. The peer must read exactly `parts`
  // before it reads exactly `payload` with ReadUnencrypted(). Both require
  // AllowsUnencryptedPayloads().
  virtual Task<Status> WriteUnencrypted(std::span<const ByteView> parts, ByteView payload);
  virtual Task<Result<size_t>> ReadUnencrypted(MutableByteView buffer) {
    return ReadExpected(buffer);
  }
  // Whether WriteZeroCopy() is available, which it is on sockets without TLS. With
  // AllowsUnencryptedPayloads(), it may replace WriteUnencrypted().
  [[nodiscard]] virtual bool SupportsZeroCopy() const { return false; }
  // Writes `parts`, then `range` without copying it. The kernel refers to the pages of `range`
  // after the call returns, so they must not change until the peer has read them.
  virtual Task<Status> WriteZeroCopy(std::span<const ByteView> parts, ResidentFileRange range);
  // Authenticates an accepted stream; a server calls it first. Connect() has already called it.
  virtual Task<Status> Handshake() = 0;
  // Starts TLS with `server_address` on a connected plaintext stream, such as a proxy's tunnel.
  virtual Task<Status> StartTls(Security security, Address server_address);
  // Valid after the handshake.
  [[nodiscard]] virtual const PeerIdentity& peer() const = 0;
  // Releases the stream from its thread. No read or write may be pending. Until
  // Network::AttachStream(), any one thread may call its const methods or destroy it.
  virtual void DetachFromThread() {}
  // Returns whether the peer has closed the stream, or it has failed. It costs a system call.
  [[nodiscard]] virtual bool IsClosed() const { return false; }

  // Fills `buffer`. The end of the stream is a kUnavailable error.
  Task<Status> ReadExactly(MutableByteView buffer);
  Task<Status> Write(ByteView bytes);
  // Returns the error for a stream that ended in the middle of a message.
  [[nodiscard]] std::unexpected<Error> MakeClosedError() const;
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Returns the next connection, before its handshake. Failures, such as a full descriptor table,
  // are retried.
  virtual Task<std::unique_ptr<Stream>> Accept() = 0;
  // The bound address, with the assigned port if port 0 was requested.
  [[nodiscard]] virtual const Address& address() const = 0;
};

inline constexpr Duration kDefaultPeerTimeout = 30s;

struct ListenOptions {
  Security security;
  // Lets the listeners of several threads share one TCP port.
  bool reuse_port = false;
  // Unix sockets only: the permission bits of the socket file.
  uint32_t socket_mode = 0660;
  // Unix sockets only: passed to each client once it is authenticated.
  std::shared_ptr<const FileDescriptor> shared_descriptor;
  // A TCP connection is reset once its peer has acknowledged nothing for this long, which includes
  // a peer that only does not read.
  Duration peer_timeout = kDefaultPeerTimeout;
};

// The sender divides it into two segments, whose acknowledgement is not delayed.
inline constexpr int kSmallReceiveWindow = 2 << 10;

struct ConnectOptions {
  // The host's address with this index, modulo their count, is tried first.
  size_t rotation = 0;
  // Limits the bytes that the TCP peer keeps in flight, unless it is 0.
  int receive_window = 0;
};

// Above this Network::GetConnectionLoad(), pools close their idle connections.
inline constexpr double kMaxIdleConnectionLoad = 0.5;

// With credentials, TCP streams are encrypted. Unix streams use TLS only to authenticate.
class Network {
 public:
  virtual ~Network() = default;

  // Resolves `address`, connects and performs the handshake, with no timeout of its own.
  virtual Task<Result<std::unique_ptr<Stream>>> Connect(Address address, Security security) = 0;
  virtual Task<Result<std::unique_ptr<Stream>>> ConnectWithOptions(Address address,
                                                                   Security security,
                                                                   ConnectOptions /*options*/) {
    return Connect(std::move(address), std::move(security));
  }
  // Refuses an address other than loopback unless `options.security` has TLS or is insecure.
  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address,
                                                   ListenOptions options) = 0;

  // Makes a detached stream of any Network of this process usable on this thread.
  virtual void AttachStream(Stream& /*stream*/) {}

  // Returns the process's outgoing connections as a fraction of their limit, which follows from the
  // descriptor limit. At 1, Connect() waits for one of them to close.
  [[nodiscard]] virtual double GetConnectionLoad() const { return 0; }
};

}  // namespace tidepool
