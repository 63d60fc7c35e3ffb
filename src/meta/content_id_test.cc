#include "meta/meta_testing.h"

namespace tidepool {
namespace {

class ContentIdTest : public ClusterTest {
 protected:
  using SourceBackup = std::map<std::string, Buffer>;

  SourceBackup BackUpSource() {
    SourceBackup backup;
    for (const std::string& key : Require(ListSourceKeys(*source, "")))
      backup[key] = Require(source->Get(key));
    return backup;
  }

  // Also empties the catalog.
  void RestoreSource(const SourceBackup& backup) {
    for (MetaNode& node : metas) node.service.reset();
    source->SetIdentity({});  // The deletions would otherwise need the metadata nodes' stamp.
    for (const std::string& key : Require(ListSourceKeys(*source, "")))
      Require(source->Delete(key));
    for (const auto& [key, bytes] : backup) Require(source->Put(key, {bytes}, {}));
    etcd.Restart({});
    StartMeta(0);
    StartMeta(1);
  }
};

TEST_F(ContentIdTest, HostDoesNotRegisterItsPinOnOtherContent) {
  Host& host = AddHost("host");
  Publish("first");
  simulator.RunFor(1s);
  const SourceBackup backup = BackUpSource();
  Publish("lost");
  const ReadPlan plan = Require(AddReader(host, 100).Open({kDataset, 2}));
  host.StopNode();

  RestoreSource(backup);
  Require(client.Recover());
  Publish("new");
  // Only a version that precedes a recovery accepts pins that are registered again.
  Require(client.Recover());
  StartNode(host);
  simulator.RunFor(5s);
  EXPECT_NE(Require(client.ListVersions(kDataset)).back().content_id, plan.version.content_id);
  EXPECT_THAT(ListPins(), testing::IsEmpty());
}

TEST_F(ContentIdTest, NumberThatAPinHolderKnowsIsNotUsedAgain) {
  Host& host = AddHost("host");
  Publish("first");
  simulator.RunFor(1s);
  const SourceBackup backup = BackUpSource();
  Require(AddReader(host, 100).Open({kDataset, Publish("lost")}));
  RestoreSource(backup);
  Require(client.Recover());
  host.StopNode();
  etcd.Restart({});
  StartMeta(0);
  StartMeta(1);
  Require(client.Recover());
  EXPECT_EQ(Publish("new"), 3);
  EXPECT_THAT(ListVersionNumbers(), testing::ElementsAre(1, 3));
}

TEST_F(ContentIdTest, NumberThatTheReplacedCatalogKnowsIsNotUsedAgain) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  Publish("lost");
  const CatalogData catalog = etcd.data;
  RestoreSource(backup);
  etcd.Restart(catalog);
  Require(client.Recover());
  EXPECT_EQ(Publish("new"), 3);
}

TEST_F(ContentIdTest, SurvivesRecovery) {
  Publish("first");
  const std::string content_id = Require(client.Open({kDataset})).version.content_id;
  Require(client.Recover());
  EXPECT_EQ(Require(client.ListVersions(kDataset)).back().content_id, content_id);
}

TEST_F(ContentIdTest, CommitDuringARecoveryWaitsForThePinsOfRunningNodes) {
  Host& host = AddHost("host");
  Publish("first");
  simulator.RunFor(1s);
  const SourceBackup backup = BackUpSource();
  Require(AddReader(host, 100).Open({kDataset, Publish("lost")}));
  host.process.SetPaused(true);
  RestoreSource(backup);
  const auto recovery = Start(first.Recover());
  while (!Run(second.ListVersions(kDataset))) ASSERT_FALSE(recovery->has_value());
  const auto version = Start(second.Commit(kDataset, PrepareDraft("new").attempt, {"main"}));
  simulator.RunFor(500ms);
  host.process.SetPaused(false);
  EXPECT_EQ(Await(version).value().number, 3);
}

TEST_F(ContentIdTest, InterruptedRecoveryKeepsTheNumbersOfTheReplacedCatalog) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  Publish("lost");
  const CatalogData catalog = etcd.data;
  RestoreSource(backup);
  etcd.Restart(catalog);
  const auto recovery = Start(client.Recover());
  while (etcd.data.entries.contains(GetDatasetHeadKey(kDataset))) simulator.RunFor(100us);
  StartMeta(0);
  StartMeta(1);
  ASSERT_THAT(Await(recovery), IsOk());
  EXPECT_EQ(Publish("new"), 3);
}

TEST_F(ContentIdTest, RestartBeforeTheReservationKeepsTheNumbersOfTheReplacedCatalog) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  Publish("lost");
  const CatalogData catalog = etcd.data;
  RestoreSource(backup);
  etcd.Restart(catalog);
  const auto is_activating = [&] {
    const std::string& stored = etcd.data.entries.at(kClusterKey).value;
    return DecodeRecord<ClusterRecord>(stored).value().state == ClusterState::kActivating;
  };
  const auto recovery =
      Start(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Recover());
  while (!is_activating() && !recovery->has_value()) simulator.RunFor(10us);
  ASSERT_TRUE(is_activating());
  simulator.network().Block("laptop", "*");  // A retry would repeat the whole recovery.
  for (MetaNode& node : metas) node.service.reset();
  StartMeta(0);
  StartMeta(1);
  EXPECT_EQ(Publish("new"), 3);
}

}  // namespace
}  // namespace tidepool
