#include "cache/retained_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <ranges>
#include <vector>

#include "cache/trace_replay.h"

namespace tidepool {
namespace {

constexpr BlockMask kAllBlocks = ~BlockMask{0};

// Returns chunk descriptions without content.
std::vector<Chunk> MakeDataset(uint64_t dataset_id, uint64_t version, uint64_t chunk_count,
                               ChunkKind kind = ChunkKind::kData) {
  std::vector<Chunk> chunks;
  for (uint64_t index = 0; index < chunk_count; ++index) {
    chunks.push_back(
        {.checksums = std::vector<uint64_t>(kBlocksPerChunk),
         .kind = kind,
         .dataset_id = dataset_id,
         .version = version,
         .dataset_size = chunk_count * kChunkSize,
         .key = ComputeHash128(AsBytes(std::format("{}@{}/{}", dataset_id, version, index)))});
    chunks.back().blob_hash = chunks.back().key.low;
  }
  return chunks;
}

// A retained set of 100 chunks.
struct TestTier {
  explicit TestTier(bool reverse_rank = false)
      : retained({}, {.capacity = 100 * kMiB, .reverse_rank = reverse_rank}, stats,
                 [](const ChunkKey&) {}) {}

  // Returns the chunks that were misses.
  std::vector<Chunk> ReadChunks(const std::vector<Chunk>& chunks) {
    std::vector<Chunk> misses;
    for (const Chunk& chunk : chunks) {
      if (retained.GetBlocks(chunk.key) == 0) misses.push_back(chunk);
      retained.RecordRead(chunk, kAllBlocks, now);
    }
    return misses;
  }

  void PublishChunks(const std::vector<Chunk>& chunks) {
    for (const Chunk& chunk : chunks) retained.AddPublished(chunk, now);
  }

  // Returns how many of the absent `chunks` find space, with an allowance of four.
  int AnnounceChunks(std::span<const Chunk> chunks, Duration lead_time,
                     AnnouncedSpace space = AnnouncedSpace::kSpare) {
    const AnnouncedBlocks announced{kAllBlocks, now + lead_time, now + lead_time};
    int count = 0;
    for (const Chunk& chunk : chunks) {
      retained.RecordAnnouncement(chunk, announced, now);
      if (retained.GetBlocks(chunk.key) != 0) continue;
      if (!retained.RetainAnnounced(chunk, announced, space, 4 * kMiB, now)) break;
      ++count;
    }
    return count;
  }

  void WarmChunks(std::span<const Chunk> chunks) {
    for (const Chunk& chunk : chunks) {
      now += 1ms;
      retained.MakeSpaceForWarm(chunk, now);
      retained.RecordRead(chunk, kAllBlocks, now);
    }
  }

  [[nodiscard]] int64_t CountRetained(std::span<const Chunk> chunks) const {
    return std::ranges::count_if(
        chunks, [&](const Chunk& chunk) { return retained.GetBlocks(chunk.key) != 0; });
  }

