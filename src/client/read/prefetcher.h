#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "base/recent_peak.h"
#include "client/read/read_ahead.h"
#include "client/runtime/client_context.h"
#include "read/prefetch_schedule.h"

namespace tidepool {

// Passes one version's announced ranges to the read engine chunk by chunk, earliest deadline first.
// A range that is read before its turn is dropped, so it is never fetched twice.
class Prefetcher {
 public:
  // Announcements beyond this many waiting ranges are ignored.
  static constexpr size_t kMaxQueuedRangeCount = 65536;

  Prefetcher(const ClientContext& context, ManifestReader& manifest, PrefetchSchedule& schedule,
             uint64_t job_id, const uint64_t& read_backlog);

  // Returns the id under which the schedule knows the range of `key` that starts at `offset`.
  static uint64_t GetRangeId(std::string_view key, uint64_t offset) {
    return ComputeHash64(AsBytes(key), offset);
  }

  void Announce(std::string key, ByteRange range, TimePoint needed_at);
  // Queues a range that is due at once. If `extent` is set, it maps `range` to chunks in place of
  // the manifest's entry for `key`.
  void ReadAhead(std::string key, ByteRange range, std::optional<ResolvedExtent> extent);
  // Called when a read starts: removes `range` from the ranges that are still queued.
  void DiscardQueuedRange(const std::string& key, ByteRange range);
  // Called when `slice` was read: cancels its prefetch if that still waits for buffer space.
  void CancelPrefetch(const ChunkSlice& slice);

 private:
  // A position in the schedule, and a sequence number that keeps equal ones in the announced order.
  using Rank = std::pair<TimePoint, uint64_t>;
  // A chunk and the end of the prefetched range in it.
  using SliceId = std::pair<ChunkKey, uint32_t>;

  struct QueuedRange {
    std::string key;
    ByteRange range;
    std::optional<ResolvedExtent> extent;
    uint64_t key_hash = ComputeHash64(AsBytes(key));
    bool is_metadata_requested = false;
  };

  void QueueRange(TimePoint position, QueuedRange range);
  // Returns when the first queued range can be dispatched, unless the state changes.
  [[nodiscard]] TimePoint GetDispatchTime(bool is_inside_stripe) const;
  Task<> DispatchRanges();
  // Returns nothing unless the range is small and the metadata of its start is already cached.
  [[nodiscard]] std::optional<ResolvedExtent> ResolveSmallRange(const QueuedRange& queued) const;
  void RequestUpcomingMetadata();
  Task<> LoadMetadata(Rank rank);
  // Moves the start of a queued range to `begin`, and removes the range if it becomes empty.
  void AdvanceRange(Rank rank, uint64_t begin);
  Task<> PrefetchSlice(ChunkSlice slice, TimePoint position, bool is_in_pack);

  ClientContext context_;
  ManifestReader& manifest_;
  PrefetchSchedule& schedule_;
  uint64_t job_id_;
  const uint64_t& read_backlog_;  // The size of the version's unfinished reads.
  RecentPeak recent_backlog_{2s};
  uint64_t peak_backlog_ = 0;  // The latest value of `recent_backlog_`.
  uint64_t next_sequence_ = 0;
  std::map<Rank, QueuedRange> queue_;
  // By the hash of the key. A collision can only discard a prefetch.
  std::set<std::tuple<uint64_t, uint64_t, Rank>> queue_by_position_;
  Signal state_changed_;
  std::map<SliceId, TaskGroup> active_prefetches_;
  TaskGroup metadata_loads_;
  TaskGroup dispatcher_;
};

}  // namespace tidepool
