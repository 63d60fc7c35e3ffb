#pragma once

#include <memory>
#include <utility>

#include "base/task.h"
#include "base/time.h"
#include "cache/announced_pool.h"
#include "cache/block_mask.h"
#include "format/chunk.h"

namespace tidepool {

class ChunkCache;
struct MemoryEntry;

// A copyable reference to a chunk in a ChunkCache. The handle, and each Buffer of arena memory that
// it returns, pins the chunk: its present blocks stay present. Block ranges must be non-empty and
// inside the chunk.
class ChunkHandle {
 public:
  [[nodiscard]] const ChunkPtr& chunk() const { return chunk_; }

  // Returns the blocks that are in memory, all of which are verified.
  [[nodiscard]] BlockMask GetPresentBlocks() const;
  // Returns the blocks that flash holds, or 0 while flash is bypassed.
  [[nodiscard]] BlockMask GetFlashBlocks() const;
  // Returns the retained blocks that are in memory or on flash.
  [[nodiscard]] BlockMask GetResidentBlocks() const;
  // Returns the longest contiguous and present prefix of `blocks`, without a copy. It is empty if
  // the first block is absent.
  [[nodiscard]] Buffer GetBytes(BlockRange blocks) const;

  // Keeps the present ones of `blocks` while the result exists. Unlike a handle, it leaves the
  // chunk's other blocks evictable, so it suits a small buffer that is held for long.
  [[nodiscard]] std::shared_ptr<const void> PinBlocks(BlockMask blocks) const;

  // Reads `blocks` from flash, verifies and commits them, and returns their bytes. Fails if flash
  // lacks one, is corrupt or has stalled; GetFlashBlocks() then no longer
  // covers `blocks`. The handle must outlive the task.
  [[nodiscard]] Task<Result<Buffer>> LoadFromFlash(BlockRange blocks) const;

  // Returns when the flash device last completed an operation, which a queued read counts as
  // progress.
  [[nodiscard]] TimePoint GetFlashProgressTime() const;

  // Returns contiguous arena memory of the size of `blocks`, which no reader sees before Commit.
  // It evicts as needed and never waits: the result is empty if no such memory is available.
  [[nodiscard]] Buffer TryAllocate(BlockRange blocks) const;

  // Makes `blocks` present, given their verified `bytes`. Memory from TryAllocate, or a slice of
  // it, is adopted and must not be written again. Other memory is copied as far as pages remain.
  void Commit(BlockRange blocks, const Buffer& bytes) const;

  // Counts a read of `blocks`, hit or miss, and returns whether they are all retained. Retained
  // extents that have no block when the chunk is unpinned are forgotten. Only the chunk's owner
  // and regional nodes call it, so each tier retains one copy. Reads of the same blocks in quick
  // succession count once.
  bool RecordRead(BlockRange blocks) const;

  // Records that a job will read blocks of the chunk. Only its owner calls it.
  void RecordAnnouncement(const AnnouncedBlocks& announced) const;
  // Retains the `announced` blocks until they are read, and returns false if there is
  // no space. Like after RecordRead, they must arrive before the chunk is unpinned.
  [[nodiscard]] bool RetainAnnounced(const AnnouncedBlocks& announced, AnnouncedSpace space) const;
  // Returns whether the cache is too full to keep `blocks` from one read to the next.
  [[nodiscard]] bool IsTransient(BlockRange blocks) const;

  // Called before the node commits `blocks` that it has read from the source. Those of a newly
  // published version count as announced, since their owner may be lost and other hosts follow.
  void RecordSourceRead(BlockRange blocks) const;
  // Evicts data that no job is reading, so that the next RecordRead finds space for the chunk.
  void MakeSpaceForWarm() const;

  // Retains a chunk that is being published, and returns false if there is no space for it.
  // Chunk::version must differ between the publish attempts of a dataset.
  bool RetainPublished() const;

 private:
  friend class ChunkCache;
  ChunkHandle(ChunkCache& cache, ChunkPtr chunk, std::shared_ptr<MemoryEntry> entry)
      : cache_(&cache), chunk_(std::move(chunk)), entry_(std::move(entry)) {}

  [[nodiscard]] Buffer AllocatePages(BlockRange blocks) const;

  ChunkCache* cache_;
  ChunkPtr chunk_;
  std::shared_ptr<MemoryEntry> entry_;
};

}  // namespace tidepool
