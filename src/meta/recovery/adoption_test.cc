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
