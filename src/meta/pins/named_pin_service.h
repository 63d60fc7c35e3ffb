#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "meta/epoch/service_context.h"
#include "meta/membership/membership.h"
#include "meta/pins/pin_group_cache.h"

namespace tidepool {

inline constexpr size_t kMaxNamedPinsPerDataset = 10'000;

// Fails with kConflict if `requested_version` is a number other than the version of `pin`.
Status CheckPinVersion(const DatasetState& state, const NamedPinRecord& pin,
                       uint64_t requested_version, std::string_view requested_draft);

// Named pins, and the listing of pins of both kinds. See control/protocol.h for the operations.
class NamedPinService {
 public:
  NamedPinService(ServiceContext& context, const Membership& membership, PinGroupCache& groups);

  Task<Result<wire::PinListT>> CreatePin(wire::NamedPinRequestT request, const PeerIdentity& peer);
  Task<Status> ReleasePin(wire::NamedReleaseRequestT request, const PeerIdentity& peer);
  Task<Result<wire::PinListT>> ListPins(wire::PinQueryT query, const PeerIdentity& peer);

 private:
  struct PageQuery {
    std::string dataset;
    std::string cursor;
    size_t page_size = 0;
    // Applies before the page is selected, because its cursor names the dataset of its last pin.
    std::function<bool(const wire::PinT&)> is_omitted;
    bool omits_stale = false;
  };

  // Both continue after `query.cursor`, and set `list.cursor` once the page is full.
  Task<Status> AppendNamedPins(const std::vector<DatasetStatePtr>& states, const PageQuery& query,
                               wire::PinListT& list);
  Task<Status> AppendProcessPins(const PageQuery& query, wire::PinListT& list);
  // Completes the pending creations first, since they would not survive the loss of the catalog.
  Task<Result<std::vector<wire::PinT>>> ListDurablePins(DatasetStatePtr state);
  // An empty `dataset` selects all.
  Task<Result<std::vector<DatasetStatePtr>>> ReadStates(const std::string& dataset);

  ServiceContext& context_;
  const Membership& membership_;
  PinGroupCache& groups_;
  std::string own_cursor_prefix_;  // Of the listings for which `groups_` was refreshed.
};

}  // namespace tidepool
