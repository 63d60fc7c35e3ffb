// A source with several endpoints, of which the first holds the control records.

#include "base/checksum.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/source_watermarks.h"
#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"
#include "source/source_identity.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kEndpointCount = 4;

class ControlEndpointTest : public ClusterTest {
 protected:
  struct Endpoint {
    SimProcess& process;
    std::unique_ptr<SourceServer> server;
    std::unique_ptr<SourceStore> store;  // Of this endpoint alone.
  };

  ControlEndpointTest() {
    StopMetas();
    etcd.data = {};
    config.source = {};
    for (size_t index = 0; index < kEndpointCount; ++index)
      config.source.endpoints.push_back(AddEndpoint());
    source = OpenSourceStore(store_process, config.source).value();
    StartMetas();
    Publish("a");
    Require(second.CreatePin(kDataset, 1, "job"));
    for (const char* name : {"b", "c", "d"}) Publish(name);
    Delete(2);
  }

  Address AddEndpoint() {
    const std::string name = std::format("source-{}", endpoints.size());
    SimProcess& process = simulator.AddMachine(name).AddProcess();
    const SourceServerConfig server_config{.listen = name + ":7400", .directory = "/source"};
    endpoints.emplace_back(
        process, Require(SourceServer::Start(process, server_config)),
        OpenSourceStore(store_process, {.endpoints = {server_config.listen}}).value());
    return server_config.listen;
  }

  Address CopyEndpoint(size_t index) {
    const Address address = AddEndpoint();
    for (const std::string& key : Require(ListSourceKeys(*endpoints[index].store, "")))
      Require(endpoints.back().store->Put(key, {Require(endpoints[index].store->Get(key))}, {}));
    return address;
  }

  // Returns the cluster's endpoints, with a copy in place of the first.
  std::vector<Address> CopyFirstEndpoint() {
    std::vector<Address> source_addresses = config.source.endpoints;
    source_addresses[0] = CopyEndpoint(0);
    return source_addresses;
  }

  // Starts a metadata node with another etcd, and returns its client.
  MetaClient& StartOtherCluster(std::vector<Address> source_addresses) {
    SimProcess& process = simulator.AddMachine("other").AddProcess();
    MetaConfig other_config = config;
    other_config.listen = "other:7600";
    other_config.source.endpoints = std::move(source_addresses);
    other_service = Require(MetaService::Start(
        process, other_config, {.catalog = std::make_unique<MemoryCatalog>(process, other_etcd)}));
    return AddClient(client_machine, {.metadata = {other_config.listen}});
  }

  void StopMetas() {
    for (MetaNode& node : metas) node.service.reset();
  }

  void StartMetas() {
    StartMeta(0);
    StartMeta(1);
    simulator.RunFor(1s);
  }

  std::vector<std::string> ListRecordKeys(size_t endpoint_index) {
    auto keys = Require(ListSourceKeys(*endpoints[endpoint_index].store, "control/"));
    std::erase_if(keys, [](const std::string& key) { return key.starts_with(kEndpointsPrefix); });
    return keys;
  }

  // Stops the metadata nodes, and stores the records as a source without "control/layout" has them.
  void SpreadRecordsByHash() {
    StopMetas();
    SourceStore& control = *endpoints[0].store;
    Require(control.Delete("control/layout"));
    for (const std::string& key : ListRecordKeys(0)) {
      const Buffer content = Require(control.Get(key));
      Require(control.Delete(key));
      const size_t index = ComputeHash64(AsBytes(key)) % kEndpointCount;
      Require(endpoints[index].store->Put(key, {content}, {}));
    }
  }

  // Leaves the endpoints as e71df29 does.
  void RemoveEndpointPinSessionTables() {
    for (size_t index = 1; index < kEndpointCount; ++index) {
      for (const std::string& key :
           Require(ListSourceKeys(*source, GetEndpointKey(index, "roster/"))))
        Require(source->Delete(key));
    }
  }

