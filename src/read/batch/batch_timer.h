#pragma once

#include <algorithm>

#include "io/clock.h"
#include "read/batch/batch_protocol.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// Measures the wait for a batch, without the time in which this process did not run.
class BatchTimer {
 public:
  explicit BatchTimer(Clock& clock) : clock_(clock), start_time_(clock.Now()) {}

  // Waits for `done`, and returns false after kBatchStatusInterval.
  Task<bool> WaitForInterval(Event& done) {
    constexpr Duration kMaxTimerLateness = 2ms;
    const TimePoint check_time = clock_.Now() + kBatchStatusInterval;
    if (co_await WaitUntil(clock_, check_time, done)) co_return true;
    const Duration lateness = clock_.Now() - check_time;
    // The pause may have begun before the request was written.
    if (lateness > kMaxTimerLateness) start_time_ += lateness + kBatchStatusInterval;
    co_return done.is_set();
  }

  [[nodiscard]] Duration GetElapsedTime() const { return clock_.Now() - start_time_; }
  // Returns since when `connection` has received nothing during this wait.
  [[nodiscard]] TimePoint GetSilenceStartTime(const ConnectionProgress& connection) const {
    return std::max(start_time_, connection.last_receive_time);
  }

 private:
  Clock& clock_;
  TimePoint start_time_;
};

}  // namespace tidepool
