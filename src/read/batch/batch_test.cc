#include <algorithm>
#include <ranges>

#include "base/serialization.h"
#include "cache/arena_view.h"
#include "read/batch/batch_protocol.h"
#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

class BatchTest : public ReadFixture {
 protected:
  // Warms the owners, and connects each host to them with a read of every chunk's last block.
  void StartWarmCluster(uint64_t dataset_size, const ReadClusterOptions& options = {}) {
    StartCluster(dataset_size, options);
    WarmCluster();
  }

  void WarmCluster() {
    ExpectSuccess(WarmChunks(*cluster_, chunks_));
    for (ClusterMachine& host : cluster_->hosts()) {
      for (const ChunkPtr& chunk : chunks_) {
        ExpectSuccess(cluster_->Read(host, chunk, chunk->length - 1));
      }
    }
    cluster_->simulator().RunFor(1s);
    initial_batched_count_ = cluster_->SumCounter(&ReadStats::batched_reads);
    initial_source_bytes_ = cluster_->GetSourceBytes();
  }

  uint64_t CountBatchedReads() {
    return cluster_->SumCounter(&ReadStats::batched_reads) - initial_batched_count_;
  }
  uint64_t CountSourceBytes() { return cluster_->GetSourceBytes() - initial_source_bytes_; }
  uint64_t DrawNumber(uint64_t limit) { return cluster_->simulator().random()() % limit; }

  Task<Status> ReadBlock(ClusterMachine& host, uint32_t block, size_t chunk_index = 0) {
    return cluster_->Read(host, chunks_[chunk_index], block * kBlockSize, kBlockSize);
  }

  // Reads unaligned ranges of up to two blocks, and records the longest latency.
  Task<Status> ReadRandomRanges(ClusterMachine& host, size_t read_count, size_t concurrency) {
    return ForEachConcurrently(read_count, concurrency, [this, &host](size_t) -> Task<Status> {
      const ChunkPtr& chunk = chunks_[DrawNumber(chunks_.size())];
      const TimePoint start_time = cluster_->clock().Now();
      const Status status = co_await cluster_->Read(host, chunk, DrawNumber(chunk->length),
                                                    1 + DrawNumber(uint64_t{2} * kBlockSize));
      max_latency_ = std::max(max_latency_, cluster_->clock().Now() - start_time);
      co_return status;
    });
  }

  Task<Status> PrefetchChunk(ClusterMachine& host, size_t chunk_index, bool is_early) {
    const SchedulingParameters scheduling{Priority::kPrefetch, 0, cluster_->clock().Now() + 30s};
    return ForEachConcurrently(kBlocksPerChunk, 16, [=, this, &host](size_t index) -> Task<Status> {
      const auto block = static_cast<uint32_t>(index);
      co_return DiscardValue(co_await host.client->engine.Prefetch(
          chunks_[chunk_index], {block, block + 1}, scheduling, is_early));
    });
  }

