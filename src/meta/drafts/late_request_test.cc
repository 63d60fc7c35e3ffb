// Requests whose duplicates arrive after their call has returned.
#include "control/meta_channel.h"
#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using LateRequestTest = ClusterTest;

// Returns a client of both metadata nodes that has most recently used node 0.
MetaClient& AddClientOfFirstNode(TestCluster& cluster) {
  cluster.metas[1].service.reset();
  MetaClient& client = cluster.AddClient(cluster.client_machine, {.metadata = cluster.addresses});
  cluster.Require(client.ListDatasets());
  cluster.StartMeta(1);
  cluster.simulator.RunFor(100ms);
  return client;
}

// Holds metadata node 0 after `step_count` steps of `call`, and drops its messages so that it
// misses the cancellation. The call ends on node 1. Node 0 continues after `interleave(result)`.
// Returns false if the call ended in fewer steps.
template <typename T>
bool DelayDuplicateAtStep(TestCluster& cluster, size_t step_count, Task<T> call,
                          const auto& interleave) {
  Breakpoint& breakpoint = cluster.metas[0].breakpoint;
  breakpoint.Arm(step_count);
  const auto result = cluster.Start(std::move(call));
  while (!breakpoint.is_hit() && !result->has_value()) cluster.simulator.RunFor(1ms);
  if (result->has_value()) {
    EXPECT_GE(step_count, 2) << "the call did not use metadata node 0";
    return false;
  }
  cluster.simulator.network().Block("client", "meta-0");
  interleave(cluster.Await(result));
  breakpoint.Resume();
  cluster.simulator.RunFor(10s);
  return true;
}

TEST(LateDuplicateTest, RetentionDoesNotReplaceALaterSetting) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("a");
    MetaClient& client = AddClientOfFirstNode(cluster);
    const auto keep_all = [&](const Status& status) {
      EXPECT_THAT(status, IsOk());
      cluster.Require(cluster.second.SetRetention(kDataset, 0));
      cluster.Publish("b");
    };
    if (!DelayDuplicateAtStep(cluster, step_count, client.SetRetention(kDataset, 1), keep_all))
      break;
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(1, 2)) << step_count;
  }
}

TEST(LateDuplicateTest, HostReleaseSparesALaterPin) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("a");
    cluster.Require(cluster.second.Open({kDataset}));
    MetaClient& client = AddClientOfFirstNode(cluster);
    const auto open_again = [&](const Status& status) {
      EXPECT_THAT(status, IsOk());
      cluster.Require(cluster.second.Open({kDataset}));
    };
    if (!DelayDuplicateAtStep(
            cluster, step_count,
            client.ReleaseHost("direct:client", /*only_if_awaited=*/false, /*is_forced=*/true),
            open_again))
      break;
    EXPECT_EQ(cluster.ListPins().size(), 1) << step_count;
  }
}

TEST(LateDuplicateTest, RefusedDeletionSparesALaterVersion) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("a");
    MetaClient& client = AddClientOfFirstNode(cluster);
    const auto publish_version = [&](const Status& status) {
      EXPECT_THAT(status, FailsWith(ErrorCode::kNotFound));
      cluster.Publish("b");
    };
    if (!DelayDuplicateAtStep(cluster, step_count, client.DeleteVersion(kDataset, 2),
                              publish_version))
      break;
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(1, 2)) << step_count;
  }
}

TEST(LateDuplicateTest, RefusedPinCreationSparesALaterVersion) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    MetaClient& client = AddClientOfFirstNode(cluster);
    const auto publish_version = [&](const Result<PinInfo>& pin) {
      EXPECT_THAT(pin, FailsWith(ErrorCode::kNotFound));
      cluster.Publish("a");
    };
    if (!DelayDuplicateAtStep(cluster, step_count,
                              client.CreatePin(kDataset, kLatestVersion, "run"), publish_version))
      break;
    EXPECT_EQ(cluster.ListPins().size(), 0) << step_count;
  }
}

TEST_F(LateRequestTest, PinCreationThatFindsNoVersionOutdatesItsDuplicates) {
  Publish("a");
  Delete(1);
  SimProcess& process = client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel channel(process, rpc, addresses, 30s);
  const wire::NamedPinRequestT request{
      .dataset = kDataset, .name = "run", .id = GenerateId(process.random())};
  std::ignore = Run(channel.Call(kCreateNamedPin, request));
  Publish("b");
  Require(channel.Call(kCreateNamedPin, request));
  EXPECT_EQ(ListPins().size(), 0);
}

