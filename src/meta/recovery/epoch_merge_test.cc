#include "meta/recovery/epoch_merge.h"

#include <gtest/gtest-spi.h>

#include "meta/epoch/record_index.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::StartsWith;
using testing::UnorderedElementsAre;

// Has the versions 1 and 2, and a retention of 5.
class EpochMergeTest : public ClusterTest {
 protected:
  using Objects = std::map<std::string, Buffer>;

  EpochMergeTest() {
    Publish("a");
    Publish("b");
    Require(second.SetRetention(kDataset, 5));
  }

  EpochRecord ReadEpoch() { return Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}); }

  Objects ReadObjects() {
    Objects objects;
    for (const std::string& key : Require(ListSourceKeys(*source, "")))
      objects[key] = Require(source->Get(key));
    return objects;
  }

  // Stops the metadata nodes, and empties the catalog.
  void LoseCatalog() {
    simulator.RunFor(10s);  // The background writes end.
    for (MetaNode& node : metas) node.service.reset();
    source->SetIdentity({});
    etcd.Restart({});
  }

  void WriteObjects(const Objects& objects) {
    for (const auto& [key, bytes] : objects) Require(source->Put(key, {bytes}, {}));
  }

  // Deletes and returns the records and index entries that `change` adds.
  Objects WithholdChange(const std::function<void()>& change) {
    const Objects before = ReadObjects();
    change();
    LoseCatalog();
    Objects added = ReadObjects();
    std::erase_if(added, [&](const auto& object) {
      return before.contains(object.first) ||
             !(object.first.contains("/datasets/") || object.first.contains("/index/"));
    });
    for (const std::string& key : added | std::views::keys) Require(source->Delete(key));
    return added;
  }

  Result<RecoveryReport> StartAndRecover(bool accepts_loss) {
    StartMeta(0);
    StartMeta(1);
    return Run(second.Recover(accepts_loss));
  }

  void MergeEpochs() {
    ASSERT_THAT(StartAndRecover(/*accepts_loss=*/true), IsOk());
    simulator.RunFor(10s);  // The retention is applied.
    EXPECT_EQ(Require(FindUnmergedRecord(*source, ReadEpoch())), std::nullopt);
  }

  std::vector<std::pair<std::string, uint64_t>> ListNamedPins() {
    std::vector<std::pair<std::string, uint64_t>> pins;
    for (const PinInfo& pin : ListPins()) pins.emplace_back(pin.name, pin.version);
    return pins;
  }

  std::string ReadDraftOfPin(const std::string& name) {
    const ReadPlan plan = Require(second.Open({.dataset = kDataset, .named_pin = name}));
    EXPECT_TRUE(IsIntact(plan.manifest_root));
    Require(second.Close(kDataset, plan.pin));
    return plan.version.draft;
  }

  // Builds an incremental backup that has continued after a restore, and merges it.
  void MergeTwoHistories(const std::function<void()>& run_abandoned,
                         const std::function<void()>& run_current) {
    const Objects snapshot = ReadObjects();
    run_abandoned();
    LoseCatalog();
    const Objects abandoned = ReadObjects();
    for (const std::string& key : abandoned | std::views::keys) Require(source->Delete(key));
    WriteObjects(snapshot);
    ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
    run_current();
    LoseCatalog();
    const Objects current = ReadObjects();
    WriteObjects(abandoned);
    WriteObjects(current);
    MergeEpochs();
  }

  // Deletes the source's objects whose keys contain any of `key_parts`.
  void DeleteObjects(const std::vector<std::string>& key_parts) {
    for (const std::string& key : Require(ListSourceKeys(*source, "control/"))) {
      if (std::ranges::any_of(key_parts, [&](const auto& part) { return key.contains(part); }))
        Require(source->Delete(key));
    }
  }

  uint64_t GetRetainCount() { return Require(second.ListDatasets()).at(0).retain_count; }

  // Stores a record of `epoch` and its index entry, as an earlier release has.
  void WriteVersion(const EpochRecord& epoch, const VersionRecord& version) {
    const RecordPath path = GetRecordPath(kDataset, version);
    Require(WriteSourceRecord(*source, path.Format(epoch), version));
    Require(AddIndexEntries(*source, epoch, std::span(&path, 1)));
  }
};