  TimePoint now;
  CacheStats stats;
  RetainedSet retained;
};

class RetainedSetTest : public testing::Test {
 protected:
  TestTier tier_;
  std::vector<Chunk> tokens_ = MakeDataset(1, 1, 400);
};

TEST_F(RetainedSetTest, SpaceThatBuffersReturnAdmitsFewSmallReadsOfAScan) {
  tier_.retained.SetCapacity(92 * kMiB);
  tier_.ReadChunks(tokens_);
  tier_.retained.SetCapacity(100 * kMiB);
  const uint64_t initial_bytes = tier_.stats.admitted_bytes.value();
  for (uint32_t block = 0; block < 16; ++block) {
    for (const Chunk& chunk : tokens_) tier_.retained.RecordRead(chunk, BlockMask{1} << block, {});
  }
  // The misses have 77 MiB.
  EXPECT_LT(tier_.stats.admitted_bytes.value() - initial_bytes, 8 * kMiB);
}

TEST_F(RetainedSetTest, ShuffledSmallReadsOfWarmedDataDoNotLookSkewed) {
  tier_.retained.SetCapacity(92 * kMiB);
  tier_.ReadChunks(tokens_);
  tier_.retained.SetCapacity(100 * kMiB);
  const uint64_t initial_bytes = tier_.stats.admitted_bytes.value();
  std::vector<uint32_t> blocks(tokens_.size() * kBlocksPerChunk);
  std::ranges::iota(blocks, 0);
  std::ranges::shuffle(blocks, std::mt19937_64(1));
  for (const uint32_t block : blocks) {
    tier_.retained.RecordRead(tokens_[block / kBlocksPerChunk],
                              BlockMask{3} << (block % kBlocksPerChunk), {});
  }
  // The misses have about 600 MiB.
  EXPECT_LT(tier_.stats.admitted_bytes.value() - initial_bytes, 60 * kMiB);
}

TEST_F(RetainedSetTest, NearlyFullCacheAdmitsAPopularSmallRangeOfTheWorstRank) {
  tier_.retained.SetCapacity(92 * kMiB);
  tier_.ReadChunks(tokens_);
  tier_.retained.SetCapacity(100 * kMiB);
  const Chunk& popular = *std::ranges::min_element(tokens_, {}, GetStripeHash);
  for (int count = 0; count < 8; ++count) tier_.retained.RecordRead(popular, 1, {});
  EXPECT_EQ(tier_.retained.GetBlocks(popular.key), 1);
}

TEST_F(RetainedSetTest, RangesOfOneChunkAreSeparateExtents) {
  const Chunk& chunk = tokens_[0];
  RetainedSet& retained = tier_.retained;
  retained.RecordRead(chunk, ToBlockMask({8, 16}), {});
  retained.RecordRead(chunk, ToBlockMask({4, 64}), {});
  retained.RemoveBlocks(chunk.key, ToBlockMask({15, 16}));
  EXPECT_EQ(retained.GetBlocks(chunk.key), ToBlockMask({4, 8}) | ToBlockMask({16, 64}));
  retained.RemoveBlocks(chunk.key, ToBlockMask({63, 64}));
  EXPECT_EQ(tier_.stats.retained_bytes.value(), 4 * kBlockSize);
}

// The cache has more than three times as many blocks as it can have extents.
TEST(LargeRetainedSetTest, ScansOfSingleBlocksFillTheCache) {
  constexpr uint64_t kCapacity = 2 * kGiB;
  const std::vector<Chunk> chunks = MakeDataset(1, 1, kCapacity / kChunkSize * 9 / 8);
  for (const ScanOrder order : {ScanOrder::kFixed, ScanOrder::kReshuffled}) {
    CacheStats stats;
    RetainedSet retained({}, {.capacity = kCapacity}, stats, [](const ChunkKey&) {});
    Random random(1);
    const Trace trace = MakeScanTrace(0, chunks.size() * kBlocksPerChunk, 2, order, random);
    uint64_t evicted_bytes = 0;
    for (const auto& [index, read] : std::views::enumerate(trace)) {
      if (index == std::ssize(trace) / 2) evicted_bytes = stats.evicted_bytes.value();
      retained.RecordRead(chunks[read.chunk_index / kBlocksPerChunk],
                          BlockMask{1} << (read.chunk_index % kBlocksPerChunk), {});
    }
    EXPECT_EQ(stats.retained_bytes.value(), kCapacity);
    EXPECT_LT(stats.evicted_bytes.value() - evicted_bytes, kCapacity / 20);
  }
}

TEST_F(RetainedSetTest, MissesOfAScanAreWholeStripes) {
  constexpr size_t kStripeChunkCount = kMaxStripeSize / kChunkSize;
  for (auto [index, chunk] : std::views::enumerate(tokens_)) {
    chunk.blob_hash = 1;
    chunk.offset = index * kChunkSize;
  }
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(tokens_);
  const auto is_partly_retained = [&](std::span<const Chunk> stripe) {
    return tier_.CountRetained(stripe) % kStripeChunkCount != 0;
  };
  EXPECT_EQ(tier_.CountRetained(tokens_), 100);
  EXPECT_LE(
      std::ranges::count_if(tokens_ | std::views::chunk(kStripeChunkCount), is_partly_retained), 2);
}

TEST_F(RetainedSetTest, ChunksThatMovedToAnotherOwnerAgeOutDuringAScan) {
  const std::vector<Chunk> dataset = MakeDataset(1, 1, 4000);
  const std::vector<Chunk> old_chunks(dataset.begin(), dataset.begin() + 2000);
  const std::vector<Chunk> new_chunks(dataset.begin() + 1000, dataset.begin() + 3000);
  tier_.retained.SetTierShare({.owned_fraction = 0.5});
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(old_chunks);
  for (int epoch = 0; epoch < 3; ++epoch) tier_.ReadChunks(new_chunks);
  EXPECT_GE(tier_.CountRetained(new_chunks), 98);
}

TEST_F(RetainedSetTest, RecordsWithoutAStripeYieldWithinOneEpoch) {
  const std::vector<Chunk> owned_chunks(tokens_.begin() + 100, tokens_.end());
  for (const bool reverse_rank : {false, true}) {
    TestTier tier(reverse_rank);
    for (const Chunk& chunk : std::span(tokens_).first(100)) {
      CacheExtent extent = MakeCacheExtent(chunk, chunk.all_blocks());
      extent.stripe_hash = 0;
      tier.retained.InsertExtent(extent);
    }
    tier.ReadChunks(owned_chunks);
    EXPECT_EQ(tier.CountRetained(owned_chunks), 100);
  }
}

TEST_F(RetainedSetTest, RegionalTierAddsItsCapacityAfterOneEpoch) {
  TestTier regional(/*reverse_rank=*/true);
  regional.ReadChunks(tier_.ReadChunks(tokens_));
  for (int epoch = 0; epoch < 3; ++epoch) {
    EXPECT_LE(regional.ReadChunks(tier_.ReadChunks(tokens_)).size(), 204);
  }
}

TEST_F(RetainedSetTest, RegionalTierEvictsForARestoreOnlyIfHostsMissItAgain) {
  TestTier regional(/*reverse_rank=*/true);
  regional.retained.SetTierShare({.downstream_capacity = 100 * kMiB});
  regional.ReadChunks(tokens_);
  const std::vector<Chunk> checkpoint = MakeDataset(2, 1, 40);
  regional.ReadChunks(checkpoint);
  EXPECT_EQ(regional.CountRetained(tokens_), 100);
  regional.ReadChunks(checkpoint);
  EXPECT_EQ(regional.CountRetained(checkpoint), 40);
}

TEST_F(RetainedSetTest, MetadataOutranksDataUpToItsShare) {
  const std::vector<Chunk> pages = MakeDataset(2, 1, 60, ChunkKind::kMetadata);
  tier_.ReadChunks(tokens_);
  tier_.ReadChunks(pages);
  tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(pages), 25);
  EXPECT_EQ(tier_.CountRetained(tokens_), 75);
}

TEST_F(RetainedSetTest, ColdRestoreDisplacesOnlyItsOwnSizeAndOnlyForAWhile) {
  tier_.ReadChunks(tokens_);
  tier_.ReadChunks(MakeDataset(2, 1, 10));
  EXPECT_GE(tier_.CountRetained(tokens_), 90);
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(tokens_), 100);
}

