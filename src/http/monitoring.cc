#include "http/monitoring.h"

#include "http/http_server.h"
#include "io/certificate_summary.h"
#include "io/serve.h"

namespace tidepool {
namespace {

constexpr size_t kMaxConnectionCount = 64;

HttpResponse MakeTextResponse(int status, std::string body) {
  return {.status = status,
          .headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
          .body = std::move(body)};
}

void WriteConnectionMetrics(MetricsWriter& writer) {
  const ConnectionCounters& counters = GetConnectionCounters();
  writer.AddCounter("tidepool_accepted_connections_total", "Connections accepted on any port.",
                    counters.accepted_count.value());
  writer.AddCounter("tidepool_handshakes_total", "Handshakes completed on accepted connections.",
                    counters.handshake_count.value());
  writer.AddCounter("tidepool_failed_handshakes_total",
                    "Handshakes that failed, timed out or were abandoned by the client.",
                    counters.failed_handshake_count.value());
  writer.AddGauge("tidepool_open_connections", "Accepted connections that are open.",
                  counters.open_count.value());
}

HttpResponse MakeResponse(const MonitoringOptions& options, std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  if (path == "/metrics") {
    MetricsWriter writer;
    options.write_metrics(writer);
    WriteConnectionMetrics(writer);
    return MakeTextResponse(200, writer.Serialize());
  }
  if (path == "/readyz" && options.check_readiness) {
    const Status readiness = options.check_readiness();
    if (!readiness) return MakeTextResponse(503, readiness.error().message + "\n");
  }
  if (path == "/healthz" || path == "/readyz") return MakeTextResponse(200, "ok\n");
  return MakeTextResponse(404, "expected /metrics, /healthz or /readyz\n");
}

// Credentials are read only at start, so the value is constant.
std::function<void(MetricsWriter&)> AddExpirationMetric(const MonitoringOptions& options) {
  const WallTime time = GetOwnExpirationTime(options.security);
  return [time, write_metrics = options.write_metrics](MetricsWriter& writer) {
    write_metrics(writer);
    writer.AddGauge("tidepool_certificate_expiration_timestamp_seconds",
                    "When this server's certificate or its authority expires. 0 if it is invalid.",
                    time.time_since_epoch() / 1s);
  };
}

}  // namespace

Status StartMonitoring(Runtime& runtime, TaskGroup& tasks, MonitoringOptions options) {
  if (options.listen.empty()) return {};
  auto listener = runtime.network().Listen(options.listen, {.security = options.security});
  if (!listener) return AddContext(listener.error(), "metrics_listen");
  if (options.security.tls) options.write_metrics = AddExpirationMetric(options);
  auto handler = [options = std::move(options)](HttpExchange& exchange) {
    return exchange.Respond(MakeResponse(options, exchange.request().target));
  };
  tasks.Spawn(ServeHttp(runtime.clock(), std::move(*listener), std::move(handler),
                        {.max_connection_count = kMaxConnectionCount}));
  return {};
}

}  // namespace tidepool
