// Attempts, votes and the completion of snapshots.
#include "meta/snapshot/snapshot_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(SnapshotTest, RunsOnlyAfterEveryRankHasLoaded) {
  const wire::SnapshotJobT joined = Launch(MakeJoin("a"));
  EXPECT_EQ(DescribeOffer(joined), "nothing");
  EXPECT_NE(joined.source, "");
  nodes[0].Vote(joined.ballot, true);
  nodes[1].Vote(joined.ballot, true);
  EXPECT_EQ(ReadJob(3s).phase, wire::JobPhase::Restoring);
  const Revision revision = etcd.data.revision;
  nodes[2].Vote(joined.ballot, true);
  simulator.RunFor(20ms);
  for (const ScriptedNode& node : nodes)
    EXPECT_EQ(node.directive.job->phase, wire::JobPhase::Running);
  EXPECT_EQ(etcd.data.revision, revision + 1);
}

TEST_F(SnapshotTest, RefusesReusedTokensAndDifferentOptions) {
  const wire::SnapshotJobT joined = Launch(MakeJoin("a"));
  EXPECT_TRUE(IsSameAttempt(Require(first.JoinSnapshotJob(MakeJoin("a"))).attempt, joined.attempt));
  wire::JoinJobRequestT join = MakeJoin("a");
  join.rank_count = 4;
  EXPECT_THAT(Run(first.JoinSnapshotJob(join)), FailsWith(ErrorCode::kConflict));
  LoadOffer();
  EXPECT_THAT(Run(first.JoinSnapshotJob(MakeJoin("a"))), FailsWith(ErrorCode::kConflict));

  join = MakeJoin("b");
  join.version = 7;
  EXPECT_THAT(Run(first.JoinSnapshotJob(join)), FailsWith(ErrorCode::kNotFound));
  join = MakeJoin("b");
  join.rank_count = 0;
  EXPECT_THAT(Run(first.JoinSnapshotJob(join)), FailsWith(ErrorCode::kInvalidArgument));
  EXPECT_FALSE(IsFenced(ReadJob(), joined.attempt));

  Launch(MakeJoin("b"));
  EXPECT_TRUE(IsFenced(ReadJob(), joined.attempt));
  EXPECT_THAT(Run(first.JoinSnapshotJob(MakeJoin("a"))), FailsWith(ErrorCode::kConflict));
}

TEST_F(SnapshotTest, ConcurrentJoinsOnBothNodesBeginOneAttempt) {
  const auto left = Start(first.JoinSnapshotJob(MakeJoin("a")));
  const auto right = Start(second.JoinSnapshotJob(MakeJoin("a")));
  EXPECT_TRUE(IsSameAttempt(Await(left).value().attempt, Await(right).value().attempt));
}

TEST_F(SnapshotTest, AJoinReplacesOnlyThePredecessorThatItNames) {
  LaunchAndLoad("a");
  wire::JoinJobRequestT delayed = MakeJoin("b");
  delayed.should_restore = false;
  delayed.predecessor_nonce = attempt.nonce();
  LaunchAndLoad("c");
  const uint64_t revision = Save(1).revision;
  const wire::SnapshotJobT reply = Require(first.JoinSnapshotJob(delayed));
  EXPECT_TRUE(reply.has_other_predecessor);
  EXPECT_EQ(ReadJob().revision, revision);

  delayed.predecessor_nonce = reply.attempt.nonce();
  EXPECT_FALSE(Require(first.JoinSnapshotJob(delayed)).has_other_predecessor);
  EXPECT_TRUE(IsFenced(ReadJob(), attempt));
  // A further rank of the launch joins the attempt that has begun.
  EXPECT_FALSE(Require(second.JoinSnapshotJob(delayed)).has_other_predecessor);
}

