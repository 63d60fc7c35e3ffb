// etcd restarts on old disks, which nobody tells the metadata nodes.

#include "control/meta_channel.h"
#include "control/protocol.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/testing/meta_testing.h"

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

// Rolls the catalog back to before a change, at each of its steps on metadata node 0. `prepare`
// returns the change. If that succeeds, `check` runs before and after the loss of the catalog.
void LoseChangeAtEveryStep(const std::function<Task<Status>(TestCluster&)>& prepare,
                           const std::function<void(TestCluster&)>& check) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    Task<Status> change = prepare(cluster);
    CatalogData snapshot = cluster.etcd.data;
    const auto status = cluster.InterleaveAtStep(step, std::move(change), [&] {
      snapshot.revision = cluster.etcd.data.revision;  // Unrelated writes have the same effect.
      cluster.etcd.Restart(snapshot);
    });
    if (!status) break;
    if (!*status) {
      EXPECT_THAT(*status, FailsWith(ErrorCode::kUnavailable));
      continue;
    }
    if (cluster.Run(cluster.second.ListDatasets())) check(cluster);
    cluster.etcd.Restart({});
    cluster.Require(cluster.second.Recover());
    check(cluster);
  }
}

Task<Status> CreateNamedPin(MetaClient& client, uint64_t version) {
  co_return DiscardValue(co_await client.CreatePin(kDataset, version, "job"));
}

TEST(RollbackRaceTest, DeletionThatTheCatalogLosesIsNotAcknowledged) {
  LoseChangeAtEveryStep(
      [](TestCluster& cluster) { return cluster.first.DeleteVersion(kDataset, 1); },
      [](TestCluster& cluster) { EXPECT_THAT(cluster.ListVersionNumbers(), IsEmpty()); });
}

TEST(RollbackRaceTest, PinCreationThatTheCatalogLosesIsNotAcknowledged) {
  LoseChangeAtEveryStep([](TestCluster& cluster) { return CreateNamedPin(cluster.first, 1); },
                        [](TestCluster& cluster) {
                          EXPECT_THAT(cluster.ListPins(),
                                      ElementsAre(Field(&PinInfo::name, "job")));
                        });
}

TEST(RollbackRaceTest, PinReleaseThatTheCatalogLosesIsNotAcknowledged) {
  LoseChangeAtEveryStep(
      [](TestCluster& cluster) {
        cluster.Require(CreateNamedPin(cluster.second, 1));
        return cluster.first.ReleasePin(kDataset, "job");
      },
      [](TestCluster& cluster) { EXPECT_THAT(cluster.ListPins(), IsEmpty()); });
}

TEST(RollbackRaceTest, RetentionThatTheCatalogLosesIsNotAcknowledged) {
  LoseChangeAtEveryStep(
      [](TestCluster& cluster) {
        cluster.Publish("b");
        return cluster.first.SetRetention(kDataset, 1);
      },
      [](TestCluster& cluster) { EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(2)); });
}

TEST(RollbackRaceTest, AbortThatTheCatalogLosesIsNotAcknowledged) {
  DraftInfo draft;
  LoseChangeAtEveryStep(
      [&](TestCluster& cluster) {
        draft = cluster.PrepareDraft("b");
        return cluster.first.AbortDraft(kDataset, draft.attempt);
      },
      [&](TestCluster& cluster) { EXPECT_FALSE(cluster.Run(CommitDraft(cluster.second, draft))); });
}

// Node 0 writes its record after the catalog has lost its setting and given the number to another.
TEST(RollbackRaceTest, RecordOfALostRetentionIsNotTakenForAnotherSetting) {
  TestCluster cluster;
  cluster.Publish("a");
  CatalogData snapshot = cluster.etcd.data;
  for (TestCluster::MetaNode& node : cluster.metas) node.breakpoint.held_key_part = "/retention/";
  cluster.Start(cluster.first.SetRetention(kDataset, 1));
  cluster.simulator.RunFor(300ms);
  snapshot.revision = cluster.etcd.data.revision;
  cluster.etcd.Restart(snapshot);
  const auto result = cluster.Start(cluster.second.SetRetention(kDataset, 5));
  for (TestCluster::MetaNode& node : cluster.metas) {
    cluster.simulator.RunFor(300ms);
    node.breakpoint.held_key_part.clear();
    node.breakpoint.Resume();
  }
  EXPECT_THAT(cluster.Await(result), FailsWith(ErrorCode::kUnavailable));
  EXPECT_TRUE(cluster.Require(cluster.second.GetClusterStatus()).needs_recovery);
}

