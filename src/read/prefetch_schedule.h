#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <mutex>
#include <optional>

#include "io/clock.h"
#include "read/read_engine.h"

namespace tidepool {

// Follows a job's announced reads, and decides when a prefetch is due. Until then it uses only
// memory that the cache can spare.
//
// Prefetched bytes displace retained ones, which then miss in the next epoch. That is worthwhile
// only if the job blocks on its reads, and such a job falls behind its announcements by the time
// that they take. The lead time therefore starts at zero, and grows by the time that it loses.
// A job that loses less time than its reads take already reads ahead. If it is late, throughput is
// the limit, which further misses would lower, so none of its prefetches becomes due.
//
// Thread-safe.
class PrefetchSchedule {
 public:
  // At this many unread ranges, all of them are forgotten.
  static constexpr size_t kMaxTrackedRangeCount = 65536;

  // Returns the range's position in the schedule: `needed_at` less the job's delay so far.
  TimePoint RecordAnnouncement(uint64_t range_id, TimePoint needed_at);
  void RecordReadStart(uint64_t range_id, TimePoint now);
  // These enclose each read, announced or not, that is no local hit.
  void RecordFetchStart(TimePoint now);
  void RecordFetchEnd(TimePoint now);
  [[nodiscard]] bool has_announcements() const {
    return has_announcements_.load(std::memory_order_relaxed);
  }

  [[nodiscard]] bool HasReadAnnouncedRange() const;
  // Returns when the range at `position` is now expected to be read.
  [[nodiscard]] TimePoint GetReadTime(TimePoint position) const;
  // Returns when the last hop starts, in memory that the cache can spare.
  [[nodiscard]] TimePoint GetStartTime(TimePoint position) const;
  // Returns kNoDeadline while the job reads ahead.
  [[nodiscard]] TimePoint GetDueTime(TimePoint position) const;

 private:
  void RecordProgress(TimePoint position, TimePoint now);
  // Returns for how long a fetch has been in progress since the previous call.
  Duration TakeFetchTime(TimePoint now);
  void UpdateLeadTime(Duration interval, Duration deviation, Duration fetch_time);

  std::atomic<bool> has_announcements_ = false;
  mutable std::mutex mutex_;  // Guards the following members.
  // Of the unread ranges, by id and in the announced order.
  boost::unordered_flat_map<uint64_t, boost::container::small_vector<TimePoint, 1>> positions_;
  size_t position_count_ = 0;
  std::optional<TimePoint> sample_time_;
  TimePoint sample_position_;
  size_t fetch_count_ = 0;
  TimePoint fetch_start_time_;  // Of the time that `fetch_time_` does not include yet.
  Duration fetch_time_{};
  int read_ahead_count_ = 0;  // Samples that showed read-ahead, less later ones that showed none.
  Duration delay_{};
  Duration lead_time_{};
  int deviation_count_ = 0;  // Consecutive samples that were all late (positive) or all early.
};

// Prefetches `blocks` as ReadEngine::Prefetch does: early at first, and again once they are due.
Task<Result<Tier>> PrefetchOnSchedule(ReadEngine& engine, Clock& clock,
                                      const PrefetchSchedule& schedule, TimePoint position,
                                      ChunkPtr chunk, BlockRange blocks, uint64_t job_id);

}  // namespace tidepool
