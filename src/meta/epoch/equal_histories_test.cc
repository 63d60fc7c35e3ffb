// Known issues in which two histories leave equal bytes, so that no rule serves both.
// EXPECT_NONFATAL_FAILURE marks the result that one of them would need.
#include <gtest/gtest-spi.h>

#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::HasSubstr;

class SnapshotCluster : public TestCluster {
 public:
  using Objects = std::map<std::string, std::string>;

  SnapshotCluster() { Publish("a"); }

  Objects ReadObjects(std::string prefix = {}) {
    Objects objects;
    for (const std::string& key : Require(ListSourceKeys(*source, std::move(prefix))))
      objects[key] = AsString(Require(source->Get(key)).span());
    return objects;
  }

  void WriteObject(const std::string& key, const std::string& content) {
    Require(source->Put(key, {Buffer::FromString(content)}, {}));
  }

  void StopMetas() {
    for (MetaNode& node : metas) node.service.reset();
    source->SetIdentity({});
  }

  void Restart(CatalogData catalog) {
    StopMetas();
    etcd.Restart(std::move(catalog));
    for (const size_t index : {0, 1}) StartMeta(index);
  }

  void RestoreSource(const Objects& backup) {
    StopMetas();
    for (const auto& [key, content] : ReadObjects()) Require(source->Delete(key));
    for (const auto& [key, content] : backup) WriteObject(key, content);
  }

  Status TryAdoption() {
    return Run(second.AdoptInheritedData(Require(second.GetClusterStatus()).epoch_id));
  }

  const EpochRecord first_epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  const std::string second_version_key =
      GetRecordPath(kDataset, VersionRecord{.number = 2, .state = VersionState::kLive})
          .Format(first_epoch);
};

class EqualHistoriesTest : public SnapshotCluster, public testing::Test {
 protected:
  using SnapshotCluster::Run;
};

TEST(LateRecordTest, RefusedCommitEqualsAnAcknowledgedOneOfAnUnfinishedRestore) {
  SnapshotCluster refused;
  refused.metas[0].breakpoint.held_key_part = refused.second_version_key;
  refused.metas[1].breakpoint.held_key_part = refused.second_version_key;
  const DraftInfo draft = refused.PrepareDraft("b");
  refused.ReadObjects();  // The backup below takes this time too.
  const auto commit = refused.Start(refused.first.Commit(kDataset, draft.attempt, {"main"}));
  refused.simulator.RunFor(200ms);
  refused.etcd.Restart({});
  refused.Require(refused.second.Recover());
  refused.metas[0].breakpoint.held_key_part.clear();
  refused.metas[0].breakpoint.Resume();
  ASSERT_FALSE(refused.Await(commit).has_value());

  SnapshotCluster restored;
  const DraftInfo equal_draft = restored.PrepareDraft("b");
  auto backup = restored.ReadObjects();
  restored.Require(restored.first.Commit(kDataset, equal_draft.attempt, {"main"}));
  const std::string record = restored.ReadObjects().at(restored.second_version_key);
  backup.merge(restored.ReadObjects(std::string(kDatasetsPrefix)));
  restored.RestoreSource(backup);
  restored.Restart({});
  restored.Require(restored.second.Recover());
  restored.WriteObject(restored.second_version_key, record);

  for (const std::string& prefix :
       {GetDatasetRecordsPrefix(refused.first_epoch), std::string(kDatasetsPrefix)})
    EXPECT_EQ(refused.ReadObjects(prefix), restored.ReadObjects(prefix));
  const Status refusal = refused.TryAdoption();
  ASSERT_THAT(refusal, FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(refusal.error().message, HasSubstr("you may delete it"));
  EXPECT_EQ(restored.TryAdoption().error().message, refusal.error().message);

  refused.Require(refused.source->Delete(refused.second_version_key));
  EXPECT_THAT(refused.TryAdoption(), IsOk());
  restored.Require(restored.second.Recover(/*accepts_loss=*/true));
  EXPECT_THAT(restored.TryAdoption(), IsOk());
  EXPECT_EQ(restored.ListPins().at(0).version, 2);
}

// The source equals one whose second draft was never committed.
TEST_F(EqualHistoriesTest, AdoptionBeforeTheLastRecordsArriveFreesTheirBlobs) {
  Objects backup = ReadObjects();
  Publish("b");
  backup.merge(ReadObjects(std::string(kDatasetsPrefix)));
  const std::vector<std::string> blobs = ListBlobs();
  RestoreSource(backup);
  Restart({});
  Require(second.Recover());
  CollectWithoutAdoption();
  EXPECT_EQ(ListBlobs(), blobs);

  Collect();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ListBlobs(), blobs), "blobs");
}

// The copy equals the original after a restart.
TEST_F(EqualHistoriesTest, CopyOfEtcdAtTheSameAddressesFreesTheVersionsOfItsOriginal) {
  const std::vector<std::string> blobs = ListBlobs();
  Restart(etcd.data);
  Delete(1);
  CollectWithoutAdoption();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ListBlobs(), blobs), "blobs");
}

// Both equal their state at the time of the backup.
TEST_F(EqualHistoriesTest, RestoreOfEtcdAndSourceReusesANumberUntilARecovery) {
  StopMetas();
  const Objects backup = ReadObjects();
  const CatalogData catalog = etcd.data;
  Restart(catalog);
  const uint64_t lost_number = Publish("lost");

  RestoreSource(backup);
  Restart(catalog);
  const uint64_t number = Publish("b");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(number, lost_number), "lost_number");

  RestoreSource(backup);
  Restart(catalog);
  Require(second.Recover());
  EXPECT_GT(Publish("b"), lost_number);
}

// The backup equals a source that was never recovered.
TEST_F(EqualHistoriesTest, RestoreThatLosesRecoveriesStartsBelowTheirRanges) {
  const Objects backup = ReadObjects();
  for (int count = 0; count < 12; ++count) Require(second.Recover());
  const uint64_t lost_number = Publish("lost");
  RestoreSource(backup);
  Restart({});
  Require(second.Recover());
  const uint64_t number = Publish("b");
  EXPECT_NE(number, lost_number);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(number, lost_number), "lost_number");
}

}  // namespace
}  // namespace tidepool