TEST_F(RetainedSetTest, FirstPassDoesNotDisplaceASlowerJobThatRereads) {
  const std::vector<Chunk> samples = MakeDataset(2, 1, 80);
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(samples);
  for (size_t index = 0; index < 390; ++index) {
    tier_.ReadChunks({tokens_[index]});
    if (index % 10 == 0) tier_.ReadChunks({samples[index / 10]});
  }
  EXPECT_GE(tier_.CountRetained(samples), 75);
}

TEST_F(RetainedSetTest, OnlyTheNewestCheckpointOfEachDatasetSurvivesAScan) {
  const std::vector<Chunk> older = MakeDataset(2, 1, 8);
  const std::vector<Chunk> newer = MakeDataset(2, 2, 8);
  const std::vector<Chunk> other_job = MakeDataset(3, 1, 8);
  for (const auto& checkpoint : {older, other_job, newer}) tier_.PublishChunks(checkpoint);
  tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(older), 8) << "the newer publish may still fail";

  tier_.now += CheckpointPool::kSettleTime;
  tier_.ReadChunks(newer);
  tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(older), 0);
  EXPECT_EQ(tier_.CountRetained(newer), 8);
  EXPECT_EQ(tier_.CountRetained(other_job), 8);

  tier_.now += CheckpointPool::kLifetime;
  tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(tokens_), 100);
}

TEST_F(RetainedSetTest, NewCheckpointReplacesAnOldOneWithinTheShare) {
  const std::vector<Chunk> newer = MakeDataset(2, 2, 20);
  tier_.ReadChunks(tokens_);
  tier_.PublishChunks(MakeDataset(2, 1, 20));
  tier_.PublishChunks(newer);
  EXPECT_EQ(tier_.CountRetained(newer), 20);
  EXPECT_EQ(tier_.CountRetained(tokens_), 75);
}

TEST_F(RetainedSetTest, CheckpointsThatFitInAnOtherwiseEmptyCacheAreFullyRetained) {
  for (uint64_t version = 1; version <= 4; ++version) {
    const std::vector<Chunk> checkpoint = MakeDataset(2, version, 70);
    tier_.PublishChunks(checkpoint);
    EXPECT_EQ(tier_.CountRetained(checkpoint), 70);
    tier_.now += 30min;
  }
  tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(tokens_), 30) << "data that was read once must not displace it";
  tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.CountRetained(tokens_), 75) << "the part beyond the share must yield to reads";
}

