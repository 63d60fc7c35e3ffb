#include "read/read_window.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

// Job 1 has waited 1 s for the source and shares the link with job 2, so it is paced.
class ReadWindowPacingTest : public testing::Test {
 protected:
  ReadWindowPacingTest() {
    std::ignore = AcquireSlot(2, kMiB);
    const ReadWindow::Slot slot = AcquireSlot(1, 4 * kMiB);
    simulator_.RunFor(1s);
    window_.RecordCompletion(slot, Tier::kSource);
  }

  ReadWindow::Slot AcquireSlot(uint64_t job_id, uint64_t byte_count) {
    return simulator_.Run(window_.AcquireSlot({.job_id = job_id}, byte_count, demanded_));
  }

  Simulator simulator_{1};
  Event demanded_;
  ReadWindow window_{simulator_.clock(), 16 * kMiB, 32 * kMiB};
};

TEST_F(ReadWindowPacingTest, CancelledRequestsDoNotDelayLaterOnes) {
  const ReadWindow::Slot running = AcquireSlot(1, kMiB);
  for (int count = 0; count < 20; ++count) {
    TaskGroup cancelled;
    cancelled.Spawn([this]() -> Task<> {
      std::ignore = co_await window_.AcquireSlot({.job_id = 1}, kMiB, demanded_);
    });
    simulator_.RunFor(1ms);
  }
  EXPECT_NEAR(ToSeconds(AcquireSlot(1, kMiB).start_time - running.start_time), 0.125, 0.005);
}

TEST_F(ReadWindowPacingTest, JobWithoutARunningFetchIsNotPaced) {
  const TimePoint start_time = AcquireSlot(1, kMiB).start_time;
  EXPECT_EQ(AcquireSlot(1, kMiB).start_time, start_time);
}

}  // namespace
}  // namespace tidepool
