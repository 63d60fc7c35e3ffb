// Durable saves.
#include "meta/snapshot/snapshot_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SnapshotUploadTest : public SnapshotTest {
 protected:
  SnapshotUploadTest() {
    LaunchAndLoad("a");
    simulator.RunFor(5s);
  }

  wire::SnapshotUploadT BeginUpload() { return *Save(1, /*is_durable=*/true).upload; }
};

TEST_F(SnapshotUploadTest, CommitsOnlyAfterEveryWriterHasFinished) {
  const wire::SnapshotUploadT upload = BeginUpload();
  FinishWriter(upload, 0);
  FinishWriter(upload, 1);
  for (uint32_t rank = 0; rank < kRankCount; ++rank)
    nodes[rank].GetPart(upload.id, rank).is_uploaded = true;
  EXPECT_THAT(ReadJob(5s).upload_results, IsEmpty());
  FinishWriter(upload, 2);
  const wire::SnapshotJobT job = ReadJob(3s);
  EXPECT_EQ(job.upload_results.at(0).version, 1);
  EXPECT_EQ(job.min_durable_step, 2);
  EXPECT_THAT(GetSteps(job), ElementsAre(1));
  const VersionInfo version = Require(second.ListVersions(kDataset)).at(0);
  EXPECT_EQ(version.draft, "step-1");
  EXPECT_EQ(version.object_count, 6);
  EXPECT_TRUE(version.is_checkpoint);
}

TEST_F(SnapshotUploadTest, FailsWhenARankSkipsTheSave) {
  SavePart(1, 0, /*is_durable=*/true);
  EXPECT_NE(ReadJob(60s).upload, nullptr);
  nodes[1].SkipStepsBelow(2);
  const wire::SnapshotJobT job = ReadJob();
  EXPECT_THAT(job.upload_results.at(0).error_message, HasSubstr("a rank has skipped it"));
  EXPECT_FALSE(IsSnapshotNeeded(job, {attempt, 1}, true));
  EXPECT_THAT(Require(second.ListDrafts(kDataset)), IsEmpty());
}

TEST_F(SnapshotUploadTest, FailsWhenItsNameIsInvalidOrItsDraftIsAborted) {
  SavePart(0, 0, /*is_durable=*/true);
  nodes[0].GetPart({attempt, 0}, 0).name = "latest";
  EXPECT_EQ(ReadJob().upload_results.at(0).error_code,
            std::to_underlying(ErrorCode::kInvalidArgument));
  ASSERT_THAT(Run(second.AbortDraft(kDataset, BeginUpload().draft_attempt)), IsOk());
  EXPECT_EQ(ReadJob(2s).min_durable_step, 2);
  EXPECT_EQ(SaveVersion(2), 1);
}

TEST_F(SnapshotUploadTest, AHolderUploadsThePartOfALostOrigin) {
  const wire::SnapshotUploadT upload = BeginUpload();
  nodes[0].Stop();
  simulator.RunFor(5s);
  ASSERT_EQ(nodes[1].directive.uploads.size(), 1);
  EXPECT_EQ(nodes[1].directive.uploads[0].rank, 0);
  EXPECT_THAT(nodes[2].directive.uploads, IsEmpty());
  EXPECT_NE(ReadJob(60s).upload, nullptr);
  UploadParts(upload);
  nodes[1].GetPart(upload.id, 0).is_uploaded = true;
  EXPECT_EQ(ReadJob(500ms).upload_results.at(0).version, 1);
}

TEST_F(SnapshotUploadTest, FailsWhenEveryCopyOfAPartIsLost) {
  BeginUpload();
  nodes[0].Stop();
  nodes[1].Stop();
  EXPECT_NE(ReadJob(25s).upload, nullptr);
  EXPECT_THAT(ReadJob(15s).upload_results.at(0).error_message, HasSubstr("part of rank 0"));
  EXPECT_THAT(Require(second.ListDrafts(kDataset)), IsEmpty());
}

