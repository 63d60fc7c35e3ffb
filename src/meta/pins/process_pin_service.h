#pragma once

#include <functional>
#include <string_view>

#include "meta/pins/session_registry.h"

namespace tidepool {

// Visits the pin groups of `dataset`, or of all datasets if it is empty, as Catalog::ScanPrefix
// does.
Task<Status> ScanPinGroups(Catalog& catalog, std::string_view dataset,
                           std::function<void(wire::PinGroupT)> visit);

// Returns the value of GetReleasedGroupKey(group.id).
std::string EncodeReleasedGroup(const wire::PinGroupT& group);
// Erases the keys of the released groups whose versions `cache` shows to be collected, because no
// session can register those again.
Task<Status> EraseReleasedGroups(Catalog& catalog, const DatasetCache& cache);

// Process pins. Creating one is conditional on the dataset's revision, so it is ordered with every
// commit and deletion. See control/protocol.h for the operations.
class ProcessPinService {
 public:
  ProcessPinService(ServiceContext& context, PinReregistration& rounds, SessionRegistry& sessions)
      : context_(context), rounds_(rounds), sessions_(sessions) {}

  Task<Result<wire::VersionT>> OpenVersion(wire::PinGroupT group, const PeerIdentity& peer);
  Task<Status> ReleasePins(wire::ReleaseRequestT request, const PeerIdentity& peer);
  // See kCheckPin.
  Task<Status> CheckPin(wire::PinQueryT query);
  // Registers the `groups` of one session again, if their versions predate the current pin round
  // and still exist.
  Task<Status> RestoreGroups(std::string session_id, std::vector<wire::PinGroupT> groups,
                             std::string boot_id, const PeerIdentity& peer);

 private:
  Task<Status> RestoreGroup(const wire::PinGroupT& group);
  // Returns whether the parent pin of `request` may exist although the catalog lacks it.
  Task<Result<bool>> MayHaveLostParent(const wire::PinGroupT& request);
  Task<Result<wire::VersionT>> PinVersion(const wire::PinGroupT& group, bool has_lost_parent);
  // Completes the creation of the pin `name`, or fails if it is missing. A job's first opens share
  // one read here, where their transactions would each read a key only to fail.
  Task<Status> WaitForNamedPin(const std::string& dataset, const std::string& name);

  ServiceContext& context_;
  PinReregistration& rounds_;
  SessionRegistry& sessions_;
};

}  // namespace tidepool
