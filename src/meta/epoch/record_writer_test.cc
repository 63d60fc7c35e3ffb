#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

using RecordWriterTest = ClusterTest;

TEST_F(RecordWriterTest, DelayedRecordDoesNotReachADiskWithoutTheWatermark) {
  Publish("a");
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  const auto list_records = [&] {
    return Require(ListSourceKeys(*source, GetDatasetRecordsPrefix(epoch)));
  };
  const std::vector<std::string> records = list_records();
  metas[1].service.reset();
  Breakpoint& breakpoint = metas[0].breakpoint;
  breakpoint.held_key_part = "/versions/";
  const auto deletion = Start(first.DeleteVersion(kDataset, 1));
  simulator.RunFor(100ms);

  for (const std::string& watermark : Require(ListSourceKeys(*source, GetEndpointKey(0, epoch.id))))
    Require(source->Delete(watermark));
  breakpoint.held_key_part.clear();
  breakpoint.Resume();

  EXPECT_FALSE(Await(deletion));
  EXPECT_EQ(list_records(), records);
}

TEST_F(RecordWriterTest, CommitRecordFollowsThoseOfEarlierVersions) {
  const std::array drafts = {PrepareDraft("a"), PrepareDraft("b")};
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  const VersionRecord earlier{.number = 1, .state = VersionState::kLive};
  for (MetaNode& node : metas)
    node.breakpoint.held_key_part = GetRecordPath(kDataset, earlier).Format(epoch);
  Start(first.Commit(kDataset, drafts[0].attempt, {"main"}));
  simulator.RunFor(100ms);
  const auto later = Start(second.Commit(kDataset, drafts[1].attempt, {"main"}));
  simulator.RunFor(500ms);
  EXPECT_THAT(Require(ListSourceKeys(*source, GetDatasetRecordsPrefix(epoch))), testing::IsEmpty());

  for (MetaNode& node : metas) {
    node.breakpoint.held_key_part.clear();
    node.breakpoint.Resume();
  }
  EXPECT_EQ(Await(later).value().number, 2);
}

TEST_F(RecordWriterTest, TombstoneStaysUntilTheSourceHasItsAttemptToken) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const DraftInfo draft = Require(second.BeginDraft(request));
  Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "a")));
  Delete(Require(second.Commit(kDataset, draft.attempt, {"main"})).number);
  Publish("b");
  Collect();
  for (MetaNode& node : metas) node.breakpoint.max_object_count = 0;
  simulator.RunFor(30min);
  for (MetaNode& node : metas) node.breakpoint.max_object_count.reset();
  EXPECT_THAT(Run(second.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
}

TEST_F(RecordWriterTest, CommitPrecedesMoreDeletionsThanOneTransactionHolds) {
  for (size_t index = 0; index < kMaxKeysPerTransaction; ++index) Publish("step");
  const DraftInfo draft = PrepareDraft("last", kLatestVersion);
  const VersionRecord last{.number = kMaxKeysPerTransaction + 1};
  for (MetaNode& node : metas) node.breakpoint.held_key_part = "/versions/" + last.GetId();
  Start(first.Commit(kDataset, draft.attempt, {"main"}));
  simulator.RunFor(500ms);
  for (uint64_t number = 1; number < last.number; ++number)
    Start(first.DeleteVersion(kDataset, number));
  simulator.RunFor(500ms);
  StartMeta(1);  // Its first roll-forward has every change.
  simulator.RunFor(10s);
  EXPECT_THAT(ListVersionNumbers(), testing::SizeIs(kMaxKeysPerTransaction));
}

// Version 1 is visible. The commits of 2 and 3, a pin and a retention setting are pending.
class ListedChangesTest : public ClusterTest {
 protected:
  ListedChangesTest() {
    Publish("a");
    const std::array drafts = {PrepareDraft("b"), PrepareDraft("c")};
    for (MetaNode& node : metas) node.breakpoint.held_key_part = "/datasets/";
    for (const DraftInfo& draft : drafts) Start(first.Commit(kDataset, draft.attempt, {"main"}));
    Start(first.CreatePin(kDataset, 1, "job"));
    Start(first.SetRetention(kDataset, 1));
    simulator.RunFor(500ms);
    EXPECT_EQ(ReadState()->head.last_version, 3);
  }

  template <typename Record>
  Status StoreAndFinalize(const Record& record) {
    const RecordPath path = GetRecordPath(kDataset, record);
    Require(WriteSourceRecord(*source, path.Format(epoch), record));
    return Run(services.context.records.FinalizeListedChanges(kDataset, {path}));
  }

  Status FinalizeCommit(uint64_t number) {
    VersionRecord version = *ReadState()->FindVersion(number);
    version.state = VersionState::kLive;
    return StoreAndFinalize(version);
  }

  void ExpectOutdatedCatalog(const Status& status) {
    EXPECT_THAT(status, FailsWith(ErrorCode::kUnavailable));
    EXPECT_EQ(DecodeRecord<ClusterRecord>(etcd.data.entries.at(kClusterKey).value).value().state,
              ClusterState::kOutdated);
  }

  DatasetStatePtr ReadState() { return Require(services.context.datasets.ReadState(kDataset)); }

  SimProcess& process = client_machine.AddProcess();
  MemoryCatalog catalog{process, etcd};
  EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  EpochServices services{process, config, catalog, *source, epoch};
};

TEST_F(ListedChangesTest, UnlistedChangesStayPending) {
  EXPECT_THAT(FinalizeCommit(2), IsOk());
  EXPECT_THAT(ListVersionNumbers(), testing::ElementsAre(1, 2));
  const DatasetStatePtr state = ReadState();
  EXPECT_TRUE(state->head.retention.is_pending);
  EXPECT_NE(state->FindLastRecord<NamedPinRecord>(&NamedPinRecord::IsPending), nullptr);
  EXPECT_NE(state->head.unstamped_count, 0);
}

TEST_F(ListedChangesTest, CommitAfterAnUnlistedOneStaysPending) {
  EXPECT_THAT(FinalizeCommit(3), IsOk());
  EXPECT_THAT(ListVersionNumbers(), testing::ElementsAre(1));
}

TEST_F(ListedChangesTest, CommitRecordOfAnotherAttemptMakesTheCatalogOutdated) {
  ExpectOutdatedCatalog(StoreAndFinalize(
      VersionRecord{.number = 2, .state = VersionState::kLive, .attempt = "other"}));
}

TEST_F(ListedChangesTest, RetentionRecordOfAnotherRequestMakesTheCatalogOutdated) {
  ExpectOutdatedCatalog(StoreAndFinalize(RetentionRecord{.sequence = 1, .request_id = "other"}));
}

TEST_F(ListedChangesTest, ListingOfADiskWithoutTheWatermarkIsRefused) {
  for (const std::string& watermark : Require(ListSourceKeys(*source, GetEndpointKey(0, epoch.id))))
    Require(source->Delete(watermark));
  EXPECT_THAT(FinalizeCommit(2), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(ListVersionNumbers(), testing::ElementsAre(1));
}

TEST_F(ListedChangesTest, ListingAfterTheStartOfARecoveryIsRefused) {
  for (MetaNode& node : metas) node.service.reset();
  PinSessionTableStore session_table(*source, nullptr);
  Require(session_table.Update([&](PinSessionTable& next) {
    return std::exchange(next.header.epoch_number, epoch.number + 1) <= epoch.number;
  }));
  EXPECT_THAT(FinalizeCommit(2), FailsWith(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tidepool