  void ExpectWholeCatalog() {
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 3, 4));
    EXPECT_EQ(Require(second.Open({.dataset = kDataset, .named_pin = "job"})).version.number, 1);
    EXPECT_TRUE(IsReadable(4));
  }

  SimProcess& store_process = source_machine.AddProcess();
  std::vector<Endpoint> endpoints;
  MemoryCatalogServer other_etcd;
  std::unique_ptr<MetaService> other_service;
};

TEST_F(ControlEndpointTest, OpensNeedNoOtherEndpoint) {
  for (size_t index = 1; index < kEndpointCount; ++index) {
    EXPECT_THAT(ListRecordKeys(index), testing::IsEmpty());
    endpoints[index].process.SetPaused(true);
  }
  etcd.Restart(etcd.data);
  Host& host = AddHost("host");
  EXPECT_THAT(Run(AddReader(host, 100).Open({kDataset})), IsOk());
  EXPECT_THAT(Run(client.Open({kDataset})), IsOk());

  simulator.RunFor(2 * config.source.retry_timeout);
  EXPECT_THAT(Require(client.GetClusterStatus()).problems,
              ElementsAre(HasSubstr("the source is unavailable")));
}

TEST_F(ControlEndpointTest, OpenThroughANodeNeedsNoSourceAfterAnotherSessionIsInactive) {
  Host& host = AddHost("host");
  MetaClient& reader = AddReader(host, 100);
  simulator.RunFor(3s);
  Require(client.Open({kDataset}));
  while (!etcd.data.entries.contains(kDirectFenceKey)) simulator.RunFor(1ms);
  for (Endpoint& endpoint : endpoints) endpoint.process.SetPaused(true);
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(Run(WithTimeout(simulator.clock(), 100ms, reader.Open({kDataset}))), IsOk());
    simulator.RunFor(10s);
  }
}

TEST_F(ControlEndpointTest, MigratesSpreadRecordsBeforeServing) {
  SpreadRecordsByHash();
  StartMetas();
  ExpectWholeCatalog();

  for (size_t index = 1; index < kEndpointCount; ++index) {
    for (const std::string& key : ListRecordKeys(index))
      Require(endpoints[index].store->Delete(key));
  }
  etcd.Restart({});
  Require(second.Recover());
  ExpectWholeCatalog();
  EXPECT_EQ(Publish("e"), GetFirstVersion());
}

TEST_F(ControlEndpointTest, RecoversFromSpreadRecords) {
  SpreadRecordsByHash();
  etcd.Restart({});
  StartMetas();
  EXPECT_TRUE(Require(second.GetClusterStatus()).needs_recovery);
  Require(second.Recover());
  ExpectWholeCatalog();
}

TEST_F(ControlEndpointTest, DoesNotMigrateWhileADiskIsMissing) {
  for (size_t index = 0; index < 2 * kEndpointCount; ++index) {
    SCOPED_TRACE(index);
    SpreadRecordsByHash();
    const CatalogData catalog = etcd.data;
    if (index >= kEndpointCount) etcd.Restart({});
    SimInode::Entries& disk = endpoints[index % kEndpointCount]
                                  .process.machine()
                                  .file_system()
                                  .Find("/source")
                                  .value()
                                  ->entries.at("tidepool")
                                  ->entries;
    const SimInode::Entries content = std::exchange(disk, {});
    StartMetas();
    const auto versions = Run(second.ListVersions(kDataset));
    ASSERT_THAT(versions, FailsWith(ErrorCode::kUnavailable));
    EXPECT_THAT(versions.error().message, HasSubstr("empty or not mounted"));

    disk = content;
    etcd.Restart(catalog);
    simulator.RunFor(1s);
    ExpectWholeCatalog();
  }
}