TEST_F(SnapshotTest, SendsTheUnchangedPartsOfAReportOnlyToANodeThatLacksThem) {
  constexpr uint32_t kPartCount = 1000;
  LaunchAndLoad("a");
  const wire::SnapshotId id(attempt, 1);
  for (uint32_t rank = kRankCount; rank < kPartCount; ++rank) nodes[0].AddPart(id, rank);
  Save(1);
  simulator.RunFor(3s);
  const uint64_t sent_bytes = nodes[0].CountSentBytes();
  Launch(MakeJoin("b"));
  EXPECT_EQ(DescribeOffer(LoadOffer()), "step 1");
  EXPECT_LT(nodes[0].CountSentBytes() - sent_bytes, 10 * kPartCount);
  EXPECT_THAT(LocateHosts(first, id, kPartCount - 1), ElementsAre("host-0"));

  StartMeta(0);
  EXPECT_THAT(LocateHosts(first, id, kPartCount - 1), ElementsAre("host-0"));
  nodes[0].report.parts.clear();
  nodes[0].SendReport();
  simulator.RunFor(100ms);
  EXPECT_THAT(LocateHosts(second, id, kPartCount - 1), IsEmpty());
}

TEST_F(SnapshotTest, ReplacesASnapshotOnlyWithACompleteOne) {
  LaunchAndLoad("a");
  EXPECT_THAT(GetSteps(Save(1)), ElementsAre(1));
  SavePart(2, 0);
  SavePart(2, 1);
  SavePart(2, 2);
  nodes[2].GetPart({attempt, 2}, 2).copy_count = 0;
  EXPECT_THAT(GetSteps(ReadJob(3s)), ElementsAre(1));
  nodes[2].GetPart({attempt, 2}, 2).copy_count = 2;
  const wire::SnapshotJobT job = ReadJob();
  EXPECT_THAT(GetSteps(job), ElementsAre(2));
  EXPECT_EQ(job.snapshots[0].name, "step-2");
  EXPECT_EQ(job.snapshots[0].total_bytes, 300);
  EXPECT_FALSE(IsSnapshotNeeded(job, {attempt, 1}, false));
  EXPECT_THAT(Run(second.ListVersions(kDataset)), FailsWith(ErrorCode::kNotFound));
}

TEST_F(SnapshotTest, AbandonsAStepThatARankSkips) {
  LaunchAndLoad("a");
  Save(1);
  SavePart(2, 0);
  nodes[1].SkipStepsBelow(3);
  const wire::SnapshotJobT job = ReadJob();
  EXPECT_THAT(GetSteps(job), ElementsAre(1));
  EXPECT_FALSE(IsSnapshotNeeded(job, {attempt, 2}, false));
  nodes[1].SkipStepsBelow(9);
  EXPECT_EQ(ReadJob().revision, job.revision);
}

TEST_F(SnapshotTest, AbandonsAStepWithDifferentNamesOrADuplicateRank) {
  LaunchAndLoad("a");
  for (uint32_t rank = 0; rank < kRankCount; ++rank) SavePart(1, rank);
  nodes[1].GetPart({attempt, 1}, 1).name = "other";
  EXPECT_EQ(ReadJob().min_step, 2);
  nodes[2].AddPart({attempt, 2}, 0).layout = {77, 100, 10, 3};
  EXPECT_EQ(Save(2).min_step, 3);
  EXPECT_THAT(GetSteps(ReadJob()), IsEmpty());
}

TEST_F(SnapshotTest, AFencedAttemptCompletesNothing) {
  LaunchAndLoad("a");
  Save(1);
  SavePart(2, 0);
  SavePart(2, 1);
  EXPECT_EQ(DescribeOffer(Require(first.JoinSnapshotJob(MakeJoin("b")))), "step 1");
  SavePart(2, 2);
  EXPECT_THAT(GetSteps(Save(3, /*is_durable=*/true)), ElementsAre(1));
  EXPECT_EQ(ReadJob().upload, nullptr);
}

