#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

// Has a recovered catalog, and a second cluster of one metadata node on the same source.
class ReplacedCluster : public TestCluster {
 public:
  ReplacedCluster() {
    Publish("a");
    Require(second.Recover());
    simulator.RunFor(10s);
    metas[1].service.reset();  // It would refuse the takeover.
    MetaConfig other_config = config;
    other_config.listen = "other:7600";
    other_service_ = Require(
        MetaService::Start(other_process_, other_config,
                           {std::make_unique<MemoryCatalog>(other_process_, other_etcd_),
                            OpenSourceStore(source_machine.AddProcess(), config.source).value()}));
  }

  void TakeOverAndCreatePin() {
    MetaClient& other_client = AddClient(client_machine, {.metadata = {"other:7600"}});
    Require(other_client.Recover());
    Require(other_client.CreatePin(kDataset, 1, "run"));
  }

 private:
  SimProcess& other_process_ = simulator.AddMachine("other").AddProcess();
  MemoryCatalogServer other_etcd_{.restart_counts = {100, 100, 100}};
  std::unique_ptr<MetaService> other_service_;
};

TEST(AdoptionTest, FailedReadIsNoEvidenceOfDamage) {
  TestCluster cluster;
  MetaClient& client = cluster.second;
  cluster.Publish("a");
  for (auto& node : cluster.metas) node.breakpoint.fails_reads = true;
  cluster.Require(client.Recover(/*accepts_loss=*/true));
  const std::string epoch_id = cluster.Require(client.GetClusterStatus()).epoch_id;
  EXPECT_THAT(cluster.Run(client.Open({kDataset, 1})), FailsWith(ErrorCode::kIoError));
  EXPECT_THAT(cluster.Run(client.AdoptInheritedData(epoch_id)), FailsWith(ErrorCode::kIoError));
  for (auto& node : cluster.metas) node.breakpoint.fails_reads = false;
  cluster.Adopt(client);
}

// Its job replaces every version of kDataset several times during the reads of an adoption.
class AdoptionWithRunningJobTest : public ClusterTest {
 protected:
  static constexpr size_t kPackCount = 600;  // Each read is two steps.
  static constexpr size_t kStepsPerVersion = 400;
  static constexpr size_t kMaxReplacementCount = 10;

  // Publishes a small version, and then one with kPackCount packs and many manifest pages.
  void PublishTwoVersions(const std::string& dataset) {
    for (const size_t pack_count : {size_t{1}, kPackCount}) {
      const DraftInfo draft = Require(second.BeginDraft({.dataset = dataset}));
      std::vector<std::string> writers;
      for (size_t index = 0; index < pack_count; ++index) {
        const std::string& writer = writers.emplace_back(std::to_string(index));
        Require(second.FinishWriter(dataset, draft.attempt, writer,
                                    WriteFragment(draft, writer + std::string(900, 'x'), 1)));
      }
      Require(second.Commit(dataset, draft.attempt, writers));
    }
  }

  void ReplaceVersions(bool uses_base) {
    const std::vector<uint64_t> numbers = ListVersionNumbers();
    Publish(std::format("after-{}", numbers.back()),
            uses_base ? std::optional(numbers.back()) : std::nullopt);
    for (const uint64_t number : numbers) Delete(number);
    CollectWithoutAdoption();
  }

  void ExpectAdoptionToFinish(bool uses_base) {
    Require(second.Recover());
    ReplaceVersions(uses_base);
    simulator.RunFor(10s);
    const std::string epoch_id = Require(first.GetClusterStatus()).epoch_id;
    Breakpoint& breakpoint = metas[0].breakpoint;
    const auto result = Start(first.AdoptInheritedData(epoch_id));
    size_t replacement_count = 0;
    for (; replacement_count < kMaxReplacementCount; ++replacement_count) {
      breakpoint.Arm(kStepsPerVersion);
      while (!breakpoint.is_hit() && !result->has_value()) simulator.RunFor(1ms);
      if (result->has_value()) break;
      ReplaceVersions(uses_base);
      breakpoint.Resume();
    }
    EXPECT_THAT(Await(result), IsOk());
    EXPECT_GE(replacement_count, 2);
    EXPECT_LT(replacement_count, kMaxReplacementCount);
  }
};

TEST_F(AdoptionWithRunningJobTest, FinishesAfterTheLongAuditOfAnotherDataset) {
  PublishTwoVersions("archive");
  Publish("a");
  ExpectAdoptionToFinish(/*uses_base=*/false);
}

TEST_F(AdoptionWithRunningJobTest, FinishesTheLongAuditOfTheInheritedBase) {
  PublishTwoVersions(kDataset);
  ExpectAdoptionToFinish(/*uses_base=*/true);
}

// See journal/bugs/adoption-overlaps-takeover.md.
TEST(AdoptionTest, RefusalNamesATakeoverAtAnyStep) {
  size_t refusal_count = 0;
  for (size_t step_count = 0;; ++step_count) {
    ReplacedCluster cluster;
    const std::string epoch_id = cluster.Require(cluster.first.GetClusterStatus()).epoch_id;
    const std::optional<Status> status =
        cluster.InterleaveAtStep(step_count, cluster.first.AdoptInheritedData(epoch_id),
                                 [&] { cluster.TakeOverAndCreatePin(); });
    if (!status) break;
    if (*status) continue;  // The checks have preceded the takeover.
    ++refusal_count;
    EXPECT_THAT(status->error().message, testing::HasSubstr("the catalog is older than the source"))
        << "step_count " << step_count;
  }
  EXPECT_GT(refusal_count, 10);
}

}  // namespace
}  // namespace tidepool