// The same for a version number.
TEST(RollbackRaceTest, RecordOfALostCommitIsNotTakenForAnotherVersion) {
  TestCluster cluster;
  const std::array drafts = {cluster.PrepareDraft("a"), cluster.PrepareDraft("b")};
  CatalogData snapshot = cluster.etcd.data;
  for (TestCluster::MetaNode& node : cluster.metas) node.breakpoint.held_key_part = "/versions/";
  cluster.Start(CommitDraft(cluster.first, drafts[0]));
  cluster.simulator.RunFor(300ms);
  snapshot.revision = cluster.etcd.data.revision;
  cluster.etcd.Restart(snapshot);
  const auto result = cluster.Start(CommitDraft(cluster.second, drafts[1]));
  for (TestCluster::MetaNode& node : cluster.metas) {
    cluster.simulator.RunFor(300ms);
    node.breakpoint.held_key_part.clear();
    node.breakpoint.Resume();
  }
  EXPECT_THAT(cluster.Await(result), FailsWith(ErrorCode::kUnavailable));
  EXPECT_TRUE(cluster.Require(cluster.second.GetClusterStatus()).needs_recovery);
}

TEST_F(ClusterTest, RecordOfALostPinIsNotTakenForAnotherVersion) {
  for (const char* name : {"a", "b"}) Publish(name);
  metas[1].service.reset();
  metas[0].breakpoint.held_key_part = "/pins/";
  const auto result = Start(CreateNamedPin(first, 2));
  simulator.RunFor(300ms);
  const auto entry = etcd.data.entries.lower_bound(GetRecordKey(kDataset, NamedPinRecord::kKind));
  NamedPinRecord lost = DecodeRecord<NamedPinRecord>(entry->second.value).value();
  lost.state = NamedPinState::kActive;
  lost.version = 1;
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  Require(WriteSourceRecord(*source, GetRecordPath(kDataset, lost).Format(epoch), lost));
  metas[0].breakpoint.held_key_part.clear();
  metas[0].breakpoint.Resume();
  EXPECT_THAT(Await(result), FailsWith(ErrorCode::kUnavailable));
  EXPECT_TRUE(Require(first.GetClusterStatus()).needs_recovery);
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

  // The metadata nodes lose their memory of the revision.
  void RollBackWithoutEvidence(const CatalogData& snapshot) {
    for (MetaNode& node : metas) node.service.reset();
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
  EXPECT_THAT(Run(second.ReleaseHost("direct:laptop")), FailsWith(ErrorCode::kConflict));
  ExpectVersionToSurviveCollection(plan);
  Require(second.ReleaseHost("direct:laptop", /*only_if_awaited=*/false, /*is_forced=*/true));
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, HostReleaseEndsOnlyTheWaitForProcessesThatHaveExited) {
  SimMachine& laptop = simulator.AddMachine("laptop");
  const CatalogData snapshot = etcd.data;
  const auto open_version = [&](int32_t pid) {
    MetaClient& direct = AddClient(laptop, {.metadata = addresses, .process = {"boot", 1, pid}});
    return Require(direct.Open({kDataset}));
  };
  open_version(1);
  const ReadPlan plan = open_version(2);
  simulator.network().Block("laptop", "*");
  RollBackWithoutEvidence(snapshot);
  Delete(1);
  FakeProcessTable processes;
  processes.boot_id = "boot";
  MetaClient& local = AddClient(
      client_machine, {.metadata = addresses, .process = {"boot", 1, 3}, .processes = &processes});

  processes.exited_pids = {1};
  EXPECT_THAT(Run(local.ReleaseHost("direct:laptop")), FailsWith(ErrorCode::kConflict));
  ExpectVersionToSurviveCollection(plan);
  processes.exited_pids = {2};
  Require(local.ReleaseHost("direct:laptop"));
  EXPECT_EQ(Collect().version_count, 1);
  RemoveClient(local);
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
  EXPECT_THAT(Run(client.ReleaseHost("host")), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.ReleaseHost("host", /*only_if_awaited=*/false, /*is_forced=*/true)),
              FailsWith(ErrorCode::kConflict));
  ExpectVersionToSurviveCollection(plan);
  EXPECT_THAT(ListAwaitedHosts(), ElementsAre("host"));
}

TEST_F(RollbackTest, NodeThatLostItsStateEarlierReportsThePinsThatItAdopted) {
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(reader.Open({kDataset}));
  host.RemoveStateFile("pins");
  StartNode(host);
  simulator.RunFor(200ms);
  RollBackWithoutEvidence(snapshot);
  simulator.RunFor(5s);
  EXPECT_THAT(ListAwaitedHosts(), IsEmpty());
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plan.pin)));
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

