#include "rpc/rpc_server.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <utility>

#include "io/serve.h"
#include "rpc/server_connection.h"

namespace tidepool {
namespace {

// Each heartbeat is a system call, so this bounds their share of the thread's CPU time.
constexpr int64_t kMaxHeartbeatsPerInterval = 2000;

}  // namespace

RpcServer::RpcServer(Runtime& runtime, RpcServerOptions options)
    : runtime_(runtime), options_(std::move(options)) {}

RpcServer::~RpcServer() {
  for (const uint16_t port : group_ports_) options_.group->RemovePort(port);
}

void RpcServer::RegisterStream(Method method, RoleSet allowed_roles, StreamHandler handler) {
  methods_.emplace(method, Registration{allowed_roles, std::move(handler)});
}

void RpcServer::RegisterUnary(Method method, RoleSet allowed_roles, UnaryHandler handler) {
  RegisterStream(method, allowed_roles,
                 [handler = std::move(handler)](ServerCall& call) -> Task<Status> {
                   auto reply = co_await handler(call);
                   if (!reply) co_return std::unexpected(reply.error());
                   Buffer& header = reply->header;
                   if (Status valid = CheckUnaryReplySize(header.size()); !valid) co_return valid;
                   while (header.size() >= kMaxMessageHeaderSize) {
                     co_await call.Send({header.Slice(0, kMaxMessageHeaderSize)});
                     header = header.Slice(kMaxMessageHeaderSize);
                   }
                   call.SetLastReply(std::move(*reply), kNoDeadline);
                   co_return Status{};
                 });
}

Result<Address> RpcServer::Listen(const Address& address, ListenOptions options) {
  auto listener = runtime_.network().Listen(address, std::move(options));
  if (!listener) return std::unexpected(listener.error());
  Address bound_address = (*listener)->address();
  listeners_.Spawn(
      ServeOwnedConnections(runtime_.clock(), std::move(*listener), options_.max_connection_count,
                            [this](std::unique_ptr<Stream> stream) {
                              ServerConnectionState state{.reader = {*stream, runtime_.clock()}};
                              return ServeOwnedStream(std::move(stream), std::move(state));
                            }));
  if (const auto bound = ParseHostPort(bound_address); bound && options_.group != nullptr) {
    JoinGroup(bound->port);
  }
  return bound_address;
}

Task<> RpcServer::ServeStream(Stream& stream) {
  ServerConnectionState state{.reader = {stream, runtime_.clock()}};
  co_await ServeConnection(stream, state);
}

Task<std::optional<uint16_t>> RpcServer::ServeConnection(Stream& stream,
                                                         ServerConnectionState& state) {
  ServerConnection connection(*this, stream, state);
  const auto entry = connections_.insert(connections_.end(), &connection);
  const boost::scope::defer_guard on_exit([&] { connections_.erase(entry); });
  co_return co_await connection.Serve();
}

Task<> RpcServer::ServeOwnedStream(std::unique_ptr<Stream> stream, ServerConnectionState state) {
  const std::optional<uint16_t> port = co_await ServeConnection(*stream, state);
  if (!port) co_return;
  stream->DetachFromThread();
  options_.group->TransferConnection(
      *port, std::make_shared<TransferredConnection>(std::move(stream), std::move(state)));
}

void RpcServer::JoinGroup(uint16_t port) {
  group_ports_.push_back(port);
  options_.group->AddPort(port, [this](std::shared_ptr<TransferredConnection> connection) {
    runtime_.Post([self = std::weak_ptr(self_), connection = std::move(connection)] {
      if (const auto server = self.lock()) (*server)->AdoptConnection(connection);
    });
  });
}

void RpcServer::AdoptConnection(const std::shared_ptr<TransferredConnection>& connection) {
  if (connections_.size() >= options_.max_connection_count) return;
  adopted_connections_.Spawn([this, connection]() -> Task<> {
    Gauge& open_count = GetConnectionCounters().open_count;
    open_count.Add(1);
    const boost::scope::defer_guard on_exit([&] { open_count.Add(-1); });
    runtime_.network().AttachStream(*connection->stream);
    connection->state.reader.SetClock(runtime_.clock());
    co_await ServeOwnedStream(std::move(connection->stream), std::move(connection->state));
  });
}

void RpcServer::StartHeartbeats() {
  if (options_.heartbeat_interval > 0s && heartbeat_task_.empty()) {
    heartbeat_task_.Spawn(SendHeartbeats());
  }
}

Task<> RpcServer::SendHeartbeats() {
  Clock& clock = runtime_.clock();
  for (int64_t sent_count = 0; call_count_ > 0;) {
    const Duration interval = options_.heartbeat_interval;
    co_await clock.Sleep(std::max(interval, interval * sent_count / kMaxHeartbeatsPerInterval));
    const TimePoint silence_start = clock.Now() - (interval / 2);
    sent_count = 0;
    for (ServerConnection* connection : connections_) {
      if (connection->SendHeartbeatIfSilent(silence_start)) ++sent_count;
    }
  }
}

Task<> RpcServer::Drain(TimePoint deadline) {
  is_draining_ = true;
  while (call_count_ > 0 && runtime_.clock().Now() < deadline) {
    co_await WaitUntil(runtime_.clock(), deadline, call_ended_);
  }
}

}  // namespace tidepool
