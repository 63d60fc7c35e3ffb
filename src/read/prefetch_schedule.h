#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "io/clock.h"
#include "read/read_engine.h"

namespace tidepool {

// Follows a job's announced reads, and decides when a prefetch is due. Until then it uses only
// memory that the cache can spare.
//
// Prefetched bytes displace retained ones, which then miss in the next epoch. That is worthwhile
// only if the job would otherwise wait, and a job that waits falls behind its own announcements.
// So the lead time starts at zero, and grows by the time that the job keeps losing.
//
// Thread-safe.
class PrefetchSchedule {
 public:
  // At this many unread ranges, all of them are forgotten.
  static constexpr size_t kMaxTrackedRangeCount = 65536;

  // Returns the range's position in the schedule: `needed_at` less the job's delay so far.
  TimePoint RecordAnnouncement(uint64_t range_id, TimePoint needed_at);
  void RecordReadStart(uint64_t range_id, TimePoint now);
  [[nodiscard]] bool has_announcements() const {
    return has_announcements_.load(std::memory_order_relaxed);
  }

  [[nodiscard]] bool HasReadAnnouncedRange() const;
  // Returns when the range at `position` is now expected to be read.
  [[nodiscard]] TimePoint GetReadTime(TimePoint position) const;
  // Returns when the last hop starts, in memory that the cache can spare.
  [[nodiscard]] TimePoint GetStartTime(TimePoint position) const;
  [[nodiscard]] TimePoint GetDueTime(TimePoint position) const;

 private:
  void RecordProgress(TimePoint position, TimePoint now);

  std::atomic<bool> has_announcements_ = false;
  mutable std::mutex mutex_;                      // Guards the following members.
  std::multimap<uint64_t, TimePoint> positions_;  // Of the unread ranges, by id.
  std::optional<TimePoint> sample_time_;
  Duration delay_{};
  Duration lead_time_{};
  int deviation_count_ = 0;  // Consecutive samples that were all late (positive) or all early.
};

// Prefetches `blocks` as ReadEngine::Prefetch does: early at first, and again once they are due.
Task<Result<Tier>> PrefetchOnSchedule(ReadEngine& engine, Clock& clock,
                                      const PrefetchSchedule& schedule, TimePoint position,
                                      ChunkPtr chunk, BlockRange blocks, uint64_t job_id);

}  // namespace tidepool
