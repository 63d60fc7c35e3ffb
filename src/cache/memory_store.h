#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_node_map.hpp>
#include <functional>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "cache/arena.h"
#include "cache/block_mask.h"
#include "cache/cache_stats.h"
#include "cache/page_allocator.h"
#include "cache/recent_reads.h"
#include "cache/retention_priority.h"

namespace tidepool {

// The blocks of one chunk that are in memory.
struct MemoryEntry : ListNode {
  [[nodiscard]] BlockMask GetEvictableBlocks() const { return present & ~pinned_blocks; }

  ChunkKey key;
  BlockMask present = 0;
  BlockMask pinned_blocks = 0;  // By MemoryStore::PinBlocks.
  BlockMask retained = 0;       // Retained blocks that have no copy on flash.
  RetentionPriority priority;   // Orders the entries that have retained blocks.
  boost::container::small_vector<uint32_t, 2> pages;  // Of the present blocks, in block order.

  std::weak_ptr<MemoryEntry> pin;
  bool is_pinned = false;
  RecentReads recent_reads;
};

// While one exists, the entry exists and keeps its blocks.
using EntryPin = std::shared_ptr<MemoryEntry>;

// Manages the pages and the shared index of one arena shard. Pins keep the store alive, because a
// cancelled disk operation can release its Buffer after the cache is gone. Not thread-safe.
class MemoryStore : public std::enable_shared_from_this<MemoryStore> {
 public:
  // Called when an entry with retained blocks loses its last pin or is reclaimed. It may call
  // SetRetained.
  using ReleaseHandler = std::function<void(const ChunkKey&)>;

  MemoryStore(std::shared_ptr<Arena> arena, uint32_t shard_index, CacheStats& stats,
              ReleaseHandler on_release);
  // Stops using `stats` and `on_release`. Afterwards pins can only be released.
  void Detach() { on_release_ = nullptr; }

  // Creates an empty entry if `key` has none.
  EntryPin PinEntry(const ChunkKey& key);
  // Keeps the present ones of `blocks` while the result exists, but not the entry's other blocks.
  std::shared_ptr<const void> PinBlocks(const EntryPin& entry, BlockMask blocks);
  // Returns the unpinned entry with retained blocks that has the highest priority, or null.
  [[nodiscard]] const MemoryEntry* FindBestRetainedEntry() const;
  [[nodiscard]] BlockMask GetPresentBlocks(const ChunkKey& key) const;

  // Returns the whole pages of the longest contiguous and present prefix of `blocks`.
  [[nodiscard]] Buffer GetPages(const EntryPin& entry, BlockRange blocks) const;

  // Returns uncommitted contiguous pages for a prefix of `blocks`, and none only if all are pinned.
  // It evicts idle blocks, then those of the policy, then the other retained blocks, each in
  // ascending priority.
  Buffer AllocatePages(const EntryPin& entry, BlockRange blocks);
  // Makes the absent ones of `blocks` present without a copy. Returns false, and does nothing,
  // unless `bytes` starts at an uncommitted page.
  bool AdoptPages(MemoryEntry& entry, BlockRange blocks, const std::byte* bytes);

  void SetRetained(const ChunkKey& key, BlockMask retained, RetentionPriority priority);

  // Returns the most pages that buffers have used at once since the previous call.
  uint32_t TakePeakBufferPageCount();
  [[nodiscard]] uint32_t page_count() const { return allocator_.page_count(); }

 private:
  // An uncommitted page is for a buffer, or for a block whose space retention already counts.
  enum class PageState : uint8_t { kFreeOrCommitted, kForBuffer, kForRetainedBlock };

  void UnpinEntry(MemoryEntry& entry);
  void ChangePinCounts(MemoryEntry& entry, BlockMask blocks, int change);
  void UnlinkEntry(MemoryEntry& entry);
  void LinkEntry(MemoryEntry& entry);
  void MakeSpace(uint32_t page_count);
  void EvictIdleEntry();
  void EvictBlocks(MemoryEntry& entry, BlockMask blocks);
  void FreeUncommittedPages(PageRun run);
  // Returns whether `page` was uncommitted.
  bool ResetPageState(uint32_t page);
  void UpdateUsage();

  std::shared_ptr<Arena> arena_;
  ArenaShard shard_;
  CacheStats& stats_;
  ReleaseHandler on_release_;
  PageAllocator allocator_;
  std::vector<PageState> page_states_;
  boost::unordered_flat_map<uint32_t, uint32_t> pin_counts_;  // By page, for PinBlocks.
  // The uncommitted and pinned pages, other than those of `retained` blocks.
  uint32_t buffer_page_count_ = 0;
  uint32_t peak_buffer_page_count_ = 0;

  // Both hold only unpinned entries: those with idle blocks, least recently used first, and those
  // with retained blocks, by priority.
  IntrusiveList<MemoryEntry> idle_entries_;
  std::set<std::pair<RetentionPriority, ChunkKey>> retained_entries_;
  boost::unordered_node_map<ChunkKey, MemoryEntry, std::hash<ChunkKey>> entries_;
};

}  // namespace tidepool
