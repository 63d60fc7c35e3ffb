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
  double RestoreCheckpoint(bool declares_groups, size_t slice_count = 1) {
    ExpectSuccess(RunRestore(
        *cluster_, chunks_,
        {.slice_count = slice_count, .concurrency = 12, .declares_groups = declares_groups}));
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
  for (const RelayMode mode : {RelayMode::kTree, RelayMode::kRedirect}) {
    for (const bool declares_groups : {false, true}) {
      SCOPED_TRACE(declares_groups);
      StartHerd(mode);
      EXPECT_LT(RestoreCheckpoint(declares_groups), 1.15);
    }
  }
}

TEST_P(HerdTest, OwnerOfAHotChunkServesFewHosts) {
  StartCluster(kMiB, {.host_count = 64, .memory_size = 4 * kMiB});
  ExpectSuccess(RunRestore(*cluster_, chunks_, {.start_spread = 10ms}));
  EXPECT_LT(GetOwner().node_stats.peer_sent_bytes.value(), 8 * kMiB);
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB);
}

TEST_P(HerdTest, RootsReadWholeStripesFromTheSource) {
  StartCluster(192 * kMiB, {.memory_size = 128 * kMiB,
                            .reported_capacity = kGiB,
                            .regional_count = 0,
                            .shares_host_memory = true});
  constexpr size_t kRunLength = kMaxStripeSize / kChunkSize;
  const size_t stripe_count = chunks_.size() / kRunLength;
  ExpectSuccess(ForEachConcurrently(8, 8, [&](size_t host_index) {
    DeclareReaderGroup(*cluster_, *chunks_.front(), host_index);
    return ForEachConcurrently(stripe_count, 4, [this, host_index](size_t stripe) {
      return ForEachConcurrently(kRunLength, kRunLength, [this, host_index, stripe](size_t index) {
        return cluster_->Read(cluster_->hosts()[host_index],
                              chunks_[(stripe * kRunLength) + index]);
      });
    });
  }));
  EXPECT_EQ(cluster_->GetSourceBytes(), 192 * kMiB);
  EXPECT_LE(cluster_->source_limiter().counters().read_request_count.value(), 2 * stripe_count);
}

TEST_P(HerdTest, HostsDoNotRelayOtherSlices) {
  for (const bool declares_groups : {false, true}) {
    SCOPED_TRACE(declares_groups);
    StartHerd(RelayMode::kTree);
    EXPECT_LT(RestoreCheckpoint(declares_groups, 3), 1.25);  // The owners' copies add up to 3 / 13.
  }
}

TEST_P(HerdTest, HostsOfASliceFormTreesOfTheirOwn) {
  StartCluster(128 * kMiB, {.host_count = 24, .link_rates = {25 * kMiB}, .memory_size = 64 * kMiB});
  ExpectSuccess(RunRestore(*cluster_, chunks_,
                           {.slice_count = 2, .start_spread = 100ms, .declares_groups = true}));
  // Without trees, 10 of the 12 readers of each chunk are redirected.
  EXPECT_LT(cluster_->SumCounter(&ReadStats::redirected_requests), 4 * chunks_.size());
  EXPECT_LT(cluster_->SumCounter(&ReadStats::peer_received_bytes), 24 * 64 * kMiB * 11 / 10);
  EXPECT_EQ(cluster_->GetSourceBytes(), 128 * kMiB);
}

TEST_P(HerdTest, DeclaredGroupsUseTreesFromTheFirstChunk) {
  for (const size_t slice_count : {1, 3}) {
    SCOPED_TRACE(slice_count);
    StartCluster(12 * kMiB, {.host_count = 48});
    ExpectSuccess(
        RunRestore(*cluster_, chunks_, {.slice_count = slice_count, .declares_groups = true}));
    EXPECT_LE(cluster_->SumCounter(&ReadStats::redirected_requests), chunks_.size());
    EXPECT_LT(cluster_->SumCounter(&ReadStats::peer_received_bytes),
              48 * 12 * kMiB / slice_count * 11 / 10);
    EXPECT_EQ(cluster_->GetSourceBytes(), 12 * kMiB);
  }
}