TEST_F(RollbackTest, ElectionOfALaggingMemberLosesNoPin) {
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(reader.Open({kDataset}));
  host.process.SetPaused(true);
  for (MetaNode& node : metas) node.service.reset();
  etcd.ElectLaggingMember(snapshot);
  StartMeta(0);
  StartMeta(1);
  Delete(1);
  const CollectionReport report = Collect();
  EXPECT_EQ(report.held_version_count, 1);
  EXPECT_THAT(report.awaited_hosts, ElementsAre("host"));

  host.process.SetPaused(false);
  simulator.RunFor(3s);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plan.pin)));
  ExpectVersionToSurviveCollection(plan);
}

TEST_F(RollbackTest, RestartOfAMetadataNodeAwaitsNoHost) {
  host.StopNode();
  StartMeta(0);
  StartMeta(1);
  Delete(1);
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, HostThatWasLostEarlierHoldsOnlyItsOwnVersion) {
  AddHost("running");
  Publish("b");
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(reader.Open({kDataset, 1}));
  host.StopNode();
  other_host.StopNode();
  simulator.RunFor(2min);
  etcd.Restart(etcd.data);
  simulator.RunFor(3s);
  EXPECT_THAT(ListAwaitedHosts(), IsEmpty());

  RollBackWithoutEvidence(snapshot);
  Delete(1);
  Delete(2);
  EXPECT_EQ(Collect().version_count, 1);
  EXPECT_THAT(ListAwaitedHosts(), ElementsAre("host"));
  EXPECT_TRUE(IsIntact(plan.manifest_root));
}

TEST_F(RollbackTest, HostThatNeverReportsDoesNotHoldLaterVersionsInLaterRounds) {
  host.StopNode();
  etcd.Restart(etcd.data);
  simulator.RunFor(1min);
  Delete(1);
  Delete(Publish("later"));
  etcd.Restart(etcd.data);
  const CollectionReport report = Collect();
  EXPECT_EQ(report.version_count, 1);
  EXPECT_THAT(report.awaited_hosts, ElementsAre("host"));

  Require(second.ReleaseHost("host"));
  simulator.RunFor(3s);
  etcd.Restart(etcd.data);
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, NodeProvesTheExitOfAClientThatBypassedIt) {
  // The client has the host's boot id, and a link of its own that can be cut.
  MetaClient& direct = AddClient(simulator.AddMachine("container"),
                                 {.metadata = addresses, .process = {"boot-host", 1, 200}});
  Require(direct.Close(kDataset, Require(direct.Open({kDataset})).pin));
  simulator.network().Block("container", "*");
  RollBackWithoutEvidence(etcd.data);
  Delete(1);
  EXPECT_THAT(Collect().awaited_hosts, ElementsAre("direct:container"));
  host.processes.exited_pids = {200};
  simulator.RunFor(11s);
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RollbackTest, FinishedClientWithoutANodeIsNotAwaited) {
  for (const bool is_graceful_stop : {false, true}) {
    const std::string name = std::format("laptop-{}", is_graceful_stop);
    MetaClient& direct = AddClient(simulator.AddMachine(name), {.metadata = {addresses[0]}});
    Require(direct.Close(kDataset, Require(direct.Open({kDataset})).pin));
    simulator.network().Block(name, "*");
    is_graceful_stop ? Run(metas[0].service->PrepareToStop()) : simulator.RunFor(6s);
    RollBackWithoutEvidence(etcd.data);
    simulator.RunFor(3s);
    EXPECT_THAT(ListAwaitedHosts(), IsEmpty());
  }
}

TEST_F(RollbackTest, OpenAfterARestartDoesNotWaitForOtherDatasets) {
  for (int index = 0; index < 500; ++index) {
    const std::string dataset = std::format("other-{}", index);
    const DraftInfo draft = Require(second.BeginDraft({.dataset = dataset}));
    Require(second.FinishWriter(dataset, draft.attempt, "main", WriteFragment(draft, "b", 1)));
    Require(second.Commit(dataset, draft.attempt, {"main"}));
  }
  // In virtual time. One catalog read for each dataset would take 10 s.
  etcd.max_delay = 20ms;
  etcd.Restart(etcd.data);
  EXPECT_THAT(Run(WithTimeout(simulator.clock(), 500ms, reader.Open({kDataset}))), IsOk());
  EXPECT_THAT(Run(WithTimeout(simulator.clock(), 2s, first.ListPins({}))), IsOk());
  EXPECT_THAT(Run(WithTimeout(simulator.clock(), 2s, first.CollectGarbage(false))), IsOk());
}

TEST_F(RollbackTest, StaleReadIsRepeatedAndNeedsNoRecovery) {
  const CatalogData snapshot = etcd.data;
  Publish("b");
  metas[0].service.reset();
  etcd.stale_data = snapshot;
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2));
  EXPECT_FALSE(etcd.stale_data.has_value());
  EXPECT_FALSE(Require(second.GetClusterStatus()).needs_recovery);
}