TEST_F(RetainedSetTest, CheckpointBeyondItsShareDisplacesOnlyDataThatWasReadOnce) {
  const std::vector<Chunk> samples = MakeDataset(3, 1, 40);
  tier_.ReadChunks(MakeDataset(4, 1, 60));
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(samples);
  const std::vector<Chunk> checkpoint = MakeDataset(2, 1, 70);
  tier_.PublishChunks(checkpoint);
  EXPECT_EQ(tier_.CountRetained(checkpoint), 60);
  EXPECT_EQ(tier_.CountRetained(samples), 40);
}

TEST_F(RetainedSetTest, StepsThatARestartRepeatsDoNotDisplaceItsCheckpoint) {
  const std::vector<Chunk> checkpoint = MakeDataset(2, 1, 90);
  tier_.ReadChunks({tokens_.begin(), tokens_.begin() + 200});
  tier_.PublishChunks(checkpoint);
  tier_.ReadChunks({tokens_.begin() + 180, tokens_.begin() + 200});
  EXPECT_EQ(tier_.CountRetained(checkpoint), 90);
}

TEST_F(RetainedSetTest, AnnouncedMissesOfARunningScanTakeNoSpaceInANearlyFullCache) {
  tier_.ReadChunks(tokens_);
  const std::vector<Chunk> misses = tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.AnnounceChunks(misses, 10s), 0);
  tier_.retained.SetCapacity(92 * kMiB);
  tier_.retained.SetCapacity(100 * kMiB);
  EXPECT_EQ(tier_.AnnounceChunks(misses, 10s), 0);
  EXPECT_EQ(tier_.CountRetained(tokens_), 92);
}

TEST_F(RetainedSetTest, AnnouncedMissesOfARunningScanReplaceAFinishedDataset) {
  tier_.ReadChunks(MakeDataset(2, 1, 100));
  tier_.now += 5min;
  tier_.ReadChunks({tokens_.front()});
  EXPECT_EQ(tier_.AnnounceChunks(std::span(tokens_).subspan(1, 90), 10s), 90);
}

TEST_F(RetainedSetTest, MergedLoadsTakeOnlyTheirAllowanceFromARunningScan) {
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(tokens_);
  const std::vector<Chunk> misses = tier_.ReadChunks(tokens_);
  EXPECT_EQ(tier_.AnnounceChunks(misses, 10s, AnnouncedSpace::kAllowance), 4);
  tier_.ReadChunks(std::vector(misses.begin(), misses.begin() + 4));
  tier_.now += 1s;
  EXPECT_EQ(tier_.AnnounceChunks(std::span(misses).subspan(4), 10s, AnnouncedSpace::kAllowance), 4);
}

TEST_F(RetainedSetTest, AnnouncedBlocksWaitForAStalledJobButNotForOneThatSkipsThem) {
  tier_.ReadChunks(MakeDataset(2, 1, 100));
  const std::span<const Chunk> chunks = tokens_;
  ASSERT_EQ(tier_.AnnounceChunks(chunks.first(3), 1s), 3);
  ASSERT_EQ(tier_.AnnounceChunks(chunks.subspan(3, 1), 10s), 1);
  tier_.now += 20s;
  EXPECT_EQ(tier_.AnnounceChunks(chunks.subspan(4), 1s, AnnouncedSpace::kAllowance), 0);
  tier_.ReadChunks({chunks[3]});
  tier_.now += 1s;
  EXPECT_EQ(tier_.AnnounceChunks(chunks.subspan(4), 1s, AnnouncedSpace::kAllowance), 4);
}

TEST_F(RetainedSetTest, AnnouncedDatasetReplacesTheUnannouncedPartOfItsPredecessor) {
  const std::vector<Chunk> first = MakeDataset(2, 1, 100);
  tier_.ReadChunks(first);
  tier_.AnnounceChunks(std::span(first).first(30), 10s);
  tier_.now += 2s;
  EXPECT_EQ(tier_.AnnounceChunks(tokens_, 10s), 70);
  EXPECT_EQ(tier_.CountRetained(std::span(first).first(30)), 30);
}

TEST_F(RetainedSetTest, WarmDisplacesDataThatNobodyReadsAnyMore) {
  const std::vector<Chunk> collected = MakeDataset(2, 1, 100);
  for (int epoch = 0; epoch < 3; ++epoch) tier_.ReadChunks(collected);
  tier_.PublishChunks(MakeDataset(3, 1, 20));
  const std::vector<Chunk> warmed = MakeDataset(4, 1, 100);
  tier_.WarmChunks(warmed);
  EXPECT_EQ(tier_.CountRetained(warmed), 100);
}

