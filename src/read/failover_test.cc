#include <gtest/gtest-spi.h>

#include <algorithm>

#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

class FailoverTest : public ReadFixture {
 protected:
  void ForEachMachine(const std::function<void(ClusterMachine&)>& inject_fault) {
    std::ranges::for_each(cluster_->hosts(), inject_fault);
    inject_fault(cluster_->regional());
  }

  void InjectRandomFault(ClusterMachine& machine) {
    switch (cluster_->simulator().random()() % 7) {
      case 0:
        machine.node.reset();
        break;
      case 1:
        machine.node->process.SetPaused(true);
        break;
      case 2:
        for (const ClusterMachine& host : cluster_->hosts()) {
          if (&host != &machine) network().Block(machine.member.name, host.member.name);
        }
        break;
      case 3:
        if (&machine != &GetReader()) network().Block("source", machine.member.name);
        break;
      case 4:
        if (&machine != &GetReader()) machine.machine.link().uplink.set_rate(20 * kKiB);
        break;
      default:
        break;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, testing::Values(1, 2, 3));

TEST_P(FailoverTest, HedgesPastAPausedOwner) {
  StartCluster(32 * kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  faults_.Spawn(PauseNode(*cluster_, GetOwner(), 2200ms, 2s));
  const auto latencies = ExpectSuccess(RunSteps(*cluster_, chunks_, {.step_count = 12}));
  EXPECT_LT(latencies.back(), 100ms);
  EXPECT_GT(cluster_->SumCounter(&ReadStats::hedged_bytes), 0);
  for (const ClusterMachine& host : cluster_->hosts()) {
    EXPECT_EQ(host.node_stats.suspected_peers.value(), 0);
  }
}

TEST_P(FailoverTest, HedgesABulkReadOnceTheOtherChunksHaveArrived) {
  StartCluster(
      32 * kMiB,
      {.host_count = 16, .link_rates = {4 * kGiB}, .memory_size = 128 * kMiB, .source_limits = {}});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  ASSERT_NE(&GetOwner(), &GetReader());
  GetOwner().node->process.SetPaused(true);
  ClusterMachine& reader = GetReader();
  std::ranges::reverse(chunks_);  // The paused owner is asked while the backlog is large.
  EXPECT_LT(MeasureDuration(ReadAllChunks(reader, 32)), 200ms);
}

TEST_P(FailoverTest, HedgesPastSilentNodesDoNotExhaustTheBudget) {
  StartCluster(64 * kMiB, {.host_count = 24, .source_limits = {}});
  ClusterMachine& reader = GetReader();
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  for (const ChunkPtr& chunk : chunks_) ExpectSuccess(cluster_->Read(reader, chunk, 0, 1));
  for (ClusterMachine& host : cluster_->hosts()) host.node->process.SetPaused(&host != &reader);
  for (const ChunkPtr& chunk : chunks_) {
    EXPECT_LT(MeasureDuration(cluster_->Read(reader, chunk)), 100ms);
    RunTask(cluster_->clock().Sleep(200ms));
  }
}

TEST_P(FailoverTest, FailsOverWithoutHedging) {
  StartCluster(kMiB, {.engine = {.hedging = HedgingMode::kNone}});
  GetOwner().node->process.SetPaused(true);
  EXPECT_LT(MeasureDuration(ReadFirstChunk()), kFailoverBound);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::hedged_bytes), 0);
}

TEST_P(FailoverTest, SkipsASuspectedPeer) {
  StartCluster(kMiB, {.source_limits = {}});
  GetOwner().node->process.SetPaused(true);
  EXPECT_GT(MeasureDuration(cluster_->Read(GetReader(), chunks_[0], 0, 1)), 20ms);
  EXPECT_LT(MeasureDuration(cluster_->Read(GetReader(), chunks_[0], kBlockSize, 1)), 5ms);
}

TEST_P(FailoverTest, ReachesTheSourceWhenEveryNodeIsPaused) {
  StartCluster(8 * kMiB);
  ForEachMachine([](ClusterMachine& machine) { machine.node->process.SetPaused(true); });
  EXPECT_LT(MeasureDuration(ReadAllChunks(GetReader(), 8)), kFailoverBound);
}

TEST_P(FailoverTest, ReachesTheSourceWhenEveryNodeIsKilled) {
  StartCluster(8 * kMiB);
  ScheduleFault(30ms,
                [&] { ForEachMachine([](ClusterMachine& machine) { machine.node.reset(); }); });
  EXPECT_LT(MeasureDuration(ReadAllChunks(GetReader(), 8)), 300ms);
}

TEST_P(FailoverTest, PeersCutOffFromTheSourceDoNotHoldWaiters) {
  StartCluster(8 * kMiB);
  ForEachMachine([&](ClusterMachine& machine) {
    if (&machine != &GetReader()) network().Block("source", machine.member.name);
  });
  EXPECT_LT(MeasureDuration(ReadAllChunks(GetReader(), 8)), kFailoverBound);
}

// The node's window holds half of the reads, and another job's reads keep completing.
TEST_P(FailoverTest, ReadsQueuedBehindStalledReadsMeetTheBound) {
  StartCluster(32 * kMiB, {.host_count = 4, .memory_size = 8 * kMiB});
  ClusterMachine& reader = GetReader();
  std::erase_if(chunks_,
                [&](const ChunkPtr& chunk) { return &cluster_->GetOwner(*chunk) == &reader; });
  const ChunkPtr cached_chunk = chunks_.back();
  chunks_.resize(4);
  ExpectSuccess(reader.client->engine.Warm(cached_chunk));
  ForEachMachine([&](ClusterMachine& machine) {
    if (&machine != &reader) network().Block("source", machine.member.name);
  });
  faults_.Spawn([this, &reader, cached_chunk]() -> Task<> {
    for (uint32_t offset = 0; offset < kChunkSize; offset += kBlockSize) {
      std::ignore = co_await cluster_->Read(reader, cached_chunk, offset, 1, {.job_id = 2});
      co_await cluster_->clock().Sleep(30ms);
    }
  });
  EXPECT_LT(MeasureDuration(ReadAllChunks(reader, 4)), 1s);
}

// The reads ahead make progress, but the queued read's owner is cut off from the source.
TEST_P(FailoverTest, TimeInTheQueueCountsTowardTheBound) {
  StartCluster(32 * kMiB, {.host_count = 4,
                           .memory_size = 8 * kMiB,
                           .regional_count = 0,
                           .source_limits = {.latency_median = 600ms}});
  ClusterMachine& reader = GetReader();
  for (ClusterMachine& host : cluster_->hosts()) {
    if (&host != &reader) network().Block("source", host.member.name);
  }
  const ChunkPtr remote_chunk = chunks_.front();
  std::erase_if(chunks_,
                [&](const ChunkPtr& chunk) { return &cluster_->GetOwner(*chunk) != &reader; });
  chunks_ = {chunks_.at(0), chunks_.at(1), remote_chunk};
  ScheduleFault(100ms, [&] { cluster_->source_limiter().SetLimits({}); });
  EXPECT_LT(MeasureDuration(ReadAllChunks(reader, 3)), 1s);
}

// With this cache, one chunk is a bulk transfer. The owner's progress arrives after the timeout.
TEST_P(FailoverTest, LateProgressOnACongestedLinkCostsOneBlock) {
  StartCluster(kMiB, {.memory_size = 8 * kMiB,
                      .regional_count = 0,
                      .source_limits = {},
                      .engine = {.hedging = HedgingMode::kNone, .max_inflight_bytes = 2 * kMiB}});
  GetOwner().machine.link().extra_latency = 100ms;
  network().Block("source", GetOwner().member.name);
  ScheduleFault(650ms, [&] { network().Unblock("source", GetOwner().member.name); });
  ExpectSuccess(ReadFirstChunk());
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB + kBlockSize);
}

