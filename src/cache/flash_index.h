#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/sync.h"
#include "cache/block_mask.h"
#include "cache/cache_extent.h"
#include "cache/page_allocator.h"

namespace tidepool {

// An extent that is stored in consecutive pages of the data file.
struct FlashRecord {
  CacheExtent extent;
  uint32_t first_page = 0;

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

  explicit FlashIndex(uint32_t page_count);

  // Appends the stored slots in `bytes`, which are untrusted. It skips invalid records, and those
  // that overlap the blocks or pages of an earlier one.
  void LoadSlots(ByteView bytes);
  // Returns the next changed sectors, and marks them clean.
  std::optional<SectorWrite> TakeDirtySectors();
  void MarkDirty(const SectorWrite& failed_write);
  Task<> WaitUntilDirty();

  [[nodiscard]] bool HasSpace(uint32_t page_count) const;
  // Reserves pages for a prefix of `extent`. Pass the result to Insert or CancelReservation.
  std::optional<FlashRecord> Reserve(CacheExtent extent);
  void CancelReservation(const FlashRecord& record) { allocator_.Free(record.pages()); }
  // Cancels the reservation instead if a block is already stored or no slot is free.
  void Insert(const FlashRecord& record);
  // Removes every record of `key` that overlaps `blocks`.
  void Erase(const ChunkKey& key, BlockMask blocks);

  [[nodiscard]] BlockMask GetBlocks(const ChunkKey& key) const;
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

  [[nodiscard]] bool OverlapsStoredBlocks(const CacheExtent& extent) const;
  [[nodiscard]] const FlashRecord* FindRecord(const ChunkKey& key, uint32_t block) const;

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
