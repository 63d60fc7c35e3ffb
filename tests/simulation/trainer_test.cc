#include "trainer.h"

#include <gmock/gmock.h>

namespace tidepool::simulation {
namespace {

class SnapshotSimulationTest : public ::testing::TestWithParam<int> {};

TEST_P(SnapshotSimulationTest, KeepsEveryPromise) {
  SimulationReport report = RunSnapshotSimulation(GetParam());
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_GT(report.event_counts["fault"], 0);
}

TEST_P(SnapshotSimulationTest, KeepsEveryPromiseWhenHostsAreLost) {
  SimulationReport report = RunSnapshotSimulation(GetParam(), "cut_client_power");
  EXPECT_THAT(report.violations, ::testing::IsEmpty());
  EXPECT_GT(report.event_counts["snapshot_restored"], 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotSimulationTest, ::testing::Range(0, 12));

}  // namespace
}  // namespace tidepool::simulation
