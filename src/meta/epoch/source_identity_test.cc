// The source is replaced by an empty, old or foreign disk, or lacks blobs.

#include "source/source_identity.h"

#include "meta/catalog/catalog_keys.h"
#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns the disk of another cluster, with a higher epoch number and pin session table number.
SimInode::Entries MakeForeignDisk() {
  TestCluster other(2);
  other.Publish("foreign");
  for (int count = 0; count < 10; ++count) other.Require(other.second.Recover());
  return CopyEntries(other.source_machine.file_system().Find("/source").value()->entries);
}

class SourceIdentityTest : public ClusterTest {
 protected:
  Result<VersionInfo> Commit(const DraftInfo& draft) {
    return Run(second.Commit(kDataset, draft.attempt, {"main"}));
  }

  void PublishAndDelete(const DraftRequest& request) {
    const DraftInfo draft = Require(second.BeginDraft(request));
    Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step")));
    Delete(Commit(draft).value().number);
  }

  SourceIdentity OpenIdentity(MetaClient& reader, uint64_t version) {
    return ApplySourceLocation({}, Require(reader.Open({kDataset, version})).source)->identity;
  }

  void RestartMetas() {
    StartMeta(0);
    StartMeta(1);
    simulator.RunFor(1s);
  }

  // Runs etcd and the source on their disks from before `change`, and then attaches the source's
  // current disk again.
  void RestartOnEquallyOldDisksAndReturn(const std::function<void()>& change) {
    SimInode::Entries disk = CopyEntries(GetDisk());
    const CatalogData snapshot = etcd.data;
    change();
    for (MetaNode& node : metas) node.service.reset();
    etcd.Restart(snapshot);
    std::swap(GetDisk(), disk);
    RestartMetas();
    simulator.RunFor(1min);
    std::swap(GetDisk(), disk);
  }

  std::vector<std::string> ListHostsAwaitedAfterRecovery() {
    etcd.Restart({});
    Require(second.Recover());
    return Require(second.GetClusterStatus()).awaited_hosts;
  }

  // Leaves the catalog and the source as a release without identities wrote them.
  void RemoveIdentity() {
    for (MetaNode& node : metas) node.service.reset();
    ASSERT_EQ(GetDisk().at("control")->entries.erase("endpoints"), 1);
    ASSERT_EQ(etcd.data.entries.erase(kSourceIdentityKey), 1);
    source->SetIdentity({});  // Restarted nodes know no watermark.
  }

  void DeleteDataBlob(const DraftInfo& draft) {
    for (const std::string& blob : ListBlobs()) {
      if (blob.contains(draft.attempt) && blob.ends_with(".0")) {
        Require(source->Delete(blob));
        return;
      }
    }
    FAIL() << "the draft has no data blob";
  }
};

TEST_F(SourceIdentityTest, OldDiskRefusesChangesUntilTheCurrentDiskReturns) {
  Publish("a");
  SimInode::Entries disk = CopyEntries(GetDisk());
  Publish("b");
  std::swap(GetDisk(), disk);
  RestartMetas();

  const Result<VersionInfo> refused = Commit(PrepareDraft("c"));
  ASSERT_THAT(refused, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(refused.error().message, HasSubstr("old disk"));
  EXPECT_THAT(Run(second.DeleteVersion(kDataset, 1)), FailsWith(ErrorCode::kUnavailable));

  std::swap(GetDisk(), disk);
  EXPECT_TRUE(IsReadable(2));
  EXPECT_EQ(Publish("d"), 3);
}

TEST_F(SourceIdentityTest, CommitOnAnUnmountedDiskIsRetryable) {
  Publish("a");
  const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset}));
  // The commit reads no page of such a small fragment, so its first request is a write.
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "b", 1)));
  SimInode::Entries disk = std::exchange(GetDisk(), {});
  const Result<VersionInfo> refused = Commit(draft);
  ASSERT_FALSE(refused);
  EXPECT_TRUE(refused.error().IsRetryable()) << refused.error().message;
  EXPECT_THAT(GetDisk(), testing::IsEmpty());
  GetDisk() = std::move(disk);
  EXPECT_EQ(Commit(draft).value().number, 2);
}

TEST_F(SourceIdentityTest, RecoveryAcceptsAnOldDisk) {
  Publish("a");
  const SimInode::Entries disk = CopyEntries(GetDisk());
  Publish("b");
  GetDisk() = disk;
  Require(second.Recover());
  simulator.RunFor(2s);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
  EXPECT_TRUE(IsReadable(Publish("c")));
}

