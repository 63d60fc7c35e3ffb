#pragma once

#include <memory>
#include <utility>

#include "cache/arena.h"

namespace tidepool {

enum class CopyMode : uint8_t {
  kCached,
  kStreaming,  // For a destination that this core does not read soon. See CopyStreaming.
};

// Like ArenaView::Read, from the contiguous `bytes` of the whole chunk.
size_t CopyVerifiedChunk(const Chunk& chunk, const std::byte* bytes, uint32_t offset,
                         MutableByteView output, CopyMode mode);

// A client's read-only view of its node's memory cache. A read takes no lock, makes no system call
// and needs no running node. Thread-safe; copies share the mapping, which a forked child lacks.
class ArenaView {
 public:
  // `descriptor` is the PeerIdentity::shared_descriptor of a connection to the node's socket.
  static Result<ArenaView> Map(int descriptor);

  explicit ArenaView(std::shared_ptr<const Arena> arena) : arena_(std::move(arena)) {}

  // Copies the bytes of `chunk` from `offset` into `output`, which must not extend past the chunk's
  // end, and stops at the first block that is absent or fails its checksum. Returns the number of
  // verified bytes; the rest of `output` is unchanged or zeroed.
  [[nodiscard]] size_t Read(const Chunk& chunk, uint32_t offset, MutableByteView output,
                            CopyMode mode = CopyMode::kCached) const;

  // Returns whether `blocks` are indexed now. A later Read can still miss.
  [[nodiscard]] bool Contains(const Chunk& chunk, BlockRange blocks) const;

  [[nodiscard]] uint32_t stripe_size() const { return arena_->stripe_size(); }
  [[nodiscard]] uint32_t shard_count() const { return arena_->shard_count(); }

 private:
  std::shared_ptr<const Arena> arena_;
};

}  // namespace tidepool
