#pragma once

#include <optional>

#include "read/stall/stall_detector.h"

namespace tidepool {

enum class StallAction : uint8_t {
  kWait,
  kTryNextHop,  // A hedge or a failover.
  kReadSource,  // The caches have made no progress within the timeout.
};

struct StallDecision {
  StallAction action = StallAction::kWait;
  TimePoint check_time;     // With kWait: when to ask again.
  bool is_stalled = false;  // The latest node is itself the cause.
};

// What the running attempts of a fetch have achieved.
struct AttemptProgress {
  TimePoint stall_start_time;  // Since when every node has owed a reply.
  TimePoint progress_time;
  uint64_t missing_bytes = 0;
  bool is_hot = false;  // Many hosts are reading the version at once.
};

// Decides when one fetch starts another attempt.
class ProgressMonitor {
 public:
  ProgressMonitor(StallDetector& detector, uint64_t byte_count);

  void RecordAttemptStart(const Hop& hop);

  // Records a status which says that the server is waiting for its own upstream.
  void RecordWaitingStatus();

  // Records that this process did not run for `duration`, which counts against no node.
  void RecordOwnPause(Duration duration, TimePoint progress_time);

  // Records that the fetch has ended while a stalled request to `hop` was still running.
  void RecordLostAttempt(LatencyClass latency_class, const Hop& hop, TimePoint stall_start_time);
  void RecordFetchEnd() { backlog_.reset(); }

  // A result other than kWait is accounted for as an attempt that starts now.
  StallDecision GetNextAction(const Hop& latest_hop, AttemptProgress progress);

  // No stall or lack of progress counts from an earlier time.
  [[nodiscard]] TimePoint observation_time() const { return observation_time_; }
  [[nodiscard]] bool is_bulk() const { return is_bulk_; }

 private:
  void RecordStall(const Hop& hop, TimePoint stall_start_time, bool is_failover);

  StallDetector& detector_;
  std::optional<ScopedCount> backlog_;
  TimePoint start_time_;
  TimePoint observation_time_;
  TimePoint queue_start_time_;  // Of the latest attempt or Waiting status.
  double source_distance_ = 0;  // The largest of the hops tried.
  // A hedge that overtakes a late request by this time shows that its node is slow.
  TimePoint overtake_deadline_;
  uint64_t hedged_bytes_ = 0;
  uint64_t queue_start_bytes_ = 0;  // RateEstimator::total_bytes() at `queue_start_time_`.
  bool is_bulk_ = false;
};

}  // namespace tidepool
