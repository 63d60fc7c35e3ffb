// The source moves to another disk and back, after every step of one recovery.

#include <format>

#include "meta/catalog/catalog_keys.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Field;

enum class OtherDisk : uint8_t {
  kEmpty,
  kOld,
  kCopiedBeforeLastChanges,  // During the recovery.
  kCopiedWhenAttached,
};

class DiskChangeCluster : public TestCluster {
 public:
  // Attaches `other_disk` `first_step` steps after the old epoch's last changes, for `step_count`
  // steps. Returns how many of the two changes of the disk the recovery lasted for.
  int RecoverWithDiskChange(OtherDisk other_disk, size_t first_step, size_t step_count) {
    CommitDraft(PrepareSmallDraft("a"));
    Require(second.CreatePin(kDataset, 1, "released"));
    SimInode::Entries disk;
    if (other_disk == OtherDisk::kOld) disk = CopyEntries(GetDisk());
    CommitDraft(PrepareSmallDraft("b"));
    const DraftInfo draft = PrepareSmallDraft("c");
    recovery_ = Start(first.Recover());
    while (CountCopies() < 3) EXPECT_TRUE(RunSteps(1));
    if (other_disk == OtherDisk::kCopiedBeforeLastChanges) disk = CopyEntries(GetDisk());
    CommitDraft(draft);
    Require(second.ReleasePin(kDataset, "released"));
    Require(second.CreatePin(kDataset, 2, "kept"));

    if (!RunSteps(first_step)) return 0;
    if (other_disk == OtherDisk::kCopiedWhenAttached) disk = CopyEntries(GetDisk());
    std::swap(GetDisk(), disk);
    const bool is_running = RunSteps(step_count);
    std::swap(GetDisk(), disk);
    metas[0].breakpoint.Resume();
    std::ignore = Await(recovery_);
    return is_running ? 2 : 1;
  }

  // The next recovery has only the source, and must find every acknowledged change there.
  void ExpectAllChangesAfterLossOfCatalog() {
    Result<RecoveryReport> report = Run(second.Recover());
    if (!report && report.error().message.contains("on another disk: delete that object"))
      Require(source->Delete(Require(ListEpochPaths(*source)).back()));
    etcd.Restart({});
    simulator.RunFor(10s);
    report = Run(second.Recover());
    // The epoch has begun on the other disk, and has indexed its records on this one.
    const bool needs_merge = !report && report.error().message.contains("recover --accept-loss");
    if (needs_merge) report = Run(second.Recover(/*accepts_loss=*/true));
    ASSERT_THAT(report, IsOk());
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
    const std::vector<PinInfo> pins = ListPins();
    EXPECT_THAT(pins, testing::Contains(Field(&PinInfo::name, "kept")));
    // A merge keeps the pins of both histories.
    if (!needs_merge) EXPECT_THAT(pins, testing::SizeIs(1));
  }

 private:
  DraftInfo PrepareSmallDraft(const std::string& name) {
    DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset, .name = name}));
    Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, name, 1)));
    return draft;
  }

  void CommitDraft(const DraftInfo& draft) {
    Require(second.Commit(kDataset, draft.attempt, {"main"}));
  }

  // Returns false if the recovery has ended.
  bool RunSteps(size_t step_count) {
    Breakpoint& breakpoint = metas[0].breakpoint;
    breakpoint.Resume();
    breakpoint.Arm(step_count);
    while (!breakpoint.is_hit() && !recovery_->has_value()) simulator.RunFor(1ms);
    return !recovery_->has_value();
  }

  int64_t CountCopies() {
    const std::string epoch_id = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}).id;
    return std::ranges::count_if(
        Require(ListSourceKeys(*source, "control/")),
        [&](const auto& key) { return key.contains("/datasets/") && !key.contains(epoch_id); });
  }

  std::shared_ptr<std::optional<Result<RecoveryReport>>> recovery_;
};

class DiskChangeTest : public testing::TestWithParam<OtherDisk> {};

TEST_P(DiskChangeTest, RecoveryKeepsEveryAcknowledgedChange) {
  size_t case_count = 0;
  for (size_t first_step = 0;; first_step += 2) {
    for (const size_t step_count : {2, 10, 126}) {
      SCOPED_TRACE(std::format("first_step {}, step_count {}", first_step, step_count));
      DiskChangeCluster cluster;
      const int change_count = cluster.RecoverWithDiskChange(GetParam(), first_step, step_count);
      if (change_count == 0) {
        EXPECT_GT(case_count, 50);
        return;
      }
      cluster.ExpectAllChangesAfterLossOfCatalog();
      if (HasFailure()) return;
      ++case_count;
      if (change_count == 1) break;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(OtherDisks, DiskChangeTest,
                         testing::Values(OtherDisk::kEmpty, OtherDisk::kOld,
                                         OtherDisk::kCopiedBeforeLastChanges,
                                         OtherDisk::kCopiedWhenAttached));

}  // namespace
}  // namespace tidepool