TEST(LateDuplicateTest, DraftDoesNotFenceItsSuccessorAfterARecovery) {
  TestCluster cluster;
  const DraftRequest request{
      .dataset = kDataset, .name = "step", .token = "old", .names_fenced_attempt = true};
  cluster.Require(cluster.client.BeginDraft(request));
  cluster.Require(cluster.client.Recover());
  const DraftInfo successor = cluster.PrepareDraft("step");
  SimProcess& process = cluster.client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel channel(process, rpc, cluster.addresses, 30s);
  cluster.Require(channel.Call(kBeginDraft, request));
  EXPECT_THAT(cluster.Run(cluster.client.Commit(kDataset, successor.attempt, {"main"})), IsOk());
}

TEST(LateDuplicateTest, RefusedCommitDoesNotPublishAfterTheWriterFinishes) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("step");
    const ManifestRoot fragment = cluster.WriteFragment(draft, "late");
    MetaClient& client = AddClientOfFirstNode(cluster);
    const auto finish_writer = [&](const Result<VersionInfo>& version) {
      EXPECT_THAT(version, FailsWith(ErrorCode::kConflict));
      cluster.Require(cluster.second.FinishWriter(kDataset, draft.attempt, "late", fragment));
    };
    if (!DelayDuplicateAtStep(cluster, step_count,
                              client.Commit(kDataset, draft.attempt, {"late", "main"}),
                              finish_writer))
      break;
    EXPECT_THAT(cluster.Run(cluster.second.AbortDraft(kDataset, draft.attempt)), IsOk())
        << step_count;
  }
}

TEST(LateDuplicateTest, RetriedRetentionTakesEffectOnce) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("a");
    const auto get_retain_count = [&] {
      return cluster.Require(cluster.second.ListDatasets()).front().retain_count;
    };
    bool was_applied = false;
    const auto result =
        cluster.InterleaveAtStep(step_count, cluster.first.SetRetention(kDataset, 1), [&] {
          was_applied = get_retain_count() == 1;
          cluster.Require(cluster.second.SetRetention(kDataset, 5));
          cluster.StartMeta(0);
        });
    if (!result) break;
    EXPECT_THAT(*result, IsOk()) << step_count;
    EXPECT_TRUE(!was_applied || get_retain_count() == 5) << step_count;
  }
}

