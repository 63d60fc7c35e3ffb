#include "control/meta_channel.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using DraftTest = ClusterTest;

TEST_F(DraftTest, CatalogNearItsQuotaRefusesOnlyNewDrafts) {
  const DraftInfo draft = PrepareDraft("open");
  etcd.usage = {.used_bytes = 80, .quota_bytes = 100};
  simulator.RunFor(2s);
  EXPECT_THAT(Run(client.BeginDraft({.dataset = kDataset})), FailsWith(ErrorCode::kStorageFull));
  EXPECT_THAT(Require(client.GetClusterStatus()).problems,
              testing::ElementsAre(testing::HasSubstr("quota")));
  const uint64_t version = Require(client.Commit(kDataset, draft.attempt, {"main"})).number;
  EXPECT_TRUE(IsReadable(version));
  Delete(version);
  etcd.usage.used_bytes = 10;
  EXPECT_EQ(Publish("next"), 2);
}

TEST_F(DraftTest, NamedPinsLeaveSpaceInTheCatalogForDeletions) {
  Require(client.CreatePin(kDataset, Publish("a"), "old"));
  etcd.usage = {.used_bytes = 86, .quota_bytes = 100};
  simulator.RunFor(2s);
  EXPECT_THAT(Run(client.CreatePin(kDataset, 1, "new")), FailsWith(ErrorCode::kStorageFull));
  EXPECT_THAT(Run(client.CreatePin(kDataset, 1, "old")), IsOk());
  EXPECT_THAT(Run(client.Open({.dataset = kDataset, .named_pin = "old"})), IsOk());
  EXPECT_THAT(Run(client.ReleasePin(kDataset, "old")), IsOk());
  EXPECT_THAT(Run(client.DeleteVersion(kDataset, 1)), IsOk());
}

TEST_F(DraftTest, AbortOnAFullSourceIsRetryableAndItsRecordIsEmpty) {
  const DraftInfo draft = PrepareDraft("a");
  metas[0].breakpoint.max_object_count = 0;
  EXPECT_THAT(Run(first.AbortDraft(kDataset, draft.attempt)), FailsWith(ErrorCode::kUnavailable));
  metas[0].breakpoint.max_object_count.reset();
  Require(first.AbortDraft(kDataset, draft.attempt));
  std::vector<std::string> keys = Require(ListSourceKeys(*source, "control/"));
  std::erase_if(keys, [](const std::string& key) { return !key.contains("/drafts/"); });
  ASSERT_EQ(keys.size(), 1);
  EXPECT_EQ(Require(source->Get(keys.front())).size(), 0);
  metas[1].breakpoint.max_object_count = 0;
  EXPECT_EQ(Collect().draft_count, 1);
}

TEST_F(DraftTest, RollbackToACheckpointIsACheckpoint) {
  const DraftInfo draft = Require(client.BeginDraft({.dataset = kDataset, .is_checkpoint = true}));
  Require(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step")));
  Require(client.Commit(kDataset, draft.attempt, {"main"}));
  for (const size_t object_count : {1, 0}) {
    const DraftInfo child = Require(client.BeginDraft({.dataset = kDataset, .base_version = 1}));
    Require(client.FinishWriter(kDataset, child.attempt, "main",
                                WriteFragment(child, "notes", object_count)));
    EXPECT_EQ(Require(client.Commit(kDataset, child.attempt, {"main"})).is_checkpoint,
              object_count == 0);
  }
}

TEST_F(DraftTest, AmbiguousNameIsRefusedOnlyForANewAttemptOfAnUpgradedClient) {
  SimProcess& process = client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel released_client(process, rpc, addresses, 1s);
  for (const char* name : {"1200", "run/best"}) {
    const DraftRequest request{.dataset = kDataset, .name = name, .token = "job"};
    EXPECT_THAT(Run(client.BeginDraft(request)), FailsWith(ErrorCode::kInvalidArgument));
    const DraftInfo draft = Require(released_client.Call(kBeginDraft, request));
    EXPECT_EQ(Require(client.BeginDraft(request)).attempt, draft.attempt);
  }
}

TEST_F(DraftTest, CommitWaitsForEveryNamedWriter) {
  const DraftInfo draft = PrepareDraft("step");
  const auto early = Run(client.Commit(kDataset, draft.attempt, {"main", "other"}));
  ASSERT_THAT(early, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(early.error().message, HasSubstr("other"));
  EXPECT_THAT(Run(client.Open({kDataset})), FailsWith(ErrorCode::kNotFound));

  Require(first.FinishWriter(kDataset, draft.attempt, "other", WriteFragment(draft, "other", 5)));
  const VersionInfo version = Require(client.Commit(kDataset, draft.attempt, {"other", "main"}));
  EXPECT_EQ(version.number, 1);
  EXPECT_EQ(version.object_count, 205);
  EXPECT_TRUE(IsReadable(1));
}

TEST_F(DraftTest, RetryMustHaveTheSameContent) {
  const DraftInfo draft = PrepareDraft("step");
  Require(client.Commit(kDataset, draft.attempt, {"main"}));
  EXPECT_THAT(
      Run(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step"))),
      IsOk());
  EXPECT_THAT(
      Run(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "new"))),
      FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.Commit(kDataset, draft.attempt, {"other"})),
              FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.AbortDraft(kDataset, draft.attempt)), FailsWith(ErrorCode::kConflict));
  EXPECT_EQ(Require(client.Commit(kDataset, draft.attempt, {"main"})).number, 1);
}