TEST_F(SourceIdentityTest, DiskThatARecoveryHasOmittedStopsLatestAndListings) {
  MetaClient& reader = AddReader(AddHost("host"), 100);
  Publish("a");
  simulator.RunFor(5s);
  SimInode::Entries disk = CopyEntries(GetDisk());
  Publish("b");
  std::swap(GetDisk(), disk);
  Require(second.Recover());
  ASSERT_THAT(ListVersionNumbers(), ElementsAre(1));
  Require(reader.Open({kDataset, 1}));

  std::swap(GetDisk(), disk);
  simulator.RunFor(7s);
  const auto versions = Run(second.ListVersions(kDataset));
  ASSERT_THAT(versions, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(versions.error().message, HasSubstr("from before the last recovery"));
  EXPECT_THAT(Run(reader.Open({kDataset})), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(reader.Open({kDataset, 2})), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(reader.Open({kDataset, 1})), IsOk());

  // Either disk can end the refusal.
  std::swap(GetDisk(), disk);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
  std::swap(GetDisk(), disk);
  simulator.RunFor(7s);
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
}

TEST_F(SourceIdentityTest, NamesAnEmptyOrForeignDisk) {
  Publish("a");
  const SourceIdentity identity = OpenIdentity(second, 1);
  const auto check = [&] { return Run(CheckSourceIdentity(*source, config.source, identity)); };
  EXPECT_THAT(check(), IsOk());
  GetDisk().erase("control");
  EXPECT_THAT(check().error().message, HasSubstr("empty or not mounted"));
  Require(CreateEndpointIdentity(*source, 0, {"other", 1}));
  EXPECT_THAT(check().error().message, HasSubstr("belongs to cluster other"));
}

TEST(SourceIdentityRaceTest, AcknowledgedCommitIsOnTheAcceptedDisk) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    SimInode::Entries& disk = cluster.source_machine.file_system().Find("/source").value()->entries;
    // It has the newest watermark, and lacks only the draft's blobs.
    const SimInode::Entries copy = CopyEntries(disk);
    const DraftInfo draft = cluster.PrepareDraft("b");
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, draft.attempt, {"main"}), [&] { disk = copy; });
    if (!version) break;
    // Either the commit fails, or the replaced disk is refused from then on.
    const DraftInfo next = cluster.PrepareDraft("c");
    if (cluster.Run(cluster.second.Commit(kDataset, next.attempt, {"main"}))) {
      EXPECT_FALSE(version->has_value());
      for (const uint64_t number : cluster.ListVersionNumbers()) {
        EXPECT_TRUE(cluster.IsReadable(number));
      }
    }
  }
}

TEST_F(SourceIdentityTest, CommitNeedsEveryBlob) {
  for (const size_t writer_count : {1, 300}) {
    const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset, .name = "draft"}));
    std::vector<std::string> writers;
    for (size_t index = 0; index < writer_count; ++index) {
      writers.push_back(std::to_string(index));
      Require(second.FinishWriter(kDataset, draft.attempt, writers.back(),
                                  WriteFragment(draft, writers.back(), 2)));
    }
    DeleteDataBlob(draft);
    const Result<VersionInfo> version = Run(second.Commit(kDataset, draft.attempt, writers));
    ASSERT_THAT(version, FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(version.error().message, HasSubstr("source lacks data"));
  }
  EXPECT_EQ(Publish("intact"), 1);
}

TEST_F(SourceIdentityTest, CollectionKeepsAVersionWhoseSuccessorIsUnreadable) {
  Publish("a");
  const ReadPlan plan = Require(second.Open({kDataset, 1}));
  Require(second.Close(kDataset, plan.pin));
  Require(second.SetRetention(kDataset, 1));
  const DraftInfo draft = PrepareDraft("b");
  ASSERT_THAT(Commit(draft), IsOk());
  DeleteDataBlob(draft);

  const auto report = Run(second.CollectGarbage(/*is_dry_run=*/false));
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("version 2 is unreadable"));
  EXPECT_TRUE(IsIntact(plan.manifest_root));

  Publish("c");
  EXPECT_EQ(Collect().version_count, 2);
}

