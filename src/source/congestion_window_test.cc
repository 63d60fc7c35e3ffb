#include "source/congestion_window.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr size_t kReadSize = 128 * kKiB;

class CongestionWindowTest : public ::testing::Test {
 protected:
  // Queues reads that take 1 s each, of which every `stall_period`th stalls.
  void StartReads(uint64_t job_id, size_t read_count, size_t stall_period) {
    for (size_t index = 0; index < read_count; ++index) {
      tasks_.Spawn([this, job_id, stalls = (index + 1) % stall_period == 0]() -> Task<> {
        std::ignore =
            co_await window_.RunRead({.job_id = job_id}, kReadSize, nullptr, Read(job_id, stalls));
      });
    }
    simulator_.RunFor(1ms);
  }

  Task<Status> Read(uint64_t job_id, bool stalls) {
    const TimePoint start_time = simulator_.clock().Now();
    ++active_counts_[job_id];
    co_await simulator_.clock().Sleep(1s);
    stalls ? window_.RecordStall(start_time) : window_.RecordCompletion(kReadSize);
    --active_counts_[job_id];
    co_return {};
  }

  bool IsCongested() {
    return window_.ExtendActivityTime(simulator_.clock().Now()) > simulator_.clock().Now();
  }

  Simulator simulator_;
  CongestionWindow window_{simulator_.clock()};
  std::map<uint64_t, size_t> active_counts_;
  TaskGroup tasks_;
};

TEST_F(CongestionWindowTest, IsolatedStallsLimitNothing) {
  StartReads(1, 1000, 20);
  simulator_.RunFor(2s);
  EXPECT_FALSE(IsCongested());
  StartReads(1, 1000, 20);
  EXPECT_EQ(active_counts_[1], 1000);
}

TEST_F(CongestionWindowTest, CongestionLimitsOnlyABacklogAndOnlyWhileItLasts) {
  StartReads(1, 32, 1);
  simulator_.RunFor(900ms);
  StartReads(2, 4, 1);
  simulator_.RunFor(200ms);
  StartReads(2, 60, 1);
  simulator_.RunFor(10s);
  EXPECT_TRUE(IsCongested());
  EXPECT_EQ(active_counts_[2], 1);
  StartReads(3, 4, 1);
  EXPECT_EQ(active_counts_[3], 4);
  const TimePoint now = simulator_.clock().Now();
  EXPECT_EQ(window_.ExtendActivityTime(now), now + 5s);

  StartReads(2, 1000, SIZE_MAX);
  simulator_.Run(tasks_.Join());
  EXPECT_FALSE(IsCongested());
  StartReads(2, 200, SIZE_MAX);
  EXPECT_EQ(active_counts_[2], 200);
}

}  // namespace
}  // namespace tidepool
