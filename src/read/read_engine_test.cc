#include "read/read_engine.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "read/fetch/chunk_transfer.h"
#include "read/flow/read_window.h"
#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Field;

class ReadEngineTest : public ReadFixture {};
INSTANTIATE_TEST_SUITE_P(Seeds, ReadEngineTest, testing::Values(1, 2));

uint64_t GetDeliveredBytes(const ClusterMachine& host, Tier tier) {
  return host.client_stats.delivered_bytes(tier).value();
}

TEST_P(ReadEngineTest, ReadsFromTheCheapestTier) {
  StartCluster(kMiB);
  ExpectSuccess(ReadFirstChunk());
  EXPECT_EQ(GetDeliveredBytes(GetReader(), Tier::kSource), kMiB);
  ExpectSuccess(ReadFirstChunk());
  EXPECT_EQ(GetDeliveredBytes(GetReader(), Tier::kMemory), kMiB);
  ExpectSuccess(ReadFirstChunk(1));
  EXPECT_EQ(GetDeliveredBytes(GetReader(1), Tier::kPeer), kMiB);
  RunTask(cluster_->StartNode(GetOwner()));
  cluster_->simulator().RunFor(10ms);
  ExpectSuccess(ReadFirstChunk(2));
  EXPECT_EQ(GetDeliveredBytes(GetReader(2), Tier::kRegional), kMiB);
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB);
}

TEST_P(ReadEngineTest, ReportsTheRoute) {
  StartCluster(kMiB, {.host_count = 2});
  EXPECT_THAT(
      GetReader().client->engine.GetRoute(*chunks_[0]),
      ElementsAre(Field(&RouteHop::tier, Tier::kMemory),
                  Field(&RouteHop::node_name, GetOwner().member.name),
                  Field(&RouteHop::tier, Tier::kRegional), Field(&RouteHop::tier, Tier::kSource)));
}

TEST_P(ReadEngineTest, OnlyTheFirstReadOfAnAnnouncedChunkCountsForTheSource) {
  StartCluster(kMiB, {.regional_count = 0});
  const SchedulingParameters scheduling{Priority::kPrefetch, 0, cluster_->clock().Now() + 20s};
  GetReader().client->engine.Announce({{{chunks_[0], ~BlockMask{0}, scheduling}}});
  cluster_->simulator().RunFor(15s);
  ASSERT_EQ(cluster_->GetSourceBytes(), kMiB);
  for (const auto& [index, tier] : {std::pair(0, Tier::kSource), std::pair(1, Tier::kPeer)}) {
    ExpectSuccess(cluster_->Read(GetReader(index), chunks_[0], 0, kMiB));
    EXPECT_EQ(GetReader(index).client_stats.delivered_bytes(tier).value(), kMiB);
  }
}

