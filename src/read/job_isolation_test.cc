#include <gtest/gtest.h>

#include "base/units.h"
#include "read/read_window.h"
#include "read/reply_deferral.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

constexpr uint64_t kScanJob = 1;
constexpr uint64_t kOtherJob = 2;

class ReadWindowTest : public testing::Test {
 protected:
  static constexpr size_t kWindowFetchCount = 16;
  static constexpr Duration kLatency = 500ms;

  Task<Status> FetchChunk(uint64_t job_id, Tier tier) {
    Event demanded;
    const auto slot = co_await window_.AcquireSlot({.job_id = job_id}, kMiB, demanded);
    start_times_.push_back(clock_.Now());
    co_await clock_.Sleep(kLatency);
    window_.RecordCompletion(slot, tier);
    co_return {};
  }

  // Fetches 8 windows from `tier`, and returns the smallest interval between starts in the last.
  Duration RunScan(Tier tier) {
    const TimePoint start_time = clock_.Now();
    EXPECT_TRUE(
        simulator_.Run(ForEachConcurrently(8 * kWindowFetchCount, kWindowFetchCount,
                                           [&](size_t) { return FetchChunk(kScanJob, tier); })));
    EXPECT_LE(clock_.Now() - start_time, 8.5 * kLatency);
    Duration interval = Duration::max();
    for (size_t index = start_times_.size() - kWindowFetchCount; index < start_times_.size();
         ++index) {
      interval = std::min(interval, start_times_[index] - start_times_[index - 1]);
    }
    return interval;
  }

  void RunOtherJob() { EXPECT_TRUE(simulator_.Run(FetchChunk(kOtherJob, Tier::kPeer))); }

  Simulator simulator_;
  Clock& clock_ = simulator_.clock();
  ReadWindow window_{clock_, 64 * kMiB, 2 * kWindowFetchCount * kMiB};
  std::vector<TimePoint> start_times_;
};

TEST_F(ReadWindowTest, PacesSlowSourceFetchesBesideAnotherJobWithoutLoweringTheirRate) {
  RunOtherJob();
  EXPECT_GT(RunScan(Tier::kSource), kLatency / kWindowFetchCount / 3);
}

TEST_F(ReadWindowTest, DoesNotPaceTheOnlyJob) { EXPECT_EQ(RunScan(Tier::kSource), 0ms); }

TEST_F(ReadWindowTest, DoesNotPaceSlowPeerFetches) {
  RunOtherJob();
  EXPECT_EQ(RunScan(Tier::kPeer), 0ms);
}

TEST(ReplyDeferralTest, DefersOnlySlowRepliesJustAfterAnotherJobsRequest) {
  const TimePoint now = TimePoint() + 1h;
  ReplyDeferral deferral;
  deferral.RecordRequest(kScanJob, now - 20ms);
  EXPECT_EQ(deferral.GetSendTime(kScanJob, now - 1s, now), now);

  deferral.RecordRequest(kOtherJob, now - 10ms);
  deferral.RecordRequest(kScanJob, now);
  EXPECT_EQ(deferral.GetSendTime(kScanJob, now - 100ms, now), now);
  EXPECT_EQ(deferral.GetSendTime(kScanJob, now - 320ms, now), now + 10ms);
  EXPECT_EQ(deferral.GetSendTime(kScanJob, now - 1min, now), now + 30ms);
  EXPECT_EQ(deferral.GetSendTime(kScanJob, now - 1min, now + 1s), now + 1s);
}

}  // namespace
}  // namespace tidepool