TEST_F(SourceIdentityTest, AdoptsASourceWithoutIdentity) {
  Publish("a");
  RemoveIdentity();
  const SimInode::Entries disk = CopyEntries(GetDisk());
  RestartMetas();
  EXPECT_TRUE(IsReadable(1));
  EXPECT_EQ(Publish("b"), 2);

  GetDisk() = disk;
  EXPECT_THAT(Commit(PrepareDraft("c")), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(SourceIdentityTest, DoesNotAdoptAnOldDisk) {
  Publish("a");
  SimInode::Entries disk = CopyEntries(GetDisk());
  disk.at("control")->entries.erase("endpoints");
  Publish("b");
  RemoveIdentity();
  std::swap(GetDisk(), disk);
  RestartMetas();
  const auto versions = Run(second.ListVersions(kDataset));
  ASSERT_THAT(versions, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(versions.error().message, HasSubstr("lacks the commit record of tokens@2"));

  std::swap(GetDisk(), disk);
  simulator.RunFor(1s);
  EXPECT_TRUE(IsReadable(2));
}

TEST_F(SourceIdentityTest, WatermarkCountIsBounded) {
  Publish("a");
  for (uint64_t count = 1; count <= 1600; ++count) Require(second.SetRetention(kDataset, count));
  simulator.RunFor(10s);
  EXPECT_LE(Require(ListSourceKeys(*source, std::string(kEndpointsPrefix))).size(), 600);
  EXPECT_EQ(Publish("b"), 2);
}

TEST_F(SourceIdentityTest, DeletedWatermarkStillDistinguishesTheCurrentDiskFromAnOldOne) {
  Publish("a");
  const SimInode::Entries old_disk = CopyEntries(GetDisk());
  Publish("b");
  const SourceIdentity identity = OpenIdentity(second, 2);
  for (uint64_t count = 2; count <= 1600; ++count) Require(second.SetRetention(kDataset, count));
  simulator.RunFor(10s);
  ASSERT_THAT(Run(source->Stat({.key = GetEndpointKey(0, identity.stamp)})),
              FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(Run(CheckSourceIdentity(*source, config.source, identity)), IsOk());

  // A cleanup can write its successor record to the old disk.
  const std::string key = GetEndpointKey(0, GetSuccessorName(ParseWatermark(identity.stamp)));
  const Buffer successor = Require(source->Get(key));
  GetDisk() = old_disk;
  Require(source->Put(key, {successor}, {}));
  EXPECT_THAT(Run(CheckSourceIdentity(*source, config.source, identity)),
              FailsWith(ErrorCode::kConflict));
}

TEST_F(SourceIdentityTest, ReadPlanCoversACommitOfAnotherMetadataNode) {
  Publish("a");
  const SourceIdentity earlier_identity = OpenIdentity(first, 1);
  const SimInode::Entries old_disk = CopyEntries(GetDisk());
  Publish("b");
  const std::vector<std::string> blobs = ListBlobs();
  const auto reader = OpenSourceStore(source_machine.AddProcess(), config.source).value();
  reader->SetIdentity(OpenIdentity(first, 2));
  reader->SetIdentity(earlier_identity);

  SimInode::Entries disk = std::exchange(GetDisk(), old_disk);
  const std::vector<std::string> old_blobs = ListBlobs();
  const auto missing_blob = std::ranges::mismatch(blobs, old_blobs).in1;
  const auto read = Start(reader->Read({.key = *missing_blob}, 0, Buffer::Allocate(1), {}));
  simulator.RunFor(3s);
  EXPECT_FALSE(read->has_value());
  GetDisk() = disk;
  EXPECT_THAT(Await(read), IsOk());
}

TEST_F(SourceIdentityTest, CollectionDeletesNothingOnAnOldOrForeignDisk) {
  Publish("a");
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Delete(1);
  Collect();
  for (const SimInode::Entries& disk : {backup, MakeForeignDisk()}) {
    GetDisk() = disk;
    const std::vector<std::string> blobs = ListBlobs();
    ASSERT_FALSE(blobs.empty());
    EXPECT_THAT(Run(second.CollectGarbage(false)), FailsWith(ErrorCode::kUnavailable));
    EXPECT_EQ(ListBlobs(), blobs);
  }
}

TEST(SourceIdentityRaceTest, BackupThatIsAttachedDuringACollectionKeepsItsBlobs) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("a");
    SimInode::Entries& disk = cluster.source_machine.file_system().Find("/source").value()->entries;
    const SimInode::Entries backup = CopyEntries(disk);
    const std::vector<std::string> blobs = cluster.ListBlobs();
    cluster.Delete(1);
    cluster.source->SetIdentity({});  // Node 0 must load the watermark that node 1 has written.
    const auto attach_backup = [&] {
      cluster.simulator.RunFor(100ms);  // The requests in progress end.
      disk = backup;
    };
    if (!cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false), attach_backup)) break;
    EXPECT_EQ(cluster.ListBlobs(), blobs) << "step " << step;
  }
}

TEST_F(SourceIdentityTest, PinSessionTableOfAForeignDiskIsIgnored) {
  Publish("a");
  const DraftInfo draft = PrepareDraft("b");
  MetaClient& reader = AddClient(simulator.AddMachine("laptop"), {.metadata = addresses});
  Require(reader.Open({kDataset}));
  simulator.network().Block("laptop", "*");
  const SimInode::Entries disk = std::exchange(GetDisk(), MakeForeignDisk());
  simulator.RunFor(4s);
  GetDisk() = disk;
  simulator.RunFor(4s);
  EXPECT_THAT(Commit(draft), IsOk());
  EXPECT_THAT(ListHostsAwaitedAfterRecovery(), ElementsAre("direct:laptop"));
}