TEST_F(EpochMergeTest, CompleteEpochsMergeToTheLatestOne) {
  Require(second.CreatePin(kDataset, 1, "run"));
  Require(second.Recover());
  Require(second.ReleasePin(kDataset, "run"));
  Delete(1);
  const uint64_t number = Publish("c");
  Require(second.SetRetention(kDataset, 4));
  for (int repetition = 0; repetition < 2; ++repetition) {
    LoseCatalog();
    MergeEpochs();
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(2, number));
    EXPECT_THAT(ListPins(), IsEmpty());
    EXPECT_EQ(GetRetainCount(), 4);
  }
}

TEST_F(EpochMergeTest, LateRecordsReturnWithoutDisplacingAVersion) {
  const Objects late =
      WithholdChange([&] { Require(second.CreatePin(kDataset, Publish("c"), "run")); });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  const uint64_t number = Publish("d");
  Require(second.CreatePin(kDataset, number, "run"));
  Require(second.SetRetention(kDataset, 3));
  WriteObjects(late);
  const Status refused = Run(second.AdoptInheritedData(ReadEpoch().id));
  ASSERT_THAT(refused, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(refused.error().message, testing::Not(HasSubstr("delete it")));
  MergeEpochs();
  Collect();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3, number));
  EXPECT_TRUE(IsReadable(3));
  EXPECT_THAT(ListNamedPins(),
              UnorderedElementsAre(Pair("run", number), Pair(StartsWith("recovered-"), 3)));
  EXPECT_EQ(GetRetainCount(), 0);
}

TEST_F(EpochMergeTest, VersionWithoutAnIndexEntryReturnsDeletedAndPinned) {
  Objects late = WithholdChange([&] { Publish("c"); });
  std::erase_if(late, [](const auto& object) { return object.first.contains("/index/"); });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  WriteObjects(late);
  MergeEpochs();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
  ASSERT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), 3)));
  const std::string name = ListNamedPins().front().first;
  EXPECT_EQ(ReadDraftOfPin(name), "c");

  Require(second.ReleasePin(kDataset, name));
  MergeEpochs();
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(EpochMergeTest, EarlierEpochRemovesNothingThatALaterOneHasServed) {
  Require(second.CreatePin(kDataset, 1, "run"));
  const Objects late = WithholdChange([&] {
    Require(second.ReleasePin(kDataset, "run"));
    Require(second.SetRetention(kDataset, 1));
    Delete(2);
  });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  WriteObjects(late);
  MergeEpochs();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
  EXPECT_THAT(ListNamedPins(), ElementsAre(Pair("run", 1)));
}

TEST_F(EpochMergeTest, RecordReplacesThePlaceholderOfItsNumber) {
  const Objects late = WithholdChange([&] { Publish("c"); });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  LoseCatalog();
  for (const uint64_t number : {3, 4})
    WriteVersion(ReadEpoch(), {.number = number, .state = VersionState::kCollecting});
  WriteObjects(late);
  MergeEpochs();
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
  EXPECT_TRUE(IsReadable(3));
}

TEST_F(EpochMergeTest, VersionWhoseNumberWasReusedKeepsItsPinUnderAnotherNumber) {
  const Objects late =
      WithholdChange([&] { Require(second.CreatePin(kDataset, Publish("first"), "run")); });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  const Objects reusing = WithholdChange([&] { Publish("second"); });
  for (const auto& [key, bytes] : reusing) {
    if (!key.contains("/versions/")) continue;
    VersionRecord version = DecodeSourceRecord<VersionRecord>(AsString(bytes.span())).value();
    version.number = 3;
    WriteVersion(ReadEpoch(), version);
  }
  WriteObjects(late);
  Require(source->Delete(GetEpochPath(2)));
  for (int repetition = 0; repetition < 2; ++repetition) {
    MergeEpochs();
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
    EXPECT_EQ(Require(second.ListVersions(kDataset)).back().draft, "second");
    EXPECT_EQ(ReadDraftOfPin("run"), "first");
    EXPECT_EQ(ListPins().size(), 2);
  }
}