TEST_F(LateRequestTest, CommittedTokenNeverBeginsAnotherAttempt) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const DraftInfo draft = Require(client.BeginDraft(request));
  Require(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step")));
  Require(client.Commit(kDataset, draft.attempt, {"main"}));
  const auto expire_tombstones = [&] { simulator.RunFor(3 * kTombstoneLifetime); };
  const auto recover_catalog = [&] { Require(client.Recover()); };
  const auto collect_version = [&] {
    Delete(1);
    Collect();
  };
  recover_catalog();
  EXPECT_EQ(Require(client.BeginDraft(request)).committed_version, 1);
  for (const auto& change :
       std::vector<std::function<void()>>{collect_version, expire_tombstones, recover_catalog}) {
    change();
    const Result<DraftInfo> repeated = Run(client.BeginDraft(request));
    ASSERT_THAT(repeated, FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(repeated.error().message, HasSubstr("already committed as tokens@1"));
  }
  EXPECT_THAT(Run(client.BeginDraft({.dataset = kDataset, .name = "step", .token = "run-2"})),
              IsOk());
}

TEST_F(LateRequestTest, CommitIsRepeatedAfterTheCatalogHasErasedItsDraft) {
  Publish("base");
  DraftRequest request{
      .dataset = kDataset, .name = "step", .token = "run-1", .base_version = kLatestVersion};
  const DraftInfo draft = Require(client.BeginDraft(request));
  const auto finish_writer = [&](const std::string& writer, const std::string& prefix,
                                 std::vector<std::string> patterns = {},
                                 WriterSummary summary = {}) {
    return Run(client.FinishWriter(kDataset, draft.attempt, writer, WriteFragment(draft, prefix),
                                   std::move(patterns), summary));
  };
  for (const char* writer : {"a", "b"}) ASSERT_THAT(finish_writer(writer, writer), IsOk());
  Require(client.Commit(kDataset, draft.attempt, {"a", "b"}));
  Publish("later");
  simulator.RunFor(3 * kTombstoneLifetime);

  for (int count = 0; count < 2; ++count, Require(client.Recover())) {
    const DraftInfo repeated = Require(client.BeginDraft(request));
    EXPECT_EQ(repeated.attempt, draft.attempt);
    EXPECT_EQ(repeated.base_manifest_root, draft.base_manifest_root);
    EXPECT_EQ(Require(client.JoinDraft(kDataset, draft.attempt)).committed_version, 2);
    EXPECT_THAT(finish_writer("a", "a"), IsOk());
    EXPECT_THAT(finish_writer("a", "b"), FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(finish_writer("c", "a"), FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(finish_writer("a", "a", {"input/"}), FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(finish_writer("a", "a", {}, {.in_place_hash = 1}), FailsWith(ErrorCode::kConflict));
    EXPECT_EQ(Require(client.Commit(kDataset, draft.attempt, {"a", "b"})).number, 2);
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
  }
  request.base_version = 1;
  EXPECT_THAT(Run(client.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
}

TEST_F(LateRequestTest, RepeatedFinishCannotAddExpectations) {
  const DraftInfo draft = PrepareDraft("step");
  EXPECT_THAT(Run(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step"),
                                      {"input/"})),
              FailsWith(ErrorCode::kConflict));
}

TEST(LateDuplicateTest, RecoveryDoesNotAbortALaterDraft) {
  // After these steps, the recovery has read the catalog that it replaces.
  for (size_t step_count = 0; step_count < 20; ++step_count) {
    TestCluster cluster;
    cluster.Publish("first");
    MetaClient& client = AddClientOfFirstNode(cluster);
    DraftInfo draft;
    const auto prepare_draft = [&](const Result<RecoveryReport>& report) {
      EXPECT_THAT(report, IsOk());
      draft = cluster.PrepareDraft("later");
    };
    ASSERT_TRUE(DelayDuplicateAtStep(cluster, step_count, client.Recover(), prepare_draft));
    EXPECT_THAT(cluster.Run(cluster.second.Commit(kDataset, draft.attempt, {"main"})), IsOk())
        << step_count;
  }
}

TEST_F(LateRequestTest, FencedAttemptStaysFencedAfterARollback) {
  const DraftInfo fenced = PrepareDraft("step");
  CatalogData snapshot = etcd.data;
  PrepareDraft("step");
  etcd.Restart(std::move(snapshot));
  StartMeta(0);
  StartMeta(1);
  EXPECT_FALSE(Run(client.Commit(kDataset, fenced.attempt, {"main"})));
  EXPECT_EQ(Require(client.Recover()).version_count, 0);
}

TEST_F(LateRequestTest, RetentionAppliesCompletelyBeforeAConcurrentSetting) {
  // The deletions need several transactions.
  for (size_t index = 0; index < kMaxKeysPerTransaction; ++index) Publish("step");
  for (MetaNode& meta : metas) meta.breakpoint.held_key_part = "/versions/";
  const auto earlier = Start(first.SetRetention(kDataset, 1));
  simulator.RunFor(100ms);
  const auto later = Start(second.SetRetention(kDataset, 0));
  simulator.RunFor(100ms);
  for (MetaNode& meta : metas) {
    meta.breakpoint.held_key_part.clear();
    meta.breakpoint.Resume();
  }
  EXPECT_THAT(Await(earlier), IsOk());
  EXPECT_THAT(Await(later), IsOk());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(kMaxKeysPerTransaction));
}

// Either change has started when the deletion starts, and needs the deleted version to expire 1.
TEST(RetentionRaceTest, LaterDeletionDoesNotRescueAnExpiredVersion) {
  for (const bool is_commit : {true, false}) {
    TestCluster cluster;
    for (const char* name : {"a", "b"}) cluster.Publish(name);
    const DraftInfo draft = cluster.PrepareDraft("c", kLatestVersion);
    const auto commit = [&]() -> Task<Status> {
      co_return DiscardValue(co_await cluster.first.Commit(kDataset, draft.attempt, {"main"}));
    };
    const auto set_retention = [&] { return cluster.first.SetRetention(kDataset, 2); };
    cluster.Require(is_commit ? set_retention() : commit());
    for (TestCluster::MetaNode& meta : cluster.metas) meta.breakpoint.held_key_part = "/datasets/";
    const auto change = cluster.Start(is_commit ? commit() : set_retention());
    cluster.simulator.RunFor(200ms);
    const auto deletion = cluster.Start(cluster.second.DeleteVersion(kDataset, 2));
    cluster.simulator.RunFor(200ms);
    for (const size_t index : {0, 1}) {
      cluster.metas[index].breakpoint.held_key_part.clear();
      cluster.metas[index].breakpoint.Resume();
      EXPECT_THAT(cluster.Await(index == 0 ? change : deletion), IsOk());
      EXPECT_THAT(cluster.ListVersionNumbers(), testing::Not(testing::Contains(1))) << is_commit;
    }
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(3));
  }
}

TEST_F(LateRequestTest, CommitCompletesTheRequestedDeletionOfAnExpiredVersion) {
  for (const char* name : {"a", "b"}) Publish(name);
  Require(client.SetRetention(kDataset, 2));
  const DraftInfo draft = PrepareDraft("c", kLatestVersion);
  for (MetaNode& meta : metas) meta.breakpoint.held_key_part = "/datasets/";
  const auto commit = Start(first.Commit(kDataset, draft.attempt, {"main"}));
  simulator.RunFor(200ms);
  const auto deletion = Start(second.DeleteVersion(kDataset, 1));
  simulator.RunFor(200ms);
  for (const size_t index : {0, 1}) {
    metas[index].breakpoint.held_key_part.clear();
    metas[index].breakpoint.Resume();
    EXPECT_THAT(index == 0 ? DiscardValue(Await(commit)) : Await(deletion), IsOk());
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(2, 3));
  }
}

TEST_F(LateRequestTest, EqualRetentionSettingsShareTheirRecords) {
  Publish("step");
  std::vector<std::shared_ptr<std::optional<Status>>> settings(64);
  for (auto& setting : settings) setting = Start(client.SetRetention(kDataset, 3));
  for (const auto& setting : settings) EXPECT_THAT(Await(setting), IsOk());
  EXPECT_THAT(Require(ListSourceKeys(*source, "control/")),
              testing::Contains(HasSubstr("/retention/")).Times(testing::Le(3)));
}

// Release e71df29 stored neither a version's token nor a writer's `in_place_hash`.
TEST_F(LateRequestTest, StoredAttemptWithoutTokenOrHashIsRecognized) {
  const DraftRequest request{.dataset = kDataset, .name = "step", .token = "run-1"};
  const DraftInfo draft = Require(client.BeginDraft(request));
  const auto finish_writer = [&] {
    return Run(client.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "step")));
  };
  ASSERT_THAT(finish_writer(), IsOk());
  std::string& writer = etcd.data.entries.at(GetWriterKey(draft.attempt, "main")).value;
  writer = DecodeWriter(draft.attempt, writer).fragment;
  EXPECT_THAT(finish_writer(), IsOk());

  const auto restart_with_flag = [&](bool has_random_token) {
    std::string& value =
        etcd.data.entries.at(GetKeyOfRecord(kDataset, DraftRecord{.attempt = draft.attempt})).value;
    DraftRecord record = DecodeRecord<DraftRecord>(value).value();
    record.has_random_token = has_random_token;
    value = EncodeRecord(record);
    StartMeta(0);
    StartMeta(1);
    simulator.RunFor(1s);
  };
  restart_with_flag(true);  // The commit then stores no token.
  Require(client.Commit(kDataset, draft.attempt, {"main"}));
  restart_with_flag(false);
  simulator.RunFor(3 * kTombstoneLifetime);
  Require(client.Recover());
  EXPECT_THAT(Run(client.BeginDraft(request)), FailsWith(ErrorCode::kConflict));
}