  uint64_t initial_batched_count_ = 0;
  uint64_t initial_source_bytes_ = 0;
  Duration max_latency_{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, BatchTest, testing::Values(1, 2, 3));

TEST_P(BatchTest, ServesPeerHitsAndKeepsThemInLocalMemory) {
  StartWarmCluster((16 * kMiB) + 1000, {.link_rates = {kGiB}, .memory_size = 64 * kMiB});
  ClusterMachine& reader = GetReader();
  ExpectSuccess(ReadBlock(reader, 3));
  EXPECT_TRUE(ArenaView(reader.arena).Contains(*chunks_[0], {3, 4}));
  ExpectSuccess(ReadRandomRanges(reader, 500, 500));
  EXPECT_EQ(CountBatchedReads(), 501);
  EXPECT_EQ(CountSourceBytes(), 0);
  EXPECT_GT(reader.client_stats.delivered_bytes(Tier::kPeer).value(), 2 * kMiB);
}

TEST_P(BatchTest, ServesChecksumTablesAfterTheFirstPagesOfAVersion) {
  constexpr size_t kPageCount = 200;
  StartCluster(kMiB, {.host_count = 40, .memory_size = 8 * kMiB});
  chunks_ = cluster_->AddMetadataPages(*chunks_[0], kPageCount);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  ExpectSuccess(ReadAllChunks(cluster_->hosts()[1], 4));
  // The others ask the group's tracker, or open a connection.
  EXPECT_GT(CountBatchedReads(), kPageCount / 2);
  EXPECT_LE(CountBatchedReads(), kPageCount - 32);
}

TEST_P(BatchTest, OverlappingReadsFetchEachBlockOnce) {
  StartWarmCluster(kMiB);
  ClusterMachine& reader = GetReader();
  const uint64_t initial_bytes = reader.node_stats.peer_received_bytes.value();
  ExpectSuccess(ForEachConcurrently(200, 200, [&](size_t index) {
    return cluster_->Read(reader, chunks_[0], index * 1000, 20000);
  }));
  EXPECT_EQ(CountBatchedReads(), 200);
  EXPECT_EQ(reader.node_stats.peer_received_bytes.value() - initial_bytes,
            CountBlocks(219000) * kBlockSize);
}

TEST_P(BatchTest, ServesFlashHitsAndReadsPastCorruptFlash) {
  StartWarmCluster(
      48 * kMiB,
      {.host_count = 2, .link_rates = {kGiB}, .memory_size = 8 * kMiB, .flash_size = 64 * kMiB});
  ClusterMachine& reader = GetReader();
  ExpectSuccess(ReadRandomRanges(reader, 300, 32));
  EXPECT_EQ(CountBatchedReads(), 300);
  EXPECT_GT(reader.client_stats.delivered_bytes(Tier::kFlash).value(), kMiB / 2);
  EXPECT_GT(GetOwner().node->cache->stats().flash_read_bytes.value(), kMiB);

  for (ClusterMachine& host : cluster_->hosts()) {
    for (const auto& [path, file] : host.machine.file_system().ListFiles()) {
      file->contents.Corrupt(0.03, cluster_->simulator().random());
    }
  }
  ExpectSuccess(ReadRandomRanges(reader, 300, 32));
  EXPECT_GT(GetOwner().node->cache->stats().flash_checksum_errors.value(), 0);
}

TEST_P(BatchTest, StoresNoCorruptBlockOfAnOwner) {
  StartWarmCluster(kMiB);
  std::ranges::reverse(GetOwner().node->cache->Open(chunks_[0]).GetBytes({5, 6}).span());
  ExpectSuccess(ReadBlock(GetReader(), 5));
  const Buffer stored = GetReader().node->cache->Open(chunks_[0]).GetBytes({5, 6});
  EXPECT_TRUE(chunks_[0]->VerifyBlocks({5, 6}, stored.span()));
  EXPECT_EQ(CountBatchedReads(), 0);
  cluster_->simulator().RunFor(1s);
  ExpectSuccess(ReadBlock(GetReader(1), 5));
  EXPECT_EQ(CountBatchedReads(), 1) << "the owner has not repaired its copy";
}

TEST_P(BatchTest, BatchToAPausedOwnerCostsOneHedgeDelay) {
  StartWarmCluster(kMiB, {.link_rates = {kGiB}});
  ClusterMachine& reader = GetReader();
  ExpectSuccess(ReadBlock(reader, 0));
  GetOwner().node->process.SetPaused(true);
  // Two hedge delays and a hit at the regional node.
  EXPECT_LT(MeasureDuration(ReadBlock(reader, 1)), 28ms);
  EXPECT_EQ(reader.node_stats.hedged_bytes.value(), kBlockSize);
}

TEST_P(BatchTest, BatchToAPausedHostNodeDelaysNoHedge) {
  StartWarmCluster(kMiB, {.link_rates = {kGiB}});
  ClusterMachine& reader = GetReader();
  reader.node->process.SetPaused(true);
  EXPECT_LT(MeasureDuration(ReadBlock(reader, 1)), 50ms);
}

TEST_P(BatchTest, PauseOfTheRequesterCountsAgainstNoOwner) {
  StartWarmCluster(kMiB, {.link_rates = {kGiB}});
  ClusterMachine& reader = GetReader();
  for (uint32_t block = 0; block < 20; ++block) {
    faults_.Spawn(PauseNode(*cluster_, reader, block * 20us, 25ms));
    ExpectSuccess(ReadBlock(reader, block));
    RunTask(faults_.Join());
  }
  EXPECT_EQ(CountBatchedReads(), 20);
}

TEST_P(BatchTest, ReadsMeetTheBoundWhileNodesArePausedAndKilled) {
  StartWarmCluster(32 * kMiB, {.link_rates = {kGiB},
                               .memory_size = 16 * kMiB,
                               .source_limits = {.latency_median = 5ms, .latency_p99 = 30ms}});
  const auto inject_faults = [&](ClusterMachine& machine) -> Task<> {
    while (true) {
      co_await cluster_->clock().Sleep(DrawNumber(1500) * 1ms);
      if (DrawNumber(3) != 0) {
        co_await PauseNode(*cluster_, machine, 0ms, DrawNumber(1500) * 1ms);
        continue;
      }
      machine.node.reset();
      co_await cluster_->clock().Sleep(DrawNumber(500) * 1ms);
      co_await cluster_->StartNode(machine);
    }
  };
  TaskGroup faults;
  faults.Spawn(inject_faults(cluster_->regional()));
  for (ClusterMachine& host : cluster_->hosts()) faults.Spawn(inject_faults(host));
  ExpectSuccess(ForEachConcurrently(4, 4, [&](size_t index) {
    return ForEachConcurrently(40, 1, [&, index](size_t) -> Task<Status> {
      co_await cluster_->clock().Sleep(DrawNumber(200) * 1ms);
      co_return co_await ReadRandomRanges(cluster_->hosts()[index], 40, 40);
    });
  }));
  EXPECT_LT(max_latency_, kFailoverBound);
  EXPECT_GT(CountBatchedReads(), 500);
}

TEST_P(BatchTest, OwnerOfAHotBlockServesFewHosts) {
  constexpr size_t kHostCount = 100;
  StartWarmCluster(kMiB, {.host_count = kHostCount, .memory_size = 8 * kMiB});
  const Counter& sent_bytes = GetOwner().node_stats.peer_sent_bytes;
  const uint64_t initial_bytes = sent_bytes.value();
  ExpectSuccess(ForEachConcurrently(kHostCount, kHostCount, [&](size_t index) {
    return ReadBlock(cluster_->hosts()[index], 0);
  }));
  EXPECT_LE(sent_bytes.value() - initial_bytes, 32 * kBlockSize);
}

TEST_P(BatchTest, ObeysThePeerBandwidth) {
  StartWarmCluster(kMiB, {.engine = {.peer_bandwidth = 10 * kMiB}});
  const Duration duration = MeasureDuration(
      ForEachConcurrently(63, 63, [&](size_t block) { return ReadBlock(GetReader(), block); }));
  EXPECT_GT(duration, 80ms);
}

TEST_P(BatchTest, SlowLinkCarriesFewDuplicateBytes) {
  StartWarmCluster(64 * kMiB, {.link_rates = {30 * kMiB}, .memory_size = 128 * kMiB});
  ClusterMachine& reader = GetReader();
  const uint64_t initial_bytes = cluster_->SumCounter(&ReadStats::peer_sent_bytes);
  const int64_t initial_memory = reader.node->cache->stats().memory_bytes.value();
  ExpectSuccess(ReadRandomRanges(reader, 1500, 1500));
  const int64_t stored_bytes = reader.node->cache->stats().memory_bytes.value() - initial_memory;
  EXPECT_LT(cluster_->SumCounter(&ReadStats::peer_sent_bytes) - initial_bytes,
            stored_bytes * 21 / 20);
  EXPECT_GT(CountBatchedReads(), 1400);
}

TEST_P(BatchTest, OwnerWithASlowUplinkIsPassed) {
  StartWarmCluster(32 * kMiB, {.link_rates = {kGiB}});
  GetOwner().machine.link().uplink.set_rate(100 * kKiB);
  ExpectSuccess(ForEachConcurrently(
      4, 4, [&](size_t index) { return ReadRandomRanges(GetReader(index), 1000, 64); }));
  EXPECT_LT(max_latency_, 400ms);
  EXPECT_GT(CountBatchedReads(), 3000);
}

TEST_P(BatchTest, ColdReadsStopUsingBatchesAndHitsResume) {
  StartCluster(16 * kMiB, {.link_rates = {kGiB}, .memory_size = 64 * kMiB});
  ExpectSuccess(ReadRandomRanges(GetReader(), 200, 8));
  WarmCluster();
  ExpectSuccess(ReadRandomRanges(GetReader(), 1000, 8));
  EXPECT_GT(CountBatchedReads(), 700);
  EXPECT_LT(CountBatchedReads(), 1000);
}

TEST_P(BatchTest, WorksWithNodesOfAnEarlierRelease) {
  StartCluster(16 * kMiB, {.host_count = 4, .link_rates = {kGiB}});
  for (ClusterMachine& host : cluster_->hosts() | std::views::take(2)) {
    host.unknown_methods = {kFetchBatchMethod, kReadHitsMethod};
    RunTask(cluster_->StartNode(host));
  }
  WarmCluster();
  for (ClusterMachine& host : cluster_->hosts()) ExpectSuccess(ReadRandomRanges(host, 300, 32));
  EXPECT_GT(CountBatchedReads(), 50);
  EXPECT_EQ(CountSourceBytes(), 0);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::failover_bytes), 0);
  EXPECT_LT(max_latency_, 10ms);
}