TEST_F(SourceIdentityTest, HolderThatACopiedPinSessionTableOmitsIsAddedAgain) {
  Publish("a");
  simulator.RunFor(2s);
  const SimInode::Entries copy = CopyEntries(GetDisk());
  MetaClient& reader = AddClient(simulator.AddMachine("laptop"), {.metadata = addresses});
  Require(reader.Open({kDataset}));
  simulator.network().Block("laptop", "*");
  for (MetaNode& node : metas) node.service.reset();
  GetDisk() = copy;
  RestartMetas();
  simulator.RunFor(2s);
  EXPECT_THAT(ListHostsAwaitedAfterRecovery(), ElementsAre("direct:laptop"));
}

class RestoredPinSessionTableTest : public SourceIdentityTest,
                                    public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasEtcdMoved, RestoredPinSessionTableTest, testing::Bool());

TEST_P(RestoredPinSessionTableTest, KeepsAPinThatIsNewerThanTheBackup) {
  Publish("a");
  const SimInode::Entries backup = CopyEntries(GetDisk());
  if (GetParam()) {
    etcd.Restart(etcd.data);
    config.etcd.endpoints.emplace_back("added:2379");
    RestartMetas();
  }
  Publish("b");
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset, 1}));
  simulator.network().Block("laptop", "*");
  for (MetaNode& node : metas) node.service.reset();
  GetDisk() = backup;
  RestartMetas();
  Require(second.Recover());
  Delete(1);
  EXPECT_THAT(Collect().awaited_hosts, ElementsAre("direct:laptop"));
}

enum class PinLoss : uint8_t { kRestore, kEmptyCatalog, kRollback };

class AwaitedHolderTest : public SourceIdentityTest, public testing::WithParamInterface<PinLoss> {};
INSTANTIATE_TEST_SUITE_P(PinLosses, AwaitedHolderTest,
                         testing::Values(PinLoss::kRestore, PinLoss::kEmptyCatalog,
                                         PinLoss::kRollback));

TEST_P(AwaitedHolderTest, RestoreKeepsAHolderWhosePinTheCatalogHasLost) {
  Publish("a");
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Publish("b");
  CatalogData snapshot = etcd.data;
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset, 1}));
  simulator.network().Block("laptop", "*");
  snapshot.revision = etcd.data.revision;
  if (GetParam() == PinLoss::kRestore) GetDisk() = CopyEntries(backup);
  if (GetParam() == PinLoss::kEmptyCatalog) etcd.Restart({});
  if (GetParam() == PinLoss::kRollback) {
    etcd.Restart(snapshot);
    simulator.RunFor(10s);
  } else {
    Require(second.Recover());
  }

  GetDisk() = CopyEntries(backup);
  Require(second.Recover());
  Delete(1);
  EXPECT_THAT(Collect().awaited_hosts, ElementsAre("direct:laptop"));

  Require(second.ReleaseHost("direct:laptop", /*only_if_awaited=*/true));
  simulator.RunFor(5s);
  GetDisk() = backup;
  Require(second.Recover());
  EXPECT_THAT(Require(second.GetClusterStatus()).awaited_hosts, testing::IsEmpty());
}

// An incremental backup keeps the objects of the epochs that a restore has abandoned.
TEST_F(SourceIdentityTest, BackupWithTwoHistoriesIsRefusedUntilOneIsDeleted) {
  Publish("a");
  const SimInode::Entries snapshot = CopyEntries(GetDisk());
  for (int count = 0; count < 2; ++count) Require(second.Recover());
  std::map<std::string, Buffer> abandoned;
  for (const std::string& key : Require(ListSourceKeys(*source, "")))
    abandoned[key] = Require(source->Get(key));
  GetDisk() = snapshot;
  Require(second.Recover());
  Publish("b");
  for (MetaNode& node : metas) node.service.reset();
  std::vector<std::string> added_keys;
  for (const auto& [key, content] : abandoned) {
    if (Run(source->Put(key, {content}, {.if_absent = true}))) added_keys.push_back(key);
  }
  etcd.Restart({});
  RestartMetas();

  const Result<RecoveryReport> report = Run(second.Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("two epochs with one number"));
  for (const std::string& key : added_keys) {
    if (key.starts_with("control/index/") || key.starts_with("control/epochs/"))
      Require(source->Delete(key));
  }
  Require(second.Recover());
  EXPECT_TRUE(IsReadable(ListVersionNumbers().at(1)));
}