// Expected to fail: see docs/known-issues.md.
TEST_P(FailoverTest, BulkReadMeetsTheBoundWhenPeersAnswerLate) {
  StartCluster(16 * kMiB, {.host_count = 16, .memory_size = 64 * kMiB});
  ForEachMachine([&](ClusterMachine& machine) {
    if (&machine == &GetReader()) return;
    network().Block("source", machine.member.name);
    faults_.Spawn([this, &machine]() -> Task<> {
      while (true) co_await PauseNode(*cluster_, machine, 20ms, 250ms);
    });
  });
  const Duration duration = MeasureDuration(ReadAllChunks(GetReader(), 16));
  const Duration transfer_time = 160ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration, kFailoverBound + transfer_time), "kFailoverBound");
  EXPECT_LT(duration, 3s);
}

TEST_P(FailoverTest, BoundsFailoverUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    StartCluster(128 * kKiB, {.seed = seed, .host_count = 4});
    ForEachMachine([&](ClusterMachine& machine) { InjectRandomFault(machine); });
    EXPECT_LT(MeasureDuration(ReadFirstChunk()), kFailoverBound);
  }
}

TEST_P(FailoverTest, HostCutOffFromTheSourceReturnsToItsPeers) {
  StartCluster(kMiB, {.host_count = 2, .regional_count = 0});
  network().Block("source", GetReader().member.name);
  GetOwner().node.reset();
  ScheduleFault(3s, [&] { faults_.Spawn(cluster_->StartNode(GetOwner())); });
  EXPECT_LT(MeasureDuration(ReadFirstChunk()), 7s);
}

