#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "control/snapshot_protocol.h"

namespace tidepool {

// Keeps every metadata node informed of one SnapshotReport, and receives their directives. It never
// fails: it repeats its calls until it is destroyed. Not thread-safe.
class SnapshotSession {
 public:
  struct Options {
    std::vector<Address> metadata;
    // Called for the first request, and after each NotifyChanged().
    std::function<wire::SnapshotReportT()> make_report;
    // Called for each reply, unless an earlier one had a higher SnapshotJob::revision. Tasks are
    // repeated until a report shows their result. It must not destroy the session.
    std::function<void(const wire::SnapshotDirectiveT&)> on_directive;
    std::string cluster_id;  // If it is empty, the session first resolves it, like a MetaChannel.
  };

  // `runtime` and `rpc` must outlive the session.
  SnapshotSession(Runtime& runtime, RpcClient& rpc, Options options);
  ~SnapshotSession();

  // The report has changed. Unless `is_urgent`, it is sent with the next periodic call.
  void NotifyChanged(bool is_urgent);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidepool
