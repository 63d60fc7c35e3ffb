#include "cache/block_index.h"

namespace tidepool {
namespace {

uint32_t ComputeTag(const ChunkKey& key, uint32_t block) {
  return static_cast<uint32_t>(key.high << 7) | (block << 1) | 1;
}

uint64_t MakeSlot(const ChunkKey& key, uint32_t block, uint32_t page) {
  return (uint64_t{ComputeTag(key, block)} << 32) | page;
}

void ReplaceSlot(BlockIndex::Bucket& bucket, uint64_t old_value, uint64_t new_value) {
  for (std::atomic<uint64_t>& slot : bucket) {
    if (slot.load(std::memory_order_relaxed) == old_value) {
      slot.store(new_value, std::memory_order_release);
      return;
    }
  }
}

}  // namespace

void BlockIndex::Insert(const ChunkKey& key, uint32_t block, uint32_t page) const {
  ReplaceSlot(GetBucket(key, block), 0, MakeSlot(key, block, page));
}

void BlockIndex::Erase(const ChunkKey& key, uint32_t block, uint32_t page) const {
  ReplaceSlot(GetBucket(key, block), MakeSlot(key, block, page), 0);
}

std::optional<uint32_t> BlockIndex::FindPage(const ChunkKey& key, uint32_t block) const {
  const uint32_t tag = ComputeTag(key, block);
  for (const std::atomic<uint64_t>& slot : GetBucket(key, block)) {
    const uint64_t value = slot.load(std::memory_order_acquire);
    if (value >> 32 == tag) return static_cast<uint32_t>(value);
  }
  return std::nullopt;
}

// A chunk's blocks use consecutive buckets, which the hardware prefetches in a sequential read.
BlockIndex::Bucket& BlockIndex::GetBucket(const ChunkKey& key, uint32_t block) const {
  return buckets_[(key.low + block) % buckets_.size()];
}

}  // namespace tidepool
