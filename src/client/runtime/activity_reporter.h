#pragma once

#include <string>

#include "client/runtime/client_config.h"
#include "control/activity_reports.h"
#include "io/runtime.h"
#include "read/activity.h"
#include "stalls/delay_reporter.h"

namespace tidepool {

// Reports what the host's node cannot observe to `tidepool top`: the reads that it did not serve,
// and its own stalls. It also reports the job's waits to `tidepool stalls`. A client whose node
// serves every read in time sends nothing. Not thread-safe.
class ActivityReporter {
 public:
  ActivityReporter(Runtime& runtime, RpcClient& rpc, const ClientConfig& config, std::string host,
                   const Counter& source_bytes);

  ActivityRecorder& recorder() { return recorder_; }
  DelayReporter& delays() { return delays_; }
  void set_host(std::string host) {
    delays_.set_host(host);
    report_.host = std::move(host);
  }

  // Sends whatever was recorded since the last reports.
  Task<> SendChanges();

 private:
  Task<> SendActivity();
  Task<> ReportPeriodically();

  Runtime& runtime_;
  Address node_;
  wire::ClientActivityT report_;
  ActivityRecorder recorder_;
  uint64_t reported_change_count_ = 0;
  ActivitySender sender_;
  DelayReporter delays_;
  TaskGroup tasks_;
};

}  // namespace tidepool
