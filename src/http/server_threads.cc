#include "http/server_threads.h"

#include <algorithm>
#include <utility>

#include "base/resource_limits.h"
#include "http/listener_group.h"

namespace tidepool {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 8;
// Enough that reads do not wait for workers that are blocked in fsync.
constexpr size_t kWorkerCount = 32;

void ServeUntilStopped(const std::stop_token& stop_token, std::unique_ptr<EventLoop> loop,
                       std::unique_ptr<Listener> listener, const ServeFunction& serve) {
  Event stopped;
  const std::stop_callback on_stop(stop_token, [&] { loop->Post([&] { stopped.Set(); }); });
  TaskGroup tasks;
  tasks.Spawn(serve(*loop, std::move(listener)));
  loop->Run(stopped.Wait());
}

}  // namespace

Result<ServerThreads> StartServerThreads(const Address& address, const Security& security,
                                         size_t thread_count, const ServeFunction& serve,
                                         Duration peer_timeout, size_t extra_worker_count) {
  if (thread_count == 0) {
    thread_count = std::clamp(ReadResourceLimits().core_count, 1U, kMaxDefaultThreadCount);
  }
  // SO_REUSEPORT would silently share the port with another server, so it is first bound without.
  const auto bound_address =
      EventLoop::Create()
          ->network()
          .Listen(address, {.security = security})
          .transform([](const auto& listener) { return listener->address(); });
  if (!bound_address) return std::unexpected(bound_address.error());

  ServerThreads server{.address = *bound_address};
  const auto group = std::make_shared<ListenerGroup>();
  while (server.threads.size() < thread_count) {
    auto loop = EventLoop::Create({.worker_count = kWorkerCount + extra_worker_count});
    auto listener = loop->network().Listen(
        server.address, {.security = security, .reuse_port = true, .peer_timeout = peer_timeout});
    if (!listener) return std::unexpected(listener.error());
    std::unique_ptr<Listener> member = group->AddListener(*loop, *std::move(listener));
    server.threads.emplace_back(ServeUntilStopped, std::move(loop), std::move(member), serve);
  }
  return server;
}

}  // namespace tidepool