// A metadata node deactivates the idle session of a client, which opens through the other
// meanwhile.
TEST(RollbackRaceTest, OpenRacingTheDeactivationOfItsSessionSurvivesARollback) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    MetaClient& direct =
        cluster.AddClient(cluster.simulator.AddMachine("laptop"), {.metadata = cluster.addresses});
    cluster.simulator.network().Block("laptop", "meta-1");
    cluster.Require(direct.Close(kDataset, cluster.Require(direct.Open({kDataset})).pin));
    cluster.simulator.network().Unblock("laptop", "meta-1");
    const CatalogData snapshot = cluster.etcd.data;
    const auto deactivate = [&]() -> Task<Status> {
      co_await cluster.metas[0].service->PrepareToStop();
      co_return {};
    };
    ReadPlan plan;
    const auto open = [&] {
      cluster.simulator.network().Block("laptop", "meta-0");
      cluster.metas[0].process.SetPaused(true);
      plan = cluster.Require(direct.Open({kDataset}));
      cluster.simulator.network().Block("laptop", "*");
      cluster.metas[0].process.SetPaused(false);
    };
    if (!cluster.InterleaveAtStep(step, deactivate(), open)) break;
    cluster.simulator.RunFor(100ms);
    for (TestCluster::MetaNode& node : cluster.metas) node.service.reset();
    cluster.etcd.ElectLaggingMember(snapshot);
    cluster.StartMeta(1);
    cluster.Delete(1);
    EXPECT_THAT(cluster.Collect().awaited_hosts, ElementsAre("direct:laptop"));
    EXPECT_TRUE(cluster.IsIntact(plan.manifest_root));
  }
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

TEST_F(RollbackTest, DraftThatAConflictHasAbortedDoesNotCommit) {
  const DraftInfo winner = PrepareDraft("winner");
  const DraftInfo draft = PrepareDraft("refused", kLatestVersion);
  Require(second.FinishWriter(kDataset, winner.attempt, "other", WriteFragment(winner, "refused")));
  Require(second.Commit(kDataset, winner.attempt, {"main", "other"}));
  const CatalogData snapshot = etcd.data;
  ASSERT_THAT(Run(second.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
  RollBackWithoutEvidence(snapshot);
  EXPECT_THAT(Run(second.JoinDraft(kDataset, draft.attempt)), FailsWith(ErrorCode::kUnavailable));
  Require(second.Recover());
  EXPECT_THAT(Run(second.JoinDraft(kDataset, draft.attempt)), FailsWith(ErrorCode::kConflict));
}

TEST_F(RollbackTest, AbortedDraftDoesNotCommit) {
  const DraftInfo draft = PrepareDraft("aborted");
  const CatalogData snapshot = etcd.data;
  metas[0].breakpoint.is_source_silent = true;
  EXPECT_FALSE(Run(first.AbortDraft(kDataset, draft.attempt)));
  EXPECT_THAT(Run(second.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
  Require(second.AbortDraft(kDataset, draft.attempt));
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

TEST_F(RollbackTest, BlobsStayUntilTheSourceHasTheRecordOfTheirEnd) {
  const DraftInfo draft = PrepareDraft("aborted");
  Delete(1);
  const std::vector<std::string> blobs = ListBlobs();
  for (MetaNode& node : metas) node.breakpoint.max_object_count = 0;
  EXPECT_THAT(Run(second.AbortDraft(kDataset, draft.attempt)), FailsWith(ErrorCode::kUnavailable));
  EXPECT_FALSE(Run(second.CollectGarbage(false)));
  EXPECT_EQ(ListBlobs(), blobs);

  for (MetaNode& node : metas) node.breakpoint.max_object_count.reset();
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(RollbackTest, LateReleaseOfAnAwaitedHostDoesNotApplyToTheNextRound) {
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset}));
  simulator.network().Block("laptop", "*");
  const auto start_round = [&] {
    etcd.Restart(etcd.data);
    simulator.RunFor(10s);
  };
  start_round();
  SimProcess& process = client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel channel(process, rpc, addresses, 10s);
  const wire::HostRequestT request =
      Require(channel.Call(kPrepareHostRelease, {.host = "direct:laptop", .is_awaited = true}));
  start_round();
  ASSERT_THAT(ListAwaitedHosts(), testing::Contains("direct:laptop"));
  Require(channel.Call(kReleaseHost, request));
  EXPECT_THAT(ListAwaitedHosts(), testing::Contains("direct:laptop"));
}

}  // namespace
}  // namespace tidepool
