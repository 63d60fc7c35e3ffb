#pragma once

#include <functional>

#include "base/metrics.h"
#include "base/result.h"
#include "base/task_group.h"
#include "io/runtime.h"

namespace tidepool {

// The callbacks run on the runtime's thread.
struct MonitoringOptions {
  Address listen;  // Empty disables the endpoints.
  Security security;
  std::function<void(MetricsWriter&)> write_metrics;
  // Returns why the role cannot serve at the moment. Optional.
  std::function<Status()> check_readiness;
};

// Serves a role's HTTP endpoints until `tasks` is destroyed:
//   /metrics  Prometheus metrics
//   /healthz  200 while the event loop runs
//   /readyz   200, or 503 with the message of `options.check_readiness`
Status StartMonitoring(Runtime& runtime, TaskGroup& tasks, MonitoringOptions options);

}  // namespace tidepool