TEST_P(FailoverTest, OwnerCutOffFromTheSourceReadsThroughTheAlternate) {
  StartCluster(kMiB);
  network().Block("source", GetOwner().member.name);
  network().Block("source", cluster_->regional().member.name);
  EXPECT_LT(MeasureDuration(cluster_->Read(GetOwner(), chunks_[0])), 3s);
}

TEST_P(FailoverTest, AbandonsATricklingOwner) {
  StartCluster(kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  GetOwner().machine.link().uplink.set_rate(100 * kKiB);
  EXPECT_LT(MeasureDuration(ReadFirstChunk()), 500ms);
}

TEST_P(FailoverTest, AbandonsARegionalNodeWithASlowDownlink) {
  for (const double rate : {64.0 * kKiB, 512.0 * kKiB}) {
    SCOPED_TRACE(rate);
    StartCluster(48 * kMiB, {.host_count = 2, .network = {.segment_size = 4 * kKiB}});
    cluster_->regional().machine.link().downlink.set_rate(rate);
    for (size_t step = 0; step < 12; ++step) {
      const auto read_chunk = [&](size_t index) {
        return cluster_->Read(GetReader(), chunks_[(step * 4) + index]);
      };
      EXPECT_LT(MeasureDuration(ForEachConcurrently(4, 4, read_chunk)), kFailoverBound);
    }
  }
}

TEST_P(FailoverTest, AbandonsARegionalNodeThatGetsErrorsFromTheSource) {
  StartCluster(
      16 * kMiB,
      {.host_count = 1, .memory_size = 128 * kMiB, .regional_source_address = "source:7401"});
  const SourceServerConfig config{.listen = "source:7401",
                                  .directory = "/failing",
                                  .security = {.insecure = true},
                                  .limits = {.error_fraction = 1}};
  const auto server =
      ExpectSuccess(SourceServer::Start(cluster_->source_machine().AddProcess(), config));
  const auto read_chunk = [&](size_t index) {
    return cluster_->Read(GetReader(), chunks_[index], 0, kChunkSize, {.job_id = index});
  };
  EXPECT_LT(MeasureDuration(ForEachConcurrently(16, 16, read_chunk)), kFailoverBound);
}

TEST_P(FailoverTest, AbandonsAnOwnerWithASlowDownlink) {
  StartCluster(kMiB, {.network = {.segment_size = 4 * kKiB}});
  GetOwner().machine.link().downlink.set_rate(256 * kKiB);
  EXPECT_LT(MeasureDuration(ReadFirstChunk()), kFailoverBound);
}

TEST_P(FailoverTest, AbandonsNoNodeInBulkWhenTheSourcesOwnLinkIsSlow) {
  StartCluster(64 * kMiB, {.source_limits = {}});
  cluster_->source_machine().link().uplink.set_rate(2 * kMiB);
  EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = 8})), 32s * 5 / 4);
}

TEST_P(FailoverTest, DuplicatesNoReadOnceACongestedS3LinkHasBeenMeasured) {
  StartCluster(32 * kMiB, {.host_count = 1,
                           .memory_size = 128 * kMiB,
                           .nodes_use_s3 = true,
                           .source_limits = {},
                           .network = {.segment_size = 4 * kKiB}});
  const auto read_chunk = [&](size_t index) {
    ExpectSuccess(cluster_->Read(GetReader(), chunks_[index]));
  };
  // The host's node measures the idle link, and then the slow one.
  network().Block("regional-0", "*");
  read_chunk(0);
  cluster_->source_machine().link().uplink.set_rate(256 * kKiB);
  read_chunk(1);
  network().Unblock("regional-0", "*");
  cluster_->simulator().RunFor(5s);

  const Counter& request_count = cluster_->source_limiter().counters().read_request_count;
  const uint64_t initial_count = request_count.value();
  read_chunk(2);
  EXPECT_GE(cluster_->regional().node_stats.source_received_bytes.value(), kChunkSize);
  EXPECT_EQ(request_count.value() - initial_count, 1);
}

