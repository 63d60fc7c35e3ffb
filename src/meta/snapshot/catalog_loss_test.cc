// Snapshots across a rollback or a loss of the catalog.
#include "meta/snapshot/snapshot_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SnapshotCatalogLossTest : public SnapshotTest {
 protected:
  void LoseCatalog() {
    etcd.Restart({});
    Require(second.Recover());
    simulator.RunFor(3s);
  }

  // No metadata node can detect this rollback unless the source has a later change.
  void RollBackCatalog(CatalogData data) {
    data.revision = etcd.data.revision;
    etcd.Restart(std::move(data));
  }
};

TEST_F(SnapshotCatalogLossTest, ARunningJobContinuesAfterARecovery) {
  LaunchAndLoad("a");
  const uint64_t revision = Save(1).revision;
  LoseCatalog();
  const wire::SnapshotJobT job = Save(2);
  EXPECT_TRUE(IsSameAttempt(job.attempt, attempt));
  EXPECT_THAT(GetSteps(job), ElementsAre(2));
  EXPECT_GT(job.revision, revision);
  EXPECT_EQ(nodes[0].directive.job->revision, job.revision);
  EXPECT_THAT(Run(first.JoinSnapshotJob(MakeJoin("a"))), FailsWith(ErrorCode::kConflict));
}

TEST_F(SnapshotCatalogLossTest, AVoteIsRepeatedAfterARecovery) {
  Publish("older");
  LaunchAndLoad("a");
  Save(1);
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("b"))), "step 1");
  nodes[0].Vote(1, true);
  LoseCatalog();
  nodes[1].Vote(1, true);
  nodes[2].Vote(1, true);
  const wire::SnapshotJobT job = ReadJob();
  EXPECT_TRUE(IsSameAttempt(job.attempt, attempt));
  EXPECT_EQ(job.phase, wire::JobPhase::Restoring);
  EXPECT_EQ(DescribeOffer(LoadOffer()), "version 1");
}

TEST_F(SnapshotCatalogLossTest, AnUploadGetsANewDraftAfterARecovery) {
  LaunchAndLoad("a");
  const wire::SnapshotUploadT lost = *Save(1, /*is_durable=*/true).upload;
  FinishWriter(lost, 0);
  nodes[0].GetPart(lost.id, 0).is_uploaded = true;
  LoseCatalog();
  const wire::SnapshotUploadT upload = *ReadJob().upload;
  EXPECT_NE(upload.draft_attempt, lost.draft_attempt);
  UploadParts(upload);
  EXPECT_EQ(ReadJob(500ms).upload_results.at(0).version, GetFirstVersion());
}

TEST_F(SnapshotCatalogLossTest, APublishedSaveIsNotPublishedAgainAfterARecovery) {
  LaunchAndLoad("a");
  EXPECT_EQ(SaveVersion(1), 1);
  LoseCatalog();
  const wire::SnapshotJobT job = ReadJob();
  EXPECT_EQ(job.upload, nullptr);
  EXPECT_EQ(job.upload_results.at(0).version, 1);
}

TEST_F(SnapshotCatalogLossTest, ARecoveryPutsNoEarlierSaveAfterAnotherWritersVersion) {
  LaunchAndLoad("a");
  Save(1, /*is_durable=*/true);
  for (ScriptedNode& node : nodes) {
    wire::RankState& rank = node.report.attempts[0].ranks[0];
    rank = {rank.rank(), rank.loaded_ballot(), 0, /*_min_step=*/2, /*_min_durable_step=*/1};
    node.Stop();
  }
  Publish("rollback");
  LoseCatalog();
  for (ScriptedNode& node : nodes) node.Start();
  const wire::SnapshotJobT job = ReadJob(2s);
  EXPECT_EQ(job.phase, wire::JobPhase::Running);
  EXPECT_EQ(job.upload, nullptr);
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("b"))), "version 1");
}

TEST_F(SnapshotCatalogLossTest, ARecoveryResumesAnUploadOnlyIfTheNewestVersionIsNotDeleted) {
  LaunchAndLoad("a");
  SaveVersion(1);
  Save(2, /*is_durable=*/true);
  LoseCatalog();
  ASSERT_NE(ReadJob().upload, nullptr);
  Delete(1);
  LoseCatalog();
  const wire::SnapshotJobT job = ReadJob();
  EXPECT_EQ(job.upload, nullptr);
  EXPECT_EQ(job.min_durable_step, 3);
}

TEST_F(SnapshotCatalogLossTest, ADeadJobThatWakesAfterARecoveryDoesNotFollowItsSuccessor) {
  LaunchAndLoad("a");
  const wire::AttemptId dead_attempt = attempt;
  std::vector<wire::SnapshotReportT> dead_reports;
  for (const ScriptedNode& node : nodes) dead_reports.push_back(node.report);
  LaunchAndLoad("b");
  SaveVersion(9);
  for (ScriptedNode& node : nodes) node.Stop();
  LoseCatalog();
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    nodes[rank].report = dead_reports[rank];
    nodes[rank].Start();
  }
  attempt = dead_attempt;
  const wire::SnapshotJobT job = Save(1, /*is_durable=*/true);
  EXPECT_TRUE(IsFenced(*nodes[0].directive.job, dead_attempt));
  EXPECT_THAT(GetSteps(job), IsEmpty());
  EXPECT_EQ(job.upload, nullptr);
}

TEST_F(SnapshotCatalogLossTest, VotesForALostBallotDoNotCountForAnotherOffer) {
  Publish("first");
  Publish("second");
  Launch(MakeJoin("a"));
  simulator.RunFor(100ms);
  const CatalogData data = etcd.data;
  const wire::SnapshotJobT lost = RejectOffer();
  for (ScriptedNode& node : nodes) node.Stop();
  RollBackCatalog(data);
  for (size_t index = 0; index < metas.size(); ++index) StartMeta(index);
  nodes[0].Start();
  const wire::SnapshotJobT repeated = ReadJob(2s);
  EXPECT_EQ(DescribeOffer(repeated), DescribeOffer(lost));
  EXPECT_NE(repeated.ballot, lost.ballot);
  for (ScriptedNode& node : nodes) {
    node.Vote(lost.ballot, true);
    node.Start();
  }
  const wire::SnapshotJobT job = ReadJob(2s);
  EXPECT_EQ(job.phase, wire::JobPhase::Restoring);
  EXPECT_GT(job.ballot, lost.ballot);
  LoadOffer();
}

TEST_F(SnapshotCatalogLossTest, ARollbackRevivesNeitherAFencedAttemptNorItsUpload) {
  LaunchAndLoad("a");
  Save(1, /*is_durable=*/true);
  const CatalogData data = etcd.data;
  LaunchAndLoad("b");
  const uint64_t revision = ReadJob().revision;
  RollBackCatalog(data);
  const wire::SnapshotJobT job = ReadJob(3s);
  EXPECT_TRUE(IsSameAttempt(job.attempt, attempt));
  EXPECT_EQ(job.phase, wire::JobPhase::Running);
  EXPECT_EQ(job.upload, nullptr);
  EXPECT_GT(job.revision, revision);
  EXPECT_THAT(GetSteps(Save(2)), ElementsAre(2));
}

}  // namespace
}  // namespace tidepool
