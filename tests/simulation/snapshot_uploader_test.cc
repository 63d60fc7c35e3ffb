// The holders publish a durable save although its first uploader cannot.
#include <gmock/gmock.h>

#include "base/units.h"
#include "snapshot_fixture.h"

namespace tidepool::simulation {
namespace {

class SnapshotUploaderTest : public SnapshotFixture, public testing::WithParamInterface<size_t> {
 protected:
  SnapshotUploaderTest() : SnapshotFixture(/*draft_timeout=*/1h) {}

  size_t CountVersions() {
    const auto versions = simulator.Run(clients.back()->meta().ListVersions("model"));
    return versions ? versions->size() : 0;
  }
};

TEST_F(SnapshotUploaderTest, HolderReplacesANodeThatCannotReachTheSource) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/1, kMiB));
  for (const Program* source : cluster.sources)
    simulator.network().Block("host-0", source->host().machine().name());
  ASSERT_EQ(SaveStep(1, /*is_durable=*/true), 1);
  members.clear();
  simulator.RunFor(3min);
  EXPECT_EQ(CountVersions(), 1);
}

// The parameter is the index of the only node that does not restart.
TEST_P(SnapshotUploaderTest, ReplacementFollowsThePiecesThroughRepairs) {
  constexpr size_t kIdleHostCount = 3;
  ASSERT_NO_FATAL_FAILURE(StartJob(kIdleHostCount, 18 * kMiB));
  for (Program* source : cluster.sources) source->Kill();
  ASSERT_EQ(SaveStep(1, /*is_durable=*/true), 1);
  members.clear();
  cluster.cache_nodes.front()->Kill();
  simulator.RunFor(20s);
  for (size_t index = 1; index < kRankCount + kIdleHostCount; ++index) {
    if (index == GetParam()) continue;
    cluster.cache_nodes[index]->Kill();
    simulator.RunFor(20s);
    cluster.cache_nodes[index]->Start();
    simulator.RunFor(2s);
  }
  for (Program* source : cluster.sources) source->Start();
  simulator.RunFor(3min);
  EXPECT_EQ(CountVersions(), 1);
}

INSTANTIATE_TEST_SUITE_P(RunningNodes, SnapshotUploaderTest, testing::Range<size_t>(1, 5));

}  // namespace
}  // namespace tidepool::simulation
