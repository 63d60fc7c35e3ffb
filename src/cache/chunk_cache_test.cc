#include "cache/chunk_cache.h"

#include <deque>
#include <vector>

#include "cache/cache_fixture.h"

namespace tidepool {
namespace {

constexpr BlockRange kAllBlocks = {0, kBlocksPerChunk};

using ChunkCacheTest = CacheFixture;

TEST_F(ChunkCacheTest, AdoptsAllocatedMemoryWithoutCopying) {
  StartCache();
  const TestChunk data = MakeTestChunk(1, {.length = (2 * kBlockSize) + 100});
  const ChunkHandle handle = cache_->Open(data.chunk);
  const Buffer buffer = handle.TryAllocate({0, 3});
  ASSERT_EQ(buffer.size(), data.bytes.size());
  std::ranges::copy(data.bytes.span(), buffer.data());
  EXPECT_TRUE(handle.GetBytes({0, 3}).empty());

  handle.Commit({0, 1}, buffer.Slice(0, kBlockSize));
  EXPECT_EQ(handle.GetBytes({0, 3}).size(), kBlockSize);
  handle.Commit({1, 3}, buffer.Slice(kBlockSize));
  EXPECT_EQ(handle.GetBytes({0, 3}).data(), buffer.data());
  EXPECT_EQ(handle.GetBytes({0, 3}).size(), buffer.size());
}

TEST_F(ChunkCacheTest, FreesThePagesOfALosingHedge) {
  StartCache();
  const TestChunk data = MakeTestChunk(1);
  const ChunkHandle handle = cache_->Open(data.chunk);
  {
    const Buffer late = handle.TryAllocate({0, 8});
    handle.Commit({0, 4}, data.GetBytes({0, 4}));
    std::ranges::fill(late.span(), std::byte{0xff});
    ExpectPresentBytes(handle, data);
    std::ranges::copy(data.GetBytes({0, 8}).span(), late.data());
    handle.Commit({0, 8}, late);
  }
  EXPECT_EQ(handle.GetPresentBlocks(), ToBlockMask({0, 8}));
  EXPECT_EQ(stats().memory_bytes.value(), 8 * kBlockSize);
  ExpectPresentBytes(handle, data);
}

TEST_F(ChunkCacheTest, PinnedBlocksOutlastTheRestOfTheirChunk) {
  StartCache();
  const TestChunk data = MakeTestChunk(1000);
  cache_->Open(data.chunk).Commit(kAllBlocks, data.bytes);
  auto first_pin = cache_->Open(data.chunk).PinBlocks(ToBlockMask({2, 4}));
  auto second_pin = cache_->Open(data.chunk).PinBlocks(ToBlockMask({3, 5}));
  EXPECT_EQ(stats().buffer_bytes.value(), 3 * kBlockSize);
  ScanChunks(1, 8);
  EXPECT_EQ(cache_->Open(data.chunk).GetPresentBlocks(), ToBlockMask({2, 5}));
  first_pin.reset();
  ScanChunks(11, 8);
  EXPECT_EQ(cache_->Open(data.chunk).GetPresentBlocks(), ToBlockMask({3, 5}));
  ExpectPresentBytes(cache_->Open(data.chunk), data);
  cache_.reset();
  second_pin.reset();
}

TEST_F(ChunkCacheTest, RefusesAllocationWhileAllPagesArePinned) {
  StartCache();
  std::vector<Buffer> sends;
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const TestChunk data = MakeTestChunk(seed);
    ReadBlocks(data, kAllBlocks);
    sends.push_back(cache_->Open(data.chunk).GetBytes(kAllBlocks));
  }
  const TestChunk data = MakeTestChunk(9);
  const ChunkHandle handle = cache_->Open(data.chunk);
  EXPECT_TRUE(handle.TryAllocate({0, 1}).empty());
  handle.Commit(kAllBlocks, data.bytes);
  EXPECT_EQ(handle.GetPresentBlocks(), 0);
  EXPECT_TRUE(std::ranges::equal(sends[0].span(), MakeTestChunk(0).bytes.span()));

