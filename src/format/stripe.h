// A stripe is a run of a blob's chunks that has one owner, and one thread on each node. A large
// read therefore contacts few hosts, and each of them reads the source in large requests.
#pragma once

#include <algorithm>
#include <bit>

#include "format/chunk.h"

namespace tidepool {

// Disks and S3 reach their rate with requests of this size.
inline constexpr uint32_t kMaxStripeSize = 8 << 20;

// Returns the stripe size for node threads that cache `shard_capacity` bytes each. Hashing fills
// caches of n stripes unevenly, which wastes up to 0.4 / sqrt(n) of their capacity: 5% for 64.
constexpr uint32_t ComputeStripeSize(uint64_t shard_capacity) {
  return std::clamp<uint64_t>(std::bit_floor(shard_capacity / 64), kChunkSize, kMaxStripeSize);
}

// Returns the key that places `chunk`. Metadata pages are unrelated to their neighbors in a blob,
// so each is placed by itself.
constexpr ChunkKey GetStripeKey(const Chunk& chunk, uint32_t stripe_size) {
  if (stripe_size <= kChunkSize || chunk.kind == ChunkKind::kMetadata) return chunk.key;
  const uint64_t hash = MixBits(chunk.blob_hash + (chunk.offset / stripe_size));
  return {hash, MixBits(hash)};
}

// Returns which of a node's `shard_count` shards holds `chunk`.
constexpr size_t GetShardIndex(const Chunk& chunk, uint32_t stripe_size, size_t shard_count) {
  return GetShardIndex(GetStripeKey(chunk, stripe_size), shard_count);
}

}  // namespace tidepool
