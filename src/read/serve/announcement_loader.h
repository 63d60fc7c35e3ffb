#pragma once

#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "base/task_group.h"
#include "cache/chunk_cache.h"
#include "read/fetch/subscription.h"
#include "read/protocol.h"

namespace tidepool {

// Loads the announced blocks that a node shard owns into its cache, earliest deadline first, as
// far as the cache has space for them. Announced neighbors share a source request.
class AnnouncementLoader {
 public:
  // `max_window_size` bounds the bytes that it loads ahead concurrently. `cache` is null in a
  // client, which gets no announcements.
  AnnouncementLoader(const FetchDependencies& dependencies, ChunkCache* cache,
                     uint64_t max_window_size);

  void AddAnnouncement(const Announcement& announcement);
  // Counts a read that this node serves as the owner, before `subscription` starts its fetches. If
  // the read misses, its fetch is extended to the announced blocks around it.
  void RecordOwnerRead(const Subscription& subscription);

 private:
  struct WaitingChunk {
    ChunkPtr chunk;
    uint64_t job_id = 0;
    std::vector<AnnouncedBlocks> pieces;  // By deadline. Never empty.
  };
  using WaitingChunks = std::unordered_map<ChunkKey, WaitingChunk>;

  // Calls `change` on the pieces of `entry`, and removes the entry if none remains.
  void UpdatePieces(WaitingChunks::iterator entry, const auto& change);
  // Removes the pieces that lie within `blocks`.
  void RemovePieces(WaitingChunks::iterator entry, BlockMask blocks);
  // Loads `seed` and the pieces of `entry` that merge with it. Returns false without space for
  // them.
  bool TryLoad(WaitingChunks::iterator entry, AnnouncedBlocks seed, SchedulingParameters scheduling,
               AnnouncedSpace space);
  [[nodiscard]] uint64_t GetWindowSize() const;
  Task<> LoadInDeadlineOrder();

  Clock& clock_;
  ChunkCache* cache_;
  const FetchDependencies& dependencies_;
  uint64_t max_window_size_;
  std::optional<Duration> min_latency_;  // Of the loads from the source.
  uint64_t loading_bytes_ = 0;
  WaitingChunks waiting_;
  std::set<std::tuple<TimePoint, uint64_t, uint64_t, ChunkKey>> order_;
  Signal load_ended_;
  TaskGroup loads_;
  TaskGroup scheduler_;
};

}  // namespace tidepool