TEST_F(SourceIdentityTest, PinSessionTableOfAnAbandonedEpochIsRefusedUntilItIsDeletedOrAccepted) {
  Publish("a");
  for (const bool accepts_loss : {false, true}) {
    for (MetaNode& node : metas) node.service.reset();
    PinSessionTableStore session_table(*source);
    Require(session_table.Refresh());
    const uint64_t abandoned_number = session_table.current().header.epoch_number + 2;
    Require(session_table.Update([&](PinSessionTable& next) {
      return std::exchange(next.header.epoch_number, abandoned_number) != abandoned_number;
    }));
    etcd.Restart({});
    RestartMetas();

    const Result<RecoveryReport> report = Run(second.Recover());
    ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
    const std::string key = Require(ListSourceKeys(*source, "control/roster/")).back();
    EXPECT_THAT(report.error().message, HasSubstr(key));
    if (!accepts_loss) Require(source->Delete(key));
    Require(second.Recover(accepts_loss));
    simulator.RunFor(5s);
    EXPECT_TRUE(IsReadable(1));
    EXPECT_TRUE(IsReadable(Publish(accepts_loss ? "c" : "b")));
  }
}

TEST_F(SourceIdentityTest, AcceptedLossEndsTheRefusalOfTwoHistories) {
  Publish("a");
  Require(source->Put("control/index/1-abandoned/complete", {}, {}));
  etcd.Restart({});
  EXPECT_THAT(Run(second.Recover()), FailsWith(ErrorCode::kConflict));
  Require(second.Recover(/*accepts_loss=*/true));
  etcd.Restart({});
  EXPECT_THAT(Run(second.Recover()), IsOk());
}

TEST_F(SourceIdentityTest, UsedTokenIsNeitherSavedNorMissedOnAnOldDisk) {
  Publish("a");
  SimInode::Entries disk = CopyEntries(GetDisk());
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const DraftInfo draft = Require(second.BeginDraft(request));
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step")));
  Delete(Commit(draft).value().number);
  Collect();
  const SimInode::Entries old_disk = CopyEntries(disk);
  for (int count = 0; count < 2; ++count) {
    std::swap(GetDisk(), disk);
    simulator.RunFor(3 * kTombstoneLifetime);
  }
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
  GetDisk() = old_disk;
  EXPECT_THAT(Run(second.BeginDraft({.dataset = kDataset, .name = "step", .token = "run-2"})),
              FailsWith(ErrorCode::kUnavailable));
}

TEST_F(SourceIdentityTest, TokenThatOnlyADraftHasOutlastsAnOldDisk) {
  Publish("a");
  SimInode::Entries disk = CopyEntries(GetDisk());
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const DraftInfo draft = Require(second.BeginDraft(request));
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step")));
  const VersionRecord version{.number = Commit(draft).value().number};
  // Release e71df29 stored no token in a version.
  std::string& value = etcd.data.entries.at(GetKeyOfRecord(kDataset, version)).value;
  VersionRecord stored = DecodeRecord<VersionRecord>(value).value();
  stored.token.clear();
  value = EncodeRecord(stored);
  RestartMetas();

  std::swap(GetDisk(), disk);
  simulator.RunFor(3 * kTombstoneLifetime);
  EXPECT_THAT(Require(ListSourceKeys(*source, "control/used-tokens/")), testing::IsEmpty());
  std::swap(GetDisk(), disk);
  simulator.RunFor(3 * kTombstoneLifetime);
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
}

TEST_F(SourceIdentityTest, RepetitionOfACommitIsRetryableOnAnOldDisk) {
  Publish("a");
  SimInode::Entries disk = CopyEntries(GetDisk());
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const DraftInfo draft = Require(second.BeginDraft(request));
  const ManifestRoot fragment = WriteFragment(draft, "step");
  Require(second.FinishWriter(kDataset, draft.attempt, "main", fragment));
  ASSERT_THAT(Commit(draft), IsOk());
  simulator.RunFor(3 * kTombstoneLifetime);
  const auto expect_outcome = [&](const auto& matcher) {
    EXPECT_THAT(Run(second.BeginDraft(request)), matcher);
    EXPECT_THAT(Run(second.JoinDraft(kDataset, draft.attempt)), matcher);
    EXPECT_THAT(Run(second.FinishWriter(kDataset, draft.attempt, "main", fragment)), matcher);
  };
  std::swap(GetDisk(), disk);
  expect_outcome(FailsWith(ErrorCode::kUnavailable));
  std::swap(GetDisk(), disk);
  expect_outcome(IsOk());
}