TEST_P(BatchTest, PrefetchedBlocksStayUntilTheyAreRead) {
  StartWarmCluster(24 * kMiB, {.memory_size = 8 * kMiB});
  ClusterMachine& reader = GetReader();
  ExpectSuccess(PrefetchChunk(reader, 0, /*is_early=*/false));
  EXPECT_EQ(CountBatchedReads(), kBlocksPerChunk);
  for (const ChunkPtr& chunk : chunks_ | std::views::drop(1)) {
    ExpectSuccess(cluster_->Read(reader, chunk));
  }
  EXPECT_TRUE(ArenaView(reader.arena).Contains(*chunks_[0], chunks_[0]->all_blocks()));
  reader.client->engine.ReportLocalHits({{{chunks_[0], ~BlockMask{0}}}});
  cluster_->simulator().RunFor(1s);
  EXPECT_EQ(reader.node->cache->stats().buffer_bytes.value(), 0);
}

TEST_P(BatchTest, EarlyPrefetchesStayWithinTheAllowance) {
  StartWarmCluster(96 * kMiB, {.memory_size = 8 * kMiB});
  ClusterMachine& reader = GetReader();
  cluster_->simulator().RunFor(2 * kBufferWindow);
  // The owners lack some chunks, because the dataset exceeds their memory.
  const auto cached = std::ranges::find_if(chunks_, [&](const ChunkPtr& chunk) {
    ClusterMachine& owner = cluster_->GetOwner(*chunk);
    return &owner != &reader && ArenaView(owner.arena).Contains(*chunk, chunk->all_blocks());
  });
  ASSERT_NE(cached, chunks_.end());
  faults_.Spawn([&, index = cached - chunks_.begin()]() -> Task<> {
    std::ignore = co_await PrefetchChunk(reader, index, /*is_early=*/true);
  });
  cluster_->simulator().RunFor(1s);
  const ChunkCache& cache = *reader.node->cache;
  EXPECT_GT(CountBatchedReads(), 0);
  EXPECT_LE(cache.stats().buffer_bytes.value(), cache.GetPrefetchAllowance(**cached));
  faults_.CancelAll();
}

