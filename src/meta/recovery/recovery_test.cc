#include "control/meta_channel.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

class RecoveryTest : public ClusterTest {
 protected:
  // Replaces the catalog while no metadata node runs.
  void RestoreCatalog(const CatalogData& data) {
    for (MetaNode& node : metas) node.service.reset();
    etcd.Restart(data);
    StartMeta(0);
    StartMeta(1);
  }

  void ExpectCollectionToBeRefused() {
    const std::vector<std::string> blobs = ListBlobs();
    const Result<CollectionReport> report = Run(client.CollectGarbage(false));
    ASSERT_THAT(report, FailsWith(ErrorCode::kUnavailable));
    EXPECT_THAT(report.error().message, HasSubstr("tidepool recover"));
    EXPECT_TRUE(Require(client.GetClusterStatus()).needs_recovery);
    EXPECT_EQ(ListBlobs(), blobs);
  }
};

TEST_F(RecoveryTest, LossOfTheNewestPinSessionTableKeepsThePinsOfRunningNodes) {
  Publish("pinned");
  MetaClient& reader = AddReader(AddHost("host"), 100);
  simulator.RunFor(5s);
  const ReadPlan plan = Require(reader.Open({kDataset}));
  Delete(1);
  // Only the newest pin session table has the host.
  const std::string path = Require(ListSourceKeys(*source, "control/roster/")).back();
  Require(source->Put(path, {Buffer::FromString("damaged")}, {}));
  RestoreCatalog({});
  Require(source->Delete(path));
  Require(client.Recover());
  for (const Duration delay : {0s, 15s}) {
    simulator.RunFor(delay);
    Collect();
    EXPECT_TRUE(IsIntact(plan.manifest_root));
  }
  EXPECT_EQ(ListPins().size(), 1);
}

TEST_F(RecoveryTest, HolderThatOnlyACorruptPinSessionTableListsKeepsItsVersion) {
  Publish("pinned");
  Delete(Publish("unused"));
  const ReadPlan plan =
      Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset}));
  simulator.network().Block("laptop", "*");
  const std::string path = Require(ListSourceKeys(*source, "control/roster/")).back();
  Require(source->Put(path, {Buffer::FromString("damaged")}, {}));
  RestoreCatalog({});
  Require(client.Recover());
  Delete(1);
  for (const Duration delay : {0s, 60s}) {
    simulator.RunFor(delay);
    EXPECT_THAT(Collect().awaited_hosts, ElementsAre("unknown-holders"));
    EXPECT_TRUE(IsIntact(plan.manifest_root));
  }
  Require(client.ReleaseHost("unknown-holders", /*only_if_awaited=*/true));
  EXPECT_EQ(Collect().version_count, 2);
}

TEST_F(RecoveryTest, PinSessionTableOfAnotherHistoryAwaitsUnknownHolders) {
  Publish("a");
  const auto recover_with_session_table = [&](uint64_t epoch_number, const std::string& epoch_id) {
    for (MetaNode& node : metas) node.service.reset();
    PinSessionTableStore session_table(*source);
    Require(session_table.Refresh());
    Require(session_table.Update(
        [&, number = session_table.current().number + 1](PinSessionTable& next) {
          next.header.epoch_number = epoch_number;
          next.header.round_epoch_id = epoch_id;
          return next.number == number;
        }));
    RestoreCatalog({});
    Require(client.Recover());
    simulator.RunFor(1min);
    return Require(client.GetClusterStatus()).awaited_hosts;
  };
  const std::string first_id = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}).id;
  Require(client.Recover());
  // Epoch 2 has ended before its first round.
  EXPECT_THAT(recover_with_session_table(2, first_id), IsEmpty());
  // The abandoned history continued epoch 1.
  EXPECT_THAT(recover_with_session_table(1, first_id), ElementsAre("unknown-holders"));
  Require(client.ReleaseHost("unknown-holders", /*only_if_awaited=*/true));
  // It has an epoch with the number of the current one, and then of the next one.
  for (const uint64_t epoch_number : {4, 6}) {
    EXPECT_THAT(recover_with_session_table(epoch_number, "abandoned"),
                ElementsAre("unknown-holders"));
    Require(client.ReleaseHost("unknown-holders", /*only_if_awaited=*/true));
  }
}

