#include "read/stall/progress_monitor.h"

#include <algorithm>
#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

constexpr Duration kMinHedgeDelay = 10ms;

}  // namespace

// The timeout grows with the distance, so the first waiter to reach the source reports progress to
// those behind it before they time out, and the last one still meets the 1 s bound.
TimePoint GetTimeoutTime(TimePoint start_time, TimePoint progress_time, double source_distance,
                         bool is_bulk) {
  const Duration timeout = 560ms + std::chrono::duration_cast<Duration>(source_distance * 400ms);
  // A fetch that still makes progress after 1 s is waiting for a saturated source or link.
  if (is_bulk || progress_time > start_time + 1s) return progress_time + timeout;
  // Progress does not restart the timeout of a small transfer, because it may come from a flapping
  // node or from the requests ahead in a queue. The shorter timeout leaves room for one gap.
  return std::max(start_time + (timeout * 72 / 100), progress_time + kMaxProgressGap);
}

ProgressMonitor::ProgressMonitor(StallDetector& detector, uint64_t byte_count)
    : detector_(detector),
      backlog_(std::in_place, detector.fetch_backlog_, byte_count),
      start_time_(detector.clock_.Now()),
      observation_time_(start_time_),
      is_bulk_(detector.fetch_backlog_ >= detector.min_bulk_backlog_) {
  if (detector_.fetch_backlog_ == byte_count) detector_.rate_.RecordBusyStart(start_time_);
  detector_.EarnHedgeBudget(byte_count);
}

void ProgressMonitor::InheritWait(TimePoint start_time) {
  start_time_ = std::min(start_time_, start_time);
  observation_time_ = std::min(observation_time_, start_time);
}

void ProgressMonitor::RecordQueueStart(const Hop& hop, TimePoint time) {
  source_distance_ = std::max(source_distance_, hop.source_distance);
  queue_start_time_ = time;
  queue_start_bytes_ = detector_.rate_.total_bytes();
}

void ProgressMonitor::RecordHopWait(Tier tier, std::string_view server, Duration min_duration) {
  const TimePoint now = detector_.clock_.Now();
  if (detector_.activity_ == nullptr || now - start_time_ < min_duration) return;
  detector_.activity_->delays().AddDelay({{.kind = wire::DelayKind::HopWait,
                                           .server = std::string(server),
                                           .tier = std::to_underlying(tier)},
                                          start_time_,
                                          now});
}

void ProgressMonitor::RecordOwnPause(Duration duration, TimePoint progress_time) {
  start_time_ += duration;
  if (waiter_start_time_) *waiter_start_time_ += duration;
  observation_time_ =
      std::min(std::max(observation_time_, progress_time) + duration, detector_.clock_.Now());
}

void ProgressMonitor::RecordLostAttempt(const Hop& hop, TimePoint stall_start_time) {
  const Duration stall = detector_.clock_.Now() - stall_start_time;
  detector_.decline_resume_time_ = {};
  if (stall < kMinHedgeDelay) return;
  detector_.health_.Suspect(hop.address, stall, std::exchange(hedged_bytes_, 0));
}

void ProgressMonitor::RecordTimeoutNotice() {
  if (waiter_start_time_) return;
  waiter_start_time_ = std::max(start_time_, detector_.clock_.Now() - kTimeoutNoticeDelay);
}

TimePoint ProgressMonitor::GetTimeoutNoticeTime(TimePoint progress_time) const {
  if (waiter_start_time_) return *waiter_start_time_;
  return is_bulk_ ? kNoDeadline : std::max(observation_time_, progress_time) + kTimeoutNoticeDelay;
}

