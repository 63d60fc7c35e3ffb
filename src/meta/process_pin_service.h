#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "meta/host_registry.h"
#include "meta/rollback_detector.h"

namespace tidepool {

// Visits the pin groups of `dataset`, or of all datasets if it is empty, as Catalog::ScanPrefix
// does.
Task<Status> ScanPinGroups(Catalog& catalog, std::string_view dataset,
                           std::function<void(wire::PinGroupT)> visit);

// Process pins. Creating one is conditional on the dataset's revision, so it is ordered with every
// commit and deletion. See control/protocol.h for the operations.
class ProcessPinService {
 public:
  ProcessPinService(ServiceContext& context, HostRegistry& hosts, RollbackDetector& rollbacks);

  Task<Result<wire::VersionT>> OpenVersion(wire::PinGroupT group, const PeerIdentity& peer);
  Task<Status> ReleasePins(wire::ReleaseRequestT request, const PeerIdentity& peer);
  Task<Result<wire::HostPinsT>> SynchronizePins(wire::HostPinsT request, const PeerIdentity& peer);
  Task<Status> ReleaseHost(wire::HostRequestT request);

 private:
  // One scan of the catalog, which answers the synchronization requests of all hosts.
  struct PinIndex {
    Revision revision = 0;
    // By boot id and node name. The name is empty for direct pins.
    std::map<std::pair<std::string, std::string>, std::vector<wire::PinGroupT>> groups;
    std::set<std::string> awaited_hosts;
  };

  Task<Status> AdmitGroup(wire::PinGroupT& group, const PeerIdentity& peer);
  Task<Status> RestoreGroup(wire::PinGroupT group, const PeerIdentity& peer);
  Task<Status> RefreshIndex();
  Task<Status> StopAwaitingHost(const std::string& host);

  ServiceContext& context_;
  HostRegistry& hosts_;
  RollbackDetector& rollbacks_;
  PinIndex index_;
  TimePoint next_scan_time_;
  Batcher<std::monostate, void> index_refreshes_;
};

}  // namespace tidepool