// Node 0 has decided on a completion when a successor joins at node 1.
TEST(SnapshotRaceTest, APausedNodeCompletesNothingAfterASuccessorHasJoined) {
  for (size_t step_count = 0; step_count < 8; ++step_count) {
    SnapshotCluster cluster;
    cluster.LaunchAndLoad("a");
    cluster.Save(1);
    for (ScriptedNode& node : cluster.nodes) {
      node.set_metadata({cluster.addresses[0]});
      node.Start();
    }
    cluster.simulator.RunFor(100ms);
    cluster.metas[0].breakpoint.Arm(step_count);
    cluster.Save(2);
    const auto joined = cluster.Require(cluster.second.JoinSnapshotJob(cluster.MakeJoin("b")));
    cluster.metas[0].breakpoint.Resume();
    const wire::SnapshotJobT job = cluster.ReadJob(2s);
    EXPECT_EQ(job.revision, joined.revision) << step_count;
    EXPECT_THAT(cluster.GetSteps(job), ElementsAre(joined.offered_state->id.step()));
  }
}

TEST_F(SnapshotTest, FallsBackThroughSnapshotsAndVersions) {
  Publish("imported");
  LaunchAndLoad("a");
  EXPECT_EQ(SaveVersion(1), 2);
  Save(2, /*is_durable=*/true);
  EXPECT_THAT(GetSteps(Save(3)), ElementsAre(3, 2));
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("b"))), "step 3");
  nodes[1].Vote(1, true);
  nodes[2].Vote(1, true);
  EXPECT_EQ(DescribeOffer(RejectOffer()), "step 2");
  // The votes for the first offer do not count for the second.
  nodes[0].Vote(ReadJob().ballot, true);
  EXPECT_EQ(ReadJob().phase, wire::JobPhase::Restoring);
  EXPECT_NE(ReadJob().upload, nullptr);
  nodes[1].Vote(ReadJob().ballot, false);
  EXPECT_EQ(DescribeOffer(ReadJob()), "version 2");
  EXPECT_THAT(Require(second.ListDrafts(kDataset)), IsEmpty());
  EXPECT_EQ(DescribeOffer(RejectOffer()), "version 1");
  EXPECT_EQ(DescribeOffer(RejectOffer()), "failure");
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("c"))), "version 2");
}

TEST_F(SnapshotTest, AVersionOfAnotherPublisherPrecedesOnlyEarlierSnapshots) {
  LaunchAndLoad("a");
  Publish("before");
  Save(1);
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("b"))), "step 1");
  Publish("rollback");
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("c"))), "version 2");
  EXPECT_THAT(GetSteps(LoadOffer()), IsEmpty());
}

TEST_F(SnapshotTest, AnOwnVersionPrecedesOnlySnapshotsOfLowerSteps) {
  LaunchAndLoad("a");
  const wire::SnapshotJobT job = Save(1, /*is_durable=*/true);
  Save(2);
  UploadParts(*job.upload);
  EXPECT_THAT(GetSteps(ReadJob(500ms)), ElementsAre(2));
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("b"))), "step 2");
  LoadOffer();

  for (uint32_t rank = 0; rank < kRankCount; ++rank) SavePart(1, rank, /*is_durable=*/true);
  nodes[0].GetPart({attempt, 1}, 0).copy_count = 0;
  UploadParts(*ReadJob().upload);
  simulator.RunFor(500ms);
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("c"))), "version 2");
}

TEST_F(SnapshotTest, AChosenVersionOrAFreshStartAbandonsSnapshotsAndTheUpload) {
  for (const bool should_restore : {true, false}) {
    LaunchAndLoad(std::format("a-{}", should_restore));
    SaveVersion(1);
    Save(2, /*is_durable=*/true);
    wire::JoinJobRequestT join = MakeJoin(std::format("b-{}", should_restore));
    join.should_restore = should_restore;
    if (should_restore) join.version = 1;
    const wire::SnapshotJobT job = Launch(join);
    EXPECT_EQ(DescribeOffer(job), should_restore ? "version 1" : "nothing");
    EXPECT_THAT(GetSteps(job), IsEmpty());
    EXPECT_EQ(job.upload, nullptr);
    EXPECT_THAT(Require(second.ListDrafts(kDataset)), IsEmpty());
    EXPECT_EQ(DescribeOffer(RejectOffer()), should_restore ? "failure" : "nothing");
  }
}