TEST_F(DraftTest, ReusedNameFencesTheOldAttempt) {
  const DraftInfo old_draft = PrepareDraft("step");
  const DraftInfo new_draft = Require(first.BeginDraft({.dataset = kDataset, .name = "step"}));
  EXPECT_THAT(Run(client.JoinDraft(kDataset, old_draft.attempt)), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.Commit(kDataset, old_draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
  // The old attempt's finished writer does not count for the new one.
  EXPECT_THAT(Run(client.Commit(kDataset, new_draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
}

TEST_F(DraftTest, EqualTokensShareOneAttemptUntilItIsFenced) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const auto concurrent = Start(first.BeginDraft(request));
  const DraftInfo draft = Require(second.BeginDraft(request));
  EXPECT_EQ(Await(concurrent).value().attempt, draft.attempt);

  const DraftInfo restarted =
      Require(client.BeginDraft({.dataset = kDataset, .name = "step", .token = "run-2"}));
  EXPECT_THAT(Run(client.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.JoinDraft(kDataset, restarted.attempt)), IsOk());
}

TEST_F(DraftTest, InvalidRequestsAreRefused) {
  EXPECT_THAT(Run(client.BeginDraft({.dataset = "a/b"})), FailsWith(ErrorCode::kInvalidArgument));
  for (const std::string& name :
       {std::string("a\nb"), std::string("\xff"), std::string(256, 'x')}) {
    EXPECT_THAT(Run(client.BeginDraft({.dataset = kDataset, .name = name})),
                FailsWith(ErrorCode::kInvalidArgument));
  }
  EXPECT_THAT(Run(client.BeginDraft({.dataset = kDataset, .base_version = 3})),
              FailsWith(ErrorCode::kNotFound));
  const DraftInfo draft = PrepareDraft("étape 1/2");
  EXPECT_THAT(Run(client.FinishWriter(kDataset, draft.attempt, "other", "garbage")),
              FailsWith(ErrorCode::kMalformedData));
  EXPECT_THAT(Run(client.Commit(kDataset, draft.attempt, {"main", "main"})),
              FailsWith(ErrorCode::kInvalidArgument));
}

TEST_F(DraftTest, FullSourceRefusesTheCommitUntilItHasSpace) {
  const DraftInfo draft = PrepareDraft("step");
  EXPECT_THAT(Run(client.Open({kDataset})), FailsWith(ErrorCode::kNotFound));
  source_machine.file_system().conditions().is_full = true;
  EXPECT_THAT(Run(client.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kStorageFull));
  EXPECT_THAT(Run(client.Open({kDataset})), FailsWith(ErrorCode::kNotFound));
  source_machine.file_system().conditions().is_full = false;
  EXPECT_EQ(Require(client.Commit(kDataset, draft.attempt, {"main"})).number, 1);
}

TEST_F(DraftTest, NumbersAreNotReusedAfterTombstonesExpire) {
  Delete(Publish("a"));
  Collect();
  EXPECT_THAT(Require(first.ListDatasets()), IsEmpty());
  simulator.RunFor(3 * kTombstoneLifetime);
  for (const auto& [key, entry] : etcd.data.entries) {
    EXPECT_FALSE(key.starts_with(kAllRecordsPrefix) || key.starts_with(kAllWritersPrefix)) << key;
  }
  EXPECT_EQ(etcd.data.compacted_revision, etcd.data.revision - 1);
  EXPECT_EQ(Publish("b"), 2);
}

TEST(CommitFaultTest, RetryAfterACrashAtEveryStepPublishesOnce) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("step");
    const auto version =
        cluster.InterleaveAtStep(step, cluster.first.Commit(kDataset, draft.attempt, {"main"}),
                                 [&] { cluster.StartMeta(0); });
    if (!version) break;
    EXPECT_THAT(*version, IsOk());
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(1));
    EXPECT_TRUE(cluster.IsReadable(1));
  }
}

TEST(CommitFaultTest, DuplicateAtEveryStepReturnsOnlyAfterTheRetention) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("expired");
    cluster.Require(cluster.second.SetRetention(kDataset, 1));
    const DraftInfo draft = cluster.PrepareDraft("step");
    const auto commit_again = [&] {
      cluster.Require(cluster.second.Commit(kDataset, draft.attempt, {"main"}));
      EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(2)) << "step " << step;
    };
    if (!cluster.InterleaveAtStep(step, cluster.first.Commit(kDataset, draft.attempt, {"main"}),
                                  commit_again)) {
      break;
    }
  }
}