TEST_P(HerdTest, DeclaredGroupOutlastsAPauseOfItsReads) {
  StartCluster(8 * kMiB, {.host_count = 16});
  for (size_t index = 0; index < cluster_->hosts().size(); ++index) {
    DeclareReaderGroup(*cluster_, *chunks_.front(), index);
  }
  cluster_->simulator().RunFor(5s);
  ExpectSuccess(RunRestore(*cluster_, chunks_));
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::redirected_requests), 0);
}

TEST_P(HerdTest, DeclaredGroupRoutesAroundKilledAndPausedRelays) {
  StartHerd(RelayMode::kTree);
  cluster_->hosts()[7].node.reset();  // The root of one tree.
  faults_.Spawn(PauseNode(*cluster_, cluster_->hosts()[2], 900ms, 1h));
  EXPECT_LT(
      ExpectSuccess(RunRestore(*cluster_, chunks_, {.concurrency = 12, .declares_groups = true})),
      5s);
  EXPECT_LE(cluster_->GetSourceBytes(), kCheckpointSize * 11 / 10);
}

TEST_P(HerdTest, WrongDeclarationsOnlyCostTime) {
  StartHerd(RelayMode::kTree);
  for (ClusterMachine& host : cluster_->hosts()) {
    wire::ReaderGroupT group{.dataset_id = chunks_[0]->dataset_id,
                             .version = chunks_[0]->version,
                             .host_names = {"unknown", "", host.member.name, host.member.name}};
    for (const ClusterMachine& other : cluster_->hosts()) {
      if (cluster_->simulator().random()() % 2 == 0) group.host_names.push_back(other.member.name);
    }
    host.client->engine.DeclareReaderGroup(group);
  }
  EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = 3})), 5s);
  EXPECT_LE(cluster_->GetSourceBytes(), kCheckpointSize * 11 / 10);
}

