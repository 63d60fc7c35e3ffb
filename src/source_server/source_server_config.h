#pragma once

#include <cstddef>
#include <string>

#include "base/time.h"
#include "io/address.h"
#include "io/security.h"

namespace tidepool {

class ConfigTable;

// The [limits] table. Rates are totals over all clients, per second, and 0 means unlimited.
struct SourceLimits {
  double read_rate = 0;
  double write_rate = 0;
  double shared_rate = 0;  // Bytes read plus bytes written.
  double request_rate = 0;
  // A lognormal delay before the first byte. Constant unless `latency_p99` exceeds the median.
  Duration latency_median{};
  Duration latency_p99{};
  double error_fraction = 0;  // The share of requests that are refused with 503.
  // Requests beyond this many in progress are refused. A single job is limited to half, and
  // writes and early reads to a quarter.
  size_t max_pending_requests = 8192;
};

struct SourceServerConfig {
  Address listen = "127.0.0.1:7400";
  Address metrics_listen;
  std::string directory;
  size_t thread_count = 0;  // 0: one per core, up to 8.
  SecurityConfig security;
  SourceLimits limits;
};

SourceLimits ParseSourceLimits(ConfigTable& table);
SourceServerConfig ParseSourceServerConfig(ConfigTable& table);

}  // namespace tidepool
