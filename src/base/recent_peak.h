#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidepool {

// The largest value of the last one to two windows of time. Not thread-safe.
class RecentPeak {
 public:
  explicit RecentPeak(Duration window) : window_(window) {}

  // Adds `value`, and returns the peak.
  uint64_t Update(uint64_t value, TimePoint now) {
    current_ = std::max(current_, value);
    if (now >= window_end_) {
      previous_ = current_;
      current_ = 0;
      window_end_ = now + window_;
    }
    return std::max(current_, previous_);
  }

 private:
  Duration window_;
  TimePoint window_end_ = TimePoint::min();
  uint64_t current_ = 0;
  uint64_t previous_ = 0;
};

}  // namespace tidepool