TEST_F(SnapshotUploadTest, FailsWithTheErrorOfItsUploaders) {
  const wire::SnapshotUploadT upload = BeginUpload();
  nodes[0].GetPart(upload.id, 0).upload_error = "read-only source";
  nodes[1].GetPart(upload.id, 0).upload_error = "read-only source";
  EXPECT_THAT(ReadJob(40s).upload_results.at(0).error_message, HasSubstr("read-only source"));
}

TEST_F(SnapshotUploadTest, AMetadataNodeThatReachesOnlySomeHostsAbortsNothing) {
  const wire::SnapshotUploadT upload = BeginUpload();
  for (const uint32_t index : {0, 1}) {
    nodes[index].set_metadata({addresses[1]});
    nodes[index].Start();
  }
  EXPECT_NE(ReadJob(90s).upload, nullptr);
  UploadParts(upload);
  EXPECT_EQ(ReadJob(5s).upload_results.at(0).version, 1);
}

TEST_F(SnapshotUploadTest, AnOutageOfAllHostsOrOfTheSourceAbortsNothing) {
  const wire::SnapshotUploadT upload = BeginUpload();
  for (ScriptedNode& node : nodes) node.Stop();
  EXPECT_NE(ReadJob(90s).upload, nullptr);
  UploadParts(upload);
  for (auto& meta : metas) meta.breakpoint.is_source_silent = true;
  for (ScriptedNode& node : nodes) node.Start();
  EXPECT_THAT(ReadJob(90s).upload_results, IsEmpty());
  for (auto& meta : metas) {
    meta.breakpoint.is_source_silent = false;
    meta.breakpoint.Resume();
  }
  EXPECT_EQ(ReadJob(5s).upload_results.at(0).version, 1);
}

TEST_F(SnapshotUploadTest, CommitsWritersThatNoSessionHasReported) {
  const wire::SnapshotUploadT upload = BeginUpload();
  for (ScriptedNode& node : nodes) node.Stop();
  for (uint32_t rank = 0; rank < kRankCount; ++rank) FinishWriter(upload, rank);
  EXPECT_EQ(ReadJob(8s).upload_results.at(0).version, 1);
}

TEST_F(SnapshotUploadTest, ContinuesUnderASuccessorAndPrecedesItsVersions) {
  const wire::SnapshotUploadT upload = BeginUpload();
  Save(2);
  LaunchAndLoad("b");
  EXPECT_EQ(Save(3, /*is_durable=*/true).upload->draft_attempt, upload.draft_attempt);
  UploadParts(upload);
  const wire::SnapshotJobT job = ReadJob(500ms);
  EXPECT_EQ(job.min_durable_step, 0);
  UploadParts(*job.upload);
  EXPECT_EQ(ReadJob(500ms).min_durable_step, 4);
  EXPECT_EQ(Require(second.ListVersions(kDataset)).at(1).draft, "step-3");
}

// Runs `interleave` at each step of a commit on metadata node 0, which alone has the reports.
void InterleaveWithCommit(const std::function<void(SnapshotCluster&)>& interleave) {
  for (size_t step_count = 0;; ++step_count) {
    SCOPED_TRACE(step_count);
    SnapshotCluster cluster;
    for (ScriptedNode& node : cluster.nodes) {
      node.set_metadata({cluster.addresses[0]});
      node.Start();
    }
    cluster.Publish("older");
    cluster.LaunchAndLoad("a");
    cluster.UploadParts(*cluster.Save(1, /*is_durable=*/true).upload);
    cluster.metas[0].breakpoint.Arm(step_count);
    if (cluster.ReadJob().upload == nullptr) {
      EXPECT_GT(step_count, 10);
      return;
    }
    for (ScriptedNode& node : cluster.nodes) {
      node.set_metadata(cluster.addresses);
      node.Start();
    }
    interleave(cluster);
  }
}

