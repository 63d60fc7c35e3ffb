// A recovery must copy every acknowledged record, or refuse a source that lacks one.
#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/record_index.h"
#include "meta/records/number_range.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::HasSubstr;

class MissingRecordTest : public ClusterTest {
 protected:
  MissingRecordTest() {
    Publish("a");
    Publish("b");
  }

  EpochRecord ReadEpoch() { return Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{}); }

  void DeleteKeys(const std::string& prefix) {
    const std::vector<std::string> keys = Require(ListSourceKeys(*source, prefix));
    ASSERT_FALSE(keys.empty()) << prefix;
    for (const std::string& key : keys) Require(source->Delete(key));
  }

  void DeleteCommitRecord(uint64_t number) {
    const VersionRecord version{.number = number, .state = VersionState::kLive};
    DeleteKeys(GetRecordPath(kDataset, version).Format(ReadEpoch()));
  }

  // Leaves the source as e71df29 does, so that only the catalog shows a missing record.
  void DeleteIndex() {
    DeleteKeys("control/index/");
    DeleteKeys(GetIndexMarkerPath(ReadEpoch()));
  }

  // Makes the catalog newer than the source, as the restore of a backup does.
  void DeleteNewestWatermark() {
    const std::string prefix = GetEndpointKey(kControlEndpointIndex, ReadEpoch().id);
    Require(source->Delete(Require(ListSourceKeys(*source, prefix)).back()));
    source->SetIdentity({});
  }

  void ExpectRecoveryToBeRefused(const std::string& key_part) {
    const Result<RecoveryReport> report = Run(second.Recover());
    ASSERT_THAT(report, FailsWith(ErrorCode::kConflict));
    EXPECT_THAT(report.error().message, HasSubstr(key_part));
  }
};

TEST_F(MissingRecordTest, IndexShowsACommitAndKeepsItsNumber) {
  DeleteCommitRecord(2);
  for (MetaNode& node : metas) node.service.reset();
  etcd.Restart({});
  StartMeta(1);
  ExpectRecoveryToBeRefused("/versions/");
  Require(second.Recover(/*accepts_loss=*/true));
  EXPECT_GT(Publish("c"), 2 + kMinNumberGap);
}

TEST_F(MissingRecordTest, CurrentCatalogShowsANamedPin) {
  Require(second.CreatePin(kDataset, 1, "run"));
  DeleteIndex();
  DeleteKeys(std::format("{}{}/{}/", GetDatasetRecordsPrefix(ReadEpoch()), kDataset,
                         NamedPinRecord::kKind));
  ExpectRecoveryToBeRefused("/pins/");
}

TEST_F(MissingRecordTest, FailedReadOfTheCatalogDoesNotSkipTheComparison) {
  DeleteIndex();
  DeleteCommitRecord(2);
  etcd.request_loss_probability = 0.3;
  for (int count = 0; count < 50; ++count) ASSERT_FALSE(Run(second.Recover())) << count;
}

TEST_F(MissingRecordTest, NewerCatalogShowsACommitWhoseWatermarkTheSourceHas) {
  DeleteIndex();
  DeleteCommitRecord(1);
  DeleteNewestWatermark();
  ExpectRecoveryToBeRefused("/versions/");
}

TEST_F(MissingRecordTest, NewerCatalogShowsACommitOfAnEarlierEpoch) {
  Require(second.Recover());
  Publish("c");
  DeleteIndex();
  DeleteCommitRecord(1);
  DeleteNewestWatermark();
  ExpectRecoveryToBeRefused("/versions/");
}

TEST_F(MissingRecordTest, IndexShowsTheLatestEpoch) {
  Require(second.Recover());
  Publish("c");
  for (MetaNode& node : metas) node.service.reset();
  DeleteKeys(GetEpochPath(2));
  etcd.Restart({});
  StartMeta(1);
  ExpectRecoveryToBeRefused(GetEpochPath(2));
}

TEST(RecordCopyRaceTest, RecoveryKeepsTheChangesThatAreAcknowledgedDuringIt) {
  int acknowledged_count = 0;
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    const DraftInfo draft = cluster.PrepareDraft("b");
    MetaClient& writer = cluster.AddClient(
        cluster.client_machine, {.metadata = {cluster.addresses[1]}, .retry_timeout = 1s});
    bool is_acknowledged = false;
    const auto report = cluster.InterleaveAtStep(step, cluster.first.Recover(), [&] {
      is_acknowledged = cluster.Run(writer.Commit(kDataset, draft.attempt, {"main"})) &&
                        cluster.Run(writer.DeleteVersion(kDataset, 1));
    });
    if (!report) break;
    ASSERT_THAT(*report, IsOk());
    if (!is_acknowledged) continue;
    ++acknowledged_count;
    EXPECT_THAT(cluster.ListVersionNumbers(), testing::ElementsAre(2));
  }
  EXPECT_GT(acknowledged_count, 0);
}

}  // namespace
}  // namespace tidepool