TEST_F(SnapshotTest, LocatesLiveHoldersFirstAndForgetsDroppedPieces) {
  LaunchAndLoad("a");
  Save(1);
  const wire::SnapshotId id(attempt, 1);
  EXPECT_THAT(LocateHosts(first, id, 0), UnorderedElementsAre("host-0", "host-1"));
  nodes[0].Stop();
  simulator.RunFor(4s);
  EXPECT_THAT(LocateHosts(first, id, 0), ElementsAre("host-1", "host-0"));
  nodes[1].report.parts.clear();
  nodes[1].SendReport();
  simulator.RunFor(100ms);
  EXPECT_THAT(LocateHosts(first, id, 0), ElementsAre("host-0"));
  EXPECT_THAT(LocateHosts(first, {attempt, 0}, 0), IsEmpty());
}

TEST_F(SnapshotTest, ARestartedMetadataNodeWaitsForTheReportsBeforeItLocates) {
  LaunchAndLoad("a");
  Save(1);
  SavePart(2, 0);
  SavePart(2, 1);
  for (auto& meta : metas) meta.service.reset();
  simulator.RunFor(10s);
  StartMeta(0);
  EXPECT_THAT(LocateHosts(first, {attempt, 1}, 0), UnorderedElementsAre("host-0", "host-1"));
  SavePart(2, 2);
  EXPECT_THAT(GetSteps(ReadJob(2s)), ElementsAre(2));
}

TEST_F(SnapshotTest, RepairsThePiecesOfASilentNodeUntilAnotherHoldsThem) {
  LaunchAndLoad("a");
  Save(1);
  simulator.RunFor(10s);
  for (const ScriptedNode& node : nodes) EXPECT_THAT(node.directive.repairs, IsEmpty());
  nodes[0].Stop();
  simulator.RunFor(8s);
  for (const uint32_t index : {1, 2}) {
    ASSERT_EQ(nodes[index].directive.repairs.size(), 1);
    const wire::RepairTaskT task = nodes[index].directive.repairs[0];
    EXPECT_EQ(task.pieces, kTestPieces);
    EXPECT_EQ(task.location->rank, index == 1 ? 0 : 2);
    EXPECT_EQ(task.location->holders.size(), 1);
    nodes[3 - index].AddPart(task.location->id, task.location->rank);
  }
  simulator.RunFor(3s);
  EXPECT_THAT(nodes[1].directive.repairs, IsEmpty());
  EXPECT_THAT(nodes[2].directive.repairs, IsEmpty());
}

TEST_F(SnapshotTest, RepairsAPartWhoseCopiesShareARack) {
  for (const uint32_t index : {0, 1, 2}) nodes[index].report.rack = index == 2 ? "other" : "shared";
  LaunchAndLoad("a");
  Save(1);
  const auto list_repaired_ranks = [&] {
    simulator.RunFor(10s);
    std::vector<uint32_t> ranks;
    for (const ScriptedNode& node : nodes) {
      for (const wire::RepairTaskT& task : node.directive.repairs)
        ranks.push_back(task.location->rank);
    }
    return ranks;
  };
  EXPECT_THAT(list_repaired_ranks(), ElementsAre(0));
  nodes[2].AddPart({attempt, 1}, 0);
  EXPECT_THAT(list_repaired_ranks(), IsEmpty());
}

TEST_F(SnapshotTest, ARestartedMetadataNodeCountsOnlyTheCopiesThatHoldersReport) {
  LaunchAndLoad("a");
  Save(1);
  // Only the origin still names the copy of rank 0's part.
  std::erase_if(nodes[1].report.parts, [](const auto& part) { return part.rank == 0; });
  nodes[1].SendReport();
  StartMeta(0);
  for (int count = 0; count < 40; ++count) {
    simulator.RunFor(250ms);
    EXPECT_NE(Require(first.ListSnapshots()).at(0).live_copy_count, 2);
  }
  EXPECT_EQ(Require(first.ListSnapshots()).at(0).live_copy_count, 1);
}

