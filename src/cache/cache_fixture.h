#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "cache/test_chunk.h"
#include "sim/simulator.h"

namespace tidepool {

// A ChunkCache on a simulated machine, used as a chunk's owner uses it.
class CacheFixture : public testing::Test {
 protected:
  // Kills the running cache, if any, and starts one with `config_`.
  void StartCache(CacheShard shard = {}) {
    cache_.reset();
    cache_ = std::make_unique<ChunkCache>(process_, config_, std::move(shard));
    ASSERT_TRUE(simulator_.Run(cache_->OpenFlash()));
  }

  // Reads `blocks` through the cache and checks the bytes. Returns whether no block was fetched.
  bool ReadBlocks(const TestChunk& data, BlockRange blocks) {
    const ChunkHandle handle = cache_->Open(data.chunk);
    const auto get_missing_blocks = [&] {
      return ToBlockMask(blocks) & ~handle.GetPresentBlocks();
    };
    handle.RecordRead(blocks);
    for (BlockMask stored = get_missing_blocks() & handle.GetFlashBlocks(); stored != 0;) {
      const BlockRange run = PopFirstRun(stored);
      const Result<Buffer> bytes = simulator_.Run(handle.LoadFromFlash(run));
      EXPECT_TRUE(!bytes || AsString(bytes->span()) == AsString(data.GetBytes(run).span()));
    }
    const bool is_hit = get_missing_blocks() == 0;
    handle.Commit(blocks, data.GetBytes(blocks));
    ExpectPresentBytes(handle, data);
    return is_hit;
  }

  // Reads the whole chunks [first_seed, first_seed + count) of one dataset, 20 ms apart, and
  // returns the number of hits.
  int ScanChunks(uint64_t first_seed, uint64_t count) {
    int hit_count = 0;
    for (uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
      const TestChunk data =
          MakeTestChunk(seed, {.dataset_id = first_seed, .dataset_size = count * kChunkSize});
      hit_count += ReadBlocks(data, data.chunk->all_blocks()) ? 1 : 0;
      simulator_.RunFor(20ms);
    }
    simulator_.RunFor(5s);
    return hit_count;
  }

  static void ExpectPresentBytes(const ChunkHandle& handle, const TestChunk& data) {
    for (BlockMask unchecked = handle.GetPresentBlocks(); unchecked != 0;) {
      BlockRange run = GetFirstRun(unchecked);
      const Buffer bytes = handle.GetBytes(run);
      ASSERT_FALSE(bytes.empty());
      run.end = run.begin + CountBlocks(bytes.size());
      ASSERT_TRUE(AsString(bytes.span()) == AsString(data.GetBytes(run).span()));
      unchecked &= ~ToBlockMask(run);
    }
  }

  [[nodiscard]] const CacheStats& stats() const { return cache_->stats(); }

  Simulator simulator_;
  SimMachine& machine_ = simulator_.AddMachine("host");
  SimProcess& process_ = machine_.AddProcess();
  CacheConfig config_ = {.memory_size = 4 * kMiB, .flash_directory = "/flash"};
  std::unique_ptr<ChunkCache> cache_;
};

}  // namespace tidepool
