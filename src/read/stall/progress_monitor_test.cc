#include "read/stall/progress_monitor.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

class ProgressMonitorTest : public testing::Test {
 protected:
  void RecordLatencies(LatencyClass latency_class, Duration latency) {
    for (int count = 0; count < 32; ++count)
      detector_.RecordFirstReply(latency_class, process_.clock().Now() - latency);
  }

  // Returns whether a fetch of one chunk is hedged once its node has been silent for `stall`.
  bool IsHedgedAfter(Duration stall) {
    const Hop hop{.kind = HopKind::kOwner, .address = "owner:1"};
    const TimePoint start_time = process_.clock().Now();
    ProgressMonitor monitor(detector_, kChunkSize);
    monitor.RecordQueueStart(hop, start_time);
    simulator_.RunFor(stall);
    return !monitor.GetNextAction(hop, {start_time, start_time, kChunkSize}).check_time;
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.AddMachine("host").AddProcess();
  RpcClient rpc_{process_, {}};
  ReadStats stats_;
  StallDetector detector_{process_.clock(), rpc_, stats_, nullptr, {.hedge_budget = 0.05}, kGiB};
};

TEST_F(ProgressMonitorTest, NormalLatencyFollowsRecentLatenciesOfTheTier) {
  const Duration regional_latency = detector_.GetNormalLatency(LatencyClass::kRegional);
  RecordLatencies(LatencyClass::kPeer, 60ms);
  EXPECT_EQ(detector_.GetNormalLatency(LatencyClass::kPeer), 120ms);
  RecordLatencies(LatencyClass::kPeer, 1ms);
  EXPECT_EQ(detector_.GetNormalLatency(LatencyClass::kPeer), 2ms);
  EXPECT_EQ(detector_.GetNormalLatency(LatencyClass::kRegional), regional_latency);
}

TEST_F(ProgressMonitorTest, HedgeWaitsForTheNormalLatencyAndAtLeastTenMilliseconds) {
  RecordLatencies(LatencyClass::kFirstContact, 40ms);
  EXPECT_FALSE(IsHedgedAfter(119ms));
  EXPECT_TRUE(IsHedgedAfter(120ms));
  RecordLatencies(LatencyClass::kFirstContact, 1ms);
  EXPECT_FALSE(IsHedgedAfter(9ms));
  EXPECT_TRUE(IsHedgedAfter(10ms));
}

TEST_F(ProgressMonitorTest, BudgetIsAFractionOfRequestedBytes) {
  RecordLatencies(LatencyClass::kFirstContact, 1ms);
  int hedge_count = 0;
  for (int count = 0; count < 410; ++count) hedge_count += IsHedgedAfter(20ms) ? 1 : 0;
  EXPECT_EQ(hedge_count, (kMaxStripeSize / kChunkSize) + 20);
}

TEST_F(ProgressMonitorTest, BriefProgressAfterAStallDoesNotRestartTheTimeout) {
  EXPECT_LT(GetTimeoutTime({}, TimePoint(600ms), 1, /*is_bulk=*/false), TimePoint(1s));
  // Only continuous progress lets a fetch reach this age.
  EXPECT_EQ(GetTimeoutTime({}, TimePoint(5s), 1, /*is_bulk=*/false), TimePoint(5960ms));
}

}  // namespace
}  // namespace tidepool