TEST_P(BatchTest, PrefetchesPinNoOtherBlocksOfTheirChunks) {
  // Reads of the second size take the engine.
  for (const uint32_t block_count : {1U, kMaxBatchedBlockCount + 1}) {
    SCOPED_TRACE(block_count);
    StartWarmCluster(24 * kMiB, {.link_rates = {kGiB}, .memory_size = 16 * kMiB});
    ClusterMachine& reader = GetReader();
    ReadEngine& engine = reader.client->engine;
    // Each chunk always has a prefetch that has not been read.
    for (uint32_t block = 0; block + block_count < kBlocksPerChunk; block += block_count) {
      for (const ChunkPtr& chunk : chunks_) {
        ExpectSuccess(engine.Prefetch(chunk, {block, block + block_count},
                                      {Priority::kPrefetch, 0, cluster_->clock().Now() + 1s}));
        engine.ReportLocalHits({{{chunk, ToBlockMask({0, block})}}});
      }
    }
    EXPECT_EQ(reader.node->cache->stats().reclaimed_bytes.value(), 0);
    EXPECT_LT(reader.node->cache->stats().buffer_bytes.value(), 4 * kMiB);
  }
}

TEST_P(BatchTest, CancelledReadsLeaveNoBuffers) {
  StartWarmCluster(16 * kMiB);
  ClusterMachine& reader = GetReader();
  for (int round = 0; round < 30; ++round) {
    std::ignore =
        RunTask(WithTimeout(cluster_->clock(), round * 100us, ReadRandomRanges(reader, 200, 200)));
  }
  ExpectSuccess(ReadRandomRanges(reader, 200, 200));
  cluster_->simulator().RunFor(1s);
  for (ClusterMachine& host : cluster_->hosts()) {
    EXPECT_EQ(host.node->cache->stats().buffer_bytes.value(), 0);
    EXPECT_EQ(host.node->server.call_count(), 0);
  }
}

