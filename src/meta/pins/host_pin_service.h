#pragma once

#include <string>
#include <variant>
#include <vector>

#include "meta/membership/membership.h"
#include "meta/pins/pin_group_cache.h"
#include "meta/pins/process_pin_service.h"

namespace tidepool {

// Operations on all process pins of one host: the periodic reconciliation with its PinSession,
// which is also its report in a pin round, and their release by an operator.
class HostPinService {
 public:
  HostPinService(ServiceContext& context, const Membership& membership, PinReregistration& rounds,
                 SessionRegistry& sessions, ProcessPinService& pins, PinGroupCache& groups);

  Task<Result<wire::HostPinsT>> SynchronizePins(wire::HostPinsT request, const PeerIdentity& peer);
  Task<Result<wire::HostRequestT>> PrepareHostRelease(wire::HostRequestT request);
  Task<Status> ReleaseHost(wire::HostRequestT request);

 private:
  Task<Status> RefreshIndex();
  // PrepareHostRelease for a request with `is_awaited`.
  Task<Result<wire::HostRequestT>> PrepareDismissal(wire::HostRequestT request);
  // Returns the earlier sessions of the calling node, which has lost their state, if the catalog is
  // known to hold all their pins.
  [[nodiscard]] std::vector<std::string> FindSessionsToAdopt(const wire::HostPinsT& request) const;
  // Records the report of the calling session, and the sessions that it has proved to have ended.
  Task<Status> AcceptReport(const wire::HostPinsT& request, const PeerIdentity& peer);

  ServiceContext& context_;
  const Membership& membership_;
  PinReregistration& rounds_;
  SessionRegistry& sessions_;
  ProcessPinService& pins_;
  PinGroupCache& groups_;
  TimePoint next_scan_time_;
  Batcher<std::monostate, void> index_refreshes_;
};

}  // namespace tidepool
