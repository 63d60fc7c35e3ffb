#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/units.h"
#include "snapshot_fixture.h"

namespace tidepool::simulation {
namespace {

using SnapshotMemoryTest = SnapshotFixture;

TEST_F(SnapshotMemoryTest, CopiesLeaveMemoryForTheSnapshotsDuringAnUpload) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/3, 15 * kMiB));
  for (Program* source : cluster.sources) source->SetPaused(true);
  EXPECT_EQ(SaveStep(1, /*is_durable=*/true), 1);
  for (uint64_t step = 2; step <= 5; ++step) EXPECT_EQ(SaveStep(step), step);
  EXPECT_EQ(members.front()->GetStatus()->durable_version, 0);

  for (Program* source : cluster.sources) source->SetPaused(false);
  EXPECT_EQ(simulator.Run(members.front()->WaitForVersion()), 1);
}

// Expected failure: see journal/design/snapshot-memory.md.
TEST_F(SnapshotMemoryTest, HedgedCopyTakesTheStagingReserve) {
  constexpr size_t kIdleHostCount = 3;
  ASSERT_NO_FATAL_FAILURE(StartJob(kIdleHostCount, 15 * kMiB));
  const auto idle_nodes = std::span(cluster.cache_nodes).subspan(kRankCount, kIdleHostCount);
  for (Program* source : cluster.sources) source->SetPaused(true);
  for (Program* node : idle_nodes) node->SetPaused(true);
  SaveStep(1, /*is_durable=*/true, 600ms);
  for (Program* node : idle_nodes) node->SetPaused(false);
  simulator.RunFor(1s);
  ASSERT_EQ(SaveStep(2), 2);
  const std::optional<uint64_t> snapshot_step = SaveStep(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(snapshot_step, 3), "snapshot_step");
}

TEST_F(SnapshotMemoryTest, CopiesUseTheStagingReserveIfNoNodeHasOtherMemory) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/0, 11 * kMiB));
  for (uint64_t step = 1; step <= 5; ++step) EXPECT_EQ(SaveStep(step), step);
}

}  // namespace
}  // namespace tidepool::simulation
