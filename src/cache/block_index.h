#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>

#include "format/chunk.h"

namespace tidepool {

// A view of a set-associative table in shared memory that maps a block to its page. It has one
// writer and any number of lock-free readers.
//
// The table is only a hint: a full bucket loses an entry, and a page can be reused at any time.
// Readers therefore verify the bytes that they copy.
class BlockIndex {
 public:
  // One cache line. A slot holds a non-zero tag of the block above the page number, or 0.
  using Bucket = std::array<std::atomic<uint64_t>, 8>;

  // A full table has two entries in an average bucket, so overflows are rare.
  static constexpr size_t GetBucketCount(uint32_t page_count) { return (page_count / 2) + 1; }

  BlockIndex() = default;
  explicit BlockIndex(std::span<Bucket> buckets) : buckets_(buckets) {}

  void Insert(const ChunkKey& key, uint32_t block, uint32_t page) const;
  void Erase(const ChunkKey& key, uint32_t block, uint32_t page) const;
  [[nodiscard]] std::optional<uint32_t> FindPage(const ChunkKey& key, uint32_t block) const;

 private:
  [[nodiscard]] Bucket& GetBucket(const ChunkKey& key, uint32_t block) const;

  std::span<Bucket> buckets_;
};

}  // namespace tidepool