TEST_F(ControlEndpointTest, NewClusterRefusesAnEndpointOfAnotherCluster) {
  const auto status = Run(StartOtherCluster({config.source.endpoints[1]}).GetClusterStatus());
  ASSERT_THAT(status, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(status.error().message, HasSubstr("needs an empty source"));
  EXPECT_THAT(other_etcd.data.entries, testing::IsEmpty());
}

TEST_F(ControlEndpointTest, RecoveryRefusesAnyEndpointOfARunningCluster) {
  const auto report = Run(StartOtherCluster(CopyFirstEndpoint()).Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("a running cluster"));
  EXPECT_EQ(Publish("e"), 5);
}

TEST_F(ControlEndpointTest, RecoveryRefusesAnEndpointOfAStoppedCluster) {
  simulator.RunFor(2s);
  StopMetas();
  config.etcd.endpoints = {"other:2379"};
  const auto report = Run(StartOtherCluster(CopyFirstEndpoint()).Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("another first endpoint"));
  config.etcd.endpoints = {kEtcdEndpoint};
  StartMetas();
  EXPECT_EQ(Publish("e"), 5);
}

TEST_F(ControlEndpointTest, CatalogAndFirstEndpointCanMoveTogether) {
  simulator.RunFor(2s);
  StopMetas();
  other_etcd.Restart(etcd.data);
  config.etcd.endpoints = {"other:2379"};
  MetaClient& moved = StartOtherCluster(CopyFirstEndpoint());
  EXPECT_THAT(Run(moved.DeleteVersion(kDataset, 3)), FailsWith(ErrorCode::kUnavailable));
  // The other endpoints cannot tell this from a staging copy.
  EXPECT_THAT(Run(moved.Recover()), FailsWith(ErrorCode::kConflict));
  Require(moved.Recover(/*accepts_loss=*/true));
  EXPECT_THAT(Run(moved.DeleteVersion(kDataset, 3)), IsOk());
}

TEST_F(ControlEndpointTest, CopiedCatalogDoesNotUseAnEndpointWithLaterChanges) {
  const std::vector<Address> source_addresses = CopyFirstEndpoint();
  other_etcd.Restart(etcd.data);
  Publish("e");
  StopMetas();
  config.etcd.endpoints = {"other:2379"};
  EXPECT_THAT(Run(StartOtherCluster(source_addresses).CollectGarbage(false)),
              FailsWith(ErrorCode::kUnavailable));
}

TEST_F(ControlEndpointTest, RecoveryRefusesAnEndpointThatIsNewerThanTheFirst) {
  const std::vector<Address> source_addresses = CopyFirstEndpoint();
  Publish("e");
  StopMetas();
  RemoveEndpointPinSessionTables();
  const auto report = Run(StartOtherCluster(source_addresses).Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("has changes that the first endpoint"));
}

TEST_F(ControlEndpointTest, CopyThatOverlapsChangesWithoutBlobsIsRecoveredWithAcceptedLoss) {
  simulator.RunFor(2s);
  std::vector<Address> source_addresses = CopyFirstEndpoint();
  for (const char* name : {"x", "y", "z"}) Require(second.CreatePin(kDataset, 3, name));
  Require(second.SetRetention(kDataset, 5));
  Delete(4);
  for (size_t index = 1; index < kEndpointCount; ++index)
    source_addresses[index] = CopyEndpoint(index);
  MetaClient& client = StartOtherCluster(source_addresses);
  // The watermarks of these changes may also confirm a concurrent commit of another metadata node.
  EXPECT_THAT(Run(client.Recover()), FailsWith(ErrorCode::kConflict));
  EXPECT_EQ(Require(client.Recover(/*accepts_loss=*/true)).version_count, 3);
}

TEST_F(ControlEndpointTest, RecoveryRefusesAFirstEndpointThatLacksACollection) {
  const std::vector<Address> source_addresses = CopyFirstEndpoint();
  Delete(4);
  Collect();
  StopMetas();
  RemoveEndpointPinSessionTables();
  EXPECT_THAT(Run(StartOtherCluster(source_addresses).Recover()), FailsWith(ErrorCode::kConflict));
}

TEST_F(ControlEndpointTest, CollectionWithoutSpaceForItsWatermarkReturnsItsReport) {
  for (const char* name : {"e", "f", "g", "h"}) Delete(Publish(name));
  simulator.RunFor(2s);
  // The records of the five collected versions fit, but no watermark does.
  metas[1].breakpoint.max_object_count = Require(ListSourceKeys(*source, "")).size() + 5;
  EXPECT_EQ(Collect().version_count, 5);
}

TEST_F(ControlEndpointTest, LaterPinsDoNotHideACommitThatTheFirstEndpointLacks) {
  const std::vector<Address> source_addresses = CopyFirstEndpoint();
  Publish("e");
  for (const char* name : {"x", "y", "z"}) Require(first.CreatePin(kDataset, 3, name));
  StopMetas();
  RemoveEndpointPinSessionTables();
  EXPECT_THAT(Run(StartOtherCluster(source_addresses).Recover()), FailsWith(ErrorCode::kConflict));
}

TEST_F(ControlEndpointTest, CopyDoesNotCollectAfterAnEarlierReleaseHasWatermarkedItsEndpoint) {
  StopMetas();
  RemoveEndpointPinSessionTables();
  const std::string epoch_id = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}).id;
  MetaClient& other = StartOtherCluster(CopyFirstEndpoint());
  Require(other.Recover());
  Require(other.Recover());

  for (int count = 0; count < 2; ++count) {
    Adopt(other);
    EXPECT_THAT(Run(other.CollectGarbage(false)), IsOk());
    const uint64_t sequence = Require(FindLastWatermarkSequence(*source, 1, epoch_id)) + 2;
    const std::string watermark = std::format("{}/{}-0", epoch_id, FormatSequenceNumber(sequence));
    Require(source->Put(GetEndpointKey(1, watermark), {}, {}));
    EXPECT_THAT(Run(other.Recover()), FailsWith(ErrorCode::kConflict));
    const auto report = Run(other.CollectGarbage(false));
    ASSERT_THAT(report, FailsWith(ErrorCode::kUnavailable));
    EXPECT_THAT(report.error().message, HasSubstr("another cluster has written"));
    Require(other.Recover(/*accepts_loss=*/true));
  }
}