TEST_P(ReadEngineTest, SmallUnalignedReadFetchesOnlyItsBlocks) {
  StartCluster(kMiB);
  ExpectSuccess(cluster_->Read(GetReader(), chunks_[0], 100'000, kBlockSize));
  EXPECT_EQ(cluster_->GetSourceBytes(), 2 * kBlockSize);
  EXPECT_EQ(cluster_->source_limiter().counters().read_request_count.value(), 1);
}

TEST_P(ReadEngineTest, StripeIsOneSourceRequestEvenIfTheSourceIsSaturated) {
  StartCluster(128 * kMiB, {.memory_size = 64 * kMiB,
                            .reported_capacity = kGiB,
                            .regional_count = 0,
                            .source_limits = {.read_rate = 8 * kMiB}});
  constexpr size_t kStripeChunkCount = kMaxStripeSize / kChunkSize;
  const size_t stripe_count = chunks_.size() / kStripeChunkCount;
  ExpectSuccess(ForEachConcurrently(stripe_count, stripe_count, [&](size_t stripe) {
    return ForEachConcurrently(kStripeChunkCount, kStripeChunkCount, [this, stripe](size_t index) {
      return cluster_->Read(GetReader(stripe % 2), chunks_[(stripe * kStripeChunkCount) + index]);
    });
  }));
  EXPECT_EQ(cluster_->GetSourceBytes(), 128 * kMiB);
  EXPECT_EQ(cluster_->source_limiter().counters().read_request_count.value(), stripe_count);
}

TEST_P(ReadEngineTest, MergedSourceRequestOutlivesItsFirstRead) {
  StartCluster(2 * kMiB, {.host_count = 1,
                          .reported_capacity = kGiB,
                          .regional_count = 0,
                          .source_limits = {.latency_median = 300ms}});
  std::vector<Task<Status>> reads;
  reads.push_back(WithTimeout(cluster_->clock(), 100ms, ReadFirstChunk()));
  reads.push_back(WithTimeout(cluster_->clock(), 1s, cluster_->Read(GetOwner(), chunks_[1])));
  const std::vector<Status> results = RunTask(WhenAll(std::move(reads)));
  EXPECT_FALSE(results[0]);
  EXPECT_TRUE(results[1]);
  EXPECT_EQ(cluster_->source_limiter().counters().read_request_count.value(), 1);
}

TEST_P(ReadEngineTest, ColdChunksThatNoOwnerRetainsCrossOneLink) {
  StartCluster(256 * kMiB, {.host_count = 4, .memory_size = 8 * kMiB, .regional_count = 0});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  const uint64_t earlier_bytes = cluster_->GetSourceBytes();
  ExpectSuccess(ReadAllChunks(GetReader(), 2));
  EXPECT_LT(cluster_->SumCounter(&ReadStats::peer_received_bytes), 64 * kMiB);
  EXPECT_LT(cluster_->GetSourceBytes() - earlier_bytes, 256 * kMiB);
}

TEST_P(ReadEngineTest, ReadersOfAChunkThatNoOwnerRetainsShareOneSourceRead) {
  StartCluster(128 * kMiB, {.host_count = 4, .memory_size = 8 * kMiB, .regional_count = 0});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  for (const ChunkPtr& chunk : std::span(chunks_).first(16)) {
    cluster_->simulator().RunFor(3s);
    const uint64_t earlier_bytes = cluster_->GetSourceBytes();
    ExpectSuccess(ForEachConcurrently(4, 4, [&](size_t index) -> Task<Status> {
      co_await cluster_->clock().Sleep(index * 2ms);
      co_return co_await cluster_->Read(cluster_->hosts()[index], chunk);
    }));
    EXPECT_LE(cluster_->GetSourceBytes() - earlier_bytes, kMiB);
  }
}

TEST_P(ReadEngineTest, RejectsRangeBeyondTheChunk) {
  StartCluster(100);
  const Buffer destination = Buffer::Allocate(51);
  const Status status =
      RunTask(GetReader().client->engine.Read(chunks_[0], 50, destination.span()));
  EXPECT_EQ(status.error_or(Error{}).code, ErrorCode::kOutOfRange);
}

TEST_P(ReadEngineTest, OverlappingRangesFetchEachBlockOnce) {
  StartCluster(kMiB - 1234);
  Random& random = cluster_->simulator().random();
  ExpectSuccess(ForEachConcurrently(200, 200, [&](size_t index) {
    const auto offset = static_cast<uint32_t>(random() % chunks_[0]->length);
    return cluster_->Read(GetReader(index), chunks_[0], offset, random() % (300 * kKiB));
  }));
  EXPECT_LE(cluster_->GetSourceBytes(), chunks_[0]->length);
}

TEST_P(ReadEngineTest, WaitingRequestHoldsNoBlocksOfFinishedRequests) {
  StartCluster(kMiB);
  TransferTable table(nullptr);
  const TransferPtr waiting = table.OpenTransfer(chunks_[0], ToBlockMask({2, 3}));
  TransferPtr first = table.OpenTransfer(chunks_[0], ToBlockMask({0, 2}));
  TransferPtr overlapping = table.OpenTransfer(chunks_[0], ToBlockMask({1, 2}));
  const auto memory = std::make_shared<std::vector<std::byte>>(2 * kBlockSize);
  first->AddRun({.blocks = {0, 2}, .bytes = Buffer(memory, *memory)}, {});
  first.reset();
  EXPECT_NE(overlapping->GetAvailableBlocks() & ToBlockMask({1, 2}), 0);
  overlapping.reset();
  EXPECT_EQ(waiting->GetAvailableBlocks(), 0);
  EXPECT_EQ(memory.use_count(), 1);
}

TEST_P(ReadEngineTest, FetchOutlivesTheReadThatStartedIt) {
  StartCluster(kMiB, {.source_limits = {.read_rate = 2 * kMiB}});
  TaskGroup first_read;
  first_read.Spawn([&]() -> Task<> { std::ignore = co_await ReadFirstChunk(); });
  cluster_->simulator().RunFor(100ms);
  ScheduleFault(100ms, [&] { first_read.CancelAll(); });
  ExpectSuccess(ReadFirstChunk(1));
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB);
}

TEST_P(ReadEngineTest, OwnerCachesTheChunkOfACancelledRead) {
  StartCluster(kMiB, {.source_limits = {.latency_median = 300ms}});
  EXPECT_FALSE(RunTask(WithTimeout(cluster_->clock(), 100ms, ReadFirstChunk())));
  cluster_->simulator().RunFor(1s);
  ExpectSuccess(ReadFirstChunk());
  EXPECT_EQ(GetDeliveredBytes(GetReader(), Tier::kPeer), kMiB);
}

TEST_P(ReadEngineTest, OwnerCachesAChunkThatWasReadBeforeItsConnectionOpened) {
  StartCluster(kMiB, {.regional_count = 0});
  GetOwner().machine.link().extra_latency = 200ms;
  ExpectSuccess(ReadFirstChunk());
  cluster_->simulator().RunFor(4s);
  EXPECT_NE(GetOwner().node->cache->Open(chunks_[0]).GetResidentBlocks(), 0);
}

TEST_P(ReadEngineTest, RequestsThePayloadAfterASharedMemoryMiss) {
  StartCluster(kMiB);
  GetReader().arena = Arena::CreatePrivate(kMinShardMemorySize);
  ExpectSuccess(ReadFirstChunk());
  EXPECT_EQ(GetReader().node_stats.peer_received_bytes.value(), kMiB);
  EXPECT_EQ(GetReader().client_stats.peer_received_bytes.value(), 0);
}

TEST_P(ReadEngineTest, ReadsFarMoreThanFitsInMemoryConcurrently) {
  StartCluster(48 * kMiB, {.host_count = 3, .memory_size = 4 * kMiB, .regional_size = 4 * kMiB});
  ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = 3, .start_spread = 0ms}));
  EXPECT_EQ(cluster_->GetSourceBytes(), 48 * kMiB);
}