TEST_F(LateRequestTest, FinishWithoutAHashCannotReplaceOriginalsByCopies) {
  const DraftInfo draft = Require(client.BeginDraft({.dataset = kDataset}));
  const std::string key = "step/0";
  Segment original{.blob = {.store = "file:///imports", .key = key},
                   .length = static_cast<uint32_t>(key.size())};
  AppendBlockChecksums(AsBytes(key), original.checksums);
  BlobUploader uploader(MakeBlobSink(*source), "unused");
  FragmentWriter writer(uploader);
  writer.AddStoredObject(
      {key, key.size(), ComputeHash64(AsBytes(key)), {std::make_shared<const Segment>(original)}});
  SimProcess& process = client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel channel(process, rpc, addresses, 30s);
  wire::WriterRequestT request{.dataset = kDataset,
                               .attempt = draft.attempt,
                               .writer = "main",
                               .fragment = Require(writer.Finish(MakePageLoader(*source)))};
  Require(channel.Call(kFinishWriter, request));
  const ManifestRoot imported = std::exchange(request.fragment, WriteFragment(draft, "step", 1));
  ASSERT_EQ(GetFragmentTotals(imported).value(), GetFragmentTotals(request.fragment).value());
  EXPECT_THAT(Run(channel.Call(kFinishWriter, request)), FailsWith(ErrorCode::kConflict));
}

}  // namespace
}  // namespace tidepool
