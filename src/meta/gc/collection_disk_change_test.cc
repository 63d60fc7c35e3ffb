#include <gtest/gtest-spi.h>

#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using CollectionDiskChangeTest = ClusterTest;

// See journal/bugs/collection-record-reaches-an-old-disk.md.
TEST_F(CollectionDiskChangeTest, RecoveryFindsTheRecordOfEachIndexEntry) {
  Publish("a");
  Publish("b");
  Require(second.DeleteVersion(kDataset, 1));
  const DraftInfo draft = Require(first.BeginDraft({.dataset = kDataset, .name = "c"}));
  Breakpoint& breakpoint = metas[1].breakpoint;
  breakpoint.held_key_part = "/versions/";
  const auto collection = Start(second.CollectGarbage(/*is_dry_run=*/false));
  simulator.RunFor(100ms);

  // The collecting node has not loaded the watermark of this writer.
  SimInode::Entries disk = CopyEntries(GetDisk());
  Require(first.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "c", 1)));
  std::swap(GetDisk(), disk);
  breakpoint.held_key_part = "/index/";
  breakpoint.Resume();
  simulator.RunFor(100ms);
  std::swap(GetDisk(), disk);
  breakpoint.held_key_part.clear();
  breakpoint.Resume();
  ASSERT_THAT(Await(collection), IsOk());

  etcd.Restart({});
  simulator.RunFor(10s);
  const Result<RecoveryReport> report = Run(second.Recover());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(report, IsOk()), "but has later objects");
  ASSERT_THAT(Run(second.Recover(/*accepts_loss=*/true)), IsOk());
  EXPECT_THAT(ListVersionNumbers(), testing::ElementsAre(2));
}

}  // namespace
}  // namespace tidepool
