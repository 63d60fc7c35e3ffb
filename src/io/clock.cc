#include "io/clock.h"

namespace tidepool {

Task<bool> WaitUntil(Clock& clock, TimePoint deadline, Signal& signal) {
  // The waiter is registered before the first suspension, so no notification is lost.
  Waiter waiter = signal.Wait();
  bool has_expired = false;
  TaskGroup timer;
  if (deadline != kNoDeadline) {
    timer.Spawn([&]() -> Task<> {
      co_await clock.SleepUntil(deadline);
      has_expired = true;
      waiter.Wake();
    });
  }
  co_await waiter;
  co_return !has_expired;
}

Task<bool> WaitUntil(Clock& clock, TimePoint deadline, Event& event) {
  if (event.is_set()) co_return true;
  co_return co_await WaitUntil(clock, deadline, event.signal());
}

}  // namespace tidepool
