#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/sync.h"
#include "base/time.h"
#include "cache/block_mask.h"
#include "format/chunk.h"

namespace tidepool {

class ChunkCache;
class Reservation;
struct MemoryEntry;

// Pages reserved for a range of blocks that are being received. They are private to the writer
// until committed, so several writers may cover the same blocks. Uncommitted pages are freed when
// the writer and its Buffers are destroyed.
class BlockWriter {
 public:
  // Returns the memory of the longest contiguous prefix of `blocks`, which must be reserved. It
  // covers at least one block, and usually all of them. Committed blocks must not be written again.
  [[nodiscard]] Buffer GetBuffer(BlockRange blocks) const;

  // Verifies that `bytes` are the content of `blocks`, copies them unless they were received into
  // GetBuffer(), and makes the blocks present. On kChecksumMismatch none of them is committed.
  Status Commit(BlockRange blocks, ByteView bytes);

  [[nodiscard]] BlockRange blocks() const;

 private:
  friend class ChunkHandle;
  BlockWriter(ChunkPtr chunk, std::shared_ptr<Reservation> reservation)
      : chunk_(std::move(chunk)), reservation_(std::move(reservation)) {}

  ChunkPtr chunk_;
  std::shared_ptr<Reservation> reservation_;
};

// A copyable reference to a chunk in a ChunkCache. Present blocks stay present while it exists. It
// must outlive the tasks that it returns.
class ChunkHandle {
 public:
  [[nodiscard]] const ChunkPtr& chunk() const { return chunk_; }

  // Returns the blocks that are in memory, all of which are verified.
  [[nodiscard]] BlockMask GetPresentBlocks() const;
  // Returns the blocks that flash holds, or 0 while flash is bypassed.
  [[nodiscard]] BlockMask GetFlashBlocks() const;
  // Returns the longest contiguous and present prefix of `blocks`, without a copy. It pins the
  // chunk, and is empty if the first block is absent.
  [[nodiscard]] Buffer GetBytes(BlockRange blocks) const;

  // Notified when blocks become present, and at times spuriously.
  [[nodiscard]] Signal& blocks_changed() const;
  [[nodiscard]] Waiter WaitForBlocks() const { return blocks_changed().Wait(); }

  // Makes those of `blocks` present that flash holds. Concurrent loads coalesce. Blocks that are
  // corrupt, unreadable or not read within kFlashReadTimeout stay absent.
  Task<> LoadFromFlash(BlockRange blocks, TimePoint deadline) const;

  // Allocates pages for the non-empty range `blocks`. It waits only while nearly all memory is
  // pinned, and `deadline` only orders the waiting requests. `hop_count` is the number of caches
  // between this one and the source: each lower count can use more of the memory, so fetches that
  // wait for other nodes never starve the fetches on which those nodes wait.
  Task<BlockWriter> Reserve(BlockRange blocks, uint32_t hop_count, TimePoint deadline) const;

  // Counts a read of `blocks`, hit or miss, and returns whether they are all retained. Only the
  // chunk's owner and regional nodes call it, so each tier retains one copy. Reads of the same
  // blocks in quick succession count once.
  bool RecordRead(BlockRange blocks) const;

  // Retains a chunk that is being published, and returns false if the checkpoint share is full.
  // Chunk::version must differ between the publish attempts of a dataset.
  bool RetainPublished() const;

  // Keeps the blocks in memory until `time` without pinning them, if the buffer limit allows.
  void HoldUntil(TimePoint time) const;
  void ReleaseHold() const;

 private:
  friend class ChunkCache;
  ChunkHandle(ChunkCache& cache, ChunkPtr chunk, std::shared_ptr<MemoryEntry> entry)
      : cache_(&cache), chunk_(std::move(chunk)), entry_(std::move(entry)) {}

  Task<Status> LoadRun(BlockRange blocks, TimePoint deadline) const;

  ChunkCache* cache_;
  ChunkPtr chunk_;
  std::shared_ptr<MemoryEntry> entry_;
};

}  // namespace tidepool