TEST_F(EpochMergeTest, EarlierCopyReplacesALostRecordAndADamagedOneIsIgnored) {
  const EpochRecord first_epoch = ReadEpoch();
  Require(second.Recover());
  LoseCatalog();
  const auto get_key = [](const EpochRecord& epoch, uint64_t number) {
    return GetRecordPath(kDataset, VersionRecord{.number = number, .state = VersionState::kLive})
        .Format(epoch);
  };
  Require(source->Delete(get_key(ReadEpoch(), 1)));
  Require(source->Put(get_key(first_epoch, 2), {Buffer::FromString("damaged")}, {}));
  MergeEpochs();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
  EXPECT_EQ(GetRetainCount(), 5);
}

TEST_F(EpochMergeTest, NewEpochIsAboveSeveralEpochsWithoutARecord) {
  for (int count = 0; count < 2; ++count) Require(second.Recover());
  const uint64_t number = Publish("c");
  LoseCatalog();
  for (const uint64_t epoch_number : {2, 3}) Require(source->Delete(GetEpochPath(epoch_number)));
  EXPECT_THAT(StartAndRecover(/*accepts_loss=*/false), FailsWith(ErrorCode::kConflict));
  MergeEpochs();
  EXPECT_EQ(ReadEpoch().number, 4);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, number));
}

// An incremental backup keeps the objects of the epochs that a restore has abandoned.
TEST_F(EpochMergeTest, AbandonedEpochWithAHigherNumberRemovesNothing) {
  Require(second.CreatePin(kDataset, 1, "run"));
  const Objects snapshot = ReadObjects();
  for (int count = 0; count < 2; ++count) Require(second.Recover());
  Require(second.ReleasePin(kDataset, "run"));
  Require(second.SetRetention(kDataset, 1));
  const uint64_t abandoned_number = Publish("abandoned");
  LoseCatalog();
  const Objects abandoned = ReadObjects();
  for (const std::string& key : abandoned | std::views::keys) Require(source->Delete(key));
  WriteObjects(snapshot);
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  const uint64_t number = Publish("current");
  LoseCatalog();
  const Objects current = ReadObjects();
  WriteObjects(abandoned);
  WriteObjects(current);

  const Result<RecoveryReport> refused = StartAndRecover(/*accepts_loss=*/false);
  ASSERT_THAT(refused, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-loss"));
  MergeEpochs();
  EXPECT_THAT(Require(second.GetClusterStatus()).awaited_hosts, ElementsAre("unknown-holders"));
  LoseCatalog();
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  ASSERT_GT(abandoned_number, number);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(number));
  EXPECT_THAT(ListNamedPins(),
              UnorderedElementsAre(Pair("run", 1), Pair(StartsWith("recovered-"), 1),
                                   Pair(StartsWith("recovered-"), 2),
                                   Pair(StartsWith("recovered-"), abandoned_number)));
  EXPECT_EQ(ReadDraftOfPin("run"), "a");
}

TEST_F(EpochMergeTest, CollectionInOneHistoryReleasesNoPinOfTheOther) {
  MergeTwoHistories(
      [&] {
        Delete(1);
        Collect();
        for (int count = 0; count < 2; ++count) Require(second.Recover());
      },
      [&] {
        Require(second.CreatePin(kDataset, 1, "run"));
        Delete(1);
      });
  simulator.RunFor(1min);
  EXPECT_THAT(Run(second.ReleaseHost("unknown-holders")), FailsWith(ErrorCode::kConflict));
  Require(second.ReleaseHost("unknown-holders", /*only_if_awaited=*/true));
  Collect();
  EXPECT_THAT(ListNamedPins(), ElementsAre(Pair("run", 1)));
  EXPECT_EQ(ReadDraftOfPin("run"), "a");
  EXPECT_EQ(GetRetainCount(), 0);
}

TEST_F(EpochMergeTest, LatestOfTwoHistoriesIsTheLastCommit) {
  uint64_t abandoned_number = 0;
  uint64_t number = 0;
  MergeTwoHistories(
      [&] {
        for (int count = 0; count < 12; ++count) Require(second.Recover());
        abandoned_number = Publish("abandoned");
      },
      [&] { number = Publish("current"); });
  ASSERT_GT(abandoned_number, number);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, number));
  ASSERT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), abandoned_number)));
  EXPECT_EQ(ReadDraftOfPin(ListNamedPins().front().first), "abandoned");
}

