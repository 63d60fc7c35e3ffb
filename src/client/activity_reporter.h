#pragma once

#include <string>

#include "client/client_config.h"
#include "control/activity_reports.h"
#include "io/runtime.h"
#include "read/activity.h"

namespace tidepool {

// Reports what the host's node cannot observe to `tidepool top`: the reads that it did not serve,
// and its own stalls. A client whose node serves every read sends nothing. Not thread-safe.
class ActivityReporter {
 public:
  ActivityReporter(Runtime& runtime, RpcClient& rpc, const ClientConfig& config, std::string host,
                   const Counter& source_bytes);

  ActivityRecorder& recorder() { return recorder_; }
  void set_host(std::string host) { report_.host = std::move(host); }

  // Sends a report if anything was recorded since the last one.
  Task<> SendChanges();

 private:
  Task<> ReportPeriodically();

  Runtime& runtime_;
  Address node_;
  wire::ClientActivityT report_;
  ActivityRecorder recorder_;
  uint64_t reported_change_count_ = 0;
  ActivitySender sender_;
  TaskGroup tasks_;
};

}  // namespace tidepool