TEST_F(SourceIdentityTest, RollbackThatAnOldDiskHidesIsFoundOnTheCurrentDisk) {
  SimInode::Entries disk = CopyEntries(GetDisk());
  Publish("a");
  const CatalogData snapshot = etcd.data;
  Publish("b");
  for (MetaNode& node : metas) node.service.reset();
  etcd.Restart(snapshot);
  std::swap(GetDisk(), disk);
  RestartMetas();
  std::swap(GetDisk(), disk);
  simulator.RunFor(10s);
  EXPECT_THAT(Run(second.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
}

TEST_F(SourceIdentityTest, RollbackThatAnEquallyOldDiskHidesIsFoundOnTheCurrentDisk) {
  Publish("a");
  RestartOnEquallyOldDisksAndReturn([&] { Publish("b"); });
  simulator.RunFor(10s);
  EXPECT_THAT(Run(second.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
}

TEST_F(SourceIdentityTest, LaterWatermarksDoNotHideARollbackAfterTheCurrentDiskReturns) {
  Publish("a");
  Publish("b");
  RestartOnEquallyOldDisksAndReturn([&] { Delete(2); });
  std::ignore = Run(second.CreatePin(kDataset, 1, "kept"));
  simulator.RunFor(10s);
  EXPECT_THAT(Run(second.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
}

TEST_F(SourceIdentityTest, UsedTokenSurvivesADiskFromJustAfterItsCollection) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  PublishAndDelete(request);
  Collect();
  const SimInode::Entries old_disk = CopyEntries(GetDisk());
  simulator.RunFor(3 * kTombstoneLifetime);
  GetDisk() = old_disk;
  // kUnavailable would show a watermark that an idle cluster has written.
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
}

TEST_F(SourceIdentityTest, UsedTokenSurvivesADiskFromJustBeforeItsCollection) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  PublishAndDelete(request);
  const SimInode::Entries old_disk = CopyEntries(GetDisk());
  Collect();
  simulator.RunFor(3 * kTombstoneLifetime);
  GetDisk() = old_disk;
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kUnavailable));
  Require(second.Recover());
  EXPECT_EQ(Require(second.BeginDraft(request)).committed_version, 1);
}

TEST_F(SourceIdentityTest, ErasureWatermarksATokenThatItsCollectionCouldNotSave) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  PublishAndDelete(request);
  // A file in the position of their directory fails the writes of tokens.
  Require(source->Put("control/used-tokens", {}, {}));
  EXPECT_EQ(Collect().version_count, 1);
  Require(source->Delete("control/used-tokens"));
  SimInode::Entries disk = CopyEntries(GetDisk());
  simulator.RunFor(3 * kTombstoneLifetime);
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
  std::swap(GetDisk(), disk);
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(SourceIdentityTest, BackupFromBeforeADeletionAndARecoveryIsComplete) {
  Publish("a");
  Publish("b");
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Delete(1);
  Require(second.Recover());
  GetDisk() = backup;
  ASSERT_THAT(Run(second.Recover()), IsOk());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
}

TEST_F(SourceIdentityTest, RestoreOfAnEarlierEpochKeepsPinsAfterARefusedCommit) {
  Publish("a");
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Require(second.Recover());
  Publish("b");
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset, 1}));
  simulator.network().Block("laptop", "*");
  const DraftInfo draft = PrepareDraft("c");
  GetDisk() = backup;
  const Result<VersionInfo> refused = Commit(draft);
  ASSERT_TRUE(!refused && refused.error().IsRetryable());
  Require(second.Recover());
  Delete(1);
  EXPECT_THAT(Collect().awaited_hosts, ElementsAre("direct:laptop"));
}

TEST_F(SourceIdentityTest, DiskFromBeforeARecoveryIsReportedAsOld) {
  Publish("a");
  SimInode::Entries disk = CopyEntries(GetDisk());
  Require(second.Recover());
  Publish("b");
  std::swap(GetDisk(), disk);
  RestartMetas();
  const ClusterStatus status = Require(second.GetClusterStatus());
  EXPECT_FALSE(status.needs_recovery);
  EXPECT_THAT(status.problems, ElementsAre(HasSubstr("old disk")));
  EXPECT_THAT(Run(second.ListVersions(kDataset)).error().message, HasSubstr("old disk"));

  std::swap(GetDisk(), disk);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, GetFirstVersion()));
}

TEST_F(SourceIdentityTest, CommitDirectlyAfterASwapDoesNotReachTheDiskOfAnotherEpoch) {
  Publish("a");
  const SimInode::Entries disk = CopyEntries(GetDisk());
  const EpochRecord epoch{Require(second.GetClusterStatus()).cluster_id, 2, "copy"};
  Require(WriteSourceRecord(*source, GetEpochPath(2), epoch));
  EXPECT_THAT(Commit(PrepareDraft("b")), FailsWith(ErrorCode::kUnavailable));
  GetDisk() = disk;
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
  EXPECT_TRUE(IsReadable(Publish("c")));
}