TEST_P(HerdTest, HostsLeaveAGroupWhenTheirReadsDiverge) {
  constexpr size_t kHostCount = 8;
  StartCluster(16 * kMiB, {.host_count = kHostCount, .memory_size = 16 * kMiB});
  // Half of the hosts read the same 16 chunks, and then 32 chunks each of the same version.
  std::vector<ChunkPtr> own_chunks = cluster_->AddDataset(128 * kMiB);
  for (ChunkPtr& chunk : own_chunks) {
    Chunk copy = *chunk;
    copy.dataset_id = chunks_[0]->dataset_id;
    chunk = MakeChunk(std::move(copy)).value();
  }
  ExpectSuccess(ForEachConcurrently(4, 4, [&](size_t index) {
    DeclareReaderGroup(*cluster_, *chunks_.front(), 2 * index, 2);
    return ReadAllChunks(cluster_->hosts()[2 * index], 16);
  }));
  cluster_->simulator().RunFor(500ms);
  const uint64_t earlier_bytes = cluster_->GetPeerTraffic().byte_count;
  ExpectSuccess(ForEachConcurrently(own_chunks.size(), 4, [&](size_t index) {
    return cluster_->Read(cluster_->hosts()[2 * (index / 2 % 4)], own_chunks[index]);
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

TEST_P(HerdTest, SmallReadsOfALargeClusterUseOnlyGridNeighbors) {
  StartCluster(64 * kMiB, {.host_count = 288, .memory_size = 4 * kMiB, .regional_count = 0});
  const StepOptions steps{
      .step_count = 1, .compute_time = 4s, .reads_per_step = 1, .read_size = kBlockSize};
  ExpectSuccess(RunSteps(*cluster_, chunks_, steps));
  const std::vector<size_t> fan_outs = cluster_->GetPeerTraffic().fan_outs;
  ExpectSuccess(RunSteps(*cluster_, chunks_, {.step_count = 3, .read_size = kBlockSize}));
  EXPECT_EQ(cluster_->GetPeerTraffic().fan_outs.at(288 / 2), fan_outs.at(288 / 2));
}

TEST_P(HerdTest, HostThatCannotReachAnOwnerOrTheSourceReadsThroughANeighbor) {
  StartCluster(2 * kMiB, {.host_count = 288, .memory_size = 4 * kMiB, .regional_count = 0});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  ClusterMachine& reader = GetReader(100);
  ExpectSuccess(cluster_->Read(reader, chunks_[1]));
  cluster_->simulator().RunFor(3s);
  for (const std::string& name : {GetOwner().member.name, std::string("source")}) {
    network().Block(name, reader.member.name);
  }
  EXPECT_LT(MeasureDuration(cluster_->Read(reader, chunks_[0])), 1s);
  EXPECT_EQ(cluster_->GetSourceBytes(), 2 * kMiB);
}

TEST_P(HerdTest, RestoresWithAPausedGroupTracker) {
  for (const bool declares_groups : {false, true}) {
    SCOPED_TRACE(declares_groups);
    StartCluster(24 * kMiB, {.host_count = 40, .memory_size = 64 * kMiB});
    cluster_->hosts().front().node->process.SetPaused(true);
    EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_, {.declares_groups = declares_groups})),
              2500ms);
    EXPECT_LE(cluster_->GetSourceBytes(), 26 * kMiB);
  }
}

TEST_P(HerdTest, HostsReachTheRegionalNodePastAPausedTrackerAndOwner) {
  StartCluster(32 * kMiB, {.host_count = 40,
                           .link_rates = {25 * kMiB},
                           .memory_size = 64 * kMiB,
                           .regional_size = kGiB,
                           .shares_host_memory = true});
  for (ClusterMachine* host : {&cluster_->hosts().front(), &cluster_->GetOwner(*chunks_[20]),
                               &cluster_->GetOwner(*chunks_[24])}) {
    faults_.Spawn(PauseNode(*cluster_, *host, 600ms, 1h));
  }
  ExpectSuccess(RunRestore(*cluster_, chunks_));
  EXPECT_LT(cluster_->GetSourceBytes(), 40 * kMiB);
}

TEST_P(HerdTest, SlowFirstContactsSendFewHostsToTheSource) {
  StartCluster(16 * kMiB, {.host_count = 96,
                           .link_rates = {25 * kMiB},
                           .source_limits = {.latency_median = 20ms, .latency_p99 = 100ms},
                           .network = {.path_setup_delay = 250ms},
                           .shares_host_memory = true});
  cluster_->simulator().RunFor(10s);
  ExpectSuccess(RunRestore(*cluster_, chunks_));
  EXPECT_LT(cluster_->GetSourceBytes(), 24 * kMiB);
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
  for (const bool declares_groups : {false, true}) {
    SCOPED_TRACE(declares_groups);
    StartCluster(96 * kMiB, {.memory_size = 64 * kMiB});
    // This host needs 4.8 s to send half of the checkpoint to each of its two children.
    cluster_->hosts()[5].machine.link().uplink.set_rate(20 * kMiB);
    EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_,
                                       {.start_spread = 0ms, .declares_groups = declares_groups})),
              4s);
    EXPECT_EQ(cluster_->GetSourceBytes(), 96 * kMiB);
  }
}

TEST_P(HerdTest, RoutesAroundKilledAndPausedRelays) {
  for (const bool declares_groups : {false, true}) {
    SCOPED_TRACE(declares_groups);
    StartHerd(RelayMode::kTree);
    ScheduleFault(800ms, [&] { cluster_->hosts()[7].node.reset(); });  // The root of one tree.
    faults_.Spawn(PauseNode(*cluster_, cluster_->hosts()[2], 900ms, 1h));
    EXPECT_LT(RestoreCheckpoint(declares_groups), 1.25);
  }
}

TEST_P(HerdTest, HostsThatAreShortOfCpuRarelyReadTheSource) {
  for (const bool declares_groups : {false, true}) {
    SCOPED_TRACE(declares_groups);
    StartCluster(32 * kMiB, {.host_count = 32,
                             .memory_size = 128 * kMiB,
                             .network = {.segment_size = 256 * kKiB},
                             .shares_host_memory = true});
    for (ClusterMachine& host : cluster_->hosts()) faults_.Spawn(StarveNode(*cluster_, host));
    ExpectSuccess(RunRestore(*cluster_, chunks_, {.declares_groups = declares_groups}));
    EXPECT_LT(cluster_->GetSourceBytes(), 1.25 * 32 * kMiB);
  }
}

