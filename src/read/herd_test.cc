#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

constexpr uint64_t kCheckpointSize = 48 * kMiB;

class HerdTest : public ReadFixture {
 protected:
  void StartHerd(RelayMode mode) {
    StartCluster(kCheckpointSize, {.host_count = 13,
                                   .link_rates = {25 * kMiB},
                                   .memory_size = 24 * kMiB,
                                   .engine = {.relay = mode}});
  }

  // Returns the bytes that hosts received, divided by those that they read.
  double RestoreCheckpoint(size_t slice_count = 1, uint64_t max_source_percent = 102) {
    ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = slice_count, .concurrency = 12}));
    EXPECT_LE(cluster_->GetSourceBytes(), kCheckpointSize * max_source_percent / 100);
    uint64_t received_bytes = 0;
    for (ClusterMachine& host : cluster_->hosts()) {
      received_bytes += host.machine.link().received_bytes;
    }
    return static_cast<double>(received_bytes * slice_count) /
           static_cast<double>(kCheckpointSize * cluster_->hosts().size());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, HerdTest, testing::Values(1, 2));

TEST_P(HerdTest, EveryRelayModeDeliversOneCopyToEachHost) {
  for (const RelayMode mode : {RelayMode::kTree, RelayMode::kRadix, RelayMode::kRedirect}) {
    StartHerd(mode);
    EXPECT_LT(RestoreCheckpoint(), 1.15);
  }
}

TEST_P(HerdTest, OwnerOfAHotChunkServesFewHosts) {
  StartCluster(kMiB, {.host_count = 64, .memory_size = 4 * kMiB});
  ExpectSuccess(RunRestore(*cluster_, chunks_, {.start_spread = 10ms}));
  EXPECT_LT(GetOwner().node_stats.peer_sent_bytes.value(), 8 * kMiB);
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB);
}

TEST_P(HerdTest, HostsDoNotRelayOtherSlices) {
  StartHerd(RelayMode::kTree);
  EXPECT_LT(RestoreCheckpoint(3), 1.25);  // The owners' copies add up to 3 / 13.
}

TEST_P(HerdTest, RoutesAroundKilledAndPausedRelays) {
  StartHerd(RelayMode::kTree);
  ScheduleFault(800ms, [&] { cluster_->hosts()[7].node.reset(); });  // The root of one tree.
  faults_.Spawn(PauseNode(*cluster_, cluster_->hosts()[2], 900ms, 1h));
  // The chunks that the failed hosts owned may be read from the source again.
  EXPECT_LT(RestoreCheckpoint(1, 110), 1.25);
}

TEST_P(HerdTest, DifferentTreesDoNotDeadlock) {
  StartHerd(RelayMode::kTree);
  for (ClusterMachine& host : cluster_->hosts()) {
    auto view = std::make_shared<MemberList>();
    for (const ClusterMachine& other : cluster_->hosts()) {
      view->members.emplace_back(other.member).rack = GenerateId(cluster_->simulator().random());
    }
    view->members.push_back(cluster_->regional().member);
    host.node->engine.SetPlacement(std::make_shared<Placement>(view));
  }
  EXPECT_LT(RestoreCheckpoint(), 1.5);
}

}  // namespace
}  // namespace tidepool
