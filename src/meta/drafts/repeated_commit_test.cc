// A commit is repeated after a recovery has restored its version.

#include "meta/testing/meta_testing.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

using testing::ElementsAre;

// Version 2 is the commit of `draft`.
class RepeatedCommitTest : public ClusterTest {
 protected:
  RepeatedCommitTest() {
    Publish("first");
    draft = Require(second.BeginDraft({.dataset = kDataset, .name = "step", .token = "run-1"}));
    Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "a")));
    Require(Commit());
  }

  Task<Result<VersionInfo>> Commit() { return second.Commit(kDataset, draft.attempt, {"main"}); }

  // Deletes and returns the source's objects below `prefix` whose keys contain `text`.
  std::map<std::string, Buffer> RemoveObjects(std::string_view prefix, const std::string& text) {
    std::map<std::string, Buffer> objects;
    for (const std::string& key : Require(ListSourceKeys(*source, std::string(prefix)))) {
      if (!key.contains(text)) continue;
      objects[key] = Require(source->Get(key));
      Require(source->Delete(key));
    }
    return objects;
  }

  void LoseCatalog() {
    simulator.RunFor(10s);  // The background writes end.
    for (MetaNode& node : metas) node.service.reset();
    source->SetIdentity({});
    etcd.Restart({});
  }

  void StartAndRecover(bool accepts_loss) {
    StartMeta(0);
    StartMeta(1);
    Require(second.Recover(accepts_loss));
  }

  DraftInfo draft;
};

TEST_F(RepeatedCommitTest, ReadableVersionIsReturnedEvenIfTheRetentionHasDeletedIt) {
  Require(client.Recover());
  EXPECT_EQ(Require(Commit()).number, 2);
  Require(client.SetRetention(kDataset, 1));
  Publish("next");
  Require(client.Recover());
  EXPECT_EQ(Require(Commit()).number, 2);
}

TEST_F(RepeatedCommitTest, UnreadableVersionConflictsUntilItsBlobsReturn) {
  const auto blobs = RemoveObjects(kDatasetsPrefix, draft.attempt);
  Require(client.Recover(/*accepts_loss=*/true));
  EXPECT_THAT(Run(Commit()), FailsWith(ErrorCode::kConflict));
  Delete(2);
  EXPECT_THAT(Run(Commit()), FailsWith(ErrorCode::kConflict));
  for (const auto& [key, bytes] : blobs) Require(source->Put(key, {bytes}, {}));
  EXPECT_EQ(Require(Commit()).number, 2);
}

TEST_F(RepeatedCommitTest, VersionThatARecoveryHasHiddenConflicts) {
  LoseCatalog();
  const auto records = RemoveObjects(kControlPrefix, "/versions/" + FormatSequenceNumber(2));
  RemoveObjects(kControlPrefix, "+versions+" + FormatSequenceNumber(2));  // Its index entry.
  StartAndRecover(/*accepts_loss=*/false);
  for (const auto& [key, bytes] : records) Require(source->Put(key, {bytes}, {}));
  StartAndRecover(/*accepts_loss=*/true);
  ASSERT_THAT(ListVersionNumbers(), ElementsAre(1));
  ASSERT_THAT(ListPins(), ElementsAre(testing::Field(&PinInfo::version, 2)));
  EXPECT_THAT(Run(Commit()), FailsWith(ErrorCode::kConflict));
}

}  // namespace
}  // namespace tidepool
