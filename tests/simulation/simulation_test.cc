#include "simulation.h"

#include <gmock/gmock.h>

namespace tidepool::simulation {
namespace {

class SimulationTest : public ::testing::TestWithParam<int> {};

TEST_P(SimulationTest, KeepsEveryPromise) {
  SimulationReport report = RunSimulation(GetParam());
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_GT(report.event_counts["fault"], 0);
  EXPECT_GT(report.event_counts["read"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulationTest, ::testing::Range(0, 48));

// These name their fault, because any new random draw changes the faults that a seed selects.
class SingleFaultTest : public ::testing::TestWithParam<int> {};

// The disk is replaced within milliseconds of a change's acknowledgement.
TEST_P(SingleFaultTest, DiskReplacementsKeepEveryPromise) {
  SimulationReport report = RunSimulation(GetParam(), "replace_source_disk");
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_GT(report.event_counts["source_disk_replaced"], 0);
}

TEST_P(SingleFaultTest, CatalogRollbacksKeepEveryPromise) {
  SimulationReport report = RunSimulation(GetParam(), "lose_unobserved_writes");
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_GT(report.event_counts["fault"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SingleFaultTest, ::testing::Values(1026, 1108, 4465, 4903, 7739));

TEST(SimulationReplayTest, EqualSeedsGiveEqualRuns) {
  const SimulationReport first = RunSimulation(100);
  EXPECT_NE(RunSimulation(101).trace_hash, first.trace_hash);
  const SimulationReport second = RunSimulation(100);
  EXPECT_EQ(second.trace_hash, first.trace_hash);
  EXPECT_EQ(second.event_counts, first.event_counts);
}

}  // namespace
}  // namespace tidepool::simulation
