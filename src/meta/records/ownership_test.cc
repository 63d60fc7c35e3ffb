#include "meta/records/ownership.h"

#include "meta/drafts/draft_service.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::IsSupersetOf;

class OwnershipTest : public ClusterTest {
 protected:
  EpochRecord ReadEpoch() { return Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}); }
  bool NeedsAdoption() { return Require(first.GetClusterStatus()).needs_adoption; }

  // Returns the name of a new blob of an attempt that no catalog knows.
  std::string AddBlob(uint64_t epoch_number, std::string_view suffix) {
    const std::string attempt =
        std::format("{}{:0>20}", FormatAttemptPrefix(epoch_number, 1000), suffix);
    std::string name = FormatBlobName(GenerateBlobPrefix(kDataset, attempt, simulator.random()), 0);
    Require(source->Put(name, {Buffer::FromString("blob")}, {}));
    return name;
  }
};

TEST_F(OwnershipTest, InheritedGarbageIsReportedAndKeptUntilTheAdoption) {
  Publish("kept");
  const std::vector<std::string> kept_blobs = ListBlobs();
  Delete(Publish("deleted"));
  PrepareDraft("lost");
  const std::vector<std::string> blobs = ListBlobs();
  EXPECT_FALSE(NeedsAdoption());
  config.gc_interval = 1s;
  StartMeta(0);
  Require(client.Recover());
  simulator.RunFor(20s);

  const CollectionReport kept = CollectWithoutAdoption();
  EXPECT_EQ(ListBlobs(), blobs);
  EXPECT_EQ(kept.unadopted_version_count, 1);
  EXPECT_EQ(kept.version_count + kept.held_version_count, 0);
  EXPECT_TRUE(NeedsAdoption());

  metas[0].service.reset();
  const CollectionReport freed = Collect();
  EXPECT_EQ(ListBlobs(), kept_blobs);
  EXPECT_EQ(freed.version_count, 1);
  EXPECT_EQ(freed.freed_bytes, kept.unadopted_bytes);
  EXPECT_EQ(freed.unadopted_version_count + freed.unadopted_bytes, 0);
  EXPECT_FALSE(Require(second.GetClusterStatus()).needs_adoption);
}

TEST_F(OwnershipTest, NewVersionsAreCollectedWithoutTheBlobsThatTheyShare) {
  Publish("inherited");
  const std::vector<std::string> inherited_blobs = ListBlobs();
  Require(client.Recover());
  const uint64_t child = Publish("child", 1);
  const uint64_t grandchild = Publish("grandchild", child);
  Delete(1);
  Delete(child);
  EXPECT_EQ(CollectWithoutAdoption().version_count, 1);
  EXPECT_TRUE(IsReadable(grandchild));

  Delete(grandchild);
  EXPECT_EQ(CollectWithoutAdoption().version_count, 1);
  EXPECT_EQ(ListBlobs(), inherited_blobs);
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(OwnershipTest, AdoptionKeepsTheInheritedBlobsOfANewVersion) {
  Publish("inherited");
  Require(client.Recover());
  const uint64_t child = Publish("child", 1);
  Delete(1);
  EXPECT_EQ(Collect().version_count, 1);
  EXPECT_TRUE(IsReadable(child));
}

TEST_F(OwnershipTest, NextRecoveryEndsTheAdoptionAndRefusesItsDelayedRequest) {
  Publish("a");
  Require(client.Recover());
  Adopt(client);
  const uint64_t version = Publish("b");
  const std::string epoch_id = ReadEpoch().id;
  const std::vector<std::string> blobs = ListBlobs();
  Require(client.Recover());
  Delete(1);
  Delete(version);
  EXPECT_THAT(Run(client.AdoptInheritedData(epoch_id)), FailsWith(ErrorCode::kConflict));
  EXPECT_EQ(CollectWithoutAdoption().unadopted_version_count, 2);
  EXPECT_EQ(ListBlobs(), blobs);
}

TEST_F(OwnershipTest, BlobsOfAnEpochThatArrivesLaterNeedAnotherAdoption) {
  Publish("a");
  const std::string first_suffix = ReadEpoch().attempt_suffix;
  Require(client.Recover());
  Adopt(client);
  const std::string later_epoch_blob = AddBlob(3, "abcdef");
  // Those of another cluster, of a lost epoch with this number, and of one with this suffix.
  const std::vector late_blobs = {AddBlob(1, "abcdef"), AddBlob(2, "abcdef"),
                                  AddBlob(2, first_suffix == "000001" ? "000002" : "000001"),
                                  AddBlob(1, ReadEpoch().attempt_suffix)};
  EXPECT_EQ(CollectWithoutAdoption().unadopted_bytes, 4 * late_blobs.size());
  EXPECT_THAT(ListBlobs(), IsSupersetOf(late_blobs));

  Adopt(client);
  EXPECT_EQ(CollectWithoutAdoption().blob_count, late_blobs.size());
  EXPECT_THAT(ListBlobs(), testing::Contains(later_epoch_blob));
}

TEST_F(OwnershipTest, RecoveredEpochKeepsTheBlobsOfALostEpochWithItsNumber) {
  const std::string suffix = ReadEpoch().attempt_suffix;
  Require(client.Recover());
  AddBlob(2, suffix);
  EXPECT_EQ(CollectWithoutAdoption().blob_count, 0);
}

TEST_F(OwnershipTest, AdoptionCoversAnyNumberOfAttemptsWithoutASuffix) {
  for (int index = 0; index < 1500; ++index) AddBlob(1, std::to_string(index));
  Require(client.Recover());
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_LT(Require(MemoryCatalog(metas[0].process, etcd).ReadEntry(kAdoptionKey)).value.size(),
            1000);
}

TEST_F(OwnershipTest, AdoptionFreesAFullSource) {
  for (const char* name : {"a", "b"}) Delete(Publish(name));
  Require(client.Recover());
  simulator.RunFor(15s);
  const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset}));
  source_machine.file_system().conditions().free_space = 1 << 20;
  const std::string blob = GenerateBlobPrefix(kDataset, draft.attempt, simulator.random()) + "0";
  ASSERT_THAT(Run(source->Put(blob, {Buffer::FromString("blob")}, {.waits_for_space = false})),
              FailsWith(ErrorCode::kStorageFull));
  EXPECT_TRUE(Require(second.GetClusterStatus()).needs_adoption);
  EXPECT_EQ(Require(second.CollectGarbage(/*is_dry_run=*/true)).unadopted_version_count, 2);
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(OwnershipTest, FirstEpochAdoptsNothing) {
  AddBlob(1, "abcdef");
  Adopt(client);
  const CollectionReport report = CollectWithoutAdoption();
  EXPECT_EQ(report.blob_count + report.unadopted_bytes, 0);
}