TEST_P(ReadEngineTest, PrefetchedBlocksSurviveOtherReads) {
  StartCluster(24 * kMiB, {.memory_size = 8 * kMiB});
  ClusterMachine& reader = GetReader();
  const ChunkPtr chunk = chunks_.front();
  const SchedulingParameters scheduling{.priority = Priority::kPrefetch,
                                        .needed_at = cluster_->clock().Now() + 5s};
  EXPECT_EQ(ExpectSuccess(reader.client->engine.Prefetch(chunk, chunk->all_blocks(), scheduling)),
            Tier::kSource);
  chunks_.erase(chunks_.begin());
  ExpectSuccess(ReadAllChunks(reader, 4));
  ExpectSuccess(cluster_->Read(reader, chunk));
  EXPECT_EQ(GetDeliveredBytes(reader, Tier::kMemory), kMiB);
}

TEST_P(ReadEngineTest, HitDoesNotCancelAnotherPrefetchOfItsChunk) {
  StartCluster(kMiB, {.source_limits = {.latency_median = 200ms, .latency_p99 = 200ms}});
  ReadEngine& engine = GetReader().client->engine;
  ScheduleFault(50ms, [&] { engine.ReportLocalHits({{{chunks_[0], ToBlockMask({0, 1})}}}); });
  EXPECT_EQ(ExpectSuccess(engine.Prefetch(chunks_[0], {5, 6}, {.priority = Priority::kPrefetch})),
            Tier::kSource);
}

TEST_P(ReadEngineTest, ReadsReleasePrefetchBuffers) {
  StartCluster(24 * kMiB, {.memory_size = 8 * kMiB});
  ClusterMachine& reader = GetReader();
  const TimePoint needed_at = cluster_->clock().Now() + 30s;
  for (const ChunkPtr& chunk : chunks_) {
    ExpectSuccess(reader.client->engine.Prefetch(
        chunk, chunk->all_blocks(), {.priority = Priority::kPrefetch, .needed_at = needed_at}));
    if (chunk->offset < 12 * kMiB) {
      ExpectSuccess(cluster_->Read(reader, chunk));
    } else {
      reader.client->engine.ReportLocalHits({{{chunk, ~BlockMask{0}}}});
    }
  }
  EXPECT_LT(cluster_->clock().Now(), needed_at);
}

TEST_P(ReadEngineTest, DemandReadRaisesThePrefetchThatItJoins) {
  StartCluster(16 * kMiB, {.regional_size = 4 * kMiB, .source_limits = {.read_rate = 4 * kMiB}});
  for (const ChunkPtr& chunk : chunks_) {
    const SchedulingParameters scheduling{
        .priority = Priority::kPrefetch,
        .needed_at = cluster_->clock().Now() + 10s + (faults_.size() * 1s)};
    faults_.Spawn([&, scheduling]() -> Task<> {
      std::ignore =
          co_await GetReader().client->engine.Prefetch(chunk, chunk->all_blocks(), scheduling);
    });
    cluster_->simulator().RunFor(2ms);
  }
  EXPECT_LT(MeasureDuration(cluster_->Read(GetReader(), chunks_[14])), 1500ms);
}

