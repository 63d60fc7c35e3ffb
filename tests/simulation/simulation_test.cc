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
// These replace the source's disk within 20 ms of a commit's acknowledgement.
INSTANTIATE_TEST_SUITE_P(DiskReplacements, SimulationTest,
                         ::testing::Values(1026, 1108, 4903, 7739));
// This restarts etcd on an older disk between the two transactions of a deletion.
INSTANTIATE_TEST_SUITE_P(CatalogRollbacks, SimulationTest, ::testing::Values(4465));

TEST(SimulationReplayTest, EqualSeedsGiveEqualRuns) {
  const SimulationReport first = RunSimulation(100);
  EXPECT_NE(RunSimulation(101).trace_hash, first.trace_hash);
  const SimulationReport second = RunSimulation(100);
  EXPECT_EQ(second.trace_hash, first.trace_hash);
  EXPECT_EQ(second.event_counts, first.event_counts);
}

}  // namespace
}  // namespace tidepool::simulation