TEST_F(RecoveryTest, RebuildsEverythingAcknowledgedFromAnEmptyCatalog) {
  for (const char* name : {"a", "b", "c", "d"}) Publish(name);
  Require(client.CreatePin(kDataset, 1, "kept"));
  Require(client.CreatePin(kDataset, 2, "released"));
  Require(client.ReleasePin(kDataset, "released"));
  Require(client.SetRetention(kDataset, 3));
  Delete(4);
  Collect();
  source_machine.file_system().LosePower(simulator.random());
  for (int repetition = 0; repetition < 2; ++repetition) {
    etcd.data = {};
    ExpectCollectionToBeRefused();
    EXPECT_THAT(Require(client.Recover()), testing::FieldsAre(1, 2, 1, testing::IsEmpty()));
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(2, 3));
  }
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, "kept")));
  EXPECT_THAT(Require(client.ListDatasets()), ElementsAre(Field(&DatasetInfo::retain_count, 3)));
  EXPECT_EQ(Publish("e"), GetFirstVersion());
  Collect();
  EXPECT_TRUE(IsReadable(3));
  EXPECT_TRUE(IsIntact(Require(client.Open({kDataset, 1, "kept"})).manifest_root));
}

TEST_F(RecoveryTest, CollectionWaitsForAPausedHostToReportItsPins) {
  Host& host = AddHost("paused");
  AddHost("running");
  MetaClient& reader = AddReader(host, 100);
  Publish("a");
  simulator.RunFor(1s);
  const ReadPlan plan = Require(reader.Open({kDataset}));
  host.StopNode();
  RestoreCatalog({});
  Require(client.Recover());
  Delete(1);
  Delete(Publish("b"));
  simulator.RunFor(5min);
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, ElementsAre("paused"));
  EXPECT_EQ(Collect().version_count, 1);

  StartNode(host);
  simulator.RunFor(2s);
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, IsEmpty());
  EXPECT_EQ(host.agent->GetMembers()->members.size(), 2);
  EXPECT_EQ(Collect().version_count, 0);
  EXPECT_TRUE(IsIntact(plan.manifest_root));
  Require(reader.Close(kDataset, plan.pin));
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RecoveryTest, SecondRecoveryWaitsForAHostThatReportedToTheFirstUntilItReboots) {
  Host& host = AddHost("host");
  Publish("a");
  simulator.RunFor(1s);
  Require(AddReader(host, 100).Open({kDataset}));
  Delete(1);
  Require(client.Recover());
  simulator.RunFor(5s);
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, IsEmpty());
  host.StopNode();
  RestoreCatalog({});
  Require(client.Recover());
  EXPECT_EQ(Collect().version_count, 0);

  host.process.machine().file_system().LosePower(simulator.random());
  host.processes.boot_id = "rebooted";
  StartNode(host);
  simulator.RunFor(15s);
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(RecoveryTest, NodeThatLostItsStateWithTheCatalogNeedsAnOperator) {
  Host& host = AddHost("host");
  Publish("a");
  const ReadPlan direct_plan = Require(client.Open({kDataset}));
  Delete(1);
  Delete(Publish("b"));
  simulator.RunFor(1s);
  host.RemoveStateFile("pins");
  RestoreCatalog({});
  StartNode(host);
  Require(client.Recover());
  simulator.RunFor(1min);
  // The live client without a node has reported.
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, ElementsAre("host"));
  EXPECT_EQ(Collect().version_count, 0);

  Require(client.ReleaseHost("host", /*only_if_awaited=*/true));
  // The live client has registered its pin again, and keeps it.
  EXPECT_EQ(Collect().version_count, 1);
  EXPECT_TRUE(IsIntact(direct_plan.manifest_root));
}

TEST_F(RecoveryTest, RunningNodesDetectARestoredSnapshot) {
  Publish("a");
  const CatalogData snapshot = etcd.data;
  Publish("b");
  etcd.data = snapshot;
  EXPECT_THAT(Run(second.Open({kDataset})), FailsWith(ErrorCode::kUnavailable));
  ExpectCollectionToBeRefused();
  Require(client.Recover());
  EXPECT_TRUE(IsReadable(2));
}

TEST_F(RecoveryTest, NodeThatNeverSawTheLostWritesDetectsThemAfterTheOutage) {
  Publish("a");
  simulator.RunFor(3s);
  const CatalogData snapshot = etcd.data;
  metas[0].breakpoint.Arm(0);
  Delete(1);
  metas[1].service.reset();
  simulator.RunFor(2s);
  etcd.Restart(snapshot);
  metas[0].breakpoint.Resume();
  simulator.RunFor(100ms);
  EXPECT_TRUE(Require(first.GetClusterStatus()).needs_recovery);
}

