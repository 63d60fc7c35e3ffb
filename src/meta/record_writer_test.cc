#include "meta/meta_testing.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

using RecordWriterTest = ClusterTest;

TEST_F(RecordWriterTest, DelayedRecordDoesNotReachADiskWithoutTheStamp) {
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

  for (const std::string& stamp : Require(ListSourceKeys(*source, GetEndpointKey(0, epoch.id))))
    Require(source->Delete(stamp));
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

}  // namespace
}  // namespace tidepool