StallDecision ProgressMonitor::GetNextAction(const Hop& hop, AttemptProgress progress) {
  const TimePoint now = detector_.clock_.Now();
  const RateEstimator& rate = detector_.rate_;
  const TimePoint stall_start = std::max(observation_time_, progress.stall_start_time);
  is_bulk_ |= detector_.fetch_backlog_ >= detector_.min_bulk_backlog_;
  const TimePoint progress_time = std::max(observation_time_, progress.progress_time);
  TimePoint timeout_time = GetTimeoutTime(start_time_, progress_time, source_distance_, is_bulk_);
  // With a longer timeout than its waiters', each of them would read the source. Later progress
  // ends that: all hops would time out together after each gap, and cancel each other's reads.
  if (waiter_start_time_ && progress.progress_time < *waiter_start_time_ + kTimeoutNoticeDelay) {
    timeout_time = std::min(timeout_time, GetTimeoutTime(*waiter_start_time_, progress_time,
                                                         source_distance_, /*is_bulk=*/false));
  }

  // Bypassing the host's node opens connections from every local process, so it starts later.
  const bool is_host_node = hop.kind == HopKind::kHostNode;
  const Duration latency = std::max(
      {detector_.GetNormalLatency(detector_.ClassifyHop(hop)),
       is_host_node || progress.is_restore ? 2 * detector_.health_.GetRecentStall(hop.address) : 0s,
       (is_host_node ? 4 : 1) * kMinHedgeDelay});
  const Duration normal_stall =
      std::max(latency, rate.GetTransferTime(detector_.download_backlog_));
  // No link delays the host's own node, and more hops follow it.
  const Duration failover_delay =
      detector_.health_.IsSuspected(hop.address)
          ? kMinHedgeDelay
          : std::clamp<Duration>(is_host_node ? 0s : 2 * normal_stall, kFailoverDelay, 500ms);
  const TimePoint failover_time = std::min(stall_start + failover_delay, timeout_time);

  // A node that sends is late once this host's link has been idle for most of the wait. In a
  // restore every link is busy, and a hedge costs another copy from the source.
  const Duration busy_time = rate.GetTransferTime(rate.total_bytes() - queue_start_bytes_);
  const TimePoint late_time = std::max(observation_time_, queue_start_time_) + latency + busy_time +
                              (progress.is_restore ? 16 : 1) * std::max(busy_time, kStatusInterval);
  const TimePoint hedge_time = detector_.config_.hedging == HedgingMode::kNone
                                   ? kNoDeadline
                                   : std::min(stall_start + normal_stall, late_time);

  // The budget pays once for a fetch, however many of its hops stall.
  const auto cost = static_cast<double>(hedged_bytes_ > 0 ? 0 : progress.missing_bytes);
  if (now >= failover_time) {
    detector_.stats_.failover_bytes.Add(progress.missing_bytes);
  } else if (now >= hedge_time && detector_.budget_bytes_ >= cost) {
    detector_.budget_bytes_ -= cost;
    detector_.stats_.hedged_bytes.Add(progress.missing_bytes);
    hedged_bytes_ = std::max(hedged_bytes_, progress.missing_bytes);
  } else {
    // The backlog, the budget and the node's health change, so a stalled fetch polls. Aligned times
    // let all fetches of an engine share one wake-up.
    const TimePoint poll_time = now - now.time_since_epoch() % kPollInterval + kPollInterval;
    return {.check_time = std::min({failover_time, now < hedge_time ? hedge_time : poll_time,
                                    std::max(stall_start + latency, poll_time)})};
  }
  const ConnectionProgress connection = detector_.rpc_.GetProgress(hop.address);
  LogDebug("trying another hop", {{"address", hop.address},
                                  {"level", hop.level},
                                  {"is_connected", connection.is_connected},
                                  {"stall_ms", (now - stall_start) / 1ms},
                                  {"skips_to_source", now >= timeout_time}});
  if (now >= stall_start + failover_delay && connection.last_receive_time <= stall_start) {
    detector_.health_.Suspect(hop.address);
  }
  // A node that answers, but whose upstream makes no progress, still serves its hits.
  const bool is_stalled = now - stall_start >= kMinHedgeDelay || now >= late_time;
  if (is_stalled && detector_.activity_ != nullptr) {
    detector_.activity_->RecordStall(now, hop.node_name, now - stall_start,
                                     connection.last_receive_time <= stall_start);
  }
  return {.has_timed_out = now >= timeout_time, .is_stalled = is_stalled};
}

}  // namespace tidepool
