#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/task_group.h"
#include "io/runtime.h"
#include "rpc/connection_progress.h"
#include "rpc/message.h"
#include "rpc/method.h"

namespace tidepool {

class ClientConnection;
class RpcConnectionPool;
class RpcClient;
struct ClientCallState;

// Returns the memory, of exactly `payload_size` bytes, that receives the payload of the reply with
// `header`, or an empty Buffer to use the heap. The transport writes to it as bytes arrive, and
// stops as soon as the call is destroyed.
using PayloadAllocator = std::function<Buffer(ByteView header, size_t payload_size)>;

struct CallOptions {
  PayloadAllocator allocate_payload;
  // The call fails when replies that Receive() has not yet returned exceed this size.
  size_t max_queued_bytes = size_t{64} << 20;
};

// One request and its stream of replies. Destroying an unfinished call cancels its handler on the
// server. It must not outlive its RpcClient.
class ClientCall {
 public:
  ClientCall(RpcClient& client, std::unique_ptr<ClientCallState> state);
  ClientCall(ClientCall&&) noexcept;
  ClientCall& operator=(ClientCall&&) noexcept;
  ~ClientCall();

  // Returns the next reply, nullopt after the handler succeeded, or the error of the handler or
  // the connection. Cancelling it loses no reply.
  Task<Result<std::optional<Message>>> Receive();

  // Sends `header`, of at most 4 KiB, to the handler's ServerCall::SetUpdateHandler callback.
  void SendUpdate(Buffer header);
  // Queues `payload` for ServerCall::ReceivePayload(), after a reply has asked for it. The request
  // must have no payload. Among the calls of a connection, the earliest `deadline` goes first, so
  // it must be equal for all payloads of one call.
  void SendPayload(Buffer payload, TimePoint deadline);

  // False while the connection is not established, and if either side has refused it.
  [[nodiscard]] bool MayHaveReachedServer() const;

 private:
  RpcClient* client_;
  std::unique_ptr<ClientCallState> state_;
};

struct RpcClientOptions {
  // For the TCP connection. A TLS handshake has kHandshakeTimeout, because repeating it would add
  // to the load of a server that is short of CPU.
  Duration connect_timeout = 10s;
  // Above this count or kMaxIdleConnectionLoad, the least recently used connections without calls
  // are closed. With a `pool`, it applies to the connections of all its clients together.
  size_t max_connection_count = 8192;
  // Returns whether callers have an alternative to `address`. While the process is short of
  // descriptors, a call that needs a new connection to such an address fails with kOverloaded.
  std::function<bool(const Address& address)> is_optional;
  // Optional. An error refuses the certificate of the TCP server before any request is sent.
  std::function<Status(const Address& address, const PeerIdentity& server)> check_server;
  // Optional. It must outlive the client.
  RpcConnectionPool* pool = nullptr;
};

// Multiplexes calls over one connection per address, opened on demand. It never retries: when a
// connection fails, so do its calls, and the next call reconnects. Not thread-safe.
class RpcClient {
 public:
  RpcClient(Runtime& runtime, Security security, RpcClientOptions options = {});
  ~RpcClient();

  // Queues `request` and returns at once. The caller bounds the number of its calls.
  ClientCall StartCall(const Address& address, Method method, Message request,
                       CallOptions options = {});

  // Calls a method that has exactly one reply. When the task ends or is cancelled, the optional
  // `may_have_reached_server` receives ClientCall::MayHaveReachedServer().
  Task<Result<Message>> CallUnary(Address address, Method method, Message request, Duration timeout,
                                  std::shared_ptr<bool> may_have_reached_server = nullptr);

  // Connects if necessary, and returns the server's identity and shared descriptor.
  Task<Result<PeerIdentity>> Connect(Address address);
  // Waits until the current connection to `address`, if any, is closed.
  Task<> WaitForDisconnect(Address address);
  // Fails the calls to `address` with `reason`, by default kUnavailable, and closes the connection
  // unless it is in its TLS handshake. After a partition, a new connection recovers sooner than one
  // in TCP retransmission backoff.
  void Disconnect(const Address& address, std::optional<Error> reason = {});

  // An address that a connection of the pool reaches counts as connected.
  [[nodiscard]] ConnectionProgress GetProgress(const Address& address) const;

 private:
  friend class ClientCall;
  friend class ClientConnection;

  std::shared_ptr<ClientConnection> GetConnection(const Address& address);
  [[nodiscard]] bool HasExcessConnections() const;
  void ScheduleCleanup();
  void CloseExcessConnections();

  Runtime& runtime_;
  Security security_;
  RpcClientOptions options_;
  std::map<Address, std::shared_ptr<ClientConnection>> connections_;
  TaskGroup cleanup_;
};

}  // namespace tidepool