TEST_F(RecoveryTest, HandleOpensADeletedVersionWhileTheHostOfItsPinIsAwaited) {
  Host& host = AddHost("host");
  Publish("a");
  const ReadPlan parent = Require(AddReader(host, 100).Open({kDataset}));
  Delete(1);
  host.StopNode();
  RestoreCatalog({});
  Require(client.Recover());
  simulator.RunFor(2min);
  EXPECT_THAT(Run(client.Open({.dataset = kDataset, .version = 1, .parent_pin = "process-0-1.0"})),
              FailsWith(ErrorCode::kNotFound));
  const ReadPlan child =
      Require(client.Open({.dataset = kDataset, .version = 1, .parent_pin = parent.pin}));
  Require(client.ReleaseHost("host"));
  Collect();
  EXPECT_TRUE(IsIntact(child.manifest_root));
}

// A second cluster, of one metadata node, on the same source.
class TwoClusterTest : public RecoveryTest {
 protected:
  TwoClusterTest() {
    Publish("a");
    StartOtherMeta();
  }

  void StartOtherMeta() {
    other_service.reset();
    config.listen = "other:7600";
    other_service = Require(
        MetaService::Start(other_process, config,
                           {std::make_unique<MemoryCatalog>(other_process, other_etcd),
                            std::make_unique<InterceptedSource>(*source, other_breakpoint)}));
  }

  SimProcess& other_process = simulator.AddMachine("other").AddProcess();
  MemoryCatalogServer other_etcd;
  Breakpoint other_breakpoint;
  std::unique_ptr<MetaService> other_service;
  MetaClient& other_client = AddClient(client_machine, {.metadata = {"other:7600"}});
};

TEST_F(TwoClusterTest, RecoveryRefusesTheSourceOfARunningCluster) {
  const Result<RecoveryReport> report = Run(other_client.Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("a running cluster"));
  EXPECT_THAT(other_etcd.data.entries, IsEmpty());

  other_etcd.Restart(etcd.data);
  other_etcd.data.StartNewLog();
  EXPECT_THAT(Run(other_client.Recover()), FailsWith(ErrorCode::kConflict));
  EXPECT_TRUE(IsReadable(Publish("b")));
}

TEST_F(TwoClusterTest, RunningClusterRestoresACorruptPinSessionTableAfterARefusedRecovery) {
  AddHost("host");
  simulator.RunFor(5s);
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset}));
  simulator.network().Block("laptop", "*");
  simulator.RunFor(
      1500ms);  // Only the newest pin session table has that client, which is not yet inactive.
  const std::string path = Require(ListSourceKeys(*source, "control/roster/")).back();
  Require(source->Put(path, {Buffer::FromString("damaged")}, {}));
  ASSERT_THAT(Run(other_client.Recover()), FailsWith(ErrorCode::kConflict));
  ASSERT_TRUE(IsReadable(Publish("b")));
  EXPECT_THAT(Require(second.GetClusterStatus()).awaited_hosts, IsEmpty());

  RestoreCatalog({});
  Require(client.Recover());
  simulator.RunFor(1min);
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, ElementsAre("direct:laptop"));
}

TEST_F(TwoClusterTest, PausedClusterStopsServingAndKeepsItsPinsAfterATakeover) {
  Host& host = AddHost("host");
  MetaClient& reader = AddReader(host, 100);
  const ReadPlan plan = Require(reader.Open({kDataset}));
  for (MetaNode& node : metas) node.process.SetPaused(true);
  Require(other_client.Recover());
  Adopt(other_client);
  Require(other_client.DeleteVersion(kDataset, 1));
  EXPECT_THAT(Require(other_client.CollectGarbage(false)).awaited_hosts, ElementsAre("host"));
  EXPECT_TRUE(IsIntact(plan.manifest_root));

  const auto stale_plan = Start(reader.Open({kDataset}));
  simulator.RunFor(100ms);
  for (MetaNode& node : metas) node.process.SetPaused(false);
  EXPECT_THAT(Await(stale_plan), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(client.Recover()), FailsWith(ErrorCode::kConflict));
}

