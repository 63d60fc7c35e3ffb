#pragma once

#include <algorithm>

#include "io/clock.h"
#include "io/timer_queue.h"

namespace tidepool {

// The time line that all simulated clocks share.
struct VirtualTime {
  TimePoint now{24h};
  TimerQueue timers;
};

// One process's view of virtual time.
class SimClock final : public Clock {
 public:
  explicit SimClock(VirtualTime& time) : time_(time) {}

  [[nodiscard]] TimePoint Now() const override { return time_.now; }
  [[nodiscard]] WallTime GetWallTime() const override {
    return wall_origin_ + time_.now.time_since_epoch();
  }
  Task<> SleepUntil(TimePoint deadline) override {
    co_await time_.timers.Wait(std::max(deadline, time_.now));
    if (is_paused_) co_await WaitUntilResumed();
  }

  // Every simulated operation awaits this before it returns to its process.
  Task<> WaitUntilResumed() {
    while (is_paused_) co_await pause_changed_.Wait();
  }
  void SetPaused(bool is_paused) {
    is_paused_ = is_paused;
    pause_changed_.NotifyAll();
  }
  void ShiftWallTime(Duration offset) { wall_origin_ += offset; }

 private:
  VirtualTime& time_;
  WallTime wall_origin_ = std::chrono::sys_days(2027y / 1 / 1);
  bool is_paused_ = false;
  Signal pause_changed_;
};

}  // namespace tidepool