TEST_F(SnapshotTest, TheCopiesOfANodeThatHasExitedAreAtOnceNotLive) {
  LaunchAndLoad("a");
  Save(1);
  simulator.RunFor(5s);
  EXPECT_EQ(Require(first.ListSnapshots()).at(0).live_copy_count, 2);
  nodes[0].Stop();
  simulator.RunFor(10ms);
  EXPECT_EQ(Require(first.ListSnapshots()).at(0).live_copy_count, 1);
}

TEST_F(SnapshotTest, ExpiresOnlyAJobWithoutAnAttachedRank) {
  config.snapshot_timeout = 20s;
  StartMeta(0);
  LaunchAndLoad("a");
  Save(1);
  SavePart(2, 0);
  EXPECT_THAT(GetSteps(ReadJob(60s)), ElementsAre(1));
  for (ScriptedNode& node : nodes) {
    node.report.attempts.front().is_detached = true;
    node.SendReport();
  }
  EXPECT_THAT(GetSteps(ReadJob(15s)), ElementsAre(1));
  const wire::SnapshotJobT job = ReadJob(10s);
  EXPECT_FALSE(IsSnapshotNeeded(job, {attempt, 1}, false));
  EXPECT_FALSE(IsSnapshotNeeded(job, {attempt, 2}, false));
}

TEST_F(SnapshotTest, ExpiresAJobWhoseNodesAreAllLost) {
  LaunchAndLoad("a");
  Save(1);
  for (ScriptedNode& node : nodes) node.Stop();
  config.snapshot_timeout = 20s;
  StartMeta(0);
  EXPECT_THAT(GetSteps(ReadJob(90s)), IsEmpty());
}

TEST_F(SnapshotTest, AMetadataNodeThatReachesNoRankExpiresNothing) {
  config.snapshot_timeout = 20s;
  for (size_t index = 0; index < metas.size(); ++index) StartMeta(index);
  LaunchAndLoad("a");
  Save(1);
  for (ScriptedNode& node : nodes) {
    node.set_metadata({addresses[1]});
    node.Start();
  }
  EXPECT_THAT(GetSteps(ReadJob(60s)), ElementsAre(1));

  // The other node can confirm nothing during an outage of the catalog.
  etcd.request_loss_probability = 1;
  simulator.RunFor(60s);
  metas[1].process.SetPaused(true);
  etcd.request_loss_probability = 0;
  simulator.RunFor(5s);
  metas[1].process.SetPaused(false);
  EXPECT_THAT(GetSteps(ReadJob(60s)), ElementsAre(1));
}

TEST_F(SnapshotTest, APartitionOfAllMetadataNodesExpiresNothing) {
  config.snapshot_timeout = 20s;
  for (size_t index = 0; index < metas.size(); ++index) StartMeta(index);
  Host& host = AddHost("member");
  LaunchAndLoad("a");
  Save(1);
  simulator.RunFor(3s);
  host.StopNode();
  for (ScriptedNode& node : nodes) node.Stop();
  EXPECT_THAT(GetSteps(ReadJob(60s)), ElementsAre(1));
  StartNode(host);
  EXPECT_THAT(GetSteps(ReadJob(30s)), IsEmpty());
}

TEST_F(SnapshotTest, ASessionIgnoresTheMetadataNodeOfAnotherCluster) {
  MemoryCatalogServer other_etcd;
  SimMachine& machine = simulator.AddMachine("other");
  ASSERT_THAT(machine.file_system().CreateDirectories("/source"), IsOk());
  SimProcess& process = machine.AddProcess();
  config.listen = "other:7600";
  const auto service = Require(MetaService::Start(
      process, config, {.catalog = std::make_unique<MemoryCatalog>(process, other_etcd)}));
  LaunchAndLoad("a");
  RpcClient rpc(process, {});
  const SnapshotSession session(process, rpc,
                                {.metadata = {config.listen},
                                 .make_report = [&] { return nodes[0].report; },
                                 .on_directive = [](const auto&) { ADD_FAILURE(); },
                                 .cluster_id = Require(first.GetClusterStatus()).cluster_id});
  simulator.RunFor(3s);
  EXPECT_FALSE(other_etcd.data.entries.contains(GetSnapshotJobKey(kDataset)));
}

}  // namespace
}  // namespace tidepool
