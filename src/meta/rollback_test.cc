// etcd restarts on old disks, which nobody tells the metadata nodes.

#include "control/protocol.h"
#include "meta/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

// Runs `change` on metadata node 0 and rolls the catalog back to each of its steps in turn. Node 1,
// which `check` must use, has cached that step, and sees no later write and no outage.
void RollBackToEveryStep(const std::function<Task<Status>(TestCluster&)>& change,
                         const std::function<void(TestCluster&)>& check) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    EXPECT_TRUE(cluster.IsReadable(cluster.Publish("a")));
    CatalogData snapshot;
    const auto status = cluster.InterleaveAtStep(step, change(cluster), [&] {
      cluster.ListVersionNumbers();
      snapshot = cluster.etcd.data;
    });
    if (!status) break;
    ASSERT_THAT(*status, IsOk());
    cluster.metas[0].service.reset();
    cluster.etcd.Restart(snapshot);
    check(cluster);
  }
}

Task<Status> CommitDraft(MetaClient& client, DraftInfo draft) {
  co_return DiscardValue(co_await client.Commit(kDataset, draft.attempt, {"main"}));
}

// Opens `version`, after a recovery if the catalog needs one.
Result<ReadPlan> OpenOrRecover(TestCluster& cluster, uint64_t version) {
  Result<ReadPlan> plan = cluster.Run(cluster.second.Open({kDataset, version}));
  if (GetErrorCode(plan) != ErrorCode::kUnavailable) return plan;
  EXPECT_TRUE(cluster.Require(cluster.second.GetClusterStatus()).needs_recovery);
  cluster.Require(cluster.second.Recover());
  return cluster.Run(cluster.second.Open({kDataset, version}));
}

TEST(RollbackRaceTest, OpenNeverMissesAnAcknowledgedCommit) {
  RollBackToEveryStep(
      [](TestCluster& cluster) { return CommitDraft(cluster.first, cluster.PrepareDraft("b")); },
      [](TestCluster& cluster) {
        EXPECT_EQ(OpenOrRecover(cluster, kLatestVersion).value().version.number, 2);
      });
}

TEST(RollbackRaceTest, ListNeverMissesAnAcknowledgedCommit) {
  RollBackToEveryStep(
      [](TestCluster& cluster) { return CommitDraft(cluster.first, cluster.PrepareDraft("b")); },
      [](TestCluster& cluster) {
        const auto versions = cluster.Run(cluster.second.ListVersions(kDataset));
        EXPECT_TRUE(versions ? versions->size() == 2 : versions.error().IsRetryable());
      });
}

TEST(RollbackRaceTest, OpenNeverMissesAnAcknowledgedDeletion) {
  RollBackToEveryStep([](TestCluster& cluster) { return cluster.first.DeleteVersion(kDataset, 1); },
                      [](TestCluster& cluster) {
                        EXPECT_THAT(OpenOrRecover(cluster, 1), FailsWith(ErrorCode::kNotFound));
                      });
}

// Node 1 caches the dataset at a revision that, for one `draft_count`, the deletion reuses.
TEST(RollbackRaceTest, ReusedRevisionDoesNotValidateACachedDataset) {
  for (size_t draft_count = 1; draft_count <= 8; ++draft_count) {
    TestCluster cluster;
    EXPECT_TRUE(cluster.IsReadable(cluster.Publish("a")));
    cluster.metas[0].service.reset();
    const CatalogData snapshot = cluster.etcd.data;
    for (size_t index = 0; index < draft_count; ++index)
      cluster.Require(cluster.second.BeginDraft({.dataset = kDataset}));
    cluster.metas[1].process.SetPaused(true);
    cluster.etcd.Restart(snapshot);
    cluster.StartMeta(0);
    cluster.Require(cluster.first.DeleteVersion(kDataset, 1));
    cluster.metas[1].process.SetPaused(false);
    EXPECT_FALSE(cluster.Run(cluster.second.Open({kDataset})).has_value()) << draft_count;
  }
}

class RollbackTest : public ClusterTest {
 protected:
  RollbackTest() {
    Publish("a");
    simulator.RunFor(3s);
  }

  // The metadata nodes lose their memory, and the source loses the watermark, as if its writes had
  // been delayed.
  void RollBackWithoutEvidence(const CatalogData& snapshot) {
    for (MetaNode& node : metas) node.service.reset();
    Require(source->Delete(GetWatermarkPath(*Require(ReadCurrentEpoch(*source)))));
    etcd.Restart(snapshot);
    StartMeta(0);
    StartMeta(1);
  }

  std::vector<std::string> ListAwaitedHosts() {
    return Require(second.GetClusterStatus()).awaited_hosts;
  }

  void ExpectVersionToSurviveCollection(const ReadPlan& plan) {
    EXPECT_EQ(Collect().version_count, 0);
    EXPECT_TRUE(IsIntact(plan.manifest_root));
  }

  Host& host = AddHost("host");
  Host& other_host = AddHost("other");
  MetaClient& reader = AddReader(host, 100);
};