// A known issue: only the publication times order two histories.
TEST_F(EpochMergeTest, WrongClockMakesTheEarlierCommitLatest) {
  const auto shift_clocks = [&](Duration offset) {
    for (MetaNode& node : metas) node.process.clock().ShiftWallTime(offset);
  };
  uint64_t number = 0;
  MergeTwoHistories(
      [&] {
        for (int count = 0; count < 12; ++count) Require(second.Recover());
        shift_clocks(24h);
        Publish("abandoned");
        shift_clocks(-24h);
      },
      [&] { number = Publish("current"); });
  const uint64_t latest_number = ListVersionNumbers().back();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(latest_number, number), "latest_number");
}

TEST_F(EpochMergeTest, LateRetentionKeepsTheVersionsThatItsPredecessorHasDeleted) {
  Require(second.SetRetention(kDataset, 1));
  const Objects late = WithholdChange([&] { Require(second.SetRetention(kDataset, 3)); });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  const uint64_t number = Publish("c");
  ASSERT_THAT(ListVersionNumbers(), ElementsAre(number));
  WriteObjects(late);
  EXPECT_THAT(Run(second.AdoptInheritedData(ReadEpoch().id)), FailsWith(ErrorCode::kConflict));

  EXPECT_THAT(Require(second.Recover(/*accepts_loss=*/true)).reset_retention_datasets,
              ElementsAre(kDataset));
  EXPECT_EQ(Collect().version_count, 1);
  ASSERT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), 2)));
  EXPECT_EQ(ReadDraftOfPin(ListNamedPins().front().first), "b");
  EXPECT_THAT(Require(second.Recover(/*accepts_loss=*/true)).reset_retention_datasets, IsEmpty());
}

TEST_F(EpochMergeTest, IndexEntryOfAnEarlierReleaseDoesNotMakeAVersionVisible) {
  const Objects late = WithholdChange([&] { Publish("refused"); });
  const EpochRecord first_epoch = ReadEpoch();
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  for (const auto& [key, bytes] : late) {
    if (!key.contains("/versions/")) continue;
    VersionRecord version = DecodeSourceRecord<VersionRecord>(AsString(bytes.span())).value();
    version.is_indexed_after_epoch_check = false;
    WriteVersion(first_epoch, version);
  }
  MergeEpochs();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
  EXPECT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), 3)));
}

TEST_F(EpochMergeTest, LostCommitKeepsTheVersionsThatItHasReplaced) {
  Delete(1);
  Require(second.SetRetention(kDataset, 1));
  const uint64_t number = Publish("c");
  LoseCatalog();
  DeleteObjects({"/versions/" + FormatSequenceNumber(number)});
  MergeEpochs();
  Collect();
  ASSERT_THAT(ListNamedPins(), UnorderedElementsAre(Pair(StartsWith("recovered-"), 1),
                                                    Pair(StartsWith("recovered-"), 2)));
  for (const auto& [name, version] : ListNamedPins())
    EXPECT_EQ(ReadDraftOfPin(name), version == 1 ? "a" : "b");
}

TEST_F(EpochMergeTest, ExpiryOfTheLastVersionProvesALostCommit) {
  Require(second.SetRetention(kDataset, 1));
  const std::string id = FormatSequenceNumber(Publish("c"));
  LoseCatalog();
  DeleteObjects({"/versions/" + id, "+versions+" + id});
  MergeEpochs();
  Require(second.Recover());  // It adds no further pin.
  Collect();
  ASSERT_THAT(ListNamedPins(), UnorderedElementsAre(Pair(StartsWith("recovered-"), 1),
                                                    Pair(StartsWith("recovered-"), 2)));
  for (const auto& [name, number] : ListNamedPins())
    EXPECT_EQ(ReadDraftOfPin(name), number == 1 ? "a" : "b");
}

TEST_F(EpochMergeTest, DeletionOfTheLastVersionIsNoEvidenceOfALostCommit) {
  Require(second.SetRetention(kDataset, 1));
  Delete(2);
  LoseCatalog();
  MergeEpochs();
  EXPECT_THAT(ListNamedPins(), IsEmpty());
}