TEST_F(TwoClusterTest, CopyOfARunningCatalogAtOtherEndpointsNeverServes) {
  config.etcd.endpoints = {"other:2379"};
  other_etcd.Restart(etcd.data);
  StartOtherMeta();
  EXPECT_THAT(Run(other_client.DeleteVersion(kDataset, 1)), FailsWith(ErrorCode::kUnavailable));
  const Result<RecoveryReport> report = Run(other_client.Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("a running cluster"));

  for (MetaNode& node : metas) node.service.reset();
  EXPECT_THAT(Run(other_client.DeleteVersion(kDataset, 1)), FailsWith(ErrorCode::kUnavailable));
  config.etcd.endpoints = {kEtcdEndpoint};
  StartMeta(1);
  EXPECT_TRUE(IsReadable(1));
  EXPECT_EQ(Publish("b"), 2);
}

TEST_F(TwoClusterTest, CopyOfAStoppedCatalogDeletesNoVersion) {
  for (MetaNode& node : metas) node.service.reset();
  config.etcd.endpoints = {"other:2379"};
  other_etcd.Restart(etcd.data);
  StartOtherMeta();
  simulator.RunFor(10s);
  EXPECT_THAT(Run(other_client.DeleteVersion(kDataset, 1)), FailsWith(ErrorCode::kUnavailable));
  EXPECT_TRUE(Require(other_client.GetClusterStatus()).needs_recovery);
  Require(other_client.Recover());
  EXPECT_THAT(Require(other_client.ListVersions(kDataset)), testing::SizeIs(1));
}

TEST_F(TwoClusterTest, CopyOfAStoppedCatalogFreesNoVersionOfItsOriginal) {
  for (MetaNode& node : metas) node.service.reset();
  config.etcd.endpoints = {"other:2379"};
  other_etcd.Restart(etcd.data);
  StartOtherMeta();
  Require(other_client.Recover());
  Require(other_client.DeleteVersion(kDataset, 1));
  EXPECT_EQ(Require(other_client.CollectGarbage(false)).unadopted_version_count, 1);

  other_service.reset();
  config.etcd.endpoints = {kEtcdEndpoint};
  StartMeta(1);
  Require(second.Recover());
  Require(second.PinDeletedVersion(kDataset, 1, "rescue"));
  EXPECT_TRUE(IsIntact(Require(second.Open({kDataset, 1, "rescue"})).manifest_root));
}

TEST_F(RecoveryTest, NodesWithAReplacedEtcdEndpointDoNotRefuseEachOther) {
  Publish("a");
  for (Duration delay = 0s; delay <= 6s; delay += 250ms) {
    for (MetaNode& node : metas) node.service.reset();
    etcd.Restart(etcd.data);
    config.etcd.endpoints = {kEtcdEndpoint, std::format("etcd-{}:2379", delay / 1ms)};
    StartMeta(0);
    simulator.RunFor(delay);
    StartMeta(1);
    simulator.RunFor(8s);
    ASSERT_TRUE(IsReadable(1)) << ToSeconds(delay);
  }
}

TEST_F(TwoClusterTest, CopyOfTheCatalogFreesNoVersionThatTheOriginalPins) {
  Host& host = AddHost("host");
  simulator.RunFor(2s);
  const CatalogData snapshot = etcd.data;
  const ReadPlan plan = Require(AddReader(host, 100).Open({kDataset}));
  other_etcd.Restart(snapshot);
  simulator.RunFor(5s);
  Require(other_client.DeleteVersion(kDataset, 1));
  simulator.RunFor(3s);
  EXPECT_THAT(Require(other_client.CollectGarbage(false)).awaited_hosts, ElementsAre("host"));
  EXPECT_TRUE(IsIntact(plan.manifest_root));
}

TEST_F(TwoClusterTest, CopyOfTheCatalogAwaitsASessionThatStartedInItsRound) {
  other_etcd.Restart(etcd.data);
  simulator.RunFor(5s);
  Require(other_client.CollectGarbage(false));
  simulator.RunFor(2s);
  const ReadPlan plan = Require(client.Open({kDataset}));
  Require(other_client.DeleteVersion(kDataset, 1));
  EXPECT_EQ(Require(other_client.CollectGarbage(false)).version_count, 0);
  EXPECT_TRUE(IsIntact(plan.manifest_root));
}

TEST_F(RecoveryTest, NewLogDetectsASnapshotThatEqualsTheSource) {
  Publish("a");
  simulator.RunFor(3s);
  CatalogData restored = etcd.data;
  restored.StartNewLog();
  RestoreCatalog(restored);
  ExpectCollectionToBeRefused();
  Require(client.Recover());
  Collect();
  EXPECT_TRUE(IsReadable(1));
}

