#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/sync.h"
#include "cache/block_mask.h"
#include "cache/cache_extent.h"
#include "cache/page_allocator.h"

namespace tidepool {

// An extent that has consecutive pages of the data file. Its blocks can be written at any time.
struct FlashRecord {
  CacheExtent extent;
  uint32_t first_page = 0;
  uint32_t write_count = 0;  // Writes in progress, which keep the pages allocated.
  BlockMask stored_blocks = 0;

  [[nodiscard]] PageRun pages() const { return {first_page, extent.blocks.size()}; }
};

// The contents and the free space of a flash data file. It does no I/O and is not thread-safe.
//
// Its stored form is an array of 64-byte slots, each with a format version and a checksum, that is
// rewritten in place by sector. A stored slot may be stale or torn after a crash: that costs only a
// miss, because data is verified against the requester's checksums whenever it is read.
class FlashIndex {
 public:
  static constexpr size_t kSlotSize = 64;
  static constexpr size_t kSectorSize = kDirectIoAlignment;

  struct SectorWrite {
    uint64_t offset = 0;
    Buffer bytes;
  };

  struct BlockWrite {
    uint32_t slot = 0;
    uint32_t first_page = 0;
    BlockRange blocks;
  };

  explicit FlashIndex(uint32_t page_count);

  // Appends the stored slots in `bytes`, which are untrusted. It skips invalid records, and those
  // that overlap the blocks or pages of an earlier one.
  void LoadSlots(ByteView bytes);
  // Returns the next changed sectors from the file offset `min_offset` on, and marks them clean.
  std::optional<SectorWrite> TakeDirtySectors(uint64_t min_offset = 0);
  void MarkDirty(const SectorWrite& failed_write);
  Task<> WaitUntilDirty();

  [[nodiscard]] bool HasSpace(uint32_t page_count) const;
  // Returns the pages for a prefix of `blocks`, which are part of `extent`, or nullopt if there is
  // no space. The first write reserves pages for all of `extent`. Pass the result to FinishWrite.
  std::optional<BlockWrite> StartWrite(const CacheExtent& extent, BlockRange blocks);
  void FinishWrite(const BlockWrite& write, bool has_succeeded);
  // Removes every record of `key` that overlaps `blocks`.
  void Erase(const ChunkKey& key, BlockMask blocks);

  // Returns the stored blocks.
  [[nodiscard]] BlockMask GetBlocks(const ChunkKey& key) const;
  // Returns the blocks that have pages, stored or not.
  [[nodiscard]] BlockMask GetReservedBlocks(const ChunkKey& key) const;
  // Returns the pages of the longest prefix of `blocks` that is stored consecutively.
  [[nodiscard]] PageRun FindPages(const ChunkKey& key, BlockRange blocks) const;
  // `visit` may call Erase.
  void ForEachExtent(const std::function<void(CacheExtent)>& visit) const;

  [[nodiscard]] uint64_t capacity() const { return uint64_t{allocator_.page_count()} * kBlockSize; }
  [[nodiscard]] uint64_t used_size() const {
    return uint64_t{allocator_.used_count()} * kBlockSize;
  }
  [[nodiscard]] uint64_t max_file_size() const { return max_slot_count_ * kSlotSize; }

 private:
  void MarkSectorDirty(uint64_t sector);
  static constexpr size_t kSlotsPerSector = kSectorSize / kSlotSize;

  std::optional<uint32_t> AddRecord(CacheExtent extent, uint32_t block);
  void FreeSlot(uint32_t slot);
  [[nodiscard]] std::span<const uint32_t> GetSlots(const ChunkKey& key) const;
  [[nodiscard]] std::optional<uint32_t> FindSlot(const ChunkKey& key, uint32_t block) const;

  PageAllocator allocator_;
  size_t max_slot_count_;
  std::deque<FlashRecord> slots_;  // A free slot has an empty extent.
  std::vector<uint32_t> free_slots_;
  boost::unordered_flat_map<ChunkKey, boost::container::small_vector<uint32_t, 2>,
                            std::hash<ChunkKey>>
      slots_by_key_;
  std::set<uint64_t> dirty_sectors_;
  Signal sector_dirtied_;
};

}  // namespace tidepool
