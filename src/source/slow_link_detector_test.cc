#include "source/slow_link_detector.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "io/network.h"

namespace tidepool {
namespace {

class SlowLinkDetectorTest : public ::testing::Test {
 protected:
  // Receives one body at `bytes_per_s` for `duration`, and returns whether the link is then slow.
  bool ReceiveBody(double bytes_per_s, bool has_small_window, Duration duration = 3s) {
    constexpr Duration kStep = 50ms;
    const auto byte_count = static_cast<size_t>(bytes_per_s * ToSeconds(kStep));
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kStep;
      detector_.RecordProgress({byte_count, kStep, has_small_window}, base_latency_, now_);
    }
    return detector_.IsLinkSlow(base_latency_, now_);
  }

  static double GetSmallWindowRate(Duration round_trip) {
    return kSmallReceiveWindow / ToSeconds(round_trip);
  }

  SlowLinkDetector detector_;
  TimePoint now_{1h};
  Duration base_latency_ = 5ms;
};

TEST_F(SlowLinkDetectorTest, TheLinkIsSlowUntilItsQueueIsGone) {
  EXPECT_FALSE(ReceiveBody(10 * kMiB, /*has_small_window=*/false));
  EXPECT_TRUE(ReceiveBody(30 * kKiB, /*has_small_window=*/false));
  EXPECT_TRUE(ReceiveBody(GetSmallWindowRate(150ms), /*has_small_window=*/true));
  // Other connections are fast because the small windows leave the link to them.
  EXPECT_TRUE(ReceiveBody(kMiB, /*has_small_window=*/false));
  EXPECT_FALSE(ReceiveBody(GetSmallWindowRate(base_latency_), /*has_small_window=*/true));
}

TEST_F(SlowLinkDetectorTest, AWindowOfOneSegmentDoesNotKeepAnIdleLinkSlow) {
  constexpr double kSegmentSize = 1448;
  base_latency_ = 40ms;
  ASSERT_TRUE(ReceiveBody(10 * kKiB, /*has_small_window=*/false));
  EXPECT_FALSE(ReceiveBody(kSegmentSize / ToSeconds(base_latency_), /*has_small_window=*/true));
}

TEST_F(SlowLinkDetectorTest, AWindowOfAFewRoundTripsKeepsTheLinkSlowOnlyForSeconds) {
  base_latency_ = 40ms;
  ASSERT_TRUE(ReceiveBody(10 * kKiB, /*has_small_window=*/false));
  EXPECT_FALSE(ReceiveBody(GetSmallWindowRate(3 * base_latency_), /*has_small_window=*/true, 7s));
}

TEST_F(SlowLinkDetectorTest, ARateThatASmallWindowCannotReachIsNotSlow) {
  base_latency_ = 100ms;
  EXPECT_FALSE(ReceiveBody(GetSmallWindowRate(90ms), /*has_small_window=*/false));
}

TEST_F(SlowLinkDetectorTest, ABaseLatencyThatBecomesKnownAppliesAtOnce) {
  base_latency_ = 0s;
  ASSERT_TRUE(ReceiveBody(GetSmallWindowRate(90ms), /*has_small_window=*/false));
  EXPECT_FALSE(detector_.IsLinkSlow(100ms, now_));
}

TEST_F(SlowLinkDetectorTest, SmallWindowsDoNotConfirmAVerdictThatTheBaseLatencyRefutes) {
  base_latency_ = 0s;
  ASSERT_TRUE(ReceiveBody(100 * kKiB, /*has_small_window=*/false));
  ASSERT_TRUE(ReceiveBody(GetSmallWindowRate(500ms), /*has_small_window=*/true));
  EXPECT_FALSE(detector_.IsLinkSlow(200ms, now_));
}

TEST_F(SlowLinkDetectorTest, ASilentStoreIsNotASlowLink) {
  EXPECT_FALSE(ReceiveBody(0, /*has_small_window=*/false));
}

TEST_F(SlowLinkDetectorTest, AFewDelayedSmallBodiesAreNotASlowLink) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(ReceiveBody(kKiB, /*has_small_window=*/false, 50ms));
    now_ += 400ms;
  }
}

TEST_F(SlowLinkDetectorTest, AnOutdatedBaseLatencyKeepsTheLinkSlowOnlyForAWhile) {
  ASSERT_TRUE(ReceiveBody(30 * kKiB, /*has_small_window=*/false));
  EXPECT_FALSE(ReceiveBody(GetSmallWindowRate(100ms), /*has_small_window=*/true, 1min));
}

}  // namespace
}  // namespace tidepool