TEST_F(RecoveryTest, RecordsDetectASnapshotThatLacksACommit) {
  const DraftInfo draft = PrepareDraft("a");
  const CatalogData snapshot = etcd.data;
  Require(client.Commit(kDataset, draft.attempt, {"main"}));
  config.draft_timeout = 0s;
  RestoreCatalog(snapshot);
  EXPECT_THAT(Run(second.Open({kDataset})), FailsWith(ErrorCode::kUnavailable));
  ExpectCollectionToBeRefused();
  Require(client.Recover());
  EXPECT_TRUE(IsReadable(1));
}

TEST_F(RecoveryTest, AnotherClustersCatalogIsNeitherUsedNorChanged) {
  const CatalogData foreign_catalog = TestCluster(2).etcd.data;
  Publish("a");
  const std::vector<std::string> blobs = ListBlobs();
  RestoreCatalog(foreign_catalog);
  const Result<CollectionReport> report = Run(client.CollectGarbage(false));
  ASSERT_THAT(report, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(report.error().message, HasSubstr("correct the [source] or [etcd] table"));
  const ClusterStatus status = Require(client.GetClusterStatus());
  EXPECT_FALSE(status.needs_recovery);
  EXPECT_THAT(status.problems, ElementsAre(HasSubstr("belongs to cluster")));
  EXPECT_EQ(ListBlobs(), blobs);
  EXPECT_THAT(Run(client.Recover()), FailsWith(ErrorCode::kConflict));
  EXPECT_EQ(etcd.data.entries, foreign_catalog.entries);
}

TEST(RecoveryFailoverTest, OneCallBeginsOneEpochWhicheverStepFails) {
  size_t step_count = 0;
  for (;; step_count += 3) {
    SCOPED_TRACE(step_count);
    TestCluster cluster;
    cluster.Publish("a");
    cluster.Require(cluster.second.SetRetention(kDataset, 2));
    for (const std::string& key : cluster.Require(ListSourceKeys(*cluster.source, "control/"))) {
      if (key.contains("/retention/")) cluster.Require(cluster.source->Delete(key));
    }
    const auto report = cluster.InterleaveAtStep(
        step_count, cluster.first.Recover(/*accepts_loss=*/true), [&] { cluster.StartMeta(0); });
    if (!report) break;
    ASSERT_THAT(*report, IsOk());
    EXPECT_THAT((*report)->reset_retention_datasets, ElementsAre(kDataset));
    EXPECT_EQ(cluster.Require(ReadCurrentEpoch(*cluster.source)).value_or(EpochRecord()).number, 2);
  }
  EXPECT_GT(step_count, 50);
}

// A rollback during the first start lets two metadata nodes choose different cluster ids.
TEST_F(RecoveryTest, ReplacesACatalogWhoseFirstEpochNeverBecameActive) {
  Publish("a");
  CatalogData catalog;
  catalog.entries[kClusterKey] = etcd.data.entries.at(kClusterKey);
  catalog.revision = etcd.data.revision;
  catalog.entries[kClusterKey].value = EncodeRecord(
      ClusterRecord{ClusterState::kActivating, {.cluster_id = "other", .number = 1, .id = "1"}});
  RestoreCatalog(catalog);
  ExpectCollectionToBeRefused();
  EXPECT_THAT(Run(client.Recover()), IsOk());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
}

TEST(RecoveryRaceTest, CommitRetriedAcrossARecoveryAppliesTheRetention) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("expired");
    cluster.Require(cluster.second.SetRetention(kDataset, 1));
    const DraftInfo draft = cluster.PrepareDraft("paused");
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, draft.attempt, {"main"}), [&] {
          cluster.etcd.Restart({});
          cluster.Require(cluster.second.Recover());
        });
    if (!version) break;
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(*version ? 2 : 1)) << "step " << step;
  }
}

TEST_F(RecoveryTest, OpenDraftsAreFencedAndCollected) {
  const DraftInfo draft = PrepareDraft("a");
  RestoreCatalog({});
  Require(client.Recover());
  EXPECT_THAT(Run(client.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kConflict));
  Collect();
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST(RecoveryRaceTest, CommitPausedAcrossARecoveryIsPublishedWholeOrNotAtAll) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("paused");
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, draft.attempt, {"main"}), [&] {
          cluster.etcd.data = {};
          cluster.Require(cluster.second.Recover());
          cluster.Collect();
          cluster.Publish("next");
        });
    if (!version) break;
    cluster.Require(cluster.second.Recover());
    const std::vector<uint64_t> numbers = cluster.ListVersionNumbers();
    EXPECT_EQ(numbers.size(), version->has_value() ? 2 : 1);
    for (const uint64_t number : numbers) EXPECT_TRUE(cluster.IsReadable(number));
  }
}

