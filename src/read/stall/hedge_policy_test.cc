#include "read/stall/hedge_policy.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

void RecordLatencies(HedgePolicy& policy, Duration latency, Duration time) {
  for (int count = 0; count < 20; ++count) {
    policy.RecordLatency(LatencyClass::kPeer, latency, TimePoint(time));
  }
}

Duration GetHedgeDelay(const HedgePolicy& policy, LatencyClass latency_class) {
  return policy.GetDeadlines({.latest_class = latency_class}).hedge - TimePoint();
}

TEST(HedgePolicyTest, DelayFollowsRecentLatenciesOfTheTier) {
  HedgePolicy policy(HedgingMode::kProgress, 0.05);
  const Duration regional_delay = GetHedgeDelay(policy, LatencyClass::kRegional);
  RecordLatencies(policy, 60ms, 0s);
  EXPECT_EQ(GetHedgeDelay(policy, LatencyClass::kPeer), 120ms);
  RecordLatencies(policy, 1ms, 10s);
  EXPECT_EQ(GetHedgeDelay(policy, LatencyClass::kPeer), 10ms);
  EXPECT_EQ(GetHedgeDelay(policy, LatencyClass::kRegional), regional_delay);
}

TEST(HedgePolicyTest, OnlyStallsOfSeveralNodesIncreaseTheDelay) {
  HedgePolicy policy(HedgingMode::kProgress, 0.05);
  RecordLatencies(policy, 1ms, 0s);
  for (int count = 0; count < 8; ++count) {
    policy.RecordStall(LatencyClass::kPeer, {.kind = HopKind::kOwner, .node_name = "paused"}, 90ms,
                       TimePoint(1s));
  }
  EXPECT_EQ(GetHedgeDelay(policy, LatencyClass::kPeer), kMinHedgeDelay);
  for (const char* name : {"a", "b", "c", "d"}) {
    policy.RecordStall(LatencyClass::kPeer, {.kind = HopKind::kOwner, .node_name = name}, 90ms,
                       TimePoint(1s));
  }
  EXPECT_GT(GetHedgeDelay(policy, LatencyClass::kPeer), 90ms);
}

TEST(HedgePolicyTest, BriefProgressAfterAStallDoesNotRestartTheTimeout) {
  const HedgePolicy policy(HedgingMode::kProgress, 0.05);
  FetchProgress fetch{.progress_time = TimePoint(600ms), .progress_timeout = 960ms};
  EXPECT_LT(policy.GetDeadlines(fetch).source, TimePoint(1s));
  fetch.progress_time = TimePoint(5s);  // Only continuous progress lets a fetch reach this age.
  EXPECT_EQ(policy.GetDeadlines(fetch).source, TimePoint(5960ms));
}

TEST(HedgePolicyTest, BudgetIsAFractionOfRequestedBytes) {
  HedgePolicy policy(HedgingMode::kProgress, 0.05);
  ASSERT_TRUE(policy.TrySpendBudget(kChunkSize));
  while (policy.TrySpendBudget(kChunkSize)) continue;
  policy.EarnBudget(uint64_t{19} * kChunkSize);
  EXPECT_FALSE(policy.TrySpendBudget(kChunkSize));
  policy.EarnBudget(uint64_t{2} * kChunkSize);
  EXPECT_TRUE(policy.TrySpendBudget(kChunkSize));
}

}  // namespace
}  // namespace tidepool
