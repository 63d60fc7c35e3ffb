#include "meta/records/number_range.h"

#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class NumberRangeTest : public ClusterTest {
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
    source->SetIdentity({});  // The deletions would otherwise need the metadata nodes' watermark.
    for (const std::string& key : Require(ListSourceKeys(*source, "")))
      Require(source->Delete(key));
    for (const auto& [key, bytes] : backup) Require(source->Put(key, {bytes}, {}));
    etcd.Restart({});
    StartMeta(0);
    StartMeta(1);
  }

  // Publishes a version with `number`, which must exceed the dataset's last one.
  uint64_t PublishWithHighNumber(uint64_t number = 50 * kRandomNumberGap) {
    for (MetaNode& node : metas) node.service.reset();
    std::string& stored = etcd.data.entries.at(GetDatasetHeadKey(kDataset)).value;
    DatasetHead head = DecodeRecord<DatasetHead>(stored).value();
    head.last_version = number - 1;
    stored = EncodeRecord(head);
    StartMeta(0);
    StartMeta(1);
    return Publish("high");
  }
};

TEST_F(NumberRangeTest, RestoreWithoutAnyTraceReusesNoNumber) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  std::set<uint64_t> lost_numbers = {Publish("lost")};
  // Each repetition also loses the previous recovery.
  for (int repetition = 0; repetition < 5; ++repetition) {
    RestoreSource(backup);
    Require(client.Recover());
    const uint64_t number = Publish("new");
    EXPECT_GT(number, kMinNumberGap);
    EXPECT_EQ(Publish("next"), number + 1);
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, number, number + 1));
    for (const uint64_t lost_number : lost_numbers)
      EXPECT_THAT(Run(client.Open({kDataset, lost_number})), FailsWith(ErrorCode::kNotFound));
    lost_numbers.insert({number, number + 1});
  }
  EXPECT_THAT(Run(client.Open({kDataset, 2})).error().message, HasSubstr("a recovery has skipped"));
}

TEST_F(NumberRangeTest, LostDatasetReusesNoNumber) {
  const SourceBackup backup = BackUpSource();
  Publish("lost");
  RestoreSource(backup);
  Require(client.Recover());
  EXPECT_THAT(Run(client.ListVersions(kDataset)), FailsWith(ErrorCode::kNotFound));
  EXPECT_GE(Publish("new"), kMinNumberGap);
}

TEST_F(NumberRangeTest, HighestNumberIncludesTheSkippedOnes) {
  Publish("first");
  Require(client.Recover());
  const uint64_t highest_number = Require(client.GetHighestNumber(kDataset));
  EXPECT_EQ(Publish("new"), highest_number + 1);
  EXPECT_GE(highest_number, kMinNumberGap);
}

TEST_F(NumberRangeTest, RangeFollowsThatOfAnEpochWithoutCommits) {
  Publish("first");
  for (int repetition = 0; repetition < 5; ++repetition) {
    const uint64_t previous_number = GetFirstVersion();
    RestoreSource(BackUpSource());
    Require(client.Recover());
    EXPECT_GE(GetFirstVersion(), previous_number + kMinNumberGap);
  }
}

TEST_F(NumberRangeTest, RangeFollowsTheNumbersOfTheReplacedCatalog) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  const uint64_t lost_number = PublishWithHighNumber();
  const CatalogData catalog = etcd.data;
  RestoreSource(backup);
  etcd.Restart(catalog);
  Require(client.Recover());
  EXPECT_GE(Publish("new"), lost_number + kMinNumberGap);
}

TEST_F(NumberRangeTest, RangeFollowsTheIndexEntryOfALostRecord) {
  Publish("first");
  const VersionRecord lost{.number = PublishWithHighNumber(), .state = VersionState::kLive};
  SourceBackup backup = BackUpSource();
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  ASSERT_EQ(backup.erase(GetRecordPath(kDataset, lost).Format(epoch)), 1);
  RestoreSource(backup);
  Require(client.Recover(/*accepts_loss=*/true));
  EXPECT_GE(Publish("new"), lost.number + kMinNumberGap);
}