TEST_F(ControlEndpointTest, CopyFreesNoBlobOfAnIdleClusterOfAnEarlierRelease) {
  StopMetas();
  RemoveEndpointPinSessionTables();
  const size_t blob_count = ListBlobs().size();
  MetaClient& other = StartOtherCluster(CopyFirstEndpoint());
  Require(other.Recover());
  for (const uint64_t version : {3, 4}) Require(other.DeleteVersion(kDataset, version));
  EXPECT_EQ(Require(other.CollectGarbage(false)).unadopted_version_count, 3);
  EXPECT_EQ(ListBlobs().size(), blob_count);
}

TEST_F(ControlEndpointTest, RecoveryReplacesTheCorruptPinSessionTableOfAnyEndpoint) {
  StopMetas();
  const std::string path = Require(ListSourceKeys(*source, GetEndpointKey(1, "roster/"))).back();
  Require(source->Put(path, {Buffer::FromString("damaged")}, {}));
  StartMetas();
  Require(second.Recover());
  EXPECT_EQ(Publish("e"), GetFirstVersion());
}

class LostEndpointTest : public ControlEndpointTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(EarlierRecoveryCount, LostEndpointTest, testing::Values(0, 2));

TEST_P(LostEndpointTest, BackupOfALostEndpointCanBeRestoredAfterTheRecovery) {
  for (int count = 0; count < GetParam(); ++count) Require(second.Recover());
  StopMetas();
  SourceStore& store = *endpoints[1].store;
  std::map<std::string, Buffer> backup;
  for (const std::string& key : Require(ListSourceKeys(store, ""))) {
    backup[key] = Require(store.Get(key));
    if (!key.ends_with("/identity")) Require(store.Delete(key));
  }
  StartMetas();
  Require(second.Recover());
  simulator.RunFor(2s);
  for (const auto& [key, content] : backup)
    std::ignore = Run(store.Put(key, {content}, {.if_absent = true}));
  Collect();
  ExpectWholeCatalog();
  EXPECT_EQ(Publish("e"), GetFirstVersion());
}

TEST_F(ControlEndpointTest, RecoveryRefusesTheSlowSourceOfARunningCluster) {
  SourceServerConfig server_config{.listen = config.source.endpoints[0], .directory = "/source"};
  server_config.limits.latency_median = 700ms;
  endpoints[0].server.reset();
  endpoints[0].server = Require(SourceServer::Start(endpoints[0].process, server_config));
  // Only the slow endpoint carries a refusal.
  for (MetaNode& node : metas) node.breakpoint.held_key_part = kEndpointsPrefix;
  const auto report = Run(StartOtherCluster(config.source.endpoints).Recover());
  ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(report.error().message, HasSubstr("source endpoint 0"));
}

