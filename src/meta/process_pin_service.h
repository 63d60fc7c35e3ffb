#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "meta/host_registry.h"
#include "meta/restart_monitor.h"

namespace tidepool {

// Visits the pin groups of `dataset`, or of all datasets if it is empty, as Catalog::ScanPrefix
// does.
Task<Status> ScanPinGroups(Catalog& catalog, std::string_view dataset,
                           std::function<void(wire::PinGroupT)> visit);

// Process pins. Creating one is conditional on the dataset's revision, so it is ordered with every
// commit and deletion. See control/protocol.h for the operations.
class ProcessPinService {
 public:
  ProcessPinService(ServiceContext& context, HostRegistry& hosts, RestartMonitor& restarts);

  Task<Result<wire::VersionT>> OpenVersion(wire::PinGroupT group, const PeerIdentity& peer);
  Task<Status> ReleasePins(wire::ReleaseRequestT request, const PeerIdentity& peer);
  Task<Result<wire::HostPinsT>> SynchronizePins(wire::HostPinsT request, const PeerIdentity& peer);
  Task<Status> ReleaseHost(wire::HostRequestT request);

 private:
  // One scan of the catalog, which answers the synchronization requests of all hosts.
  struct PinIndex {
    Revision revision = 0;
    Generation generation = 0;
    // By boot id and node name. The name is empty for direct pins.
    std::map<std::pair<std::string, std::string>, std::vector<wire::PinGroupT>> groups;
    AwaitedHosts awaited_hosts;
    uint64_t round_id = 0;
    Revision round_revision = 0;
  };

  Task<Status> AdmitGroup(wire::PinGroupT& group, const PeerIdentity& peer);
  Task<Status> RestoreGroup(wire::PinGroupT group, const PeerIdentity& peer);
  Task<Status> RefreshIndex();
  // Stops awaiting `host`, which has registered all of its pins in the round `round_id`.
  Task<Status> AcceptReport(const std::string& host, uint64_t round_id);
  Task<Status> StopAwaitingHost(const std::string& host, std::vector<CatalogCondition> conditions);

  ServiceContext& context_;
  HostRegistry& hosts_;
  RestartMonitor& restarts_;
  PinIndex index_;
  TimePoint next_scan_time_;
  Batcher<std::monostate, void> index_refreshes_;
};

}  // namespace tidepool