  sends.pop_back();
  EXPECT_EQ(handle.TryAllocate(kAllBlocks).size(), kChunkSize);
}

TEST_F(ChunkCacheTest, CopiesToScatteredPagesInsteadOfEvictingRetainedBlocks) {
  StartCache();
  const TestChunk retained = MakeTestChunk(1);
  ReadBlocks(retained, kAllBlocks);
  // Each of the other three slabs has one page in use.
  const ChunkHandle blocker = cache_->Open(MakeTestChunk(2).chunk);
  std::vector<Buffer> pages;
  for (uint32_t index = 0; index < 3 * kBlocksPerChunk; ++index) {
    pages.push_back(blocker.TryAllocate({0, 1}));
  }
  const std::array kept_pages = {pages[0], pages[kBlocksPerChunk], pages[2 * kBlocksPerChunk]};
  pages.clear();

  const TestChunk data = MakeTestChunk(3);
  const ChunkHandle handle = cache_->Open(data.chunk);
  EXPECT_TRUE(handle.TryAllocate(kAllBlocks).empty());
  handle.Commit(kAllBlocks, data.bytes);
  EXPECT_EQ(handle.GetPresentBlocks(), ~BlockMask{0});
  ExpectPresentBytes(handle, data);
  EXPECT_TRUE(ReadBlocks(retained, kAllBlocks));
}

TEST_F(ChunkCacheTest, BuffersEvictBlocksOfThePolicyBeforeAnnouncedOnes) {
  StartCache();
  const TestChunk announced = MakeTestChunk(9);
  {
    const ChunkHandle handle = cache_->Open(announced.chunk);
    const TimePoint use_time = process_.clock().Now() + 30s;
    ASSERT_TRUE(
        handle.RetainAnnounced({~BlockMask{0}, use_time, use_time}, AnnouncedSpace::kSpare));
    handle.Commit(kAllBlocks, announced.bytes);
  }
  ScanChunks(1, 3);
  std::vector<Buffer> buffers;
  for (uint64_t seed = 10; seed < 13; ++seed) {
    buffers.push_back(cache_->Open(MakeTestChunk(seed).chunk).TryAllocate(kAllBlocks));
    ASSERT_FALSE(buffers.back().empty());
  }
  EXPECT_EQ(cache_->Open(announced.chunk).GetPresentBlocks(), ~BlockMask{0});
}

TEST_F(ChunkCacheTest, BuffersOutliveTheCache) {
  StartCache();
  const TestChunk data = MakeTestChunk(1);
  ReadBlocks(data, {0, 2});
  const Buffer present = cache_->Open(data.chunk).GetBytes({0, 2});
  const Buffer uncommitted = cache_->Open(data.chunk).TryAllocate({2, 4});
  cache_.reset();
  std::ranges::fill(uncommitted.span(), std::byte{1});
  EXPECT_TRUE(std::ranges::equal(present.span(), data.GetBytes({0, 2}).span()));
}

TEST_F(ChunkCacheTest, ForgetsAdmittedBlocksThatNeverArrive) {
  StartCache();
  EXPECT_TRUE(cache_->Open(MakeTestChunk(1).chunk).RecordRead(kAllBlocks));
  EXPECT_EQ(stats().retained_bytes.value(), 0);
}

TEST_F(ChunkCacheTest, RelayedChunksDoNotDisplaceRetainedOnes) {
  config_.memory_size = 16 * kMiB;
  StartCache();
  ScanChunks(0, 12);
  for (uint64_t seed = 100; seed < 150; ++seed) {
    const TestChunk data = MakeTestChunk(seed);
    cache_->Open(data.chunk).Commit(kAllBlocks, data.bytes);
  }
  EXPECT_NE(cache_->Open(MakeTestChunk(149).chunk).GetPresentBlocks(), 0);
  EXPECT_EQ(ScanChunks(0, 12), 12);
}

TEST_F(ChunkCacheTest, RetainsSourceReadsOnlyOfACheckpointThatItHolds) {
  StartCache();
  const auto make_chunk = [](uint64_t seed, uint64_t dataset_id) {
    return MakeTestChunk(seed, {.dataset_id = dataset_id, .dataset_size = 2 * kChunkSize});
  };
  const TestChunk owned = make_chunk(1, 1);
  {
    const ChunkHandle handle = cache_->Open(owned.chunk);
    ASSERT_TRUE(handle.RetainPublished());
    handle.Commit(owned.chunk->all_blocks(), owned.bytes);
  }
  EXPECT_TRUE(ReadBlocks(owned, owned.chunk->all_blocks()));
  for (const uint64_t dataset_id : {1, 2}) {
    const TestChunk data = make_chunk(dataset_id + 1, dataset_id);
    const ChunkHandle handle = cache_->Open(data.chunk);
    handle.RecordSourceRead(data.chunk->all_blocks());
    handle.Commit(data.chunk->all_blocks(), data.bytes);
    EXPECT_EQ(handle.GetResidentBlocks() != 0, dataset_id == 1);
  }
}

TEST_F(ChunkCacheTest, SpaceOfACheckpointDoesNotCountAsFreeForBuffers) {
  config_.memory_size = 64 * kMiB;
  StartCache();
  const TestChunk data = MakeTestChunk(1, {.dataset_id = 1, .dataset_size = 32 * kMiB});
  EXPECT_EQ(cache_->GetBufferAllowance(*data.chunk), 16 * kMiB);
  std::vector<ChunkHandle> checkpoint;
  for (uint64_t seed = 2; seed < 10; ++seed) {
    checkpoint.push_back(cache_->Open(MakeTestChunk(seed, {.dataset_id = 2}).chunk));
    ASSERT_TRUE(checkpoint.back().RetainPublished());
  }
  EXPECT_EQ(cache_->GetBufferAllowance(*data.chunk), 12 * kMiB);
}

TEST_F(ChunkCacheTest, SpaceThatAFullCacheWithholdsDoesNotCountAsFreeForPrefetches) {
  config_.memory_size = 64 * kMiB;
  StartCache();
  const TestChunk small = MakeTestChunk(1000, {.dataset_id = 1, .dataset_size = kMiB});
  EXPECT_GT(cache_->GetPrefetchAllowance(*small.chunk), 16 * kMiB);
  ScanChunks(0, 100);
  std::vector<ChunkHandle> buffers;
  for (uint64_t seed = 100; seed < 116; ++seed) {
    const TestChunk data = MakeTestChunk(seed);
    buffers.push_back(cache_->Open(data.chunk));
    buffers.back().Commit(data.chunk->all_blocks(), data.bytes);
  }
  EXPECT_FALSE(ReadBlocks(small, small.chunk->all_blocks()));
  EXPECT_GE(cache_->GetBufferAllowance(*small.chunk), 8 * kMiB);
  EXPECT_EQ(cache_->GetPrefetchAllowance(*small.chunk), kMiB);
}

TEST_F(ChunkCacheTest, MemoryAndFlashCapacitiesAdd) {
  config_.memory_size = 16 * kMiB;
  config_.flash_size = 16 * kMiB;
  StartCache();
  EXPECT_EQ(ScanChunks(0, 80), 0);
  EXPECT_GE(ScanChunks(0, 80), 29);
  const uint64_t written_bytes = stats().flash_written_bytes.value();
  EXPECT_GE(ScanChunks(0, 80), 29);
  EXPECT_EQ(stats().flash_written_bytes.value(), written_bytes) << "rejected chunks were written";
}

TEST_F(ChunkCacheTest, AHerdCountsAsOneRead) {
  config_.memory_size = 16 * kMiB;
  StartCache();
  ScanChunks(0, 60);
  const int hit_count = ScanChunks(0, 60);
  const uint64_t evicted_bytes = stats().evicted_bytes.value();
  const TestChunk data = MakeTestChunk(100, {.dataset_id = 100, .dataset_size = 600 * kMiB});
  for (int reader = 0; reader < 200; ++reader) EXPECT_EQ(ReadBlocks(data, kAllBlocks), reader > 0);
  EXPECT_EQ(stats().evicted_bytes.value(), evicted_bytes);
  EXPECT_GE(ScanChunks(0, 60), hit_count);
}

TEST_F(ChunkCacheTest, SharedMemoryHitsKeepADatasetRetained) {
  config_.memory_size = 16 * kMiB;
  StartCache();
  ScanChunks(0, 4);
  for (int epoch = 0; epoch < 12; ++epoch) {
    for (uint64_t seed = 0; seed < 4; ++seed) {
      cache_->RecordSharedMemoryHit(MakeTestChunk(seed).chunk->key);
      ReadBlocks(
          MakeTestChunk(100 + (epoch * 4) + seed, {.dataset_id = 1, .dataset_size = 48 * kMiB}),
          kAllBlocks);
    }
    simulator_.RunFor(5s);
  }
  for (uint64_t seed = 0; seed < 4; ++seed) {
    const uint64_t admitted_bytes = stats().admitted_bytes.value();
    EXPECT_TRUE(cache_->Open(MakeTestChunk(seed).chunk).RecordRead(kAllBlocks));
    EXPECT_EQ(stats().admitted_bytes.value(), admitted_bytes);
  }
}

// ReadBlocks checks every byte. The accounting must also return to a consistent state.
TEST_F(ChunkCacheTest, RandomRangesFaultsAndRestartsLeakNothing) {
  config_.flash_size = 6 * kMiB;
  StartCache();
  Random random(7);
  std::vector<TestChunk> chunks;
  for (uint64_t seed = 0; seed < 40; ++seed) {
    chunks.push_back(
        MakeTestChunk(seed, {.length = static_cast<uint32_t>(1 + (random() % kChunkSize)),
                             .kind = seed % 8 == 0 ? ChunkKind::kMetadata : ChunkKind::kData,
                             .dataset_id = seed % 3,
                             .dataset_size = 7 * kMiB}));
  }
  std::deque<Buffer> pending_buffers;
  for (int step = 1; step <= 5500; ++step) {
    const TestChunk& data = chunks[random() % chunks.size()];
    const auto begin = static_cast<uint32_t>(random() % data.chunk->block_count());
    const BlockRange blocks = {
        begin, begin + 1 + static_cast<uint32_t>(random() % (data.chunk->block_count() - begin))};
    machine_.file_system().conditions().error_probability = step % 1000 > 900 ? 0.2 : 0;
    if (step % 1000 == 0) StartCache();
    if (step % 7 == 0) pending_buffers.push_back(cache_->Open(data.chunk).TryAllocate(blocks));
    if (pending_buffers.size() > 2) pending_buffers.pop_front();
    const ChunkHandle handle = cache_->Open(data.chunk);
    if (step % 53 == 0 && handle.RetainPublished())
      handle.Commit(data.chunk->all_blocks(), data.bytes);
    ReadBlocks(data, blocks);
    simulator_.RunFor(step % 20 == 0 ? 1s : 30us);
  }
  pending_buffers.clear();
  simulator_.RunFor(5s);
  EXPECT_GT(stats().flash_read_bytes.value(), 0);
  EXPECT_EQ(stats().buffer_bytes.value(), 0);
  EXPECT_LE(stats().flash_bytes.value(), stats().retained_bytes.value());
  EXPECT_LE(stats().retained_bytes.value(),
            stats().flash_bytes.value() + stats().memory_bytes.value());
  for (uint64_t seed = 100; seed < 104; ++seed) {
    const TestChunk data = MakeTestChunk(seed);
    const ChunkHandle handle = cache_->Open(data.chunk);
    handle.Commit(kAllBlocks, data.bytes);
    EXPECT_EQ(handle.GetPresentBlocks(), ToBlockMask(kAllBlocks));
    pending_buffers.push_back(handle.GetBytes(kAllBlocks));
  }
}

}  // namespace
}  // namespace tidepool
