// A rank rejects a snapshot that it cannot open, which frees it. These faults must not cause that.
#include <gmock/gmock.h>

#include "cluster.h"
#include "snapshot/rank/job_member.h"

namespace tidepool::simulation {
namespace {

// The snapshot is saved on host-0, and the successor runs on host-1.
class SnapshotRestoreTest : public ::testing::Test {
 protected:
  std::unique_ptr<ClientCore> ConnectOnHost(size_t host_index) {
    return ConnectClient(cluster.AddProgram(std::format("rank-{}", host_index),
                                            cluster.cache_nodes[host_index]->host(),
                                            [](Program&) -> Task<> { co_await Waiter(); }));
  }

  void SaveSnapshot(uint32_t copy_count = 1) {
    simulator.RunFor(1s);
    const auto saver = ConnectOnHost(0);
    const auto member =
        simulator
            .Run(JobMember::Join(*saver, "model",
                                 {.attempt_token = "first", .copy_count = copy_count}))
            .value();
    ASSERT_TRUE(member->GetState());
    ASSERT_EQ(simulator.Run(member->Vote(true)), true);
    const ObjectLayout layout = ComputeObjectLayout({{"data", 1000}}).value();
    ASSERT_TRUE(simulator.Run(member->BeginSave({.step = 1}, layout)));
    member->SubmitSave(1);
    ASSERT_EQ(simulator.Run(member->WaitForSnapshot()).value().snapshot_step, 1);
  }

  void JoinSuccessor() {
    successor =
        simulator.Run(JobMember::Join(*client, "model", {.attempt_token = "second"})).value();
  }

  // Returns the message of the error, or an empty string.
  std::string OpenOfferedPart() {
    const wire::SavedStateT state = successor->GetState().value().value_or({});
    return simulator.Run(successor->OpenPart(state, 0, {})).error_or(Error()).message;
  }

  void RunAfter(Duration delay, std::function<void()> function) {
    timers.Spawn([this, delay, function = std::move(function)]() -> Task<> {
      co_await simulator.clock().Sleep(delay);
      function();
    });
  }

  Simulator simulator{1};
  Cluster cluster{simulator};
  Program& holder = *cluster.cache_nodes.front();
  std::unique_ptr<ClientCore> client = ConnectOnHost(1);
  std::unique_ptr<JobMember> successor;
  TaskGroup timers;
};

TEST_F(SnapshotRestoreTest, OpenWaitsForTheMetadataService) {
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot());
  JoinSuccessor();
  for (Program* node : cluster.metadata_nodes) {
    node->Kill();
    RunAfter(4 * client->config().metadata_timeout, [node] { node->Start(); });
  }
  EXPECT_EQ(OpenOfferedPart(), "");
}

TEST_F(SnapshotRestoreTest, CloseEndsTheWaitForTheMetadataService) {
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot());
  JoinSuccessor();
  for (Program* node : cluster.metadata_nodes) node->Kill();
  RunAfter(1s, [this] {
    timers.Spawn([this]() -> Task<> { EXPECT_TRUE(co_await successor->Close()); });
  });
  EXPECT_EQ(OpenOfferedPart(), "the snapshot job was closed");
}

TEST_F(SnapshotRestoreTest, OpenFindsAHolderThatIsNewerThanTheMemberList) {
  holder.Kill();
  simulator.RunFor(10s);
  ASSERT_TRUE(simulator.Run(JobMember::Join(*client, "other", {.attempt_token = "other"})));
  holder.Start();
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot());
  simulator.RunFor(2s);
  JoinSuccessor();
  ASSERT_FALSE(std::ranges::contains(client->members()->members, holder.name(), &Member::name));
  EXPECT_EQ(OpenOfferedPart(), "");
}

TEST_F(SnapshotRestoreTest, OpenWaitsForASilentHolderAfterARestartOfTheMetadataService) {
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot());
  JoinSuccessor();
  holder.SetPaused(true);
  RunAfter(9s, [this] { holder.SetPaused(false); });
  for (Program* node : cluster.metadata_nodes) node->Kill();
  for (Program* node : cluster.metadata_nodes) node->Start();
  EXPECT_EQ(OpenOfferedPart(), "");
  holder.SetPaused(false);
}

TEST_F(SnapshotRestoreTest, OpenFailsOnceAnUnknownHolderIsSilentFor10Seconds) {
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot());
  JoinSuccessor();
  holder.Kill();
  for (Program* node : cluster.metadata_nodes) node->Kill();
  for (Program* node : cluster.metadata_nodes) node->Start();
  const TimePoint start_time = simulator.clock().Now();
  EXPECT_THAT(OpenOfferedPart(), ::testing::StartsWith("no node has rank 0's part"));
  EXPECT_LT(simulator.clock().Now() - start_time, 16s);
}

// The parameter is the index of the metadata node that gets no report from host-0.
class PartitionedOriginTest : public SnapshotRestoreTest,
                              public ::testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    simulator.RunFor(10s);
    simulator.network().Block(holder.name(), cluster.metadata_nodes[GetParam()]->name());
  }
};
INSTANTIATE_TEST_SUITE_P(MetadataNodes, PartitionedOriginTest, ::testing::Values(0, 1));

TEST_P(PartitionedOriginTest, OpenUsesTheMetadataNodeThatKnowsTheHolder) {
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot());
  JoinSuccessor();
  EXPECT_EQ(OpenOfferedPart(), "");
}

TEST_P(PartitionedOriginTest, OpenFindsTheOriginAfterTheLossOfTheReplica) {
  ASSERT_NO_FATAL_FAILURE(SaveSnapshot(/*copy_count=*/2));
  simulator.RunFor(2s);
  for (Program* node : cluster.cache_nodes) {
    if (node != &holder) node->Kill();
  }
  // Each new client starts at a random metadata node.
  for (size_t index = 0; index < 4; ++index) {
    successor.reset();
    client = ConnectOnHost(1);
    JoinSuccessor();
    EXPECT_EQ(OpenOfferedPart(), "");
  }
}

}  // namespace
}  // namespace tidepool::simulation
