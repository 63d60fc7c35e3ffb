#include "meta/records/retention.h"

#include <format>

#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr std::string_view kWriteDraft = "write-0123456789abcdef";

// Each character of `history` is a version, oldest first: 'C' is complete, 'f' is written file by
// file, and 't' is a partial transaction.
DatasetStatePtr MakeState(std::string_view history, uint64_t retain_count,
                          std::string_view write_draft = kWriteDraft) {
  const auto state = std::make_shared<DatasetState>();
  state->head.retention.retain_count = retain_count;
  for (const char kind : history) {
    const VersionRecord version{
        .number = ++state->head.last_version,
        .state = VersionState::kLive,
        .draft = std::string(kind == 'f' ? write_draft : "transaction-0123456789abcdef"),
        .is_partial = kind != 'C'};
    state->SetRecord(version.GetId(), std::make_shared<const VersionRecord>(version));
  }
  return state;
}

// Returns `history` with '.' for each expired version.
std::string MarkExpired(std::string history, uint64_t retain_count,
                        std::string_view write_draft = kWriteDraft) {
  const DatasetStatePtr state = MakeState(history, retain_count, write_draft);
  RetentionCounter counter(*state, retain_count);
  for (const VersionRecord& version : state->GetRecords<VersionRecord>() | std::views::reverse) {
    if (!counter.AddVersion(version)) history[version.number - 1] = '.';
  }
  return history;
}

TEST(RetentionCounterTest, KeepsTheNewestVersionsAndTheNewestCompleteOnes) {
  EXPECT_EQ(MarkExpired("CCCttt", 2), ".CC.tt");
  EXPECT_EQ(MarkExpired("CCCttt", 0), "CCCttt");
}

TEST(RetentionCounterTest, KeepsEachFileByFileVersionAndTheOneThatItChanged) {
  EXPECT_EQ(MarkExpired("ffffff", 1), "ffffff");
  EXPECT_EQ(MarkExpired("fttfttt", 1), "f.tf..t");
}

TEST(RetentionCounterTest, FileByFileVersionsExpireOnceEnoughCompleteOnesFollow) {
  EXPECT_EQ(MarkExpired("tffCff", 1), "...Cff");
  EXPECT_EQ(MarkExpired("tffCff", 2), "tffCff");
  EXPECT_EQ(MarkExpired("tffCffC", 2), "...CffC");
}

TEST(RetentionCounterTest, RecognizesTheDraftNamesOfEveryRelease) {
  for (const std::string operation : {"write", "append", "pipe", "put", "cp", "rm", "save"})
    EXPECT_EQ(MarkExpired("fff", 1, operation + "-0123456789abcdef"), "fff") << operation;
  EXPECT_EQ(MarkExpired("fff", 1, "rm-0123456789abcdef.series-01234567.pass-2"), "fff");
  for (const char* name : {"write", "write-1", "write-of-the-night-job", "mv-0123456789abcdef"})
    EXPECT_EQ(MarkExpired("fff", 1, name), "..f") << name;
}

TEST(AddReplacedKeyTest, CountsOnlyChangesThatCanDestroyAnotherSave) {
  const auto compute_hash = [](const std::string& operation, std::string_view key,
                               bool is_removal) {
    return AddReplacedKey(0, operation + "-0123456789abcdef", key, is_removal);
  };
  EXPECT_NE(compute_hash("write", "a", false), compute_hash("write", "b", false));
  EXPECT_EQ(compute_hash("write", "a", false), compute_hash("mv", "a", false));
  EXPECT_NE(compute_hash("rm", "a", true), 0);
  EXPECT_EQ(compute_hash("rm", "a", true), compute_hash("rm", "b", true));
  EXPECT_EQ(compute_hash("append", "a", false), 0);
  EXPECT_EQ(compute_hash("transaction", "a", false), 0);
  EXPECT_EQ(compute_hash("mv", "a", true), 0);
  for (const char* key : {"last.ckpt", "last.ckpt/meta.pt", "1/__0_0.distcp", "1/.metadata"})
    EXPECT_EQ(compute_hash("rm", key, true), 0) << key;
}

TEST(RetentionBacklogTest, ListsOnlyDatasetsThatLackACompleteVersion) {
  const RetentionBacklog backlog = FindRetentionBacklog({{"checkpoints", MakeState("CfffCfffC", 3)},
                                                         {"too_few", MakeState("fffC", 2)},
                                                         {"transactions", MakeState("Ct", 1)},
                                                         {"unlimited", MakeState("ffff", 0)},
                                                         {"unmarked", MakeState("Cffff", 1)}});
  EXPECT_EQ(backlog.dataset_count, 2);
  EXPECT_THAT(backlog.datasets,
              ElementsAre(FieldsAre("unmarked", 1, 3), FieldsAre("too_few", 2, 2)));
}

