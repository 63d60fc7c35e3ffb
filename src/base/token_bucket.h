#pragma once

#include <algorithm>

#include "base/time.h"

namespace tidepool {

// A rate limit without I/O: `co_await clock.SleepUntil(bucket.Reserve(size, clock.Now()))`.
class TokenBucket {
 public:
  // `rate` is in units per second, and 0 means unlimited. An idle bucket accumulates at most
  // `burst` worth of units.
  explicit TokenBucket(double rate = 0, Duration burst = 10ms) : rate_(rate), burst_(burst) {}

  // Takes `amount` units and returns the time, not before `now`, at which they are available.
  TimePoint Reserve(double amount, TimePoint now) {
    if (rate_ <= 0) return now;
    empty_time_ = std::max(empty_time_, now - burst_) + FromSeconds(amount / rate_);
    return std::max(empty_time_, now);
  }

  void set_rate(double rate) { rate_ = rate; }
  [[nodiscard]] double rate() const { return rate_; }

 private:
  double rate_;
  Duration burst_;
  TimePoint empty_time_ = TimePoint::min();
};

}  // namespace tidepool
