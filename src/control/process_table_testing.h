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

  [[nodiscard]] Task<Result<std::set<uint64_t>>> ListMarkers(Runtime& runtime) const override {
    const std::set<uint64_t> ids(std::from_range, *ids_);
    if (listing_delay_ > 0s) co_await runtime.clock().Sleep(listing_delay_);
    co_return ids;
  }

  void set_listing_delay(Duration delay) { listing_delay_ = delay; }

 private:
  Duration listing_delay_{};
  std::shared_ptr<std::multiset<uint64_t>> ids_ = std::make_shared<std::multiset<uint64_t>>();
};

}  // namespace tidepool
