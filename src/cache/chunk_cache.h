#pragma once

#include <cstdint>
#include <memory>
#include <set>

#include "base/recent_peak.h"
#include "base/task_group.h"
#include "cache/arena.h"
#include "cache/block_mask.h"
#include "cache/cache_config.h"
#include "cache/cache_stats.h"
#include "cache/chunk_handle.h"
#include "cache/eviction_policy.h"
#include "cache/flash_device.h"
#include "format/members.h"
#include "io/runtime.h"

namespace tidepool {

class FlashStore;
class MemoryStore;
class RetainedSet;

// Memory that buffers have used is withheld from retention for one to two of these windows.
inline constexpr Duration kBufferWindow = 2s;

// The part of a node's cache that one ChunkCache manages.
struct CacheShard {
  std::shared_ptr<Arena> arena;  // Null: a private arena with one shard.
  uint32_t index = 0;
  // Regional nodes rank a dataset's chunks in the opposite order, to retain what hosts reject.
  NodeRole role = NodeRole::kHost;
  std::shared_ptr<FlashDevice> flash_device = std::make_shared<FlashDevice>();
};

// One shard's memory and flash cache. Not thread-safe. It must outlive its handles, but not the
// Buffers that they return.
//
// Every block that passes through the shard lives in the arena, in one of these states:
//   pinned    In use by a fetch, send, relay or prefetch. Never evicted.
//   retained  Chosen by the eviction policy. Moves to flash while flash has space.
//   idle      Anything else, including copies of flash blocks. Evicted first, in LRU order.
class ChunkCache {
 public:
  ChunkCache(Runtime& runtime, const CacheConfig& config, CacheShard shard = {});
  ChunkCache(ChunkCache&&) = delete;
  ~ChunkCache();

  // Opens the flash tier, if one is configured, and retains the contents left by an earlier run.
  // It must precede all other calls.
  // After an error the cache works without flash; kConflict means that another node uses the files.
  Task<Status> OpenFlash();
  // Finishes pending flash writes and saves the flash index, as before a shutdown.
  Task<Status> FlushFlash();

  // Pins the cached blocks of `chunk`, if any. Allocates no page and counts no read.
  ChunkHandle Open(ChunkPtr chunk);

  // Counts a read of the present ones of `blocks` that a client made through its ArenaView.
  void RecordSharedMemoryHit(const ChunkKey& key, BlockMask blocks = ~BlockMask{0});

  void SetTierShare(const TierShare& share);

  // Returns how many bytes prefetches and relays may keep pinned.
  [[nodiscard]] uint64_t GetBufferLimit() const;
  // Returns how many bytes of buffers cost few hits, given that the dataset of `chunk` is being
  // read: a small part of the capacity, or more if the data fits.
  [[nodiscard]] uint64_t GetBufferAllowance(const Chunk& chunk) const;
  // Like GetBufferAllowance, but in a full cache the space withheld for buffers is not free.
  [[nodiscard]] uint64_t GetPrefetchAllowance(const Chunk& chunk) const;
  // Returns whether so many retained blocks wait for flash that buffers may soon displace them.
  [[nodiscard]] bool IsFlashBacklogged() const;
  [[nodiscard]] const CacheStats& stats() const { return stats_; }

 private:
  friend class ChunkHandle;

  [[nodiscard]] uint64_t GetTotalCapacity() const;
  void CreateRetainedSet();
  void UpdateRetainedCapacity();
  void SynchronizeStores(const ChunkKey& key);
  void ReleaseAbsentBlocks(const ChunkKey& key);
  [[nodiscard]] bool HasFlashWrite() const;
  void StartFlashWriter();
  Task<> ResumeFlashWrites();
  Task<> RunFlashWriter();
  Task<Status> WriteToFlash(std::shared_ptr<MemoryEntry> entry, BlockMask blocks);

  Runtime& runtime_;
  CacheConfig config_;
  CacheShard shard_;
  CacheStats stats_;
  double owned_fraction_ = 1;
  std::shared_ptr<MemoryStore> memory_;
  std::unique_ptr<FlashStore> flash_;
  std::unique_ptr<RetainedSet> retained_;
  RecentPeak peak_buffer_page_count_{kBufferWindow};
  // Chunks with unwritten blocks whose extent already has pages on flash, even if flash is full.
  std::set<ChunkKey> reserved_writes_;
  TaskGroup flash_writers_;
  TaskGroup flash_write_resumption_;  // Separate, so that a flush does not wait for a failing disk.
};

}  // namespace tidepool