// The connection never stalls, because it delivers the blocks of one request after another.
TEST_P(FailoverTest, AbandonsASlowRegionalNodeWithManyQueuedRequests) {
  for (const double rate : {0.5 * kMiB, 1.0 * kMiB, 2.0 * kMiB}) {
    SCOPED_TRACE(rate);
    StartCluster(8 * kMiB, {.host_count = 1, .memory_size = 64 * kMiB});
    cluster_->regional().machine.link().uplink.set_rate(rate);
    EXPECT_LT(MeasureDuration(ReadAllChunks(GetReader(), 8)), 2s);
  }
}

// Each step of a job with 500 ms of prefetch reads 16 MiB, and one owner in 8 is slow.
TEST_P(FailoverTest, SlowPeerDelaysNoBatchBeyondThePrefetch) {
  for (const auto& [rate, link_rate] : {std::pair(0.2 * kMiB, 200.0 * kMiB),
                                        {1.0 * kMiB, 200.0 * kMiB},
                                        {4.0 * kMiB, 200.0 * kMiB},
                                        {4.0 * kMiB, 2000.0 * kMiB}}) {
    SCOPED_TRACE(std::format("{} of {} bytes/s", rate, link_rate));
    StartCluster(256 * kMiB, {.link_rates = {link_rate},
                              .memory_size = 96 * kMiB,
                              .reported_capacity = 256 * kMiB,
                              .regional_count = 0,
                              .source_limits = {.latency_median = 20ms, .latency_p99 = 60ms}});
    ExpectSuccess(WarmChunks(*cluster_, chunks_));
    for (size_t step = 0; step < 16; ++step) {
      if (step == 4) GetOwner().machine.link().uplink.set_rate(rate);
      const auto read_chunk = [&](size_t index) {
        return cluster_->Read(GetReader(), chunks_[(step * 16) + index]);
      };
      EXPECT_LT(MeasureDuration(ForEachConcurrently(16, 16, read_chunk)), 500ms);
      cluster_->simulator().RunFor(500ms);
    }
  }
}

TEST_P(FailoverTest, WaitersCoalesceAgainWhenTheirLeaderDiesMidStream) {
  StartCluster(kMiB, {.regional_count = 0, .source_limits = {.read_rate = kMiB}});
  ScheduleFault(550ms, [&] { GetOwner().node.reset(); });
  ExpectSuccess(ForEachConcurrently(4, 4, [&](size_t index) { return ReadFirstChunk(index); }));
  EXPECT_LT(cluster_->GetSourceBytes(), kMiB * 3 / 2);
}

TEST_P(FailoverTest, SurvivesFlappingPeers) {
  StartCluster(32 * kMiB);
  ForEachMachine([&](ClusterMachine& machine) {
    faults_.Spawn([this, &machine]() -> Task<> {
      Random& random = cluster_->simulator().random();
      while (true) {
        const Duration delay = random() % 500 * 1ms;
        co_await PauseNode(*cluster_, machine, delay, random() % 500 * 1ms);
        if (random() % 4 == 0) co_await cluster_->StartNode(machine);
      }
    });
  });
  const StepOptions steps{.step_count = 40, .compute_time = 50ms};
  EXPECT_LT(ExpectSuccess(RunSteps(*cluster_, chunks_, steps)).back(), kFailoverBound);
}

TEST_P(FailoverTest, OppositeMemberListsDoNotDeadlock) {
  StartCluster(8 * kMiB, {.host_count = 2});
  for (const size_t index : {0, 1}) {
    const MemberList other_host_only{.members = {cluster_->hosts()[1 - index].member}};
    cluster_->hosts()[index].node->engine.SetPlacement(
        std::make_shared<Placement>(std::make_shared<MemberList>(other_host_only)));
  }
  EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_, {.start_spread = 0ms})), 500ms);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::failover_bytes), 0);
}

TEST_P(FailoverTest, RejectsBytesCorruptedInTransit) {
  StartCluster(kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  GetOwner().machine.link().corruption_probability = 1;
  ExpectSuccess(ReadFirstChunk());
  EXPECT_EQ(GetReader().node_stats.checksum_failures.value(), 1);
}

TEST_P(FailoverTest, ReplacesCorruptMemory) {
  StartCluster(kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  std::ranges::reverse(GetOwner().node->cache->Open(chunks_[0]).GetBytes({5, 6}).span());
  ExpectSuccess(ReadFirstChunk());
  cluster_->simulator().RunFor(1s);
  ExpectSuccess(ReadFirstChunk(1));
  ExpectSuccess(cluster_->Read(GetOwner(), chunks_[0]));
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::checksum_failures), 1);
}

