#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Version 1 is intact, and version 2 lacks the blob of its data.
class VersionAuditorTest : public ClusterTest {
 protected:
  VersionAuditorTest() {
    Publish("intact");
    const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset}));
    Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "x", 1)));
    Require(second.Commit(kDataset, draft.attempt, {"main"}));
    for (const std::string& name : ListBlobs()) {
      if (name.contains(draft.attempt)) lost_blobs[name] = Require(source->Get(name));
    }
    for (const std::string& name : lost_blobs | std::views::keys) Require(source->Delete(name));
  }

  void RestoreBlobs() {
    for (const auto& [name, content] : lost_blobs) Require(source->Put(name, {content}, {}));
  }

  template <typename T>
  void ExpectRefusal(Task<Result<T>> task) {
    const Result<T> result = Run(std::move(task));
    ASSERT_THAT(result, FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(result.error().message,
                HasSubstr("tokens@2 is unreadable: restore the blobs or delete the version"));
  }

  std::map<std::string, Buffer> lost_blobs;
};

TEST_F(VersionAuditorTest, CommitOnAnUnreadableVersionIsRefusedUntilItsBlobsReturn) {
  Require(client.Recover());
  for (const Duration delay : {0s, 30s}) {  // Before and after the background audit.
    simulator.RunFor(delay);
    for (const uint64_t base : {kLatestVersion, uint64_t{2}})
      ExpectRefusal(second.Commit(kDataset, PrepareDraft("refused", base).attempt, {"main"}));
  }
  EXPECT_THAT(Require(second.ListDrafts(kDataset)), testing::IsEmpty());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));

  RestoreBlobs();
  EXPECT_TRUE(IsReadable(Publish("child", kLatestVersion)));
}

TEST_F(VersionAuditorTest, RebasedCommitIsRefusedUntilTheVersionIsDeleted) {
  Require(client.Recover());
  const CommitOptions options{.should_rebase = true};
  ExpectRefusal(second.Commit(kDataset, PrepareDraft("refused").attempt, {"main"}, options));
  Delete(2);
  const DraftInfo draft = PrepareDraft("child");
  EXPECT_TRUE(
      IsReadable(Require(second.Commit(kDataset, draft.attempt, {"main"}, options)).number));
}

TEST_F(VersionAuditorTest, CommitThatOverwritesTheUnreadableObjectsIsAccepted) {
  Require(client.Recover());
  EXPECT_TRUE(IsReadable(Publish("x", kLatestVersion)));
}

TEST_F(VersionAuditorTest, OpenIsRefusedAfterAnAcceptedLossUntilTheBlobsReturn) {
  Require(client.Recover());
  Require(client.Close(kDataset, Require(client.Open({kDataset})).pin));
  MetaClient& reader = AddReader(AddHost("host"), 100);
  for (const bool accepts_loss : {true, false}) {
    Require(client.Recover(accepts_loss));
    for (const Duration delay : {0s, 30s}) {
      simulator.RunFor(delay);
      ExpectRefusal(first.Open({kDataset}));
      ExpectRefusal(reader.Open({kDataset, 2}));
      EXPECT_TRUE(IsReadable(1));
    }
  }
  EXPECT_THAT(ListPins(), testing::IsEmpty());
  RestoreBlobs();
  EXPECT_TRUE(IsReadable(kLatestVersion));
}

TEST_F(VersionAuditorTest, NamedPinOpensAnUnreadableVersion) {
  Require(client.Recover(/*accepts_loss=*/true));
  Require(client.CreatePin(kDataset, 2, "rescue"));
  EXPECT_THAT(Run(client.Open({kDataset, 2, "rescue"})), IsOk());
}

TEST_F(VersionAuditorTest, PassedAuditOutlastsARestartButNoRecovery) {
  RestoreBlobs();
  Require(client.Recover(/*accepts_loss=*/true));
  simulator.RunFor(30s);
  Require(source->Delete(lost_blobs.begin()->first));
  StartMeta(0);
  Require(first.Close(kDataset, Require(first.Open({kDataset})).pin));
  Require(client.Recover());
  ExpectRefusal(first.Open({kDataset}));
}

TEST(VersionAuditorRaceTest, DeletionAtAnyStepOfAnOpenExposesNoUnreadableVersion) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("damaged");
    cluster.Require(cluster.source->Delete(cluster.ListBlobs().front()));
    cluster.Publish("intact");
    cluster.Require(cluster.first.Recover(/*accepts_loss=*/true));
    const auto plan =
        cluster.InterleaveAtStep(step, cluster.first.Open({kDataset}), [&] { cluster.Delete(2); });
    if (!plan) break;
    if (*plan) {
      EXPECT_TRUE(cluster.IsIntact((*plan)->manifest_root)) << step;
    } else {
      EXPECT_THAT(*plan, FailsWith(ErrorCode::kConflict)) << step;
    }
  }
}

// An interrupted copy leaves such a blob. Small versions are audited by Stat, others by a listing.
TEST(TruncatedBlobTest, AdoptionAndOpenAreRefusedUntilTheBlobIsComplete) {
  for (const size_t writer_count : {1, 40}) {
    TestCluster cluster;
    const DraftInfo draft = cluster.Require(cluster.second.BeginDraft({.dataset = kDataset}));
    std::vector<std::string> writers;
    for (size_t index = 0; index < writer_count; ++index) {
      const std::string& writer = writers.emplace_back(std::to_string(index));
      cluster.Require(cluster.second.FinishWriter(kDataset, draft.attempt, writer,
                                                  cluster.WriteFragment(draft, writer, 1)));
    }
    const std::vector<std::string> blobs = cluster.ListBlobs();
    cluster.Require(cluster.second.Commit(kDataset, draft.attempt, writers));
    for (const std::string& name : blobs) {
      const Buffer content = cluster.Require(cluster.source->Get(name));
      const Buffer prefix = Buffer::Copy(content.span().first(content.size() - 1));
      cluster.Require(cluster.source->Put(name, {prefix}, {}));
      cluster.Require(cluster.second.Recover(/*accepts_loss=*/true));
      const std::string epoch_id = cluster.Require(cluster.second.GetClusterStatus()).epoch_id;
      EXPECT_THAT(cluster.Run(cluster.second.AdoptInheritedData(epoch_id)),
                  FailsWith(ErrorCode::kConflict));
      EXPECT_FALSE(cluster.IsReadable(1));

      cluster.Require(cluster.source->Put(name, {content}, {}));
      cluster.Adopt(cluster.second);
      EXPECT_TRUE(cluster.IsReadable(1));
    }
  }
}

}  // namespace
}  // namespace tidepool
