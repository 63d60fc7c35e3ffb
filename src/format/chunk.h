#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/result.h"

namespace tidepool {

// The unit of verification and the smallest that a cache holds. It is part of the stored format.
inline constexpr uint32_t kBlockSize = 16 << 10;
// The smallest read from the source. It is part of the stored format.
inline constexpr uint32_t kSectorSize = 4 << 10;
// The unit of caching and relaying.
inline constexpr uint32_t kChunkSize = 1 << 20;
inline constexpr uint32_t kBlocksPerChunk = kChunkSize / kBlockSize;

constexpr uint64_t CountBlocks(uint64_t size) { return (size + kBlockSize - 1) / kBlockSize; }
constexpr uint64_t CountSectors(uint64_t size) { return (size + kSectorSize - 1) / kSectorSize; }

// Where the source tier holds an immutable blob.
struct BlobLocation {
  // Empty for the cluster's own source; "s3://BUCKET" or "file://DIRECTORY" for imported objects.
  std::string store;
  std::string key;
  // Imported objects only: the version id or ETag to which every read is bound.
  std::string version;

  bool operator==(const BlobLocation&) const = default;
};

enum class ChunkKind : uint8_t {
  kData,
  kMetadata,  // A manifest page or checksum table, which outranks data in caches.
};

// The blocks [begin, end) of a chunk.
struct BlockRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  [[nodiscard]] uint32_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return begin >= end; }
  [[nodiscard]] uint32_t byte_offset() const { return begin * kBlockSize; }
  bool operator==(const BlockRange&) const = default;
};

// The bytes [begin, end) of a chunk that a read needs, in whole sectors; by default, all. Each
// checksum covers the part of a block before that boundary, and is unused at a block's start. A CRC
// continues from any prefix, so the two verify the range without the rest of its edge blocks.
struct SectorRange {
  uint32_t begin = 0;
  uint32_t end = kChunkSize;
  uint64_t begin_checksum = 0;
  uint64_t end_checksum = 0;

  [[nodiscard]] bool Contains(const SectorRange& other) const {
    return begin <= other.begin && other.end <= end;
  }
  [[nodiscard]] bool HasPartialBlock() const { return (begin | end) % kBlockSize != 0; }
  // Returns those of `blocks` that lie completely inside the range.
  [[nodiscard]] BlockRange GetWholeBlocks(BlockRange blocks) const {
    return {std::max<uint32_t>(blocks.begin, CountBlocks(begin)),
            std::min(blocks.end, end / kBlockSize)};
  }
};

// Identifies a chunk's content. It covers the checksums, so a request with wrong checksums shares
// no cache entry or fetch with a correct one.
using ChunkKey = Hash128;

// A range of a blob with everything needed to fetch, verify and rank it, so that nodes never read
// manifests. Blocks count from `offset`, and the last one may be short.
struct Chunk {
  BlobLocation blob;
  uint64_t offset = 0;
  uint32_t length = 0;              // In [1, kChunkSize].
  std::vector<uint64_t> checksums;  // ComputeChecksum of each block.

  // Inputs to eviction, which the key does not cover.
  ChunkKind kind = ChunkKind::kData;
  uint64_t dataset_id = 0;    // A hash of the dataset's name.
  uint64_t version = 0;       // The version being read; 0 while it is being published.
  uint64_t dataset_size = 0;  // The bytes in that version.

  // The blob has at least two stripes of the largest size. The key does not cover this either.
  bool is_in_large_blob = false;

  // What the read that made this object needs. The key does not cover it, so code that serves
  // several reads of the chunk must ignore it.
  SectorRange sectors;

  // Set by MakeChunk.
  ChunkKey key;
  uint64_t blob_hash = 0;

  [[nodiscard]] uint32_t block_count() const { return static_cast<uint32_t>(checksums.size()); }
  [[nodiscard]] BlockRange all_blocks() const { return {0, block_count()}; }
  // Returns whether the bytes [begin, end) lie inside the chunk and `sectors`.
  [[nodiscard]] bool HasBytes(uint64_t begin, uint64_t end) const {
    return begin >= sectors.begin && end <= std::min(length, sectors.end);
  }
  // Returns the blocks that overlap `sectors`.
  [[nodiscard]] BlockRange GetNeededBlocks() const {
    return {sectors.begin / kBlockSize,
            std::min<uint32_t>(CountBlocks(sectors.end), block_count())};
  }
  // Returns the size of `blocks`, a non-empty range inside the chunk.
  [[nodiscard]] uint32_t GetByteCount(BlockRange blocks) const {
    return std::min(blocks.end * kBlockSize, length) - blocks.byte_offset();
  }
  // Returns kChecksumMismatch unless `bytes` have the size of `blocks`, and their published content
  // inside `needed`, which must overlap each of them.
  [[nodiscard]] Status VerifyBlocks(BlockRange blocks, ByteView bytes,
                                    const SectorRange& needed = {}) const;
};

using ChunkPtr = std::shared_ptr<const Chunk>;

// Validates `chunk.length` and the checksum count, and computes the key.
Result<ChunkPtr> MakeChunk(Chunk chunk);

// Returns which of a node's `shard_count` shards holds the stripe with `key`.
constexpr size_t GetShardIndex(const ChunkKey& key, size_t shard_count) {
  return MixBits(key.high ^ key.low) % shard_count;
}

}  // namespace tidepool
