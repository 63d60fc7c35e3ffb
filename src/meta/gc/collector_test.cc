#include "control/meta_channel.h"
#include "meta/gc/mark_set.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using CollectorTest = ClusterTest;

TEST(MarkSetTest, PassesTogetherReportEachUnmarkedNameOnce) {
  MarkSet marks(64);
  std::vector<int> garbage_counts(1000);
  size_t pass_count = 0;
  for (bool has_pass = true; has_pass; has_pass = marks.StartNextPass(), ++pass_count) {
    for (size_t index = 0; index < 3000; index += 2) marks.Mark(std::to_string(index % 1000));
    marks.FinishMarking();
    for (size_t index = 0; index < 1000; ++index)
      garbage_counts[index] += marks.IsGarbage(std::to_string(index)) ? 1 : 0;
  }
  EXPECT_GE(pass_count, 500 / 64);
  for (size_t index = 0; index < 1000; ++index)
    EXPECT_EQ(garbage_counts[index], index % 2) << index;
}

TEST_F(CollectorTest, DryRunPredictsTheCollectionAndChangesNothing) {
  Delete(Publish("a"));
  Require(client.AbortDraft(kDataset, PrepareDraft("aborted").attempt));
  const std::vector<std::string> blobs = ListBlobs();
  const CollectionReport predicted = Require(client.CollectGarbage(/*is_dry_run=*/true));
  EXPECT_EQ(ListBlobs(), blobs);
  EXPECT_THAT(predicted,
              testing::FieldsAre(1, 1, blobs.size(), testing::Gt(0), 0, IsEmpty(), 0, 0));
  EXPECT_THAT(Collect(),
              testing::FieldsAre(1, 1, blobs.size(), predicted.freed_bytes, 0, IsEmpty(), 0, 0));
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(CollectorTest, SeveralPassesKeepSharedBlobsOpenDraftsAndForeignObjects) {
  config.gc_memory = 4 * sizeof(uint64_t);
  StartMeta(1);
  Publish("0");
  for (uint64_t base = 1; base < 8; ++base) {
    Publish(std::to_string(base), base);
    Delete(base);
  }
  const DraftInfo draft = PrepareDraft("open");
  const std::string foreign_key = GetDatasetPrefix(kDataset) + "00/original.bin";
  Require(source->Put(foreign_key, {Buffer::FromString("imported")}, {}));
  EXPECT_EQ(Collect().version_count, 7);
  Require(client.Commit(kDataset, draft.attempt, {"main"}));
  for (const uint64_t version : {8, 9}) {
    EXPECT_TRUE(IsReadable(version));
    Delete(version);
    Collect();
  }
  EXPECT_THAT(ListBlobs(), ElementsAre(foreign_key));
}

TEST_F(CollectorTest, RetentionAndBackgroundCollectionSparePinnedVersions) {
  config.gc_interval = 1s;
  StartMeta(0);
  Publish("a");
  const ReadPlan plan = Require(client.Open({kDataset}));
  for (int index = 0; index < 99; ++index) Publish("b");
  Require(client.SetRetention(kDataset, 2));
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(99, 100));
  Publish("c");
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(100, 101));
  simulator.RunFor(5s);
  EXPECT_TRUE(IsIntact(plan.manifest_root));
  Require(client.Close(kDataset, plan.pin));
  simulator.RunFor(5s);
  EXPECT_FALSE(IsIntact(plan.manifest_root));
  EXPECT_EQ(Collect().blob_count, 0);
}

TEST_F(CollectorTest, WriterPausedPastItsDraftsCleanupIsFenced) {
  config.draft_timeout = 1min;
  StartMeta(1);
  const DraftInfo draft = PrepareDraft("slow");
  simulator.RunFor(50s);
  WriteFragment(draft, "progress");
  simulator.RunFor(50s);
  EXPECT_EQ(Collect().draft_count, 0);
  simulator.RunFor(20s);
  EXPECT_EQ(Collect().draft_count, 1);

  EXPECT_THAT(
      Run(client.FinishWriter(kDataset, draft.attempt, "late", WriteFragment(draft, "late"))),
      FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(CollectorTest, AbandonedDraftIsCollectedAfterTheClockJumpsBack) {
  config.draft_timeout = 1min;
  config.gc_interval = 5s;
  StartMeta(1);
  Publish("kept");
  Collect();
  const std::vector<std::string> kept_blobs = ListBlobs();
  PrepareDraft("abandoned");
  metas[1].process.clock().ShiftWallTime(-1000h);
  simulator.RunFor(2min);
  EXPECT_EQ(ListBlobs(), kept_blobs);
}

TEST_F(CollectorTest, RequestsGrowLinearlyWithAChainAndVanishWithoutChanges) {
  const auto count_requests = [&] {
    const uint64_t initial_count = source->statistics().request_count.value();
    Collect();
    return source->statistics().request_count.value() - initial_count;
  };
  const auto extend_chain = [&](uint64_t first_base, uint64_t end_base) {
    for (uint64_t base = first_base; base < end_base; ++base) Publish(std::to_string(base), base);
  };
  Publish("0");
  extend_chain(1, 30);
  const uint64_t short_chain_count = count_requests();
  extend_chain(30, 120);
  EXPECT_LT(count_requests(), 6 * short_chain_count);
  EXPECT_LT(count_requests(), 20);
}

TEST_F(CollectorTest, UnreadableManifestStopsTheSweep) {
  Publish("a");
  for (const std::string& blob : ListBlobs()) Require(source->Delete(blob));
  Delete(Publish("b"));
  const std::vector<std::string> blobs = ListBlobs();
  EXPECT_THAT(Run(client.CollectGarbage(false)), FailsWith(ErrorCode::kNotFound));
  EXPECT_EQ(ListBlobs(), blobs);
}

TEST(CollectorRaceTest, PausedCollectorSparesEverythingPublishedMeanwhile) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("b", cluster.Publish("a"));
    cluster.Delete(1);
    const DraftInfo early_draft = cluster.PrepareDraft("early", 2);
    DraftInfo late_draft;
    const auto report = cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false), [&] {
      cluster.Require(cluster.second.Commit(kDataset, early_draft.attempt, {"main"}));
      cluster.Publish("c", 3);
      late_draft = cluster.PrepareDraft("late");
      cluster.Delete(2);
      cluster.Collect();
    });
    if (!report) break;
    EXPECT_THAT(*report, IsOk());
    cluster.Require(cluster.second.Commit(kDataset, late_draft.attempt, {"main"}));
    for (const uint64_t version : {3, 4, 5}) EXPECT_TRUE(cluster.IsReadable(version)) << version;
  }
}

