#pragma once

#include <functional>
#include <list>
#include <map>

#include "io/runtime.h"
#include "rpc/message.h"
#include "rpc/method.h"
#include "rpc/server_group.h"
#include "rpc/zero_copy_memory.h"

namespace tidepool {

class ServerConnection;
struct ServerConnectionState;

// The server's side of one call, valid until its handler ends.
class ServerCall {
 public:
  virtual ~ServerCall() = default;

  [[nodiscard]] virtual const Message& request() const = 0;
  // The calls of one connection return the same object, which is its Stream::peer().
  [[nodiscard]] virtual const PeerIdentity& peer() const = 0;
  // Returns a nonzero value that identifies the client's process, or else the connection.
  [[nodiscard]] virtual uint64_t GetClientId() const = 0;

  // Sends `reply` and waits until the socket has accepted it. Among the calls of a connection,
  // replies without a payload go first, then those with the earliest `deadline`.
  virtual Task<> Send(Message reply, TimePoint deadline) = 0;
  Task<> Send(Message reply) { return Send(std::move(reply), kNoDeadline); }

  // Like Send(), in the frame that ends the call. The handler must then succeed without another
  // reply.
  virtual Task<> SendLast(Message reply, TimePoint deadline) = 0;
  // Returns the payload size, of at least 256 KiB, that the connection has recently sent in 2 ms.
  // Larger replies cost less CPU time, but delay the frames that follow them.
  [[nodiscard]] virtual size_t GetPreferredPayloadSize() const = 0;

  // Sets a reply that is sent when the handler succeeds, in the frame that ends the call.
  virtual void SetLastReply(Message reply, TimePoint deadline) = 0;

  // Returns how long the connection's current write has been waiting for the socket, or 0.
  [[nodiscard]] virtual Duration GetBlockedDuration() const = 0;
  // Cancels the handler, withdraws its queued replies, and ends the call with `header` as the last
  // reply. It destroys this object, so the handler must not call it.
  virtual void Abort(Buffer header) = 0;

  // Queues a small reply, such as an acknowledgement, without waiting. It overtakes queued
  // payloads, also those of this call.
  virtual void Notify(Buffer header) = 0;
  // Like Notify(), but withdraws the call's previous status if it is still queued, so that statuses
  // do not accumulate for a client that does not read.
  virtual void NotifyStatus(Buffer header) = 0;

  // Calls `handler` for each ClientCall::SendUpdate until the call's handler ends. The latest
  // update that arrived earlier is delivered at once.
  virtual void SetUpdateHandler(std::function<void(ByteView header)> handler) = 0;

  // Returns the next ClientCall::SendPayload. The first call must precede the reply that asks for
  // payloads. The connection stops reading while a few of them wait here, so a handler asks only
  // for those that it can process without delay.
  virtual Task<Buffer> ReceivePayload() = 0;
};

// The returned status ends the call. A handler is cancelled, at any suspension point, when the
// client cancels or disconnects: work that must finish belongs in the service's own TaskGroup.
using StreamHandler = std::function<Task<Status>(ServerCall&)>;
using UnaryHandler = std::function<Task<Result<Message>>(ServerCall&)>;

struct RpcServerOptions {
  size_t max_connection_count = 65536;  // Per listener.
  // Further calls on one connection are refused with kOverloaded.
  size_t max_calls_per_connection = 16384;
  size_t max_request_bytes_per_connection = size_t{256} << 20;
  ZeroCopyMemory zero_copy_memory;
  // If nonzero, a connection that has calls but no replies gets an empty frame at this interval,
  // which ConnectionProgress shows. Above 2,000 such connections, the interval grows in proportion.
  Duration heartbeat_interval{};
  // Called for each request whose peer lacks the method's roles. Optional.
  std::function<void(Method, const PeerIdentity&, const Status& refusal)> on_refusal;
  // Optional. The server joins it with each TCP port, and it must outlive the server.
  ServerGroup* group = nullptr;
};

// Serves registered methods on any number of listeners. Destruction closes every connection and
// cancels every handler. Not thread-safe.
class RpcServer {
 public:
  explicit RpcServer(Runtime& runtime, RpcServerOptions options = {});
  ~RpcServer();

  // A peer with none of `allowed_roles` gets kPermissionDenied.
  void RegisterStream(Method method, RoleSet allowed_roles, StreamHandler handler);
  void RegisterUnary(Method method, RoleSet allowed_roles, UnaryHandler handler);

  // Starts serving on `address` and returns the bound address.
  Result<Address> Listen(const Address& address, ListenOptions options);

  // Serves an accepted `stream` until it fails. The server must outlive the task.
  Task<> ServeStream(Stream& stream);

  // Refuses new calls with kUnavailable and waits for the running ones, at most until `deadline`.
  Task<> Drain(TimePoint deadline);

  [[nodiscard]] size_t connection_count() const { return connections_.size(); }
  [[nodiscard]] size_t call_count() const { return call_count_; }

 private:
  friend class ServerConnection;
  struct Registration {
    RoleSet allowed_roles;
    StreamHandler handler;
  };

  // Returns the port that the client has selected, if any. `state` then has what its server needs.
  Task<std::optional<uint16_t>> ServeConnection(Stream& stream, ServerConnectionState& state);
  Task<> ServeOwnedStream(std::unique_ptr<Stream> stream, ServerConnectionState state);
  void JoinGroup(uint16_t port);
  void AdoptConnection(const std::shared_ptr<TransferredConnection>& connection);
  void StartHeartbeats();
  Task<> SendHeartbeats();

  Runtime& runtime_;
  RpcServerOptions options_;
  std::map<Method, Registration> methods_;
  bool is_draining_ = false;
  std::list<ServerConnection*> connections_;
  size_t call_count_ = 0;
  uint64_t unacknowledged_bytes_ = 0;
  Signal call_ended_;
  std::vector<uint16_t> group_ports_;
  // Expires with the server, which a posted function may outlive.
  std::shared_ptr<RpcServer*> self_ = std::make_shared<RpcServer*>(this);
  TaskGroup heartbeat_task_;
  TaskGroup adopted_connections_;
  TaskGroup listeners_;
};

}  // namespace tidepool
