#include "read/stall/progress_monitor.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(ProgressMonitorTest, BriefProgressAfterAStallDoesNotRestartTheTimeout) {
  EXPECT_LT(GetTimeoutTime({}, TimePoint(600ms), 1, /*is_bulk=*/false), TimePoint(1s));
  // Only continuous progress lets a fetch reach this age.
  EXPECT_EQ(GetTimeoutTime({}, TimePoint(5s), 1, /*is_bulk=*/false), TimePoint(5960ms));
}

}  // namespace
}  // namespace tidepool