TEST(SnapshotRaceTest, AnUploadNeverCommitsAfterASuccessorHasFallenBackBeyondIt) {
  std::set<std::string> offers;
  InterleaveWithCommit([&](SnapshotCluster& cluster) {
    cluster.Launch(cluster.MakeJoin("b"));
    cluster.simulator.RunFor(1500ms);  // The sessions resolve the cluster id.
    const std::string offer = cluster.DescribeOffer(cluster.RejectOffer());
    cluster.metas[0].breakpoint.Resume();
    EXPECT_EQ(cluster.ReadJob(5s).upload, nullptr);
    EXPECT_EQ(offer, std::format("version {}", cluster.ListVersionNumbers().back()));
    offers.insert(offer);
  });
  EXPECT_THAT(offers, ElementsAre("version 1", "version 2"));
}

TEST(SnapshotRaceTest, AnUploadNeverUndoesAnotherWritersVersion) {
  InterleaveWithCommit([](SnapshotCluster& cluster) {
    const uint64_t number = cluster.Publish("rollback");
    cluster.metas[0].breakpoint.Resume();
    EXPECT_EQ(cluster.ReadJob(5s).upload, nullptr);
    EXPECT_EQ(cluster.ListVersionNumbers().back(), number);
    EXPECT_EQ(cluster.DescribeOffer(cluster.Launch(cluster.MakeJoin("b"))),
              std::format("version {}", number));
  });
}

TEST_F(SnapshotUploadTest, AnotherWritersVersionAlsoFailsAQueuedSave) {
  BeginUpload();
  LaunchAndLoad("b");
  Save(2, /*is_durable=*/true);
  Publish("rollback");
  const wire::SnapshotJobT job = ReadJob(2s);
  EXPECT_EQ(job.upload, nullptr);
  EXPECT_THAT(job.upload_results.at(0).error_message, HasSubstr("another writer"));
  EXPECT_EQ(SaveVersion(3), 2);
}

TEST_F(SnapshotUploadTest, AnotherWritersCheckpointFencesOnlyAnAttemptThatPrecedesIt) {
  const DraftInfo draft =
      Require(second.BeginDraft({.dataset = kDataset, .name = "successor", .is_checkpoint = true}));
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "state")));
  Require(second.Commit(kDataset, draft.attempt, {"main"}));
  const wire::SnapshotJobT job = Save(1, /*is_durable=*/true);
  EXPECT_TRUE(IsFenced(job, attempt));
  EXPECT_EQ(job.upload, nullptr);
  EXPECT_THAT(GetSteps(job), IsEmpty());
  LaunchAndLoad("b");
  EXPECT_EQ(SaveVersion(2), 2);
}

TEST_F(SnapshotUploadTest, OnlyTheDeletionOfTheLatestVersionAbandonsSnapshotsAndTheUpload) {
  for (const uint64_t step : {1, 2, 3}) SaveVersion(step);
  Delete(1);
  EXPECT_THAT(GetSteps(ReadJob(2s)), ElementsAre(3));
  Delete(3);
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("b"))), "version 2");
  LoadOffer();
  Save(4, /*is_durable=*/true);
  EXPECT_THAT(GetSteps(ReadJob(2s)), ElementsAre(4));
  Delete(2);
  EXPECT_EQ(ReadJob(2s).upload, nullptr);
  EXPECT_EQ(DescribeOffer(Launch(MakeJoin("c"))), "nothing");
}

TEST(SnapshotRaceTest, AnotherMetadataNodeCompletesAnInterruptedCommitOnce) {
  InterleaveWithCommit([](SnapshotCluster& cluster) {
    cluster.metas[0].service.reset();
    const wire::SnapshotJobT job = cluster.ReadJob(6s);
    ASSERT_EQ(job.upload_results.size(), 1);
    EXPECT_EQ(job.upload_results[0].version, 2);
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(1, 2));
  });
}

}  // namespace
}  // namespace tidepool
