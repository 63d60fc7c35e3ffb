#include "read/prefetch_schedule.h"

#include <gtest/gtest.h>

#include <deque>

namespace tidepool {
namespace {

// A job that announces one range in each step, `kStepCount` steps before it reads it.
class PrefetchScheduleTest : public testing::Test {
 protected:
  static constexpr int kStepCount = 8;
  static constexpr Duration kStepTime = 500ms;

  void SetUp() override {
    for (int distance = 1; distance <= kStepCount; ++distance) Announce(distance * kStepTime);
  }

  void Announce(Duration delay) {
    positions_.push_back(schedule_.RecordAnnouncement(step_ + positions_.size(), now_ + delay));
  }

  void RunSteps(int count, Duration stall = {}, Duration fetch_time = {}) {
    for (int index = 0; index < count; ++index) {
      schedule_.RecordFetchStart(now_);
      schedule_.RecordFetchEnd(now_ + fetch_time);
      now_ += kStepTime + stall;
      schedule_.RecordReadStart(step_++, now_);
      positions_.pop_front();
      Announce(kStepCount * kStepTime);
    }
  }

  [[nodiscard]] Duration GetLeadTime() const {
    return schedule_.GetReadTime(positions_.front()) - schedule_.GetDueTime(positions_.front());
  }

  PrefetchSchedule schedule_;
  TimePoint now_;
  uint64_t step_ = 0;
  std::deque<TimePoint> positions_;
};

TEST_F(PrefetchScheduleTest, OneStallShiftsTheScheduleAndGivesNoLeadTime) {
  RunSteps(4);
  RunSteps(1, 10s);
  for (int step = 0; step < 3 * kStepCount; ++step) {
    EXPECT_EQ(schedule_.GetReadTime(positions_.front()), now_ + kStepTime);
    EXPECT_LT(GetLeadTime(), 0s);
    RunSteps(1);
  }
}

TEST_F(PrefetchScheduleTest, RepeatedStallsGiveALeadTimeThatDecays) {
  RunSteps(4, 100ms);
  EXPECT_EQ(GetLeadTime(), 200ms);
  RunSteps(240);
  EXPECT_GT(GetLeadTime(), 90ms);
  EXPECT_LT(GetLeadTime(), 110ms);
}

TEST_F(PrefetchScheduleTest, JobThatLosesTheTimeOfItsFetchesGetsALeadTime) {
  RunSteps(4, 100ms, 100ms);
  EXPECT_EQ(GetLeadTime(), 200ms);
}

TEST_F(PrefetchScheduleTest, LateSerialReaderGetsALeadTime) {
  RunSteps(4, 100ms, kStepTime + 100ms);
  EXPECT_EQ(GetLeadTime(), 200ms);
}

TEST_F(PrefetchScheduleTest, PrefetchesOfALateJobThatReadsAheadAreNeverDue) {
  RunSteps(20, 100ms, 400ms);
  EXPECT_EQ(schedule_.GetDueTime(positions_.front()), kNoDeadline);
  RunSteps(6, 800ms, 100ms);  // Another host delays the job.
  EXPECT_EQ(schedule_.GetDueTime(positions_.front()), kNoDeadline);
}

TEST_F(PrefetchScheduleTest, JobLosesItsLeadTimeWhenItReadsAhead) {
  RunSteps(4, 100ms);
  RunSteps(10, 0ms, 100ms);
  EXPECT_EQ(schedule_.GetDueTime(positions_.front()), kNoDeadline);
}

TEST_F(PrefetchScheduleTest, JobThatIsFasterThanItAnnouncesGetsALeadTime) {
  RunSteps(4, -300ms);
  EXPECT_GT(GetLeadTime(), 300ms);
}

TEST_F(PrefetchScheduleTest, UnannouncedReadOfALaterRangeGivesNoLeadTime) {
  RunSteps(2);
  schedule_.RecordAnnouncement(1000, now_ + 50s);
  schedule_.RecordReadStart(1000, now_ + 200ms);
  RunSteps(3 * kStepCount);
  EXPECT_LT(GetLeadTime(), 0s);
  EXPECT_EQ(schedule_.GetReadTime(positions_.front()), now_ + kStepTime);
}

}  // namespace
}  // namespace tidepool
