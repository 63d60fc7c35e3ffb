#include <gmock/gmock.h>

#include "base/units.h"
#include "snapshot_fixture.h"

namespace tidepool::simulation {
namespace {

using SnapshotJoinTest = SnapshotFixture;

TEST_F(SnapshotJoinTest, DelayedJoinOfAKilledLaunchDoesNotFenceItsSuccessor) {
  simulator.RunFor(5s);
  Program& node = *cluster.cache_nodes[kRankCount];
  {
    const std::unique_ptr<ClientCore> client = ConnectClient(
        cluster.AddProgram("killed", node.host(), [](Program&) -> Task<> { co_await Waiter(); }));
    const SnapshotJobOptions options{.attempt_token = "killed"};
    // After this join, the client needs only its node for the next one.
    ASSERT_TRUE(simulator.Run(JobMember::Join(*client, "other", options)));
    for (Program* service : cluster.metadata_nodes) service->Kill();
    ASSERT_FALSE(simulator.Run(
        WithTimeout(simulator.clock(), 1s, JobMember::Join(*client, "model", options))));
  }
  node.SetPaused(true);
  for (Program* service : cluster.metadata_nodes) service->Start();
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/1, kMiB));
  ASSERT_EQ(SaveStep(1), 1);

  node.SetPaused(false);
  simulator.RunFor(5s);
  ASSERT_TRUE(members.front()->GetStatus());
  EXPECT_EQ(SaveStep(2), 2);
}

}  // namespace
}  // namespace tidepool::simulation