TEST_F(NumberRangeTest, InterruptedRecoveryKeepsTheNumbersOfTheReplacedCatalog) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  const uint64_t lost_number = PublishWithHighNumber();
  const CatalogData catalog = etcd.data;
  RestoreSource(backup);
  etcd.Restart(catalog);
  const auto recovery = Start(client.Recover());
  while (etcd.data.entries.contains(GetDatasetHeadKey(kDataset))) simulator.RunFor(100us);
  StartMeta(0);
  StartMeta(1);
  ASSERT_THAT(Await(recovery), IsOk());
  EXPECT_GT(Publish("new"), lost_number);
}

TEST_F(NumberRangeTest, RestartDuringTheActivationKeepsTheNumbersOfTheReplacedCatalog) {
  Publish("first");
  const SourceBackup backup = BackUpSource();
  const uint64_t lost_number = PublishWithHighNumber();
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
  EXPECT_GT(Publish("new"), lost_number);
}

TEST_F(NumberRangeTest, RetentionSequenceSkipsThatOfALostSetting) {
  Publish("first");
  Require(client.SetRetention(kDataset, 5));
  Require(client.Recover());
  for (const uint64_t retain_count : {6, 7}) Require(client.SetRetention(kDataset, retain_count));
  const std::string& head = etcd.data.entries.at(GetDatasetHeadKey(kDataset)).value;
  EXPECT_EQ(DecodeRecord<DatasetHead>(head).value().retention.sequence, GetFirstVersion() + 1);
  Require(client.Recover());
  EXPECT_THAT(Require(client.ListDatasets()), ElementsAre(Field(&DatasetInfo::retain_count, 7)));
}

TEST(NumberRangeRaceTest, RetentionRetriedAcrossARecoveryIsAppliedOnce) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("first");
    bool is_applied_first = false;
    const auto get_retain_count = [&] {
      return cluster.Require(cluster.second.ListDatasets()).at(0).retain_count;
    };
    const auto status =
        cluster.InterleaveAtStep(step, cluster.first.SetRetention(kDataset, 5), [&] {
          cluster.etcd.Restart({});
          cluster.Require(cluster.second.Recover());
          cluster.Publish("second");  // It completes a recovered setting.
          is_applied_first = get_retain_count() == 5;
          cluster.Require(cluster.second.SetRetention(kDataset, 6));
        });
    if (!status) break;
    EXPECT_THAT(*status, IsOk());
    EXPECT_EQ(get_retain_count(), is_applied_first ? 6 : 5);
  }
}

TEST_F(NumberRangeTest, ExhaustedRangeRefusesChangesAndStaysReadable) {
  Publish("first");
  ASSERT_EQ(PublishWithHighNumber(kMaxSequenceNumber), kMaxSequenceNumber);
  for (int repetition = 0; repetition < 3; ++repetition) {
    const auto version = Run(client.Commit(kDataset, PrepareDraft("new").attempt, {"main"}));
    ASSERT_THAT(version, FailsWith(ErrorCode::kOutOfRange));
    EXPECT_THAT(version.error().message, HasSubstr("copy them to a new cluster"));
    Require(client.Recover());
    EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, kMaxSequenceNumber));
    EXPECT_TRUE(IsReadable(kMaxSequenceNumber));
  }
  EXPECT_THAT(Run(client.SetRetention(kDataset, 1)), FailsWith(ErrorCode::kOutOfRange));
}

TEST_F(NumberRangeTest, HostDoesNotRegisterItsPinOnOtherContent) {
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

TEST_F(NumberRangeTest, ContentIdSurvivesARecovery) {
  Publish("first");
  const std::string content_id = Require(client.Open({kDataset})).version.content_id;
  Require(client.Recover());
  EXPECT_EQ(Require(client.ListVersions(kDataset)).back().content_id, content_id);
}

}  // namespace
}  // namespace tidepool
