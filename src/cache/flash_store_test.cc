#include "cache/flash_store.h"

#include "cache/cache_fixture.h"

namespace tidepool {
namespace {

constexpr int kChunkCount = 12;

// Starts with a dataset on flash and nothing in memory. Every read checks its bytes.
class FlashTest : public CacheFixture {
 protected:
  void SetUp() override {
    config_.flash_size = 16 * kMiB;
    StartCache();
    ASSERT_EQ(ScanDataset(), 0);
    StartCache();
  }

  int ScanDataset() { return ScanChunks(0, kChunkCount); }
  SimDiskConditions& disk_conditions() { return machine_.file_system().conditions(); }
  SimFileContents& GetContents(const std::string& extension) {
    return machine_.file_system().Find("/flash/shard-0." + extension).value()->contents;
  }

  void ExpectMissesThenRepair() {
    EXPECT_LT(ScanDataset(), kChunkCount);
    ScanDataset();
    StartCache();
    EXPECT_EQ(ScanDataset(), kChunkCount);
  }
};

TEST_F(FlashTest, ContentsSurviveAKill) {
  EXPECT_EQ(ScanDataset(), kChunkCount);
  EXPECT_EQ(stats().flash_read_bytes.value(), kChunkCount * kMiB);
  EXPECT_EQ(stats().flash_written_bytes.value(), 0);
}

TEST_F(FlashTest, RecordsWithoutAStripeHashStayReadable) {
  constexpr size_t kStripeHashIndex = 5;
  SimFileContents& index = GetContents("index");
  for (uint64_t offset = 0; offset < index.size(); offset += FlashIndex::kSlotSize) {
    std::array<uint64_t, 8> words{};
    index.Read(offset, std::as_writable_bytes(std::span(words)));
    words[kStripeHashIndex] = 0;
    words.back() = ComputeChecksum(std::as_bytes(std::span(words).first<7>()));
    index.Write(offset, std::as_bytes(std::span(words)));
  }
  StartCache();
  EXPECT_EQ(ScanDataset(), kChunkCount);
}

TEST_F(FlashTest, FlushKeepsTheLatestBlocks) {
  const TestChunk data = MakeTestChunk(100, {.length = 40'000});
  ReadBlocks(data, {1, 3});
  ASSERT_TRUE(simulator_.Run(cache_->FlushFlash()));
  StartCache();
  EXPECT_TRUE(ReadBlocks(data, {2, 3}));
  EXPECT_FALSE(ReadBlocks(data, {0, 3}));
}

TEST_F(FlashTest, CorruptDataIsDroppedAndRewritten) {
  GetContents("data").Corrupt(0.005, simulator_.random());
  const int hit_count = ScanDataset();
  EXPECT_LT(hit_count, kChunkCount);
  EXPECT_EQ(stats().flash_checksum_errors.value(), kChunkCount - hit_count);
  StartCache();
  EXPECT_EQ(ScanDataset(), kChunkCount);
}

TEST_F(FlashTest, SwappedExtentsAreMisses) {
  const Buffer bytes = Buffer::Allocate(2 * kMiB);
  GetContents("data").Read(0, bytes.span());
  std::ranges::rotate(bytes.span(), bytes.span().begin() + kMiB);
  GetContents("data").Write(0, bytes.span());
  EXPECT_EQ(ScanDataset(), kChunkCount - 2);
}

TEST_F(FlashTest, SwappedFilesAreMisses) {
  std::swap(GetContents("data"), GetContents("index"));
  StartCache();
  ExpectMissesThenRepair();
}

TEST_F(FlashTest, DataFileTruncatedWhileRunning) {
  GetContents("data").Resize((5 * kMiB) + 12'345);
  ExpectMissesThenRepair();
}

TEST_F(FlashTest, TruncatedIndexKeepsItsWholeRecords) {
  GetContents("index").Resize((5 * FlashIndex::kSlotSize) + 17);
  StartCache();
  EXPECT_EQ(ScanDataset(), 5);
}

TEST_F(FlashTest, StaleIndexCausesOnlyMisses) {
  const SimFileContents old_index = GetContents("index");
  ScanChunks(100, 40);
  GetContents("index") = old_index;
  StartCache();
  ExpectMissesThenRepair();
}

TEST_F(FlashTest, PowerLossCausesOnlyMisses) {
  cache_.reset();
  machine_.file_system().LosePower(simulator_.random());
  StartCache();
  ExpectMissesThenRepair();
}

TEST_F(FlashTest, RecreatedDatasetWithTheSameLocationIsAMiss) {
  const TestChunk recreated = MakeTestChunk(100, {.blob = MakeTestChunk(0).chunk->blob});
  EXPECT_FALSE(ReadBlocks(recreated, recreated.chunk->all_blocks()));
  EXPECT_EQ(stats().flash_read_bytes.value(), 0);
}

TEST_F(FlashTest, FullDiskStillServesReadsAndRecovers) {
  disk_conditions().is_full = true;
  ScanChunks(100, 4);
  EXPECT_GT(stats().flash_errors.value(), 0);
  EXPECT_EQ(ScanDataset(), kChunkCount);

  disk_conditions().is_full = false;
  ScanChunks(100, 4);
  StartCache();
  EXPECT_EQ(ScanChunks(100, 4), 4);
}

TEST_F(FlashTest, WritesResumeWithoutAFurtherRead) {
  const TestChunk data = MakeTestChunk(100);
  disk_conditions().is_full = true;
  ReadBlocks(data, data.chunk->all_blocks());
  simulator_.RunFor(10s);
  disk_conditions().is_full = false;
  simulator_.RunFor(10s);
  EXPECT_EQ(stats().flash_written_bytes.value(), kMiB);
}

TEST_F(FlashTest, HungDiskIsBypassedAndLosesNothing) {
  disk_conditions().latency = 1h;
  const TestChunk data = MakeTestChunk(0);
  const TimePoint start_time = simulator_.clock().Now();
  EXPECT_FALSE(ReadBlocks(data, {0, 1}));
  EXPECT_FALSE(ReadBlocks(data, {1, 2}));
  EXPECT_EQ(simulator_.clock().Now() - start_time, kFlashStallTimeout);

  disk_conditions().latency = 100us;
  simulator_.RunFor(1s);
  EXPECT_EQ(ScanDataset(), kChunkCount);
}

TEST_F(FlashTest, LongQueueOnAHealthyDiskDoesNotTimeOut) {
  disk_conditions().bandwidth = TokenBucket(8 * kMiB);
  std::vector<ChunkHandle> handles;
  for (int index = 0; index < 4 * kChunkCount; ++index) {
    handles.push_back(cache_->Open(MakeTestChunk(index % kChunkCount).chunk));
  }
  const TimePoint start_time = simulator_.clock().Now();
  EXPECT_TRUE(simulator_.Run(
      ForEachConcurrently(handles.size(), handles.size(), [&](size_t index) -> Task<Status> {
        co_return (co_await handles[index].LoadFromFlash({0, kBlocksPerChunk}))
            .transform([](const Buffer&) {});
      })));
  EXPECT_GT(simulator_.clock().Now() - start_time, 2 * kFlashOperationTimeout);
  EXPECT_EQ(stats().flash_timeouts.value(), 0);
}

TEST_F(FlashTest, ProgressOfOtherShardsDelaysTheTimeoutOfAHungReadUpToALimit) {
  const auto device = std::make_shared<FlashDevice>();
  StartCache({.flash_device = device});
  disk_conditions().latency = 1h;
  const TimePoint start_time = simulator_.clock().Now();
  device->progress_time = start_time + 1h;
  EXPECT_FALSE(ReadBlocks(MakeTestChunk(0), {0, 1}));
  EXPECT_EQ(simulator_.clock().Now() - start_time, kFlashOperationTimeout);
}

TEST_F(FlashTest, FailingDiskIsBypassedBeforeItsContentsAreDropped) {
  disk_conditions().error_probability = 1;
  EXPECT_EQ(ScanDataset(), 0);
  disk_conditions().error_probability = 0;
  EXPECT_GE(ScanDataset(), kChunkCount - 2);
}

TEST_F(FlashTest, SmallerCapacityKeepsWhatFits) {
  config_.flash_size = 5 * kMiB;
  StartCache();
  EXPECT_EQ(stats().retained_bytes.value(), 5 * kMiB);
  EXPECT_EQ(GetContents("data").size(), 5 * kMiB);
}

TEST_F(FlashTest, ChangedShardCountDropsForeignChunksAndFiles) {
  const auto arena = Arena::CreatePrivate(8 * kMiB, 2);
  config_.flash_size = 32 * kMiB;
  StartCache({.arena = arena, .index = 0});
  for (uint64_t seed = 0; seed < kChunkCount; ++seed) {
    const ChunkPtr chunk = MakeTestChunk(seed).chunk;
    EXPECT_EQ(cache_->Open(chunk).GetFlashBlocks() != 0, GetShardIndex(chunk->key, 2) == 0);
  }
  StartCache({.arena = arena, .index = 1});
  EXPECT_EQ(machine_.file_system().ListFiles().size(), 4);
  StartCache();
  EXPECT_EQ(machine_.file_system().ListFiles().size(), 2);
}

// A cache that is large enough for extents of 32 blocks. Its files and memory stay sparse.
class LargeFlashTest : public CacheFixture {
 protected:
  void SetUp() override {
    config_.flash_size = 32 * kGiB;
    ASSERT_EQ(GetExtentAlignment(config_.flash_size), 32);
    StartCache();
  }

  // Reads every second block of `data`, from `first_block` on, and returns the number of hits.
  int ReadAlternateBlocks(const TestChunk& data, uint32_t first_block) {
    int hit_count = 0;
    for (uint32_t block = first_block; block < data.chunk->block_count(); block += 2) {
      hit_count += ReadBlocks(data, {block, block + 1}) ? 1 : 0;
    }
    simulator_.RunFor(5s);
    return hit_count;
  }
};

TEST_F(LargeFlashTest, SmallReadsFillAnExtentAcrossRestarts) {
  const TestChunk data = MakeTestChunk(1, {.length = (50 * kBlockSize) - 100});
  EXPECT_EQ(ReadAlternateBlocks(data, 0), 0);
  StartCache();
  EXPECT_EQ(ReadAlternateBlocks(data, 1), 0);
  EXPECT_EQ(stats().flash_written_bytes.value(), 25 * kBlockSize);
  EXPECT_EQ(stats().flash_checksum_errors.value(), 0) << "absent blocks were read from flash";
  StartCache();
  EXPECT_TRUE(ReadBlocks(data, data.chunk->all_blocks()));
  EXPECT_EQ(stats().flash_bytes.value(), 50 * kBlockSize);
}

TEST_F(LargeFlashTest, FailedWriteIntoAnExtentIsRepeated) {
  const TestChunk data = MakeTestChunk(1);
  ReadAlternateBlocks(data, 0);
  machine_.file_system().conditions().is_full = true;
  ReadAlternateBlocks(data, 1);
  machine_.file_system().conditions().is_full = false;
  simulator_.RunFor(10s);
  StartCache();
  EXPECT_TRUE(ReadBlocks(data, data.chunk->all_blocks()));
}

TEST(FlashIndexTest, PagesOfAnErasedRecordStayAllocatedDuringItsWrite) {
  FlashIndex index(kBlocksPerChunk);
  const CacheExtent extent = {.key = {1, 1}, .blocks = {0, kBlocksPerChunk}};
  const auto write = index.StartWrite(extent, {3, 4}).value();
  index.Erase(extent.key, ~BlockMask{0});
  EXPECT_FALSE(index.StartWrite(extent, {3, 4}));
  index.FinishWrite(write, /*has_succeeded=*/true);
  EXPECT_EQ(index.GetBlocks(extent.key), 0);
  EXPECT_EQ(index.used_size(), 0);
}

TEST(FlashIndexTest, LoadsASlotOfFormatVersion1WithoutTheLaterFields) {
  // Version 1, data, blocks [2, 6), page 8; the key, dataset tag and size; two reserved words.
  std::array<uint64_t, 8> slot = {0x0000'0008'06'02'00'01, 11, 12, 13, 14};
  slot.back() = ComputeChecksum(std::as_bytes(std::span(slot).first(7)));
  FlashIndex index(kBlocksPerChunk);
  index.LoadSlots(std::as_bytes(std::span(slot)));
  EXPECT_EQ(index.GetBlocks({11, 12}), ToBlockMask({2, 6}));
  EXPECT_EQ(index.FindPages({11, 12}, {3, 64}), PageRun(9, 3));
}

TEST_F(FlashTest, RefusesFilesThatAnotherNodeUses) {
  ChunkCache other(machine_.AddProcess(), config_);
  EXPECT_EQ(simulator_.Run(other.OpenFlash()).error().code, ErrorCode::kConflict);
}

}  // namespace
}  // namespace tidepool
