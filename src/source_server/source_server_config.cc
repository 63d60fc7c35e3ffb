#include "source_server/source_server_config.h"

#include "base/config.h"
#include "io/address_config.h"

namespace tidepool {

SourceLimits ParseSourceLimits(ConfigTable& table) {
  SourceLimits limits;
  limits.read_rate = table.GetRate("read_rate");
  limits.write_rate = table.GetRate("write_rate");
  limits.shared_rate = table.GetRate("shared_rate");
  limits.request_rate = table.GetDouble("request_rate");
  limits.latency_median = table.GetDuration("latency_median");
  limits.latency_p99 = table.GetDuration("latency_p99");
  limits.error_fraction = table.GetDouble("error_fraction", 0, 0, 1);
  limits.max_pending_requests =
      table.GetInteger("max_pending_requests", limits.max_pending_requests, 2);
  return limits;
}

SourceServerConfig ParseSourceServerConfig(ConfigTable& table) {
  SourceServerConfig config;
  config.listen = GetAddress(table, "listen", config.listen);
  config.metrics_listen = GetAddress(table, "metrics_listen");
  table.Require("directory");
  config.directory = table.GetPath("directory");
  config.thread_count = table.GetInteger("thread_count", config.thread_count, 0, 256);
  config.security = table.ParseTable("security", ParseSecurityConfig);
  config.limits = table.ParseTable("limits", ParseSourceLimits);
  return config;
}

}  // namespace tidepool