TEST(RetentionBacklogTest, ListsABoundedNumberOfDatasets) {
  std::map<std::string, DatasetStatePtr> states;
  for (size_t count = 1; count <= 100; ++count)
    states[std::to_string(count)] = MakeState(std::string(count + 1, 'f'), 1);
  const RetentionBacklog backlog = FindRetentionBacklog(states);
  EXPECT_EQ(backlog.dataset_count, 100);
  ASSERT_EQ(backlog.datasets.size(), 20);
  EXPECT_THAT(backlog.datasets.front(), FieldsAre("100", 1, 100));
}

class RetentionTest : public ClusterTest {
 protected:
  void CommitOnLatest(const std::string& name, std::optional<bool> is_partial) {
    Require(client.Commit(kDataset, PrepareDraft(name, kLatestVersion).attempt, {"main"},
                          {.is_partial = is_partial}));
  }

  // Returns the attempt of a finished draft without changes.
  std::string PrepareMark() {
    const DraftInfo draft =
        Require(client.BeginDraft({.dataset = kDataset, .base_version = kLatestVersion}));
    Require(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "", 0)));
    return draft.attempt;
  }

  uint64_t ListRetainCount() { return Require(second.ListDatasets()).at(0).retain_count; }

  // Starts a setting whose record the source does not accept.
  void StartPendingSetting(uint64_t retain_count) {
    for (MetaNode& node : metas) node.breakpoint.held_key_part = "/retention/";
    Start(first.SetRetention(kDataset, retain_count));
    simulator.RunFor(500ms);
  }

  void ResumeWrites() {
    for (MetaNode& node : metas) {
      node.breakpoint.held_key_part.clear();
      node.breakpoint.Resume();
    }
    simulator.RunFor(10s);
  }
};

TEST_F(RetentionTest, DeletedVersionProtectsItsParentAfterCollectionAndRecovery) {
  Publish("first");
  Require(client.SetRetention(kDataset, 1));
  CommitOnLatest("whole", /*is_partial=*/true);
  CommitOnLatest(std::string(kWriteDraft), /*is_partial=*/true);
  CommitOnLatest("rename", std::nullopt);
  Delete(3);
  Collect();
  simulator.RunFor(3 * kTombstoneLifetime);
  CommitOnLatest("log", std::nullopt);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 5));
  Require(client.Recover());
  simulator.RunFor(3 * kTombstoneLifetime);
  CommitOnLatest("later-log", std::nullopt);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, GetFirstVersion()));
}

TEST_F(RetentionTest, SecondMarkOfOneVersionConflicts) {
  Publish("first");
  CommitOnLatest(std::string(kWriteDraft), /*is_partial=*/true);
  const std::array attempts = {PrepareMark(), PrepareMark()};
  Require(first.Commit(kDataset, attempts[0], {"main"}, {.is_partial = false}));
  EXPECT_THAT(Run(second.Commit(kDataset, attempts[1], {"main"}, {.is_partial = false})),
              FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
}

TEST_F(RetentionTest, ListingShowsASettingOnceItIsDurable) {
  Publish("first");
  Require(client.SetRetention(kDataset, 1));
  StartPendingSetting(0);
  EXPECT_EQ(ListRetainCount(), 1);
  ResumeWrites();
  EXPECT_EQ(ListRetainCount(), 0);
  Require(client.SetRetention(kDataset, 2));
  Require(client.Recover());
  EXPECT_EQ(ListRetainCount(), 2);
}

TEST_F(RetentionTest, PendingSettingDoesNotAdmitTheCommitOfAnOutdatedDraft) {
  const DraftInfo outdated = PrepareDraft("outdated");
  Publish("successor");
  Require(client.SetRetention(kDataset, 1));
  StartPendingSetting(0);
  const auto commit = Start(second.Commit(kDataset, outdated.attempt, {"main"}));
  simulator.RunFor(500ms);
  ResumeWrites();
  EXPECT_THAT(Await(commit), FailsWith(ErrorCode::kConflict));
}

TEST_F(RetentionTest, CompleteVersionDeletesABacklogThatExceedsOneTransaction) {
  const auto commit = [&](const std::string& name, bool is_partial) {
    const DraftInfo draft = Require(client.BeginDraft({.dataset = kDataset, .name = name}));
    Require(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "key", 1)));
    Require(client.Commit(kDataset, draft.attempt, {"main"}, {.is_partial = is_partial}));
  };
  Publish("first");
  Require(client.SetRetention(kDataset, 1));
  constexpr size_t kWriteCount = 2 * kMaxKeysPerTransaction;
  for (size_t index = 0; index < kWriteCount; ++index)
    commit(std::format("write-{:016x}", index), /*is_partial=*/true);
  Require(client.Recover());
  EXPECT_EQ(ListVersionNumbers().size(), kWriteCount + 1);
  EXPECT_THAT(Require(second.GetClusterStatus()).retention_backlog.datasets,
              ElementsAre(FieldsAre(kDataset, 1, kWriteCount - 1)));
  commit("complete", /*is_partial=*/false);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(GetFirstVersion()));
  EXPECT_THAT(Require(second.GetClusterStatus()).retention_backlog.datasets, IsEmpty());
}

}  // namespace
}  // namespace tidepool
