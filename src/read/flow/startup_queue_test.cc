#include "read/flow/startup_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "sim/simulator.h"

namespace tidepool {
namespace {

class StartupQueueTest : public testing::Test {
 protected:
  void StartReads(size_t count, Duration latency) {
    for (size_t index = 0; index < count; ++index) {
      reads_.Spawn([this, index, latency]() -> Task<> {
        const Permit permit = co_await queue_.AcquirePermit(end_time_);
        started_indexes_.push_back(index);
        co_await simulator_.clock().Sleep(latency);
      });
    }
  }

  Simulator simulator_;
  StartupQueue queue_{simulator_.clock()};
  TimePoint end_time_ = simulator_.clock().Now() + StartupQueue::kDuration;
  std::vector<size_t> started_indexes_;
  TaskGroup reads_;
};

TEST_F(StartupQueueTest, FastReadsStartInOrderAsEarlierOnesFinish) {
  StartReads(10000, 20ms);
  simulator_.RunFor(190ms);
  EXPECT_EQ(started_indexes_.size(), 10 * 128);
  EXPECT_TRUE(std::ranges::is_sorted(started_indexes_));
}

TEST_F(StartupQueueTest, BlockedReadsDelayLaterOnesOnlyDuringTheStartup) {
  StartReads(20000, 1h);
  simulator_.RunFor(1s);
  EXPECT_GE(started_indexes_.size(), 2500);
  simulator_.RunFor(StartupQueue::kDuration);
  EXPECT_EQ(started_indexes_.size(), 20000);
  StartReads(1000, 1h);
  simulator_.RunFor(1ms);
  EXPECT_EQ(started_indexes_.size(), 21000);
}

}  // namespace
}  // namespace tidepool
