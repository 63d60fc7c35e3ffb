#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "cache/active_datasets.h"
#include "cache/announced_pool.h"
#include "cache/block_mask.h"
#include "cache/cache_stats.h"
#include "cache/checkpoint_pool.h"
#include "cache/eviction_policy.h"
#include "cache/retention_priority.h"

namespace tidepool {

// Decides which blocks a shard retains, over its memory and flash together. It does no I/O and is
// not thread-safe. Each extent is in one of four pools: metadata, checkpoints and announced blocks
// take precedence up to their shares of the capacity, and the eviction policy manages the rest.
class RetainedSet {
 public:
  // Called after the retained blocks of a chunk have changed. It must not modify the set.
  using ChangeHandler = std::function<void(const ChunkKey&)>;

  RetainedSet(const CacheConfig& config, PolicyOptions options, CacheStats& stats,
              ChangeHandler on_change);
  RetainedSet(RetainedSet&&) = delete;

  // Evicts down to `capacity` bytes.
  void SetCapacity(uint64_t capacity);
  void SetTierShare(const TierShare& share);

  // Counts a read of `blocks`, and admits those that are not retained if they are worth it.
  void RecordRead(const Chunk& chunk, BlockMask blocks, TimePoint now);
  // Counts a read of those of `blocks` that are retained.
  void RecordHits(const ChunkKey& key, BlockMask blocks, TimePoint now);
  // Records that a job will read blocks of `chunk`, which keeps those that are retained.
  void RecordAnnouncement(const Chunk& chunk, const AnnouncedBlocks& announced, TimePoint now);
  // Retains the `announced` blocks until they are read, and returns false if `space` has no room
  // for them. `allowance` is the shard's buffer allowance in bytes.
  bool RetainAnnounced(const Chunk& chunk, const AnnouncedBlocks& announced, AnnouncedSpace space,
                       uint64_t allowance, TimePoint now);
  // Retains all of a newly published chunk, and returns false if both the checkpoint share and
  // the cache are full.
  bool AddPublished(const Chunk& chunk, TimePoint now);
  // Makes space for `chunk` by evicting data that no job is reading, as far as there is any.
  void MakeSpaceForWarm(const Chunk& chunk, TimePoint now);
  // Retains `extent` without evicting, counting a read or reporting a change.
  void InsertExtent(const CacheExtent& extent);
  // Removes the extents of `key` that overlap `blocks`.
  void RemoveBlocks(const ChunkKey& key, BlockMask blocks);
  // Removes the extents of `key` that have none of `stored_blocks`.
  void RemoveEmptyExtents(const ChunkKey& key, BlockMask stored_blocks);

  [[nodiscard]] BlockMask GetBlocks(const ChunkKey& key) const;
  // Returns whether jobs have read the version of `chunk` from the checkpoint pool.
  [[nodiscard]] bool IsRestored(const Chunk& chunk) const {
    return checkpoints_.ContainsVersion(GetDatasetTag(chunk));
  }
  // Returns the first extent of `key` that overlaps `blocks`.
  [[nodiscard]] std::optional<CacheExtent> FindExtent(const ChunkKey& key, BlockMask blocks) const;
  [[nodiscard]] RetentionPriority GetPriority(const ChunkKey& key) const;

  [[nodiscard]] bool IsNearlyFull() const;
  // Returns whether `extent`, if it were admitted, would probably be evicted before its next read.
  bool IsTransient(const CacheExtent& extent);

 private:
  using Pool = RetentionPool;

  struct RetainedChunk {
    BlockMask blocks = 0;
    BlockMask extent_starts = 0;  // The first block of each extent.
    // These describe the latest read or insertion.
    uint64_t dataset_tag = 0;
    uint64_t dataset_size = 0;
    uint64_t stripe_hash = 0;
    TimePoint last_announced_use = TimePoint::min();
    Pool pool = Pool::kPolicy;
  };

  void AdmitExtent(const CacheExtent& extent, double read_fraction);
  void ExpireCheckpoints(TimePoint now);
  void ExpireAnnounced(TimePoint now);
  void RecordAnnouncedUse(const ChunkKey& key, TimePoint use_time);
  [[nodiscard]] bool IsAnnounced(const CacheExtent& extent, TimePoint now) const;
  // Removes an extent, other than of `dataset_tag`, that no job is expected to read any more.
  std::optional<CacheExtent> PopFinished(uint64_t dataset_tag, TimePoint use_time, TimePoint now);
  // Removes an extent of `dataset_tag` that has been read, and has no further read announced.
  std::optional<CacheExtent> PopReplaceable(uint64_t dataset_tag, TimePoint now);
  // Returns the extents that a read of `blocks` adds.
  [[nodiscard]] BlockMask GetAdmissibleBlocks(const Chunk& chunk, BlockMask blocks) const;
  [[nodiscard]] bool HasSpace(uint64_t size) const;
  [[nodiscard]] bool DoesVersionFit(uint64_t version_size) const;
  [[nodiscard]] bool ExceedsCheckpointShare(uint64_t added_size) const;
  bool MakeSpace(uint64_t size, const CacheExtent* candidate);
  void TrackExtent(const CacheExtent& extent, Pool pool);
  void UntrackExtent(const CacheExtent& extent);
  void FinishEviction(const CacheExtent& extent);
  void UpdateGauges();

  uint64_t checkpoint_share_size_;  // Of the initial capacity, so that buffers do not reduce it.
  bool reverse_rank_;
  uint64_t capacity_;
  uint64_t max_extent_count_;
  uint32_t extent_alignment_;
  CacheStats& stats_;
  ChangeHandler on_change_;

  double owned_fraction_ = 1;
  uint64_t byte_count_ = 0;
  uint64_t extent_count_ = 0;
  boost::unordered_flat_map<ChunkKey, RetainedChunk, std::hash<ChunkKey>> chunks_;
  ExtentQueue metadata_;  // Least recently used first.
  CheckpointPool checkpoints_;
  AnnouncedPool announced_;
  ActiveDatasets active_datasets_;
  ActiveDatasets announced_datasets_;
  TimePoint latest_read_time_ = TimePoint::min();
  TimePoint next_search_time_ = TimePoint::min();  // Of PopFinished, after it found nothing.
  std::unique_ptr<EvictionPolicy> policy_;
};

}  // namespace tidepool