TEST_F(SourceIdentityTest, DiskOfAnotherEpochIsNeitherSweptNorServed) {
  Publish("a");
  const SimInode::Entries old_disk = CopyEntries(GetDisk());
  Delete(Publish("b"));
  const SimInode::Entries disk = GetDisk();
  const EpochRecord epoch{Require(second.GetClusterStatus()).cluster_id, 2, "copy"};
  for (const bool has_watermark : {true, false}) {
    GetDisk() = CopyEntries(has_watermark ? disk : old_disk);
    Require(WriteSourceRecord(*source, GetEpochPath(2), epoch));
    const std::vector<std::string> blobs = ListBlobs();
    EXPECT_THAT(Run(second.CollectGarbage(false)), FailsWith(ErrorCode::kUnavailable));
    EXPECT_EQ(ListBlobs(), blobs);
    EXPECT_THAT(Run(second.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
    EXPECT_EQ(Require(second.GetClusterStatus()).needs_recovery, has_watermark);
    GetDisk() = disk;
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
  }
}

TEST_F(SourceIdentityTest, CollectionDeletesOnlyBlobsOfItsOwnCluster) {
  const DraftInfo draft = PrepareDraft("a");
  Require(second.AbortDraft(kDataset, draft.attempt));
  std::string foreign_attempt = draft.attempt;
  foreign_attempt.back() = foreign_attempt.back() == '0' ? '1' : '0';
  const std::vector keys = {
      std::format("datasets/{}/{}/part-0.bin", kDataset, draft.attempt),
      FormatBlobName(GenerateBlobPrefix(kDataset, foreign_attempt, simulator.random()), 0)};
  for (const std::string& key : keys) Require(source->Put(key, {Buffer::FromString("data")}, {}));
  Collect();
  EXPECT_THAT(ListBlobs(), testing::UnorderedElementsAreArray(keys));
}

TEST(SourceIdentityRaceTest, BackupThatReplacesAFullDiskDuringACollectionKeepsItsRecords) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    SimInode::Entries& disk = cluster.source_machine.file_system().Find("/source").value()->entries;
    const SimInode::Entries backup = CopyEntries(disk);
    const auto list_keys = [&] { return cluster.Require(ListSourceKeys(*cluster.source, "")); };
    const std::vector<std::string> keys = list_keys();
    cluster.Delete(1);
    cluster.metas[0].breakpoint.max_object_count = list_keys().size();
    const auto attach_backup = [&] {
      cluster.simulator.RunFor(100ms);  // The requests in progress end.
      disk = backup;
    };
    if (!cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false), attach_backup)) break;
    EXPECT_THAT(list_keys(), testing::IsSupersetOf(keys));
  }
}

// The parameter is the first step. Together the instances cover every step, in parallel.
constexpr size_t kStepStride = 4;
class RecoveryStepTest : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(FirstSteps, RecoveryStepTest, ::testing::Range<size_t>(0, kStepStride));

TEST_P(RecoveryStepTest, DiskThatReturnsDuringARecoveryKeepsItsVersions) {
  for (size_t step = GetParam();; step += kStepStride) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    SimInode::Entries& disk = cluster.source_machine.file_system().Find("/source").value()->entries;
    cluster.Publish("a");
    cluster.simulator.RunFor(3s);
    SimInode::Entries other_disk = CopyEntries(disk);
    cluster.Publish("b");
    const std::vector<std::string> blobs = cluster.ListBlobs();
    cluster.etcd.Restart({});
    cluster.simulator.RunFor(5s);
    std::swap(disk, other_disk);
    const auto attach_current_disk = [&] { std::swap(disk, other_disk); };
    if (!cluster.InterleaveAtStep(step, cluster.first.Recover(), attach_current_disk)) break;
    cluster.simulator.RunFor(15s);
    const auto status = cluster.Run(cluster.second.GetClusterStatus());
    if (status) std::ignore = cluster.Run(cluster.second.AdoptInheritedData(status->epoch_id));
    std::ignore = cluster.Run(cluster.second.CollectGarbage(false));
    ASSERT_EQ(cluster.ListBlobs(), blobs);

    Result<RecoveryReport> report = cluster.Run(cluster.second.Recover());
    if (!report && report.error().message.contains("delete that object")) {
      cluster.Require(cluster.source->Delete(GetEpochPath(2)));
      report = cluster.Run(cluster.second.Recover());
    }
    // The new epoch may have written its index to the current disk.
    if (!report) report = cluster.Run(cluster.second.Recover(/*accepts_loss=*/true));
    ASSERT_THAT(report, IsOk());
    ASSERT_THAT(cluster.ListVersionNumbers(), ElementsAre(1, 2));
  }
}

