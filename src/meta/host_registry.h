#pragma once

#include <map>
#include <set>
#include <string>

#include "control/control_generated.h"
#include "meta/service_context.h"

namespace tidepool {

// The name of the host list in which a recovery stores the hosts that it waits for.
inline constexpr std::string_view kAwaitedHostsBatch = "awaited";

// Returns who reports `group` after a recovery: its node, or "direct:HOST" for the clients of a
// machine that open without a node. Those are not enumerable, so only an operator releases them.
std::string GetReportingHost(const wire::PinGroupT& group);

// Returns the hosts that may have held a process pin during `epoch`.
Task<Result<std::set<std::string>>> ReadKnownHosts(SourceStore& source, const EpochRecord& epoch);

// Returns the hosts that have not reported their pins since the latest recovery.
Task<Result<std::set<std::string>>> ReadAwaitedHosts(Catalog& catalog);

// Process pins are too frequent to copy to the source. This records their hosts instead, once per
// epoch, so that a recovery knows whose pins it may have lost.
class HostRegistry {
 public:
  explicit HostRegistry(ServiceContext& context) : context_(context) {}

  Task<Status> Load();
  // Records `host` in the background, retrying until it succeeds.
  void AddHost(const std::string& host);
  // Also waits for the record, unless the source is too slow: opens must work during its outage.
  Task<> AddHostAndWait(std::string host);

 private:
  Task<> WritePendingHosts();

  ServiceContext& context_;
  std::set<std::string> recorded_hosts_;
  std::map<std::string, TimePoint> wait_deadlines_;  // Of the hosts that are not recorded yet.
  Signal hosts_recorded_;
  TaskGroup writer_;
};

}  // namespace tidepool
