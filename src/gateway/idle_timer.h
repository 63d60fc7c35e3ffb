#pragma once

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

}  // namespace tidepool
