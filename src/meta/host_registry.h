#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_set>

#include "control/control_generated.h"
#include "meta/service_context.h"

namespace tidepool {

// The name of the host list in which a recovery stores the hosts that it waits for.
inline constexpr std::string_view kAwaitedHostsBatch = "awaited";

// Returns who reports `group` in a new pin round: its node, or "direct:HOST" for the clients of a
// machine that open without a node. Those are not enumerable, so only an operator releases them.
std::string GetReportingHost(const wire::PinGroupT& group);

// Returns the hosts that may have held a process pin during `epoch`.
Task<Result<std::set<std::string>>> ReadKnownHosts(SourceStore& source, const EpochRecord& epoch);

// The hosts that have not reported their pins in the current pin round, each with the revision
// since which it is awaited.
using AwaitedHosts = std::map<std::string, Revision>;
Task<Result<AwaitedHosts>> ReadAwaitedHosts(Catalog& catalog);

// Process pins are too frequent to copy to the source. This records their hosts instead, once per
// epoch, so that a new pin round knows whose pins may be lost.
class HostRegistry {
 public:
  explicit HostRegistry(ServiceContext& context);

  // Must succeed before a pin of `host` is acknowledged.
  Task<Status> RecordHost(std::string host);
  // Takes that write off the path of the host's first open.
  void RecordHostInBackground(const std::string& host);

 private:
  using HostBatcher = Batcher<std::string, void>;

  // Batches are repeated in the catalog, so a failover during a source outage needs no write there.
  Task<Status> ReadRecordedBatches();
  Task<Status> WriteBatch(const HostBatcher::Batch& batch);

  ServiceContext& context_;
  std::unordered_set<std::string> recorded_hosts_;
  Revision read_revision_ = 0;
  std::set<std::string> background_hosts_;
  HostBatcher writes_;
  TaskGroup tasks_;
};

}  // namespace tidepool
