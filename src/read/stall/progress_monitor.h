#pragma once

#include <optional>

#include "read/stall/stall_detector.h"

namespace tidepool {

// Progress is continuous if it has no longer gap.
inline constexpr Duration kMaxProgressGap = 250ms;

// Shorter than every timeout, so that the upstreams of a fetch still time out in order.
inline constexpr Duration kTimeoutNoticeDelay = 300ms;

// What the running attempts of a fetch have achieved.
struct AttemptProgress {
  TimePoint stall_start_time;  // Since when every node has owed a reply.
  TimePoint progress_time;
  uint64_t missing_bytes = 0;
  bool is_restore = false;  // Many hosts are reading much of the version at once.
};

struct StallDecision {
  std::optional<TimePoint> check_time;  // If set, no attempt starts now.
  bool has_timed_out = false;           // The next attempt reads the source.
  bool is_stalled = false;              // The latest node is itself the cause.
};

// Returns when a fetch reads the source. See Hop::source_distance.
TimePoint GetTimeoutTime(TimePoint start_time, TimePoint progress_time, double source_distance,
                         bool is_bulk);

// Decides when one fetch starts another attempt.
class ProgressMonitor {
 public:
  ProgressMonitor(StallDetector& detector, uint64_t byte_count);

  // Counts the fetch from `start_time`, since when a batch has waited for its first hop.
  void InheritWait(TimePoint start_time);

  // Records that the node of `hop` owes blocks only from `time` on.
  void RecordQueueStart(const Hop& hop, TimePoint time);
  // Records that this process did not run for `duration`, which counts against no node.
  void RecordOwnPause(Duration duration, TimePoint progress_time);
  // Records that the fetch has ended while a stalled request to `hop` was still running.
  void RecordLostAttempt(const Hop& hop, TimePoint stall_start_time);
  // Records that a small transfer has waited for this fetch for kTimeoutNoticeDelay.
  void RecordTimeoutNotice();
  // Records that the fetch last waited for `server` of `tier`, if it has lasted `min_duration`.
  void RecordHopWait(Tier tier, std::string_view server, Duration min_duration);
  void RecordFetchEnd() { backlog_.reset(); }

  // A result without `check_time` is accounted for as an attempt that starts now.
  StallDecision GetNextAction(const Hop& hop, AttemptProgress progress);

  // Returns when the upstreams must learn that a small transfer waits for them, or kNoDeadline.
  [[nodiscard]] TimePoint GetTimeoutNoticeTime(TimePoint progress_time) const;

  // No stall or lack of progress counts from an earlier time.
  [[nodiscard]] TimePoint observation_time() const { return observation_time_; }
  [[nodiscard]] bool is_bulk() const { return is_bulk_; }

 private:
  StallDetector& detector_;
  std::optional<ScopedCount> backlog_;
  TimePoint start_time_;
  std::optional<TimePoint> waiter_start_time_;  // Of the first waiter that is a small transfer.
  TimePoint observation_time_;
  TimePoint queue_start_time_;
  uint64_t queue_start_bytes_ = 0;  // RateEstimator::total_bytes() at `queue_start_time_`.
  double source_distance_ = 0;      // The largest of the hops tried.
  uint64_t hedged_bytes_ = 0;
  bool is_bulk_;
};

}  // namespace tidepool