TEST_F(EpochMergeTest, CatalogNamesTheLostRecordsThatTheIndexLacks) {
  Require(second.CreatePin(kDataset, 1, "run"));
  Delete(1);
  Require(second.SetRetention(kDataset, 0));
  simulator.RunFor(10s);
  const std::string id = FormatSequenceNumber(2);
  DeleteObjects({"/pins/", "+pins+", "/retention/" + id, "+retention+" + id});
  // The first attempt ends after it has erased the catalog.
  metas[0].breakpoint.held_key_part = "recovery-fenced";
  const auto interrupted = Start(first.Recover(/*accepts_loss=*/true));
  simulator.RunFor(1s);
  ASSERT_FALSE(etcd.data.entries.contains(GetDatasetHeadKey(kDataset)));
  metas[0].service.reset();

  EXPECT_THAT(Require(second.Recover(/*accepts_loss=*/true)).reset_retention_datasets,
              ElementsAre(kDataset));
  Collect();
  ASSERT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), 1)));
  EXPECT_EQ(ReadDraftOfPin(ListNamedPins().front().first), "a");
}

TEST_F(EpochMergeTest, DeletionWithoutItsPinIsNoEarlierStateOfTheSource) {
  simulator.RunFor(10s);
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Require(second.CreatePin(kDataset, 1, "run"));
  Delete(1);
  Objects versions = ReadObjects();
  std::erase_if(versions, [](const auto& object) { return !object.first.contains("/versions/"); });
  GetDisk() = backup;
  WriteObjects(versions);

  const Result<RecoveryReport> refused = Run(second.Recover());
  ASSERT_THAT(refused, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(refused.error().message, HasSubstr("/pins/"));
  Require(second.Recover(/*accepts_loss=*/true));
  EXPECT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), 1)));
}

TEST_F(EpochMergeTest, BackupMayPrecedeThePinOfADeletedVersion) {
  Require(second.Recover());
  Delete(1);
  simulator.RunFor(10s);
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Require(second.PinDeletedVersion(kDataset, 1, "rescue"));
  simulator.RunFor(10s);
  GetDisk() = backup;

  EXPECT_THAT(Run(second.Recover()), IsOk());
}

