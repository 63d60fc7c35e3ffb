#pragma once

#include <utility>

#include "base/result.h"
#include "base/sync.h"
#include "base/task.h"
#include "base/task_group.h"
#include "base/time.h"

namespace tidepool {

class Clock {
 public:
  virtual ~Clock() = default;

  [[nodiscard]] virtual TimePoint Now() const = 0;
  [[nodiscard]] virtual WallTime GetWallTime() const = 0;
  // Always suspends, so a `deadline` in the past yields to other tasks and to I/O.
  virtual Task<> SleepUntil(TimePoint deadline) = 0;

  Task<> Sleep(Duration duration) { return SleepUntil(Now() + duration); }
};

// Returns the result of `task`, or cancels it at `deadline` and returns kDeadlineExceeded.
template <typename T>
Task<Result<T>> WithDeadline(Clock& clock, TimePoint deadline, Task<Result<T>> task) {
  if (deadline == kNoDeadline) return task;
  auto expire = [](Clock& clock, TimePoint deadline) static -> Task<Result<T>> {
    const Duration timeout = deadline - clock.Now();
    co_await clock.SleepUntil(deadline);
    co_return MakeError(ErrorCode::kDeadlineExceeded, "timed out after {:.3g} s",
                        ToSeconds(timeout));
  };
  return WhenAny(std::move(task), expire(clock, deadline));
}

template <typename T>
Task<Result<T>> WithTimeout(Clock& clock, Duration timeout, Task<Result<T>> task) {
  return WithDeadline(clock, clock.Now() + timeout, std::move(task));
}

// Waits for `signal` or `event`. Returns false if `deadline` came first.
Task<bool> WaitUntil(Clock& clock, TimePoint deadline, Signal& signal);
Task<bool> WaitUntil(Clock& clock, TimePoint deadline, Event& event);

}  // namespace tidepool