TEST_F(ControlEndpointTest, ClusterDefendsItsOtherEndpointsWhileTheFirstIsDown) {
  MetaClient& other = StartOtherCluster(CopyFirstEndpoint());
  endpoints[0].process.SetPaused(true);
  EXPECT_THAT(Run(other.Recover()), FailsWith(ErrorCode::kConflict));
}

TEST_F(ControlEndpointTest, ClusterDoesNotCollectOnAnEndpointThatWasTakenOver) {
  StopMetas();
  MetaClient& other = StartOtherCluster(CopyFirstEndpoint());
  Require(other.Recover(/*accepts_loss=*/true));
  StartMetas();
  const std::vector<std::string> blobs = ListBlobs();
  EXPECT_THAT(Require(second.GetClusterStatus()).problems, ElementsAre(HasSubstr("taken over")));
  EXPECT_THAT(Run(second.CollectGarbage(false)), FailsWith(ErrorCode::kUnavailable));
  EXPECT_EQ(ListBlobs(), blobs);

  other_service.reset();
  Require(second.Recover(/*accepts_loss=*/true));
  EXPECT_EQ(Publish("e"), GetFirstVersion());
}

TEST_F(ControlEndpointTest, MigrationExcludesNodesThatReadOnlyTheFirstClusterFormat) {
  SpreadRecordsByHash();
  std::string& record = etcd.data.entries.at(kClusterKey).value;
  record.replace(record.find(R"("format":)"), 10, R"("format":1)");
  StartMetas();
  ExpectWholeCatalog();
  EXPECT_THAT(etcd.data.entries.at(kClusterKey).value, HasSubstr(R"("format":3)"));
}

TEST_F(ControlEndpointTest, EndedEpochDoesNotClaimAnEndpoint) {
  StopMetas();
  EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  MemoryCatalog catalog(store_process, etcd);
  EpochServices services(store_process, config, catalog, *source, epoch);
  const std::string prefix = GetEndpointKey(1, "roster/");
  for (const std::string& key : Require(ListSourceKeys(*source, prefix)))
    Require(source->Delete(key));
  ++epoch.number;
  Require(WriteSourceRecord(*source, GetEpochPath(epoch.number), epoch));

  EXPECT_THAT(Run(services.context.watermarks.PollEndpointPinSessionTable(1, config.etcd)),
              FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Require(ListSourceKeys(*source, prefix)), testing::IsEmpty());
}

TEST_F(ControlEndpointTest, RetriedUploadWaitsForTheRightDisk) {
  const std::string key = "datasets/tokens/blob";
  const size_t index = GetEndpointIndex(key, kEndpointCount);
  Endpoint& endpoint = endpoints[index];
  endpoint.server.reset();
  const auto upload = Start(source->Put(key, {Buffer::FromString("content")}, {}));
  for (const char* directory : {"/other", "/source"}) {
    simulator.RunFor(5s);
    endpoint.server.reset();
    endpoint.server = Require(SourceServer::Start(
        endpoint.process, {.listen = config.source.endpoints[index], .directory = directory}));
  }
  EXPECT_THAT(Await(upload), IsOk());
  EXPECT_THAT(Run(source->Stat({.key = key})), IsOk());
}

TEST_F(ControlEndpointTest, ClusterAcknowledgesNoChangeOnAnEndpointThatWasTakenOver) {
  const DraftInfo draft = PrepareDraft("e");
  for (MetaNode& node : metas) node.process.SetPaused(true);
  Require(StartOtherCluster(CopyFirstEndpoint()).Recover(/*accepts_loss=*/true));
  for (MetaNode& node : metas) node.process.SetPaused(false);
  EXPECT_THAT(Run(second.SetRetention(kDataset, 5)), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(second.Commit(kDataset, draft.attempt, {"main"})),
              FailsWith(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tidepool