TEST(CommitFaultTest, DuplicateOnAnotherNodeAtEveryStepPublishesOnce) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("step");
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, draft.attempt, {"main"}), [&] {
          EXPECT_EQ(
              cluster.Require(cluster.second.Commit(kDataset, draft.attempt, {"main"})).number, 1);
          cluster.Delete(1);
          cluster.Collect();
        });
    if (!version) break;
    EXPECT_EQ(version->value().number, 1);
    // The deletion also overrides the late commit record in the source.
    cluster.Require(cluster.second.Recover());
    EXPECT_THAT(cluster.ListVersionNumbers(), IsEmpty());
  }
}

TEST(CommitFaultTest, SimultaneousDuplicatesBothReturnTheVersion) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TestCluster cluster(seed);
    const DraftInfo draft = cluster.PrepareDraft("step");
    const auto duplicate = cluster.Start(cluster.first.Commit(kDataset, draft.attempt, {"main"}));
    EXPECT_THAT(cluster.Run(cluster.second.Commit(kDataset, draft.attempt, {"main"})), IsOk())
        << seed;
    EXPECT_THAT(cluster.Await(duplicate), IsOk()) << seed;
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(1));
  }
}

TEST(CommitFaultTest, AnotherNodeRollsAnInterruptedCommitForward) {
  size_t pending_count = 0;
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("step");
    const auto wait_for_other_node = [&] {
      const bool was_visible = cluster.IsReadable(1);
      const bool is_committed =
          cluster.Require(cluster.second.JoinDraft(kDataset, draft.attempt)).committed_version != 0;
      pending_count += is_committed && !was_visible ? 1 : 0;
      cluster.simulator.RunFor(10s);
      EXPECT_EQ(cluster.IsReadable(1), is_committed);
    };
    if (!cluster.InterleaveAtStep(step, cluster.first.Commit(kDataset, draft.attempt, {"main"}),
                                  wait_for_other_node))
      break;
  }
  EXPECT_GT(pending_count, 0);
}

TEST(CommitFaultTest, BaseDeletedAndCollectedAtEveryStepStaysIntact) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    const DraftInfo child = cluster.PrepareDraft("child", cluster.Publish("base"));
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, child.attempt, {"main"}), [&] {
          cluster.Delete(1);
          cluster.Collect();
        });
    if (!version) break;
    EXPECT_EQ(version->value().object_count, 400);
    cluster.Collect();
    EXPECT_TRUE(cluster.IsReadable(2));
  }
}

TEST(CommitFaultTest, LostCatalogMessagesNeverRepeatAnOperation) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster(seed);
    cluster.etcd.request_loss_probability = 0.05;
    cluster.etcd.reply_loss_probability = 0.2;
    for (uint64_t number = 1; number <= 5; ++number) {
      EXPECT_EQ(cluster.Publish("step"), number);
      const ReadPlan plan =
          cluster.Require(cluster.client.Open({.dataset = kDataset, .named_pin = "run"}));
      EXPECT_EQ(plan.version.number, number);
      cluster.Delete(number);
      cluster.Require(cluster.client.ReleasePin(kDataset, "run"));
      cluster.Require(cluster.client.Close(kDataset, plan.pin));
    }
    EXPECT_THAT(cluster.ListPins(), IsEmpty());
  }
}

TEST(CommitFaultTest, CommitCompletesAPendingRetentionSetting) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("expired");
    cluster.Require(cluster.second.SetRetention(kDataset, 1));
    const DraftInfo draft = cluster.PrepareDraft("step");
    const auto start_setting = [&] {
      cluster.metas[1].breakpoint.is_source_silent = true;
      cluster.Start(cluster.second.SetRetention(kDataset, 1));
      cluster.simulator.RunFor(100ms);
    };
    if (!cluster.InterleaveAtStep(step, cluster.first.Commit(kDataset, draft.attempt, {"main"}),
                                  start_setting))
      break;
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(2)) << "step " << step;
  }
}

TEST_F(DraftTest, WriteErrorOfADirectorySourceIsRetryable) {
  source_machine.file_system().conditions().error_probability = 1;
  EXPECT_THAT(Run(source->Put("datasets/tokens/blob", {}, {})), FailsWith(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tidepool