TEST_P(ReadEngineTest, JobThatWaitsForTheSourceDoesNotDelayAnotherJobsHits) {
  StartCluster(64 * kMiB, {.source_limits = {.read_rate = kMiB}});
  const std::vector<ChunkPtr> cached = cluster_->AddDataset(2 * kMiB);
  ExpectSuccess(WarmChunks(*cluster_, cached));
  faults_.Spawn([&]() -> Task<> { std::ignore = co_await ReadAllChunks(GetReader(), 64); });
  cluster_->simulator().RunFor(1s);
  for (const ChunkPtr& chunk : cached) {
    EXPECT_LT(MeasureDuration(cluster_->Read(GetReader(), chunk, 0, kChunkSize, {.job_id = 2})),
              20ms);
  }
}

TEST_P(ReadEngineTest, WarmAndFillLoadTheOwners) {
  StartCluster(2 * kMiB);
  ReadEngine& engine = GetReader().client->engine;
  const Buffer& blob = cluster_->GetBlob(chunks_[0]->blob.key);
  ExpectSuccess(engine.Warm(chunks_[0]));
  EXPECT_EQ(RunTask(engine.Fill(chunks_[1], blob.Slice(0, kMiB))).error_or(Error{}).code,
            ErrorCode::kChecksumMismatch);
  ExpectSuccess(engine.Fill(chunks_[1], blob.Slice(kMiB)));
  cluster_->regional().node.reset();
  ExpectSuccess(ReadAllChunks(GetReader(1), 1));
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB);
}

TEST_P(ReadEngineTest, LimitsPeerBandwidth) {
  StartCluster(kMiB, {.engine = {.peer_bandwidth = 10 * kMiB}});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  EXPECT_NEAR(ToSeconds(MeasureDuration(ReadFirstChunk())), 0.1, 0.015);
}

TEST_P(ReadEngineTest, RegionalNodeDeclinesABurstBeyondItsRequestBound) {
  StartCluster(16 * kMiB, {.regional_size = 32 * kMiB, .source_limits = {.read_rate = 4 * kMiB}});
  int64_t max_waiting_count = 0;
  const size_t block_count = chunks_.size() * kBlocksPerChunk;
  ExpectSuccess(ForEachConcurrently(block_count, block_count, [&](size_t index) -> Task<Status> {
    const Status status =
        co_await cluster_->Read(cluster_->hosts()[index % 8], chunks_[index / kBlocksPerChunk],
                                index % kBlocksPerChunk * kBlockSize, kBlockSize);
    max_waiting_count = std::max(
        max_waiting_count, cluster_->regional().node->source->statistics().pending_count.value());
    co_return status;
  }));
  EXPECT_EQ(max_waiting_count, 32 * kMiB / 4 / kMinRequestCost);
}

TEST_P(ReadEngineTest, HedgesShortenTheLatencyTailOfTheSource) {
  const auto sum_step_times = [&](HedgingMode hedging) {
    StartCluster(32 * kMiB, {.host_count = 1,
                             .regional_count = 0,
                             .source_limits = {.latency_median = 140ms, .latency_p99 = 1s},
                             .engine = {.hedging = hedging}});
    Duration total_time{};
    for (const ChunkPtr& chunk : chunks_) {
      // Adjacent blocks would share a request.
      total_time += MeasureDuration(ForEachConcurrently(16, 16, [&](size_t index) {
        return cluster_->Read(GetOwner(), chunk, index * 4 * kBlockSize, kBlockSize);
      }));
    }
    EXPECT_LE(cluster_->GetSourceBytes(), (8 * kMiB) + (2 * kBlockSize));
    EXPECT_LE(cluster_->source_limiter().counters().read_request_count.value(), 512 * 1.05);
    return total_time;
  };
  EXPECT_LT(sum_step_times(HedgingMode::kProgress), 0.95 * sum_step_times(HedgingMode::kNone));
}

TEST_P(ReadEngineTest, SaturatedSourceCausesNoDuplicateReads) {
  StartCluster(64 * kMiB, {.source_limits = {.read_rate = kMiB}});
  EXPECT_GT(ExpectSuccess(RunRestore(*cluster_, chunks_, {.slice_count = 4})), 60s);
  EXPECT_EQ(cluster_->GetSourceBytes(), 64 * kMiB);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::hedged_bytes), 0);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::failover_bytes), 0);
}

}  // namespace
}  // namespace tidepool
