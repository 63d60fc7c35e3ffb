#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>

#include "base/buffer.h"
#include "base/result.h"
#include "cache/block_index.h"
#include "format/chunk.h"
#include "format/stripe.h"
#include "io/file_descriptor.h"

namespace tidepool {

inline constexpr uint32_t kMaxShardCount = 64;
inline constexpr uint64_t kMinShardMemorySize = uint64_t{4} * kChunkSize;

// One shard's part of an arena. A page holds one block.
struct ArenaShard {
  BlockIndex index;
  std::byte* pages = nullptr;
  uint32_t page_count = 0;

  [[nodiscard]] std::byte* GetPage(uint32_t page) const {
    return pages + (size_t{page} * kBlockSize);
  }
};

// The memory mapping that holds a node's cached blocks and their indexes. The object is immutable,
// and only a shard's thread writes to that shard.
class Arena {
 public:
  // Creates anonymous shared memory of about `size` bytes that other processes can map read-only.
  static Result<std::shared_ptr<Arena>> CreateShared(uint64_t size, uint32_t shard_count,
                                                     uint32_t stripe_size = kChunkSize);
  // Creates an arena without a descriptor. Throws std::bad_alloc if it cannot be mapped.
  static std::shared_ptr<Arena> CreatePrivate(uint64_t size, uint32_t shard_count = 1,
                                              uint32_t stripe_size = kChunkSize);
  // Maps the descriptor() of another process's arena.
  static Result<std::shared_ptr<const Arena>> MapReadOnly(int descriptor);

  Arena(Arena&&) = delete;
  ~Arena();

  // Allocates a shard's physical memory in the order of its first use, so that reads do not wait
  // for it. Huge pages, where available, also save page faults in every client. It blocks, changes
  // no byte, and may run on any thread while the shard is in use.
  void PopulateShard(size_t shard_index, const std::stop_token& stop = {}) const;

  [[nodiscard]] ArenaShard GetShard(size_t shard_index) const;
  [[nodiscard]] size_t FindShardIndex(const Chunk& chunk) const {
    return GetShardIndex(chunk, stripe_size(), shard_count());
  }
  [[nodiscard]] uint32_t stripe_size() const { return static_cast<uint32_t>(layout_.stripe_size); }
  [[nodiscard]] ByteView GetMapping() const { return {base_, layout_.GetSize()}; }
  [[nodiscard]] uint32_t shard_count() const { return layout_.shard_count; }
  // Null unless the arena comes from CreateShared.
  [[nodiscard]] const std::shared_ptr<const FileDescriptor>& descriptor() const {
    return descriptor_;
  }

 private:
  // The start of the mapping. The indexes of all shards follow it, then the pages of all shards.
  struct Layout {
    uint64_t format_version = 0;
    uint32_t shard_count = 0;
    uint32_t pages_per_shard = 0;
    uint64_t stripe_size = 0;

    static Layout Compute(uint64_t size, uint32_t shard_count, uint32_t stripe_size);
    [[nodiscard]] size_t GetIndexOffset(size_t shard_index) const;
    [[nodiscard]] size_t GetPagesOffset(size_t shard_index) const;
    [[nodiscard]] size_t GetSize() const { return GetPagesOffset(shard_count); }
  };

  Arena(Layout layout, std::byte* base) : layout_(layout), base_(base) {}
  static Result<std::shared_ptr<Arena>> MapMemory(Layout layout, int protection, int flags,
                                                  int descriptor);

  Layout layout_;
  std::byte* base_;
  std::shared_ptr<const FileDescriptor> descriptor_;
};

}  // namespace tidepool