TEST_F(RetainedSetTest, WarmTakesNothingFromARunningJobThatRanksHigher) {
  const std::vector<Chunk> samples = MakeDataset(2, 1, 70);
  const std::vector<Chunk> checkpoint = MakeDataset(3, 1, 20);
  const std::vector<Chunk> warmed = MakeDataset(4, 1, 60);
  tier_.PublishChunks(checkpoint);
  for (size_t step = 0; step < 30; ++step) {
    tier_.ReadChunks(samples);
    tier_.now += 2s;
    tier_.WarmChunks(std::span(warmed).subspan(2 * step, 2));
  }
  EXPECT_EQ(tier_.CountRetained(samples), 70);
  EXPECT_EQ(tier_.CountRetained(checkpoint), 20);
}

TEST_F(RetainedSetTest, LargeExpiredCheckpointLeavesThePoolOverManyCalls) {
  CacheStats stats;
  int change_count = 0;
  RetainedSet retained({}, {.capacity = 4 * kGiB}, stats, [&](const ChunkKey&) { ++change_count; });
  for (const Chunk& chunk : tokens_) retained.AddPublished(chunk, {});
  retained.RecordRead(tokens_.front(), kAllBlocks, {});
  change_count = 0;
  for (const Chunk& chunk : tokens_) {
    const int earlier_count = change_count;
    retained.RecordRead(chunk, kAllBlocks, TimePoint() + CheckpointPool::kLifetime);
    ASSERT_LT(change_count - earlier_count, 50);
  }
  EXPECT_EQ(change_count, tokens_.size());
}

TEST_F(RetainedSetTest, CheckpointSlightlyAboveTheShareKeepsTheShareDuringItsRestore) {
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(MakeDataset(2, 1, 100));
  tier_.retained.SetCapacity(80 * kMiB);
  const std::vector<Chunk> checkpoint = MakeDataset(3, 1, 27);
  tier_.PublishChunks(checkpoint);
  EXPECT_EQ(tier_.stats.checkpoint_bytes.value(), 25 * kMiB);
  tier_.ReadChunks({checkpoint.front(), checkpoint.front()});
  tier_.retained.SetCapacity(60 * kMiB);
  EXPECT_EQ(tier_.CountRetained(checkpoint), 25);
}

TEST_F(RetainedSetTest, PublishLargerThanTheShareLeavesItWhenRead) {
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(MakeDataset(2, 1, 100));
  tier_.PublishChunks(tokens_);
  EXPECT_EQ(tier_.stats.checkpoint_bytes.value(), 25 * kMiB);
  EXPECT_EQ(tier_.ReadChunks(tokens_).size(), 375);
  EXPECT_EQ(tier_.stats.checkpoint_bytes.value(), 0);
  EXPECT_LT(tier_.CountRetained(std::span(tokens_).first(25)), 15);
}

TEST_F(RetainedSetTest, BuffersDisplaceExtentsWithoutAnAnnouncedReadFirst) {
  const std::vector<Chunk> chunks = MakeDataset(1, 1, 100);
  tier_.ReadChunks(chunks);
  const std::vector announced(chunks.begin(), chunks.begin() + 50);
  tier_.AnnounceChunks(announced, 10s);
  tier_.retained.SetCapacity(70 * kMiB);
  EXPECT_EQ(tier_.ReadChunks(announced).size(), 0);
}

TEST_F(RetainedSetTest, BuffersDisplaceTheExtentsOfAScanThatWereJustRead) {
  const std::vector<Chunk> chunks = MakeDataset(1, 1, 100);
  for (int epoch = 0; epoch < 2; ++epoch) tier_.ReadChunks(chunks);
  tier_.retained.SetCapacity(80 * kMiB);
  tier_.retained.SetCapacity(100 * kMiB);
  // Eviction by rank alone would take 10 chunks of each half.
  EXPECT_LE(tier_.ReadChunks({chunks.begin(), chunks.begin() + 50}).size(), 4);
}

TEST_F(RetainedSetTest, AnnouncedReadsOfAFirstPassTakeTheSpaceOfItsUnreadPart) {
  const std::vector<Chunk> chunks = MakeDataset(1, 1, 400);
  tier_.ReadChunks({chunks.begin(), chunks.begin() + 280});
  const std::vector unread(chunks.begin() + 280, chunks.end());
  EXPECT_NEAR(tier_.AnnounceChunks(unread, 1s), 30, 1);
  for (const Chunk& chunk : unread) {
    tier_.now += 1s;
    tier_.ReadChunks({chunk});
  }
  EXPECT_LE(tier_.ReadChunks(chunks).size(), 305);
}

}  // namespace
}  // namespace tidepool
