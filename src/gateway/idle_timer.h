#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "io/clock.h"

namespace tidepool {

// Measures how long no request has used a resource. Its owner serializes the calls, but any thread
// may destroy a lease.
class IdleTimer {
 public:
  // What one request uses.
  using Leases = std::vector<std::shared_ptr<void>>;

  // Resets the timer, and suspends it for the lifetime of `leases`.
  void AddLease(Leases& leases) {
    idle_start_time_.reset();
    leases.push_back(lease_);
  }

  // Idle time counts from the first call after the last lease has ended.
  bool CheckExpiry(const Clock& clock, Duration timeout) {
    if (lease_.use_count() > 1) return false;
    if (!idle_start_time_) idle_start_time_ = clock.Now();
    return clock.Now() - *idle_start_time_ >= timeout;
  }

 private:
  std::shared_ptr<void> lease_ = std::make_shared<bool>();
  std::optional<TimePoint> idle_start_time_;
};

// Removes the entries whose `idle_timer` has expired from a map of maps, and then the empty maps.
void RemoveIdleEntries(auto& maps, const Clock& clock, Duration timeout) {
  for (auto& [scope, entries] : maps) {
    for (auto entry = entries.begin(); entry != entries.end();) {
      const bool is_expired = entry->second.idle_timer.CheckExpiry(clock, timeout);
      entry = is_expired ? entries.erase(entry) : std::next(entry);
    }
  }
  std::erase_if(maps, [](const auto& element) { return element.second.empty(); });
}

}  // namespace tidepool
