#pragma once

#include <memory>
#include <set>

#include "control/process_identity.h"

namespace tidepool {

// The markers of a simulated machine, whose processes destroy their objects when they end.
class SimulatedProcessTable : public ProcessTable {
 public:
  [[nodiscard]] Result<Marker> AddMarker(uint64_t id) const override {
    return Marker(nullptr, [ids = ids_, entry = ids_->insert(id)](void*) { ids->erase(entry); });
  }

  [[nodiscard]] Result<bool> HasMarker(uint64_t id) const override { return ids_->contains(id); }

  [[nodiscard]] Task<Result<std::set<uint64_t>>> ListMarkers(Runtime& runtime) const override {
    std::set<uint64_t> ids(std::from_range, *ids_);
    ids.erase(unlisted_id_);
    if (listing_delay_ > 0s) co_await runtime.clock().Sleep(listing_delay_);
    co_return ids;
  }

  void set_listing_delay(Duration delay) { listing_delay_ = delay; }

  // Listings skip this marker, as /proc/locks can while other locks change.
  void set_unlisted_id(uint64_t id) { unlisted_id_ = id; }

 private:
  uint64_t unlisted_id_ = 0;
  Duration listing_delay_{};
  std::shared_ptr<std::multiset<uint64_t>> ids_ = std::make_shared<std::multiset<uint64_t>>();
};

}  // namespace tidepool
