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

TEST_P(HerdTest, HostsOfASliceFormTreesOfTheirOwn) {
  StartCluster(128 * kMiB, {.host_count = 24, .link_rates = {25 * kMiB}, .memory_size = 64 * kMiB});
  ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = 2, .start_spread = 100ms}));
  // Without trees, 10 of the 12 readers of each chunk are redirected.
  EXPECT_LT(cluster_->SumCounter(&ReadStats::redirected_requests), 4 * chunks_.size());
  EXPECT_LT(cluster_->SumCounter(&ReadStats::peer_received_bytes), 24 * 64 * kMiB * 11 / 10);
  EXPECT_EQ(cluster_->GetSourceBytes(), 128 * kMiB);
}

TEST_P(HerdTest, HostsLeaveACohortWhenTheirReadsDiverge) {
  constexpr size_t kHostCount = 8;
  StartCluster(16 * kMiB, {.host_count = kHostCount, .memory_size = 16 * kMiB});
  // Half of the hosts read the same 16 chunks, and then 32 chunks each of the same version.
  std::vector<ChunkPtr> own_chunks = cluster_->AddDataset(128 * kMiB);
  for (ChunkPtr& chunk : own_chunks) {
    Chunk copy = *chunk;
    copy.dataset_id = chunks_[0]->dataset_id;
    chunk = MakeChunk(std::move(copy)).value();
  }
  ExpectSuccess(ForEachConcurrently(
      4, 4, [&](size_t index) { return ReadAllChunks(cluster_->hosts()[index], 16); }));
  cluster_->simulator().RunFor(500ms);
  const uint64_t earlier_bytes = cluster_->GetPeerTraffic().byte_count;
  ExpectSuccess(ForEachConcurrently(own_chunks.size(), 4, [&](size_t index) {
    return cluster_->Read(cluster_->hosts()[index / 2 % 4], own_chunks[index]);
  }));
  EXPECT_LT(cluster_->GetPeerTraffic().byte_count - earlier_bytes, 140 * kMiB);
}

TEST_P(HerdTest, NoHostIsContactedByMostOfAHerd) {
  StartCluster(kMiB, {.host_count = 256,
                      .memory_size = 4 * kMiB,
                      .network = {.path_setup_cost = 2ms, .path_setup_delay = 5ms}});
  ExpectSuccess(RunRestore(*cluster_, chunks_,
                           {.checksum_tables = cluster_->AddMetadataPages(*chunks_[0], 1)}));
  const PeerTraffic traffic = cluster_->GetPeerTraffic();
  EXPECT_LE(traffic.fan_ins.back(), 48);
  EXPECT_LE(traffic.fan_outs.back(), 8);
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB + kBlockSize);
}

TEST_P(HerdTest, RestoresWithAPausedDirectoryAndCoordinator) {
  StartCluster(24 * kMiB, {.host_count = 40, .memory_size = 64 * kMiB});
  cluster_->hosts().front().node->process.SetPaused(true);
  EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_)), 2500ms);
  EXPECT_LE(cluster_->GetSourceBytes(), 26 * kMiB);
}

TEST_P(HerdTest, RackLabelsKeepRedirectsInsideRacks) {
  const auto count_cross_rack_bytes = [&](bool has_rack_labels) {
    StartCluster(8 * kMiB, {.host_count = 32,
                            .engine = {.relay = RelayMode::kRedirect},
                            .rack_count = 4,
                            .has_rack_labels = has_rack_labels});
    ExpectSuccess(RunRestore(*cluster_, chunks_));
    return cluster_->GetPeerTraffic().cross_rack_byte_count;
  };
  EXPECT_LT(count_cross_rack_bytes(true), count_cross_rack_bytes(false) * 2 / 3);
}

TEST_P(HerdTest, ChildrenOfASlowRelayUseOtherHosts) {
  StartCluster(64 * kMiB, {.host_count = 13, .memory_size = 128 * kMiB});
  ClusterMachine& relay = cluster_->hosts()[5];  // It has two children.
  ScheduleFault(300ms, [&] {
    for (const size_t child_index : {4, 6}) {
      SimLink& link = cluster_->hosts()[child_index].machine.link();
      link.paths.at(relay.member.name).receive_limit.set_rate(8 * kMiB);
    }
  });
  // The rest of its half of the checkpoint would take 3 s.
  EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_, {.start_spread = 0ms})), 2s);
  EXPECT_EQ(cluster_->GetSourceBytes(), 64 * kMiB);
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
    StartCluster(25 * kMiB, {.host_count = kHostCount,
                             .link_rates = {kGiB},
                             .memory_size = 8 * kMiB,
                             .regional_count = 0,
                             .source_limits = {.latency_median = 10ms},
                             .engine = {.max_inflight_bytes = 2 * kMiB}});
    const ChunkPtr& last_chunk = chunks_.back();
    for (const ChunkPtr& chunk : std::span(chunks_).first(24)) {
      ExpectSuccess(ForEachConcurrently(kHostCount, kHostCount, [&](size_t index) {
        return cluster_->Read(cluster_->hosts()[index], chunk, 0, kChunkSize / 4);
      }));
    }

    const std::string& owner_name = cluster_->GetOwner(*last_chunk).member.name;
    std::set<std::string> isolated_names = {owner_name};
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
    // Each subtree below an isolated host needs one copy. Hosts with an odd index have two
    // children.
    const size_t owner_child_count = 2 * ((owner_name.back() - '0') % 2);
    EXPECT_LE(cluster_->GetSourceBytes() - earlier_bytes,
              (isolated_count + 1 + owner_child_count) * kMiB);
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