TEST_F(OwnershipTest, OnlyAnInheritedVersionCanBePinnedAfterItsDeletion) {
  Publish("inherited");
  Require(client.Recover());
  const uint64_t own_version = Publish("own");
  Delete(1);
  Delete(own_version);
  EXPECT_THAT(Run(client.CreatePin(kDataset, 1, "job")), FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(Run(client.PinDeletedVersion(kDataset, own_version, "job")),
              FailsWith(ErrorCode::kNotFound));

  Require(client.PinDeletedVersion(kDataset, 1, "job"));
  Require(client.Recover());
  EXPECT_EQ(Collect().held_version_count, 1);
  EXPECT_TRUE(IsIntact(Require(client.Open({kDataset, 1, "job"})).manifest_root));
}

TEST(OwnershipRaceTest, PinOfADeletedVersionAtAnyStepOfACollectionIsRefusedOrHolds) {
  size_t pin_count = 0;
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Delete(cluster.Publish("a"));
    cluster.Require(cluster.client.Recover());
    cluster.simulator.RunFor(15s);
    cluster.Adopt(cluster.second);
    Result<PinInfo> pin;
    if (!cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false), [&] {
          pin = cluster.Run(cluster.second.PinDeletedVersion(kDataset, 1, "job"));
        }))
      break;
    if (!pin) {
      EXPECT_THAT(pin, FailsWith(ErrorCode::kNotFound)) << step;
      continue;
    }
    ++pin_count;
    ASSERT_THAT(cluster.ListBlobs(), testing::Not(IsEmpty())) << step;
    const ReadPlan plan = cluster.Require(cluster.second.Open({kDataset, 1, "job"}));
    EXPECT_TRUE(cluster.IsIntact(plan.manifest_root)) << step;
  }
  EXPECT_GT(pin_count, 0);
}

TEST(OwnershipRaceTest, AdoptionAtAnyStepOfACollectionFreesNoVisibleVersion) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("kept");
    const std::vector<std::string> kept_blobs = cluster.ListBlobs();
    cluster.Delete(cluster.Publish("inherited"));
    cluster.Require(cluster.client.Recover());
    cluster.simulator.RunFor(15s);
    cluster.Delete(cluster.Publish("own", 1));
    if (!cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false),
                                  [&] { cluster.Collect(); }))
      break;
    EXPECT_EQ(cluster.ListBlobs(), kept_blobs) << step;
  }
}

TEST_F(OwnershipTest, AdoptionIsRefusedWhileAVisibleOrPinnedVersionLacksABlob) {
  Publish("damaged");
  const std::string blob = ListBlobs().front();
  Delete(Publish("intact"));
  Require(client.CreatePin(kDataset, 1, "job"));
  Require(source->Delete(blob));
  Require(client.Recover());
  const auto expect_refusal = [&] {
    const Status status = Run(client.AdoptInheritedData(ReadEpoch().id));
    ASSERT_THAT(status, FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(status.error().message, HasSubstr("tokens@1 is unreadable"));
    EXPECT_TRUE(NeedsAdoption());
  };
  expect_refusal();
  Delete(1);
  expect_refusal();
  Require(client.ReleasePin(kDataset, "job"));
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(OwnershipTest, HeldVersionWithALostManifestKeepsOnlyTheInheritedBlobs) {
  const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset}));
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "a", 20'000)));
  Require(second.Commit(kDataset, draft.attempt, {"main"}));
  const ReadPlan plan = Require(client.Open({kDataset}));
  Delete(1);
  Require(client.Recover());
  const ManifestPagePtr root = ManifestPage::ParseRoot(plan.manifest_root).value();
  Require(source->Delete(root->children().front().reference.blob));
  const std::vector<std::string> inherited_blobs = ListBlobs();
  ASSERT_THAT(inherited_blobs, testing::Not(IsEmpty()));
  Delete(Publish("new"));
  simulator.RunFor(15s);

  EXPECT_EQ(Collect().version_count, 1);
  EXPECT_EQ(ListBlobs(), inherited_blobs);

  Require(client.Close(kDataset, plan.pin));
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

}  // namespace
}  // namespace tidepool
