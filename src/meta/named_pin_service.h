#pragma once

#include <string_view>

#include "meta/membership.h"
#include "meta/service_context.h"

namespace tidepool {

inline constexpr size_t kMaxNamedPinsPerDataset = 10'000;

// Fails with kConflict if `requested_version` is a number other than the version of `pin`.
Status CheckPinVersion(const DatasetState& state, const NamedPinRecord& pin,
                       uint64_t requested_version, std::string_view requested_draft);

// Named pins, and the listing of pins of both kinds. See control/protocol.h for the operations.
class NamedPinService {
 public:
  NamedPinService(ServiceContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  Task<Result<wire::PinListT>> CreatePin(wire::NamedPinRequestT request, const PeerIdentity& peer);
  Task<Status> ReleasePin(wire::NamedReleaseRequestT request, const PeerIdentity& peer);
  Task<Result<wire::PinListT>> ListPins(wire::PinQueryT query, const PeerIdentity& peer);

 private:
  // Completes the pending creations first, since they would not survive the loss of the catalog.
  Task<Result<std::vector<wire::PinT>>> ListDurablePins(DatasetStatePtr state);
  // An empty `dataset` selects all.
  Task<Result<std::vector<DatasetStatePtr>>> ReadStates(const std::string& dataset);

  ServiceContext& context_;
  const Membership& membership_;
};

}  // namespace tidepool