TEST_P(HerdTest, DifferentTreesDoNotDeadlock) {
  for (const bool declares_groups : {false, true}) {
    SCOPED_TRACE(declares_groups);
    StartHerd(RelayMode::kTree);
    for (ClusterMachine& host : cluster_->hosts()) {
      auto view = std::make_shared<MemberList>();
      for (const ClusterMachine& other : cluster_->hosts()) {
        view->members.emplace_back(other.member).rack = GenerateId(cluster_->simulator().random());
      }
      view->members.push_back(cluster_->regional().member);
      host.node->engine.SetPlacement(std::make_shared<Placement>(view));
    }
    EXPECT_LT(RestoreCheckpoint(declares_groups), 1.5);
  }
}

// A herd of 12 hosts, of which half cannot reach the source but keep reading.
class IsolatedHalfTest : public ReadFixture {
 protected:
  // Returns the duration of the slowest read of the other hosts.
  Duration MeasureSlowestRead(size_t concurrency, bool declares_group = true) {
    constexpr size_t kHostCount = 12;
    const std::set<size_t> isolated_indexes = {0, 1, 4, 5, 7, 11};
    StartCluster(64 * kMiB,
                 {.host_count = kHostCount, .link_rates = {kGiB}, .memory_size = 64 * kMiB});
    auto& hosts = cluster_->hosts();
    ExpectSuccess(ForEachConcurrently(kHostCount, kHostCount, [&](size_t index) {
      if (declares_group) DeclareReaderGroup(*cluster_, *chunks_.front(), index);
      return cluster_->Read(hosts[index], chunks_.front());
    }));
    for (const size_t index : isolated_indexes) network().Block("source", hosts[index].member.name);
    network().Block("source", cluster_->regional().member.name);

    Duration max_duration{};
    const auto read_chunk = [&](size_t host_index, size_t chunk_index) -> Task<Status> {
      const TimePoint start_time = cluster_->clock().Now();
      const Status status = co_await cluster_->Read(hosts[host_index], chunks_[chunk_index]);
      if (!isolated_indexes.contains(host_index))
        max_duration = std::max(max_duration, cluster_->clock().Now() - start_time);
      co_return status;
    };
    const auto read_all = [&](size_t host_index) {
      return ForEachConcurrently(chunks_.size(), concurrency,
                                 std::bind_front(read_chunk, host_index));
    };
    TaskGroup isolated_readers;
    ExpectSuccess(ForEachConcurrently(kHostCount, kHostCount, [&](size_t index) -> Task<Status> {
      if (!isolated_indexes.contains(index)) co_return co_await read_all(index);
      isolated_readers.Spawn([&, index]() -> Task<> { std::ignore = co_await read_all(index); });
      co_return Status{};
    }));
    return max_duration;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, IsolatedHalfTest, testing::Values(1));

// With this seed, an isolated owner is the child of a relay that waits for it.
TEST_P(IsolatedHalfTest, MeetsTheFailoverBoundIfARelayReceivesItsOwnProbes) {
  EXPECT_LT(MeasureSlowestRead(4), 1s);
}

// See journal/bugs/isolated-relays-delay-restore.md.
TEST_P(IsolatedHalfTest, MeetsTheFailoverBoundWithManyConcurrentReads) {
  EXPECT_LT(MeasureSlowestRead(8), 1s);
}

// 32 reads are two windows of 16 MiB, each of which may wait for one timeout.
TEST_P(IsolatedHalfTest, EachWindowOfReadsAddsAtMostOneFailoverBound) {
  EXPECT_LT(MeasureSlowestRead(32), 2s);
}

// See journal/bugs/clients-time-out-before-their-node.md.
TEST_P(IsolatedHalfTest, UndeclaredHerdReadsTheSourceLessThanTwice) {
  EXPECT_LT(MeasureSlowestRead(8, /*declares_group=*/false), 1s);
  EXPECT_LT(cluster_->GetSourceBytes(), 2 * chunks_.size() * kChunkSize);
}

// Herds on 128 hosts, in which some hosts cannot reach the source.
class IsolatedRelayTest : public ReadFixture {
 protected:
  static constexpr size_t kHostCount = 128;

