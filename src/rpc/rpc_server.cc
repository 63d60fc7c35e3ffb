#include "rpc/rpc_server.h"

#include <boost/scope/defer.hpp>
#include <utility>

#include "io/serve.h"
#include "rpc/server_connection.h"

namespace tidepool {

RpcServer::RpcServer(Runtime& runtime, RpcServerOptions options)
    : runtime_(runtime), options_(std::move(options)) {}

void RpcServer::RegisterStream(Method method, RoleSet allowed_roles, StreamHandler handler) {
  methods_.emplace(method, Registration{allowed_roles, std::move(handler)});
}

void RpcServer::RegisterUnary(Method method, RoleSet allowed_roles, UnaryHandler handler) {
  RegisterStream(method, allowed_roles,
                 [handler = std::move(handler)](ServerCall& call) -> Task<Status> {
                   auto reply = co_await handler(call);
                   if (!reply) co_return std::unexpected(reply.error());
                   call.SetLastReply(std::move(*reply), kNoDeadline);
                   co_return Status{};
                 });
}

Result<Address> RpcServer::Listen(const Address& address, ListenOptions options) {
  auto listener = runtime_.network().Listen(address, std::move(options));
  if (!listener) return std::unexpected(listener.error());
  Address bound_address = (*listener)->address();
  listeners_.Spawn(ServeConnections(runtime_.clock(), std::move(*listener),
                                    options_.max_connection_count,
                                    [this](Stream& stream) { return ServeStream(stream); }));
  return bound_address;
}

Task<> RpcServer::ServeStream(Stream& stream) {
  ++connection_count_;
  const boost::scope::defer_guard on_exit([this] { --connection_count_; });
  ServerConnection connection(*this, stream);
  co_await connection.Serve();
}

Task<> RpcServer::Drain(TimePoint deadline) {
  is_draining_ = true;
  while (call_count_ > 0 && runtime_.clock().Now() < deadline) {
    co_await WaitUntil(runtime_.clock(), deadline, call_ended_);
  }
}

}  // namespace tidepool