TEST_F(RollbackTest, LostPinIsRegisteredAgainByANodeThatOutlastsTheMemberTimeout) {
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(reader.Open({kDataset}));
  host.StopNode();
  RollBackWithoutEvidence(snapshot);
  Delete(1);
  simulator.RunFor(config.member_timeout + 1min);
  ExpectVersionToSurviveCollection(plan);
  EXPECT_THAT(ListAwaitedHosts(), ElementsAre("host"));
  Delete(Publish("newer than the rollback"));
  EXPECT_EQ(Collect().version_count, 1);

  StartNode(host);
  simulator.RunFor(2s);
  EXPECT_THAT(ListAwaitedHosts(), IsEmpty());
  ExpectVersionToSurviveCollection(plan);
  Require(reader.Close(kDataset, plan.pin));
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, LostPinOfAPartitionedClientWithoutANodeKeepsItsVersion) {
  MetaClient& direct = AddClient(simulator.AddMachine("laptop"), {.metadata = addresses});
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(direct.Open({kDataset}));
  simulator.network().Block("laptop", "*");
  RollBackWithoutEvidence(snapshot);
  Delete(1);
  simulator.RunFor(1min);
  ExpectVersionToSurviveCollection(plan);
  Require(second.ReleaseHost("direct:laptop"));
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, NodeThatAlsoLostItsStateStaysAwaited) {
  CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(reader.Open({kDataset}));
  // Only the pin is lost, as if other writes had restored the revision.
  snapshot.revision = etcd.data.revision;
  etcd.Restart(snapshot);
  host.RemoveStateFile("pins");
  StartNode(host);
  simulator.RunFor(15s);
  Delete(1);
  ExpectVersionToSurviveCollection(plan);
  EXPECT_THAT(ListAwaitedHosts(), ElementsAre("host"));
}

TEST_F(RollbackTest, NodeThatJoinsBetweenTwoFaultsOfEtcdCanReport) {
  ++etcd.restart_counts[0];
  AddHost("new");
  simulator.RunFor(500ms);
  etcd.Restart(etcd.data);
  simulator.RunFor(15s);
  EXPECT_THAT(ListAwaitedHosts(), IsEmpty());
}

TEST_F(RollbackTest, SecondRollbackToTheSameDisksLosesNoPin) {
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(reader.Open({kDataset}));
  for (int repetition = 0; repetition < 2; ++repetition) {
    RollBackWithoutEvidence(snapshot);
    simulator.RunFor(5s);
    EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plan.pin)));
  }
}

TEST_F(RollbackTest, OnlyARestartOfAMajorityAwaitsADeadHost) {
  host.StopNode();
  for (size_t& count : etcd.restart_counts) {
    ++count;
    StartMeta(0);
    StartMeta(1);
    EXPECT_THAT(ListAwaitedHosts(), IsEmpty());
  }
  ++etcd.restart_counts[0];
  ++etcd.restart_counts[1];
  simulator.RunFor(5s);
  EXPECT_THAT(ListAwaitedHosts(), ElementsAre("host"));
}

TEST_F(RollbackTest, CollectionDirectlyAfterARestartWaitsForTheRunningHosts) {
  Delete(1);
  etcd.Restart(etcd.data);
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, LostDeletionIsFoundAmongPagesOfCollectedVersions) {
  constexpr uint64_t kKeptVersion = 350;
  for (uint64_t version = 2; version <= 360; ++version) {
    const DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset}));
    Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, "b", 1)));
    Require(CommitDraft(second, draft));
    if (version != kKeptVersion) Delete(version);
  }
  Collect();
  RollBackWithoutEvidence(etcd.data);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, kKeptVersion));
  const CatalogData snapshot = etcd.data;
  Delete(kKeptVersion);
  RollBackWithoutEvidence(snapshot);
  EXPECT_TRUE(Require(second.GetClusterStatus()).needs_recovery);
}

TEST_F(RollbackTest, CollectedDraftDoesNotCommit) {
  const DraftInfo draft = PrepareDraft("aborted");
  const CatalogData snapshot = etcd.data;
  Require(second.AbortDraft(kDataset, draft.attempt));
  EXPECT_EQ(Collect().draft_count, 1);
  RollBackWithoutEvidence(snapshot);
  EXPECT_THAT(Run(second.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kUnavailable));
  Require(second.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
}

TEST_F(RollbackTest, RestartedNodeReleasesAPinThatTheRollbackBroughtBack) {
  const ReadPlan plan = Require(reader.Open({kDataset}));
  const CatalogData snapshot = etcd.data;
  Require(reader.Close(kDataset, plan.pin));
  StartNode(host);
  RollBackWithoutEvidence(snapshot);
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(RollbackTest, NodeReleasesAHolderThatTheRollbackAddedToALiveGroup) {
  std::vector<Task<Result<ReadPlan>>> opens;
  for (int index = 0; index < 4; ++index) opens.push_back(reader.Open({kDataset}));
  const std::vector<Result<ReadPlan>> plans = Run(WhenAll(std::move(opens)));
  const CatalogData snapshot = etcd.data;
  for (const auto& plan : plans | std::views::take(3)) Require(reader.Close(kDataset, plan->pin));
  RollBackWithoutEvidence(snapshot);
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plans.back()->pin)));
}

TEST_F(RollbackTest, CollectsTheBlobsOfALostDraft) {
  const std::vector<std::string> blobs = ListBlobs();
  const CatalogData snapshot = etcd.data;
  const DraftInfo draft = PrepareDraft("lost");
  RollBackWithoutEvidence(snapshot);
  Collect();
  EXPECT_EQ(ListBlobs(), blobs);
  EXPECT_THAT(Run(second.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
}

}  // namespace
}  // namespace tidepool
