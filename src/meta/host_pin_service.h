#pragma once

#include <map>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "meta/membership.h"
#include "meta/process_pin_service.h"
#include "meta/restart_monitor.h"

namespace tidepool {

// Operations on all process pins of one host: the periodic reconciliation with its PinSession,
// which is also its report in a pin round, and their release by an operator.
class HostPinService {
 public:
  HostPinService(ServiceContext& context, const Membership& membership, HostRegistry& hosts,
                 RestartMonitor& restarts, ProcessPinService& pins);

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

  Task<Status> RefreshIndex();
  // Stops awaiting `host`, which has registered all of its pins in the round `round_id`.
  Task<Status> AcceptReport(const std::string& host, uint64_t round_id);
  Task<Status> StopAwaitingHost(const std::string& host, std::vector<CatalogCondition> conditions);

  ServiceContext& context_;
  const Membership& membership_;
  HostRegistry& hosts_;
  RestartMonitor& restarts_;
  ProcessPinService& pins_;
  PinIndex index_;
  TimePoint next_scan_time_;
  Batcher<std::monostate, void> index_refreshes_;
};

}  // namespace tidepool
