#include "source_server/source_server.h"

#include <malloc.h>

#include <utility>

#include "base/log.h"
#include "http/monitoring.h"
#include "http/server_threads.h"

namespace tidepool {
namespace {

// By default each of up to 200 disk threads gets a heap of its own, which keeps the memory of the
// largest directory that the thread has ever listed. See journal/design/source-backpressure.md.
void LimitRetainedMemory() {
  mallopt(M_ARENA_MAX, 8);
  // A fixed threshold, above the size of transfer buffers, returns large listings to the kernel.
  mallopt(M_MMAP_THRESHOLD, kMaxBulkPayloadSize + (128 << 10));
  mallopt(M_TRIM_THRESHOLD, 8 << 20);
}

// Reports an unusable directory or credentials before the server starts to listen.
Task<Result<Security>> PrepareServer(Runtime& runtime, const SourceServerConfig& config) {
  DirectoryStore store(runtime, config.directory);
  const Status status = co_await store.PrepareForWrites();
  co_return status.and_then([&] { return LoadSecurity(config.security); });
}

}  // namespace

Task<Result<std::unique_ptr<SourceServer>>> SourceServer::Start(Runtime& runtime,
                                                                SourceServerConfig config) {
  const auto security = co_await PrepareServer(runtime, config);
  if (!security) co_return std::unexpected(security.error());
  auto listener = runtime.network().Listen(config.listen, {.security = *security});
  if (!listener) co_return std::unexpected(listener.error());
  co_return std::make_unique<SourceServer>(runtime, config, std::move(*listener));
}

SourceServer::SourceServer(Runtime& runtime, const SourceServerConfig& config,
                           std::unique_ptr<Listener> listener)
    : address_(listener->address()),
      limiter_(config.limits),
      throttle_(runtime.clock(), limiter_),
      handler_(runtime, config.directory, limiter_, throttle_.MakeWaiter()) {
  tasks_.Spawn(handler_.Serve(std::move(listener)));
}

Status RunSourceServer(const SourceServerConfig& config) {
  LimitRetainedMemory();
  const auto loop = EventLoop::Create();
  Task<> shutdown = loop->WaitForShutdownSignal();
  const auto security = loop->Run(PrepareServer(*loop, config));
  if (!security) return std::unexpected(security.error());

  SharedLimiter limiter(config.limits);
  Throttle throttle(loop->clock(), limiter);
  const auto serve = [&](EventLoop& thread_loop, std::unique_ptr<Listener> listener) -> Task<> {
    SourceHandler handler(thread_loop, config.directory, limiter,
                          throttle.MakeRemoteWaiter(*loop, thread_loop));
    co_await handler.Serve(std::move(listener));
  };
  const auto server = StartServerThreads(config.listen, *security, config.thread_count, serve);
  if (!server) return std::unexpected(server.error());
  TaskGroup tasks;
  const Status status =
      StartMonitoring(*loop, tasks,
                      {.listen = config.metrics_listen,
                       .security = *security,
                       .write_metrics = std::bind_front(&SharedLimiter::WriteMetrics, &limiter)});
  if (!status) return status;
  LogInfo("source server started", {{"address", server->address}, {"directory", config.directory}});
  loop->Run(std::move(shutdown));
  return {};
}

}  // namespace tidepool
