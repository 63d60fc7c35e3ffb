#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace tidepool::bench {

inline Duration FromMilliseconds(double milliseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
}

// Returns false, possibly early, if a stop was requested.
inline bool SleepUnlessStopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// Measures time since the origin of a run, which is the same instant on every host.
class RunClock {
 public:
  // `origin` is a reading of this machine's CLOCK_MONOTONIC.
  explicit RunClock(Duration origin) : origin_(origin) {}

  [[nodiscard]] Duration GetTime() const { return std::chrono::steady_clock::now() - origin_; }
  void SleepUntil(Duration time) const { std::this_thread::sleep_until(origin_ + time); }

 private:
  std::chrono::steady_clock::time_point origin_;
};

}  // namespace tidepool::bench
