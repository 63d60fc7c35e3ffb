#include "source/starvation_detector.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace tidepool {
namespace {

bool IsOnlyBodyStarved(size_t bytes_per_s, double small_window_rate) {
  StarvationDetector::Interval interval{.start_time = TimePoint()};
  return StarvationDetector().CheckStarvation(interval, 2 * bytes_per_s, small_window_rate,
                                              TimePoint() + 2s);
}

TEST(StarvationDetectorTest, ComparesTheOnlyBodyWithTheSmallWindows) {
  EXPECT_TRUE(IsOnlyBodyStarved(20 * kKiB, /*small_window_rate=*/13 * kKiB));
  EXPECT_FALSE(IsOnlyBodyStarved(100 * kKiB, /*small_window_rate=*/13 * kKiB));
  EXPECT_FALSE(IsOnlyBodyStarved(20 * kKiB, /*small_window_rate=*/0));
}

}  // namespace
}  // namespace tidepool
