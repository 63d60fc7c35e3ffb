#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "client/client_context.h"
#include "client/read_ahead.h"

namespace tidepool {

// Passes one version's announced ranges to the read engine chunk by chunk, earliest deadline first.
// A range that is read before its turn is dropped, so it is never fetched twice.
class Prefetcher {
 public:
  // Announcements beyond this many waiting ranges are ignored.
  static constexpr size_t kMaxQueuedRangeCount = 65536;

  Prefetcher(const ClientContext& context, ManifestReader& manifest, uint64_t job_id);

  // If `extent` is set, it maps `range` to chunks in place of the manifest's entry for `key`.
  void Announce(std::string key, ByteRange range, TimePoint needed_at,
                std::optional<ResolvedExtent> extent = std::nullopt);
  // Called when a read starts: removes `range` from the ranges that are still queued.
  void DiscardQueuedRange(const std::string& key, ByteRange range);
  // Called when `slice` was read: cancels its prefetch if that still waits for buffer space.
  void CancelPrefetch(const ChunkSlice& slice);

 private:
  // A deadline, and a sequence number that keeps equal deadlines in the announced order.
  using Rank = std::pair<TimePoint, uint64_t>;
  // A chunk and the end of the prefetched range in it.
  using SliceId = std::pair<ChunkKey, uint32_t>;

  struct QueuedRange {
    std::string key;
    ByteRange range;
    std::optional<ResolvedExtent> extent;
    bool is_metadata_requested = false;
  };

  Task<> DispatchRanges();
  void RequestUpcomingMetadata();
  // Moves the start of a queued range to `begin`, and removes the range if it becomes empty.
  void AdvanceRange(Rank rank, uint64_t begin);
  Task<> PrefetchSlice(ChunkSlice slice, TimePoint needed_at);

  ClientContext context_;
  ManifestReader& manifest_;
  uint64_t job_id_;
  uint64_t next_sequence_ = 0;
  std::map<Rank, QueuedRange> queue_;
  std::set<std::tuple<std::string_view, uint64_t, Rank>> queue_by_position_;
  Signal state_changed_;
  std::map<SliceId, TaskGroup> active_prefetches_;
  TaskGroup metadata_loads_;
  TaskGroup dispatcher_;
};

}  // namespace tidepool
