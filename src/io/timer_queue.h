#pragma once

#include <boost/intrusive/set.hpp>

#include "base/scheduler.h"
#include "base/task.h"
#include "base/time.h"

namespace tidepool {

// Sleeping coroutines ordered by deadline, then by arrival. Both clocks are built on it.
class TimerQueue {
 public:
  Task<> Wait(TimePoint deadline) {
    Timer timer;
    timer.deadline = deadline;
    timers_.insert(timer);
    co_await timer.waiter;
  }

  void WakeExpired(TimePoint now) {
    while (GetNextDeadline() <= now) {
      Timer& timer = *timers_.begin();
      timer.unlink();
      timer.waiter.Wake();
    }
  }

  [[nodiscard]] TimePoint GetNextDeadline() const {
    return timers_.empty() ? kNoDeadline : timers_.begin()->deadline;
  }

 private:
  struct Timer : boost::intrusive::set_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TimePoint deadline;
    Waiter waiter;

    bool operator<(const Timer& other) const { return deadline < other.deadline; }
  };

  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
};

}  // namespace tidepool
