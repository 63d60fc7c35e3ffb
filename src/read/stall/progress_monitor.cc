#include "read/stall/progress_monitor.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tidepool {

ProgressMonitor::ProgressMonitor(StallDetector& detector, uint64_t byte_count)
    : detector_(detector),
      backlog_(std::in_place, detector.fetch_backlog_, byte_count),
      start_time_(detector.clock_.Now()),
      observation_time_(start_time_) {
  if (detector_.fetch_backlog_ == byte_count) detector_.rate_.RecordBusyStart(start_time_);
  detector_.policy_.EarnBudget(byte_count);
}

void ProgressMonitor::RecordAttemptStart(const Hop& hop) {
  source_distance_ = std::max(source_distance_, hop.source_distance);
  RecordWaitingStatus();
}

void ProgressMonitor::RecordWaitingStatus() {
  queue_start_time_ = detector_.clock_.Now();
  queue_start_bytes_ = detector_.rate_.total_bytes();
}

void ProgressMonitor::RecordOwnPause(Duration duration, TimePoint progress_time) {
  start_time_ += duration;
  observation_time_ =
      std::min(std::max(observation_time_, progress_time) + duration, detector_.clock_.Now());
}

void ProgressMonitor::RecordLostAttempt(LatencyClass latency_class, const Hop& hop,
                                        TimePoint stall_start_time) {
  const TimePoint now = detector_.clock_.Now();
  if (now < overtake_deadline_) {
    detector_.policy_.RefundBudget(std::exchange(hedged_bytes_, 0));
    detector_.health_.Suspect(hop.address);
  } else {
    detector_.RecordLostAttempt(latency_class, hop, now - stall_start_time,
                                std::exchange(hedged_bytes_, 0));
  }
}

StallDecision ProgressMonitor::GetNextAction(const Hop& latest_hop, AttemptProgress progress) {
  const TimePoint now = detector_.clock_.Now();
  const TimePoint progress_time = std::max(observation_time_, progress.progress_time);
  const TimePoint stall_start_time = std::max(observation_time_, progress.stall_start_time);
  is_bulk_ |= detector_.fetch_backlog_ >= detector_.min_bulk_backlog_;
  const RateEstimator& rate = detector_.rate_;
  const StallDeadlines deadlines = detector_.policy_.GetDeadlines(
      {.latest_class = detector_.ClassifyHop(latest_hop),
       .is_latest_suspected = detector_.health_.IsSuspected(latest_hop.address),
       .start_time = start_time_,
       .stall_start_time = stall_start_time,
       .queue_start_time = std::max(observation_time_, queue_start_time_),
       .progress_time = progress_time,
       .progress_timeout = GetProgressTimeout(source_distance_),
       .backlog_time = rate.GetTransferTime(detector_.download_backlog_),
       .received_time = rate.GetTransferTime(rate.total_bytes() - queue_start_bytes_),
       .is_hot = progress.is_hot,
       .is_bulk = is_bulk_});

  if (now >= std::min(deadlines.failover, deadlines.source)) {
    detector_.stats_.failover_bytes.Add(progress.missing_bytes);
  } else if (now >= deadlines.hedge && detector_.policy_.TrySpendBudget(progress.missing_bytes)) {
    detector_.stats_.hedged_bytes.Add(progress.missing_bytes);
    hedged_bytes_ = progress.missing_bytes;
    if (now >= deadlines.lateness) overtake_deadline_ = now + (now - queue_start_time_);
  } else {
    return {.check_time = deadlines.GetNextCheckTime(now)};
  }
  LogDebug("trying another hop", {{"address", latest_hop.address},
                                  {"level", latest_hop.level},
                                  {"stall_ms", (now - stall_start_time) / 1ms},
                                  {"no_progress_ms", (now - progress_time) / 1ms},
                                  {"skips_to_source", now >= deadlines.source}});

  // A node that answers, but whose upstream makes no progress, still serves its hits.
  const bool is_stalled = now - stall_start_time >= kMinHedgeDelay || now >= deadlines.lateness;
  if (is_stalled) RecordStall(latest_hop, stall_start_time, now >= deadlines.failover);
  return {.action = now >= deadlines.source ? StallAction::kReadSource : StallAction::kTryNextHop,
          .is_stalled = is_stalled};
}

void ProgressMonitor::RecordStall(const Hop& hop, TimePoint stall_start_time, bool is_failover) {
  if (is_failover &&
      detector_.rpc_.GetProgress(hop.address).last_receive_time <= stall_start_time) {
    detector_.health_.Suspect(hop.address);
  }
  if (detector_.activity_ == nullptr) return;
  const TimePoint now = detector_.clock_.Now();
  detector_.activity_->RecordStall(now, hop.node_name, now - stall_start_time);
}

}  // namespace tidepool
