#pragma once

#include <bit>
#include <cstdint>

#include "format/chunk.h"
#include "format/stripe.h"

namespace tidepool {

// Consecutive blocks of one chunk that were admitted together: the unit of eviction and of flash
// records. A scan makes one extent per chunk, and small reads make one per range,
// rounded to GetExtentAlignment. Blocks that nobody has read yet are absent from memory and flash.
struct CacheExtent {
  ChunkKey key;
  uint64_t dataset_tag = 0;  // Identifies the dataset and version.
  uint64_t dataset_size = 0;
  // Equal for the chunks of a stripe of kMaxStripeSize, and 0 if a flash record lacks it.
  uint64_t stripe_hash = 0;
  BlockRange blocks;
  ChunkKind kind = ChunkKind::kData;

  [[nodiscard]] uint64_t id() const { return MixBits(key.low + blocks.begin); }
  // The space that the extent takes, in whole pages.
  [[nodiscard]] uint64_t size() const { return uint64_t{blocks.size()} * kBlockSize; }
};

inline uint64_t GetDatasetTag(const Chunk& chunk) {
  return MixBits(chunk.dataset_id ^ MixBits(chunk.version));
}

inline uint64_t GetStripeHash(const Chunk& chunk) {
  return GetStripeKey(chunk, kMaxStripeSize).high | 1;
}

inline CacheExtent MakeCacheExtent(const Chunk& chunk, BlockRange blocks) {
  return {.key = chunk.key,
          .dataset_tag = GetDatasetTag(chunk),
          .dataset_size = chunk.dataset_size,
          .stripe_hash = GetStripeHash(chunk),
          .blocks = blocks,
          .kind = chunk.kind};
}

// Tables start at this size, because rehashing those of a large cache would stall the event loop.
constexpr uint64_t GetExpectedExtentCount(uint64_t capacity) {
  return capacity / kChunkSize * 9 / 8;
}

// Returns how many extents a shard of `capacity` bytes tracks. The limit bounds the memory of the
// bookkeeping.
constexpr uint64_t GetMaxExtentCount(uint64_t capacity) {
  const uint64_t page_count = capacity / kBlockSize;
  return std::min<uint64_t>(page_count, 32768 + (page_count / 32));
}

// Returns the size in blocks, from 1 to 32, at which GetMaxExtentCount extents fill `capacity`.
constexpr uint32_t GetExtentAlignment(uint64_t capacity) {
  const uint64_t page_count = std::max<uint64_t>(capacity / kBlockSize, 1);
  const uint64_t extent_count = std::max<uint64_t>(GetMaxExtentCount(capacity), 1);
  return std::bit_ceil(static_cast<uint32_t>(((page_count - 1) / extent_count) + 1));
}

}  // namespace tidepool