TEST_F(EpochMergeTest, DeletionOfAnInheritedVersionWithoutItsEarlierPinIsRefused) {
  Require(second.Recover());
  simulator.RunFor(10s);
  const SimInode::Entries backup = CopyEntries(GetDisk());
  Require(second.CreatePin(kDataset, 1, "run"));
  Delete(1);
  Objects versions = ReadObjects();
  std::erase_if(versions, [](const auto& object) { return !object.first.contains("/versions/"); });
  GetDisk() = backup;
  WriteObjects(versions);

  const Result<RecoveryReport> refused = Run(second.Recover());
  ASSERT_THAT(refused, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(refused.error().message, HasSubstr("/pins/"));
}

TEST_F(EpochMergeTest, CatalogOfALaterEpochRevealsALostPin) {
  Require(second.CreatePin(kDataset, 1, "run"));
  Require(second.SetRetention(kDataset, 2));
  simulator.RunFor(10s);
  Publish("c");
  simulator.RunFor(10s);
  Objects backup = ReadObjects();
  std::erase_if(backup, [](const auto& object) {
    return object.first.contains("/pins/") || object.first.contains("+pins+");
  });
  Require(second.Recover());
  EXPECT_EQ(ReadDraftOfPin("run"), "a");
  simulator.RunFor(10s);
  source->SetIdentity({});
  for (const std::string& key : ReadObjects() | std::views::keys) Require(source->Delete(key));
  WriteObjects(backup);

  const Result<RecoveryReport> refused = Run(second.Recover());
  ASSERT_THAT(refused, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(refused.error().message, HasSubstr("/pins/"));
  Require(second.Recover(/*accepts_loss=*/true));
  EXPECT_THAT(ListNamedPins(), ElementsAre(Pair(StartsWith("recovered-"), 1)));
}

TEST_F(EpochMergeTest, LatePinStopsTheAdoption) {
  const Objects late = WithholdChange([&] { Require(second.CreatePin(kDataset, 1, "run")); });
  ASSERT_THAT(StartAndRecover(/*accepts_loss=*/false), IsOk());
  WriteObjects(late);
  EXPECT_THAT(Run(second.AdoptInheritedData(ReadEpoch().id)), FailsWith(ErrorCode::kConflict));
}

TEST_F(EpochMergeTest, CatalogRestoresEveryFieldOfALostEpochRecord) {
  Require(second.Recover());
  const EpochRecord epoch = ReadEpoch();
  Require(source->Delete(GetEpochPath(epoch.number)));
  Require(second.Recover(/*accepts_loss=*/true));
  EXPECT_EQ(Require(ReadSourceRecord<EpochRecord>(*source, GetEpochPath(epoch.number))), epoch);
}

TEST_F(EpochMergeTest, BackfillOfAReplacedEpochIndexesNoLateRecord) {
  const EpochRecord epoch = ReadEpoch();
  MemoryCatalogServer old_etcd;
  old_etcd.Restart(etcd.data);
  Require(second.Recover());
  const VersionRecord late{.number = 3, .state = VersionState::kLive};
  Require(WriteSourceRecord(*source, GetRecordPath(kDataset, late).Format(epoch), late));
  const std::string prefix = std::format("control/index/{}-", epoch.number);
  const std::vector<std::string> entries = Require(ListSourceKeys(*source, prefix));
  ASSERT_THAT(entries, testing::Not(IsEmpty()));

  MemoryCatalog client_catalog(metas[0].process, old_etcd);
  PinSessionTableStore session_table(*source);
  EpochCatalog catalog(client_catalog, *source, session_table, {ClusterState::kReady, epoch});
  EXPECT_FALSE(Run(IndexEpoch(*source, catalog, DatasetCache(catalog))).has_value());
  EXPECT_EQ(Require(ListSourceKeys(*source, prefix)), entries);
}

TEST_F(EpochMergeTest, RecordThatArrivesDuringTheMergeLeavesNoDeletionInTheNewEpoch) {
  Require(second.Recover());
  LoseCatalog();  // It would prove the commit.
  const RecordPath path =
      GetRecordPath(kDataset, VersionRecord{.number = 2, .state = VersionState::kLive});
  const std::string late_key = path.Format(ReadEpoch());
  const Buffer late_record = Require(source->Get(late_key));
  for (const std::string& key : ReadObjects() | std::views::keys) {
    if (key == late_key || key.contains("+versions+" + path.id)) Require(source->Delete(key));
  }
  StartMeta(1);
  metas[1].breakpoint.held_key_part = "recovery-fenced";  // It separates the two listings.
  const auto recovery = Start(second.Recover(/*accepts_loss=*/true));
  simulator.RunFor(20s);
  ASSERT_THAT(ReadObjects(), testing::Contains(testing::Key(testing::EndsWith(path.id + ".3"))));
  WriteObjects({{late_key, late_record}});
  metas[1].breakpoint.held_key_part.clear();
  metas[1].breakpoint.Resume();
  ASSERT_THAT(Await(recovery), IsOk());

  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST(EpochMergeRaceTest, MergePublishesNoCommitThatWasRefused) {
  int late_record_count = 0;
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    const DraftInfo draft = cluster.PrepareDraft("paused");
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, draft.attempt, {"main"}), [&] {
          const CatalogData snapshot = cluster.etcd.data;
          cluster.Require(cluster.second.Recover());
          // Only the pin session table tells the paused node about the recovery.
          cluster.metas[1].service.reset();
          cluster.etcd.data = snapshot;
        });
    if (!version) break;
    cluster.StartMeta(1);
    cluster.Require(cluster.second.Recover());
    const std::vector<uint64_t> numbers = cluster.ListVersionNumbers();
    cluster.Require(cluster.second.Recover(/*accepts_loss=*/true));
    EXPECT_EQ(cluster.ListVersionNumbers(), numbers);
    late_record_count += static_cast<int>(cluster.ListPins().size());
  }
  EXPECT_GT(late_record_count, 0);
}

}  // namespace
}  // namespace tidepool