  // With these windows, one chunk is a bulk transfer for nodes and clients.
  void StartHerd(size_t chunk_count) {
    StartCluster(chunk_count * kMiB, {.host_count = kHostCount,
                                      .link_rates = {kGiB},
                                      .memory_size = 8 * kMiB,
                                      .regional_count = 0,
                                      .engine = {.max_inflight_bytes = 2 * kMiB}});
  }

  // Isolates the last chunk's owner and the first `ancestor_count` of the 7 ancestors of host 0.
  // The other hosts then read that chunk. Returns the bytes that this reads from the source.
  uint64_t ReadLastChunk(size_t ancestor_count) {
    std::set<std::string> isolated_names = {cluster_->GetOwner(*chunks_.back()).member.name};
    for (size_t depth = 0; depth < ancestor_count; ++depth) {
      isolated_names.insert(cluster_->hosts()[(kHostCount >> depth) - 1].member.name);
    }
    for (const std::string& name : isolated_names) network().Block("source", name);
    const uint64_t earlier_bytes = cluster_->GetSourceBytes();
    const auto read_last_chunk = [&](size_t index) -> Task<Status> {
      ClusterMachine& host = cluster_->hosts()[index];
      if (isolated_names.contains(host.member.name)) co_return Status{};
      co_return co_await cluster_->Read(host, chunks_.back());
    };
    EXPECT_LT(MeasureDuration(ForEachConcurrently(kHostCount, kHostCount, read_last_chunk)), 1s);
    return cluster_->GetSourceBytes() - earlier_bytes;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, IsolatedRelayTest, testing::Values(1, 2));

TEST_P(IsolatedRelayTest, MeetsTheFailoverBoundAtTheStartOfAHerd) {
  for (const size_t ancestor_count : {0, 7}) {
    SCOPED_TRACE(ancestor_count);
    StartHerd(5);
    ExpectSuccess(RunRestore(*cluster_, std::span(chunks_).first(4),
                             {.concurrency = 1, .start_spread = 0ms, .declares_groups = true}));
    EXPECT_LE(ReadLastChunk(ancestor_count), (ancestor_count + 2) * kMiB);
  }
}

TEST_P(IsolatedRelayTest, MeetsTheFailoverBoundInAnUndeclaredHerd) {
  for (const size_t ancestor_count : {0, 7}) {
    SCOPED_TRACE(ancestor_count);
    StartHerd(5);
    ExpectSuccess(RunRestore(*cluster_, std::span(chunks_).first(4),
                             {.concurrency = 1, .start_spread = 0ms}));
    EXPECT_LE(ReadLastChunk(ancestor_count), (ancestor_count + 2) * kMiB);
  }
}

TEST_P(IsolatedRelayTest, MeetsTheFailoverBoundInADeepTree) {
  for (const size_t ancestor_count : {0, 7}) {
    SCOPED_TRACE(ancestor_count);
    StartHerd(25);
    for (size_t index = 0; index < kHostCount; ++index) {
      DeclareReaderGroup(*cluster_, *chunks_.front(), index);
    }
    for (const ChunkPtr& chunk : std::span(chunks_).first(24)) {
      ExpectSuccess(ForEachConcurrently(kHostCount, kHostCount, [&](size_t index) {
        return cluster_->Read(cluster_->hosts()[index], chunk, 0, kChunkSize / 4);
      }));
    }
    // Each subtree below an isolated host needs one copy. An odd host has two children.
    const char last_digit = cluster_->GetOwner(*chunks_.back()).member.name.back();
    const size_t owner_child_count = (last_digit - '0') % 2 == 1 ? 2 : 0;
    EXPECT_LE(ReadLastChunk(ancestor_count), (ancestor_count + 1 + owner_child_count) * kMiB);
  }
}

}  // namespace
}  // namespace tidepool
