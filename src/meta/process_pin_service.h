#pragma once

#include <functional>
#include <string_view>

#include "meta/host_registry.h"

namespace tidepool {

// Visits the pin groups of `dataset`, or of all datasets if it is empty, as Catalog::ScanPrefix
// does.
Task<Status> ScanPinGroups(Catalog& catalog, std::string_view dataset,
                           std::function<void(wire::PinGroupT)> visit);

// Process pins. Creating one is conditional on the dataset's revision, so it is ordered with every
// commit and deletion. See control/protocol.h for the operations.
class ProcessPinService {
 public:
  ProcessPinService(ServiceContext& context, HostRegistry& hosts)
      : context_(context), hosts_(hosts) {}

  Task<Result<wire::VersionT>> OpenVersion(wire::PinGroupT group, const PeerIdentity& peer);
  Task<Status> ReleasePins(wire::ReleaseRequestT request, const PeerIdentity& peer);
  // Registers `group` again, if its version predates the current pin round and still exists.
  Task<Status> RestoreGroup(wire::PinGroupT group, const PeerIdentity& peer);

 private:
  Task<Status> AdmitGroup(wire::PinGroupT& group, const PeerIdentity& peer);
  // Completes the creation of the pin `name`, or fails if it is missing. A job's first opens share
  // one read here, where their transactions would each read a key only to fail.
  Task<Status> WaitForNamedPin(const std::string& dataset, const std::string& name);

  ServiceContext& context_;
  HostRegistry& hosts_;
};

}  // namespace tidepool