TEST(RecoveryRaceTest, RollbackToAnEndedEpochAcknowledgesNoCommitThatIsLost) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("paused");
    const auto version = cluster.InterleaveAtStep(
        step, cluster.first.Commit(kDataset, draft.attempt, {"main"}), [&] {
          const CatalogData snapshot = cluster.etcd.data;
          cluster.Require(cluster.second.Recover());
          cluster.metas[1].service.reset();
          cluster.etcd.data = snapshot;
        });
    if (!version) break;
    cluster.StartMeta(1);
    cluster.Require(cluster.second.Recover());
    EXPECT_TRUE(!*version || cluster.IsReadable(1)) << "step " << step;
  }
}

TEST(RecoveryRaceTest, ReleaseAndDeletionRetriedAcrossARecoverySucceed) {
  for (const bool is_release : {true, false}) {
    for (size_t step = 0;; ++step) {
      TestCluster cluster;
      cluster.Require(cluster.second.CreatePin(kDataset, cluster.Publish("a"), "run"));
      cluster.Publish("b");
      Task<Status> request = is_release ? cluster.first.ReleasePin(kDataset, "run")
                                        : cluster.first.DeleteVersion(kDataset, 2);
      const auto status = cluster.InterleaveAtStep(step, std::move(request), [&] {
        cluster.etcd.data = {};
        cluster.Require(cluster.second.Recover());
        cluster.Collect();
      });
      if (!status) break;
      EXPECT_THAT(*status, IsOk()) << "step " << step;
    }
  }
}

TEST(RecoveryRaceTest, RecoveryPausedAtEveryStepLosesNothingPublishedAfterAnother) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    cluster.etcd.data = {};
    uint64_t number = 0;
    const auto report = cluster.InterleaveAtStep(step, cluster.first.Recover(), [&] {
      cluster.Require(cluster.second.Recover());
      number = cluster.Publish("b");
    });
    if (!report) break;
    EXPECT_THAT(*report, IsOk());
    EXPECT_THAT(cluster.ListVersionNumbers(), ElementsAre(1, number));
  }
}

TEST_F(RecoveryTest, DamagedOrMissingRecordIsRefusedBeforeTheCatalogChanges) {
  Publish("a");
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  const std::string key = Require(ListSourceKeys(*source, GetDatasetRecordsPrefix(epoch))).front();
  const std::string content(AsString(Require(source->Get(key)).span()));
  std::string changed = content;
  changed.replace(changed.find(":200,"), 4, ":300");
  for (const std::string& damaged : {changed, content.substr(0, 20)}) {
    Require(source->Put(key, {Buffer::FromString(damaged)}, {}));
    EXPECT_THAT(Run(client.Recover()), FailsWith(ErrorCode::kMalformedData));
  }
  Require(source->Delete(key));
  EXPECT_THAT(Run(client.Recover()), FailsWith(ErrorCode::kConflict));
  EXPECT_TRUE(IsReadable(1));

  const std::string without_checksum = EncodeRecord(DecodeRecord<VersionRecord>(content).value());
  Require(source->Put(key, {Buffer::FromString(without_checksum)}, {}));
  EXPECT_EQ(Require(client.Recover()).version_count, 1);
}

TEST_F(RecoveryTest, FullSourceLeavesTheCatalogAndTheFreeSpaceUnchanged) {
  for (const char* name : {"a", "b", "c", "d"}) Publish(name);
  const std::vector<std::string> keys = Require(ListSourceKeys(*source, ""));
  metas[1].breakpoint.max_object_count = keys.size() + 2;
  EXPECT_THAT(Run(second.Recover()), FailsWith(ErrorCode::kStorageFull));
  EXPECT_EQ(Require(ListSourceKeys(*source, "")), keys);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3, 4));
}

TEST_F(RecoveryTest, ServesTheCommitMethodOfAnEarlierClient) {
  const DraftInfo draft = PrepareDraft("a");
  SimProcess& process = client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel channel(process, rpc, addresses, 10s);
  constexpr ControlMethod<wire::CommitRequestT, wire::VersionT> kMethod{31};
  EXPECT_EQ(
      Require(channel.Call(kMethod,
                           {.dataset = kDataset, .attempt = draft.attempt, .writers = {"main"}}))
          .number,
      1);
}

}  // namespace
}  // namespace tidepool