TEST_F(SourceIdentityTest, RecoveryKeepsTheRecordsThatItCopiedToATemporaryDisk) {
  Publish("a");
  Publish("b");
  SimInode::Entries disk = CopyEntries(GetDisk());
  const auto has_marker = [&] {
    return std::ranges::any_of(source_machine.file_system().ListFiles(),
                               [](const auto& file) { return file.first.ends_with("/recovery"); });
  };
  const std::string ready_record = etcd.data.entries.at(kClusterKey).value;
  int swap_count = 0;
  TaskGroup tasks;
  tasks.Spawn([&]() -> Task<> {
    while (!has_marker()) co_await simulator.clock().Sleep(10us);
    std::swap(GetDisk(), disk);
    ++swap_count;
    while (etcd.data.entries.at(kClusterKey).value == ready_record)
      co_await simulator.clock().Sleep(10us);
    std::swap(GetDisk(), disk);
    ++swap_count;
  });
  Require(second.Recover());
  ASSERT_EQ(swap_count, 2);
  etcd.Restart({});
  simulator.RunFor(10s);
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
}

TEST_F(SourceIdentityTest, InterruptedRecoveryActivatesNoEpochOnAnOldDisk) {
  Publish("a");
  const SimInode::Entries old_disk = CopyEntries(GetDisk());
  for (int count = 0; count < 2; ++count) Require(second.Recover());
  for (MetaNode& node : metas) node.service.reset();
  std::string& stored = etcd.data.entries.at(kClusterKey).value;
  const EpochRecord epoch = DecodeRecord<ClusterRecord>(stored).value().epoch;
  stored = EncodeRecord(ClusterRecord{ClusterState::kActivating, epoch});
  GetDisk() = old_disk;
  RestartMetas();
  EXPECT_THAT(Require(second.GetClusterStatus()).problems, ElementsAre(HasSubstr("old disk")));
  EXPECT_EQ(Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}).number, 1);
}

TEST_F(SourceIdentityTest, SnapshotThatIsNewerThanTheBackupKeepsItsPins) {
  Publish("a");
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Publish("b");
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset, 1}));
  simulator.network().Block("laptop", "*");
  for (MetaNode& node : metas) node.service.reset();
  GetDisk() = backup;
  etcd.Restart(etcd.data);
  etcd.data.StartNewLog();
  RestartMetas();
  Require(second.Recover());
  Delete(1);
  EXPECT_THAT(Collect().awaited_hosts, ElementsAre("direct:laptop"));
}

TEST_F(SourceIdentityTest, PinThatAnInactiveSessionOfACopiedPinSessionTableOmitsIsKept) {
  Publish("a");
  Publish("b");
  MetaClient& reader = AddClient(simulator.AddMachine("laptop"), {.metadata = addresses});
  Require(reader.Open({kDataset, 1}));
  simulator.RunFor(10s);  // The pin session table then lists the session as inactive with this pin.
  const SimInode::Entries copy = CopyEntries(GetDisk());
  const ReadPlan plan = Require(reader.Open({kDataset, 2}));
  simulator.network().Block("laptop", "*");
  for (MetaNode& node : metas) node.service.reset();
  GetDisk() = copy;
  RestartMetas();
  simulator.RunFor(2s);
  etcd.Restart({});
  Require(second.Recover());
  Delete(2);
  Collect();
  EXPECT_TRUE(IsIntact(plan.manifest_root));
}

TEST_F(SourceIdentityTest, BackgroundCollectionWaitsForTheNodesThatABackupOmits) {
  Publish("a");
  Publish("b");
  const SimInode::Entries disk = CopyEntries(GetDisk());
  Host& host = AddHost("host");
  const ReadPlan plan = Require(AddReader(host, 100).Open({kDataset, 1}));
  host.process.SetPaused(true);
  for (MetaNode& node : metas) node.service.reset();
  GetDisk() = disk;
  etcd.Restart({});
  config.gc_interval = 100ms;
  RestartMetas();
  const auto recovery = Start(first.Recover());
  while (!Run(second.ListVersions(kDataset))) ASSERT_FALSE(recovery->has_value());
  Adopt(second);
  Delete(1);
  simulator.RunFor(1s);
  host.process.SetPaused(false);
  ASSERT_THAT(Await(recovery), IsOk());
  simulator.RunFor(15s);
  EXPECT_TRUE(IsIntact(plan.manifest_root));
}

}  // namespace
}  // namespace tidepool
