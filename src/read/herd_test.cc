#include <set>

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
  double RestoreCheckpoint(size_t slice_count = 1) {
    ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = slice_count, .concurrency = 12}));
    EXPECT_LE(cluster_->GetSourceBytes(), kCheckpointSize * 102 / 100);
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
  EXPECT_LT(RestoreCheckpoint(), 1.25);
}

// The owner and the first `isolated_count` of the 7 ancestors of host 0 cannot reach the source.
TEST_P(HerdTest, AncestorsCutOffFromTheSourceDoNotExtendTheFailoverBound) {
  constexpr size_t kHostCount = 128;
  for (const size_t isolated_count : {0, 7}) {
    SCOPED_TRACE(isolated_count);
    // With these windows, one chunk is a bulk transfer for nodes and clients.
    StartCluster(5 * kMiB, {.host_count = kHostCount,
                            .link_rates = {kGiB},
                            .memory_size = 8 * kMiB,
                            .regional_count = 0,
                            .engine = {.max_inflight_bytes = 2 * kMiB}});
    const ChunkPtr& last_chunk = chunks_.back();
    ExpectSuccess(RunRestore(*cluster_, std::span(chunks_).first(4),
                             {.concurrency = 1, .start_spread = 0ms}));

    std::set<std::string> isolated_names = {cluster_->GetOwner(*last_chunk).member.name};
    for (size_t depth = 0; depth < isolated_count; ++depth) {
      isolated_names.insert(cluster_->hosts()[(kHostCount >> depth) - 1].member.name);
    }
    for (const std::string& name : isolated_names) network().Block("source", name);
    const uint64_t earlier_bytes = cluster_->GetSourceBytes();
    const auto read_last_chunk = [&](size_t index) -> Task<Status> {
      ClusterMachine& host = cluster_->hosts()[index];
      if (isolated_names.contains(host.member.name)) co_return Status{};
      co_return co_await cluster_->Read(host, last_chunk);
    };
    EXPECT_LT(MeasureDuration(ForEachConcurrently(kHostCount, kHostCount, read_last_chunk)), 1s);
    // The subtree beside each isolated ancestor needs one copy.
    EXPECT_LE(cluster_->GetSourceBytes() - earlier_bytes, (isolated_count + 2) * kMiB);
  }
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
