#include "gateway/gateway.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/log.h"
#include "gateway/gateway_handler.h"
#include "gateway/manifest_wait.h"
#include "http/http_server.h"
#include "http/monitoring.h"
#include "http/server_threads.h"

namespace tidepool {
namespace {

constexpr Duration kValidationInterval = 1s;

Task<> ExpireIdleVersions(Runtime& runtime, GatewayState& state, Duration pin_timeout) {
  while (true) {
    co_await runtime.clock().Sleep(std::max<Duration>(pin_timeout / 10, 10ms));
    const auto removed = std::make_shared<std::vector<Version>>(
        state.versions.RemoveIdleVersions(runtime.clock(), pin_timeout));
    if (!removed->empty()) co_await runtime.RunOnWorker([removed] { removed->clear(); });
  }
}

// Requests do not wait for this, so an open version stays readable without the metadata service.
Task<> ValidateVersionsPeriodically(Runtime& runtime, GatewayState& state) {
  while (true) {
    co_await runtime.clock().Sleep(kValidationInterval);
    co_await runtime.RunOnWorker([&state] { state.versions.ValidateOpenVersions(); });
  }
}

void WriteMetrics(const GatewayState& state, MetricsWriter& writer) {
  writer.AddCounter("tidepool_gateway_requests_total", "S3 requests received.",
                    state.request_count.value());
  writer.AddCounter("tidepool_gateway_failed_requests_total",
                    "Requests that ended with a server error or a broken connection.",
                    state.failure_count.value());
  writer.AddCounter("tidepool_gateway_sent_bytes_total", "Object bytes in completed responses.",
                    state.sent_bytes.value());
  writer.AddGauge("tidepool_gateway_pinned_versions", "Versions that the gateway keeps pinned.",
                  state.versions.GetPinnedCount());
}

}  // namespace

Status RunGateway(const GatewayConfig& config) {
  const auto access_policy = AccessPolicy::Create(config);
  if (!access_policy) return std::unexpected(access_policy.error());
  const Security& security = access_policy->listener_security();
  const Result<Security> metrics_security = access_policy->LoadMetricsSecurity(config);
  if (!metrics_security) return std::unexpected(metrics_security.error());
  std::atomic<bool> is_stopping = false;
  const auto client =
      Client::Connect({.config_path = config.client_config_path, .is_interrupted = [&] {
                         return is_stopping.load() || CheckLookupTimeout();
                       }});
  if (!client) return std::unexpected(client.error());
  GatewayState state{.access_policy = *access_policy, .versions = VersionCache(*client)};

  const auto loop = EventLoop::Create();
  Task<> shutdown = loop->WaitForShutdownSignal();
  TaskGroup tasks;
  const Status status =
      StartMonitoring(*loop, tasks,
                      {.listen = config.metrics_listen,
                       .security = *metrics_security,
                       .write_metrics = std::bind_front(WriteMetrics, std::cref(state))});
  if (!status) return status;
  // The HTTP server's timeout, not the kernel's, ends a download whose client has paused.
  const Duration peer_timeout = HttpServerOptions().idle_timeout + kDefaultPeerTimeout;
  const auto server = StartServerThreads(config.listen, security, config.thread_count,
                                         std::bind_front(ServeGateway, std::ref(state)),
                                         peer_timeout, kMaxSourceWorkerCount);
  if (!server) return std::unexpected(server.error());
  tasks.Spawn(ExpireIdleVersions(*loop, state, config.pin_timeout));
  tasks.Spawn(ValidateVersionsPeriodically(*loop, state));
  LogInfo("gateway started",
          {{"endpoint", (security.tls ? "https://" : "http://") + server->address}});
  loop->Run(std::move(shutdown));
  is_stopping = true;  // Ends the calls that worker threads are blocked in.
  return {};
}

}  // namespace tidepool