// Pins of another version fill the first page of the collector's scan. Meanwhile the deleted
// version's only pin moves from after that page to before it.
TEST(CollectorRaceTest, PinHandedOverDuringTheScanKeepsItsVersion) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    SimProcess& process = cluster.client_machine.AddProcess();
    RpcClient rpc(process, {});
    MetaChannel channel(process, rpc, {cluster.addresses[1]}, 30s);
    const auto open = [&](std::string id, uint64_t version, std::string parent = {}) {
      return channel.Call(kOpenVersion, {.dataset = kDataset,
                                         .id = id,
                                         .version = version,
                                         .host = "host",
                                         .holders = {{}},
                                         .parent_pin = parent});
    };
    const ManifestRoot root = cluster.Require(open("z", cluster.Publish("a"))).manifest_root;
    cluster.Publish("b");
    cluster.Delete(1);
    std::vector<Task<Result<wire::VersionT>>> opens;
    for (int index = 0; index < 600; ++index) opens.push_back(open(std::format("m{}", index), 2));
    cluster.Run(WhenAll(std::move(opens)));

    const std::string parent = FormatProcessPinName("z", 0);
    const auto report = cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false), [&] {
      cluster.Require(open("a", 1, parent));
      cluster.Require(cluster.second.Close(kDataset, parent));
    });
    if (!report) break;
    EXPECT_TRUE(cluster.IsIntact(root));
  }
}

TEST(CollectorRaceTest, CollectionResumesAfterACrashAtEveryStep) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Delete(cluster.Publish("a"));
    if (!cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false),
                                  [&] { cluster.StartMeta(0); }))
      break;
    EXPECT_THAT(cluster.ListBlobs(), IsEmpty()) << "step " << step;
  }
}

TEST(CollectorRaceTest, RestartOfEtcdAtAnyStepLeavesNoDeletedVersionUnreported) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Delete(cluster.Publish("a"));
    const auto report = cluster.InterleaveAtStep(step, cluster.first.CollectGarbage(false),
                                                 [&] { cluster.etcd.Restart(cluster.etcd.data); });
    if (!report) break;
    ASSERT_THAT(*report, IsOk()) << step;
    EXPECT_EQ((*report)->held_version_count, cluster.ListBlobs().empty() ? 0 : 1) << step;
  }
}

TEST_F(CollectorTest, RestartOfEtcdDuringThePinReregistrationPostponesNoVersion) {
  Host& host = AddHost("host");
  Delete(Publish("a"));
  simulator.RunFor(5s);
  host.process.SetPaused(true);
  etcd.Restart(etcd.data);
  const auto report = Start(first.CollectGarbage(false));
  simulator.RunFor(500ms);
  ASSERT_FALSE(report->has_value());
  etcd.Restart(etcd.data);
  host.process.SetPaused(false);
  EXPECT_EQ(Await(report).value().version_count, 1);
}

TEST_F(CollectorTest, FreesASourceThatHasNoSpaceForAnotherRecord) {
  for (const char* name : {"a", "b", "c"}) Delete(Publish(name));
  metas[1].breakpoint.max_object_count = Require(ListSourceKeys(*source, "")).size();
  EXPECT_EQ(Collect().version_count, 3);
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_EQ(Require(first.Recover()).version_count, 0);
}

TEST_F(CollectorTest, OnlyADraftWithBlobsUsesTheLastSpaceOfTheSource) {
  const DraftInfo empty = Require(second.BeginDraft({.dataset = kDataset}));
  const DraftInfo uploaded = PrepareDraft("uploaded");
  source_machine.file_system().conditions().free_space = 1 << 20;
  for (const DraftInfo& draft : {empty, uploaded})
    ASSERT_FALSE(Run(second.AbortDraft(kDataset, draft.attempt)));
  simulator.RunFor(2min);
  std::ignore = Run(second.CollectGarbage(false));
  simulator.RunFor(2min);
  EXPECT_THAT(ListBlobs(), IsEmpty());
  EXPECT_THAT(Require(ListSourceKeys(*source, "control/")),
              testing::Not(testing::Contains(testing::HasSubstr(empty.attempt))));
}

TEST_F(CollectorTest, KeepsAFileThatHasNoBlobName) {
  const std::string key = std::format("datasets/runs/{:032}/part-0.bin", 7);
  Require(source->Put(key, {Buffer::FromString("original")}, {}));
  Collect();
  EXPECT_THAT(ListBlobs(), ElementsAre(key));
}

}  // namespace
}  // namespace tidepool