TEST_P(FailoverTest, ReadsPastCorruptFlash) {
  StartCluster(8 * kMiB, {.host_count = 1, .flash_size = 16 * kMiB});
  ClusterMachine& host = GetOwner();
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  ASSERT_TRUE(RunTask(host.node->cache->FlushFlash()));
  RunTask(cluster_->StartNode(host));
  for (const auto& [path, file] : host.machine.file_system().ListFiles()) {
    file->contents.Corrupt(0.003, cluster_->simulator().random());
  }
  ExpectSuccess(ReadAllChunks(host, 4));
  EXPECT_GT(host.client_stats.delivered_bytes(Tier::kFlash).value(), 0);
  EXPECT_GT(host.client_stats.delivered_bytes(Tier::kRegional).value(), 0);
}

TEST_P(FailoverTest, WaitsInALongQueueForHealthyFlash) {
  StartCluster(48 * kMiB, {.host_count = 2,
                           .memory_size = 256 * kMiB,
                           .flash_size = 64 * kMiB,
                           .flash_bandwidth = 10 * kMiB,
                           .regional_count = 0});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  for (ClusterMachine& host : cluster_->hosts()) {
    ASSERT_TRUE(RunTask(host.node->cache->FlushFlash()));
    RunTask(cluster_->StartNode(host));
  }
  const uint64_t source_bytes = cluster_->GetSourceBytes();
  EXPECT_GT(MeasureDuration(ReadAllChunks(GetOwner(), chunks_.size())), kFailoverBound);
  EXPECT_LE(cluster_->GetSourceBytes() - source_bytes, 4 * kMiB) << "only hedges read the source";
}

TEST_P(FailoverTest, LateReplyDoesNotTouchAReusedBuffer) {
  StartCluster(kMiB);
  ExpectSuccess(ReadFirstChunk());
  GetReader().node->process.SetPaused(true);
  const Buffer destination = Buffer::Allocate(kMiB);
  ExpectSuccess(GetReader().client->engine.Read(chunks_[0], 0, destination.span()));
  std::ranges::fill(destination.span(), std::byte{0});
  GetReader().node->process.SetPaused(false);
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(std::ranges::count(destination.span(), std::byte{0}), kMiB);
}

TEST_P(FailoverTest, CorruptSourceBlockFailsOnlyItsReadsUntilRepaired) {
  StartCluster(kMiB);
  const std::string& key = chunks_[0]->blob.key;
  const Buffer corrupt = Buffer::Copy(cluster_->GetBlob(key).span());
  corrupt.span()[kBlockSize] = ~corrupt.span()[kBlockSize];
  cluster_->PutBlob(key, corrupt);

  std::vector<Task<Status>> reads;
  reads.push_back(ReadFirstChunk());
  reads.push_back(cluster_->Read(GetReader(), chunks_[0], 2 * kBlockSize));
  const std::vector<Status> results = RunTask(WhenAll(std::move(reads)));
  EXPECT_EQ(results[0].error_or(Error{}).code, ErrorCode::kChecksumMismatch);
  EXPECT_TRUE(results[1]);

  cluster_->PutBlob(key, cluster_->GetBlob(key));
  ExpectSuccess(ReadFirstChunk());
}

TEST_P(FailoverTest, SourceReadReportsTheSilenceOfItsOwnConnection) {
  StartCluster(kMiB, {.source_limits = {.latency_median = 3s}});
  const TimePoint start_time = cluster_->clock().Now();
  SourceStore& source = *GetOwner().node->source;
  ScheduleFault(1s, [&] { network().Block("source", "*"); });
  ScheduleFault(2s, [&] {
    EXPECT_NEAR(ToSeconds(source.GetLastResponseTime(chunks_[0]->blob) - start_time), 0.9, 0.1);
    network().Unblock("source", "*");
  });
  ExpectSuccess(source.Read(chunks_[0]->blob, 0, Buffer::Allocate(1), {}));
}

TEST_P(FailoverTest, WaitsForAStoppedSource) {
  StartCluster(8 * kMiB);
  network().Block("source", "*");
  ScheduleFault(2min, [&] { network().Unblock("source", "*"); });
  EXPECT_LT(ExpectSuccess(RunRestore(*cluster_, chunks_)), 2min + 30s);
}

}  // namespace
}  // namespace tidepool