TEST(BatchProtocolTest, RejectsInvalidMessages) {
  const ChunkPtr chunk =
      MakeChunk({.length = kChunkSize, .checksums = std::vector<uint64_t>(kBlocksPerChunk)})
          .value();
  const auto is_valid_request = [&](BlockRange blocks, size_t read_count) {
    BatchRequestBuilder builder(read_count);
    for (size_t index = 0; index < read_count; ++index) builder.AddRead(*chunk, blocks, {}, {});
    return ParseBatchRequest(builder.Finish().span(), {}).has_value();
  };
  EXPECT_TRUE(is_valid_request({1, 1 + kMaxBatchedBlockCount}, kMaxBatchReadCount));
  EXPECT_FALSE(is_valid_request({0, 1 + kMaxBatchedBlockCount}, 1));
  EXPECT_FALSE(is_valid_request({0, 1}, kMaxBatchReadCount + 1));
  EXPECT_FALSE(is_valid_request({0, 1}, 0));
  EXPECT_FALSE(is_valid_request({kBlocksPerChunk - 1, kBlocksPerChunk + 1}, 1));

  Random random(1);
  for (int round = 0; round < 5000; ++round) {
    BatchRequestBuilder builder(2);
    builder.AddRead(*chunk, {0, 1}, {}, {});
    builder.AddRead(*chunk, {7, 9}, {}, {});
    const Buffer request = builder.Finish();
    request.span()[random() % 100] = static_cast<std::byte>(random());
    const auto reads = ParseBatchRequest(request.span(), {});
    if (!reads) continue;
    for (const BatchedRead& read : *reads) EXPECT_LE(read.blocks.end, read.chunk->block_count());
  }

  const auto is_valid_reply = [](const wire::BatchReplyT& reply) {
    return ParseBatchReply(Serialize(reply).span(), /*read_count=*/2).has_value();
  };
  EXPECT_TRUE(is_valid_reply({.indexes = {1}, .tiers = {0}}));
  EXPECT_FALSE(is_valid_reply({.indexes = {2}, .tiers = {0}}));
  EXPECT_FALSE(is_valid_reply({.indexes = {1}, .tiers = {kTiers.size()}}));
  EXPECT_FALSE(is_valid_reply({.indexes = {1}}));
}

}  // namespace
}  // namespace tidepool
