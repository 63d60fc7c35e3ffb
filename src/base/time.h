#pragma once

#include <chrono>

namespace tidepool {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic time, meaningful only on the machine that read it. Messages carry Durations.
using TimePoint = std::chrono::steady_clock::time_point;
// Calendar time. It can jump, so correctness never depends on it.
using WallTime = std::chrono::system_clock::time_point;

inline constexpr TimePoint kNoDeadline = TimePoint::max();

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration FromSeconds(double seconds) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tidepool
