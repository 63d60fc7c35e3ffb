#pragma once

#include <array>

#include "base/scoped_count.h"
#include "format/stripe.h"
#include "read/activity.h"
#include "read/read_stats.h"
#include "read/routing/router.h"
#include "read/stall/batch_failures.h"
#include "read/stall/failover_window.h"
#include "read/stall/peer_health.h"
#include "read/stall/rate_estimator.h"

namespace tidepool {

// Requests whose latencies are pooled, because a host rarely meets one peer twice.
enum class LatencyClass : uint8_t { kHostNode, kPeer, kRegional, kFirstContact };

// Owns an engine's measurements of its upstream nodes, their health and the hedge budget. Each
// fetch consults them through a ProgressMonitor. Not thread-safe.
class StallDetector {
 public:
  // `activity` is optional. Fetches that add up to a large part of `buffer_limit` are bulk
  // transfers, which have longer timeouts.
  StallDetector(Clock& clock, RpcClient& rpc, ReadStats& stats, ActivityRecorder* activity,
                const ReadEngineConfig& config, uint64_t buffer_limit);

  PeerHealth& health() { return health_; }
  FailoverWindow& failover_window() { return failover_window_; }
  BatchFailures& batch_failures() { return batch_failures_; }
  [[nodiscard]] bool AcceptsBatch(const Address& address) const {
    return !health_.IsSuspected(address) && !batch_failures_.IsSkipped(address);
  }

  // Adds the configured fraction of `byte_count` requested bytes to the hedge budget.
  void EarnHedgeBudget(uint64_t byte_count);

  // Counts the bytes of one request to a node, with which other requests share the link.
  [[nodiscard]] ScopedCount TrackDownload(uint64_t byte_count) {
    return {download_backlog_, byte_count};
  }
  [[nodiscard]] uint64_t download_backlog() const { return download_backlog_; }

  [[nodiscard]] LatencyClass ClassifyHop(const Hop& hop) const;
  void RecordReceivedBytes(uint64_t byte_count) { rate_.RecordBytes(byte_count, clock_.Now()); }
  [[nodiscard]] bool IsReceivingFast() const { return rate_.IsReceivingFast(clock_.Now()); }
  void RecordFirstReply(LatencyClass latency_class, TimePoint request_time);
  // Returns a time to the first reply that few requests to healthy nodes exceed.
  [[nodiscard]] Duration GetNormalLatency(LatencyClass latency_class) const;
  // Returns how long first contacts may delay another host's fetch. It follows their median, so
  // that a few paused nodes do not raise it.
  [[nodiscard]] Duration GetFirstContactTimeout() const;

  // Returns the rate in bytes per second below which a node may decline, or 0 if none may.
  [[nodiscard]] double GetMinNodeRate() const;
  // Returns how long the next tier may take for the bytes that a node declined.
  [[nodiscard]] Duration GetNextTierTimeout() const;
  // Called when such a node was faster than the next tier. Each call extends the time in which no
  // node may decline, and a hedge that wins ends it.
  void SuspendDeclines();

  void RecordDegradedReply() { degraded_reply_time_ = clock_.Now(); }
  // When a node last reported that its upstream is slow or gives errors.
  [[nodiscard]] TimePoint degraded_reply_time() const { return degraded_reply_time_; }

 private:
  friend class ProgressMonitor;

  Clock& clock_;
  RpcClient& rpc_;
  ReadStats& stats_;
  ActivityRecorder* activity_;
  ReadEngineConfig config_;
  uint64_t min_bulk_backlog_;
  uint64_t download_backlog_ = 0;
  uint64_t fetch_backlog_ = 0;  // The bytes of unfinished fetches, however many attempts each has.
  double budget_bytes_ = kMaxStripeSize;
  TimePoint decline_resume_time_;
  RateEstimator rate_;
  std::array<SlidingQuantile<Duration, 32, 90>, 4> latencies_;  // By LatencyClass.
  SlidingQuantile<Duration, 32, 49> median_first_contact_;      // Of two samples, the lower.
  PeerHealth health_;
  FailoverWindow failover_window_;
  BatchFailures batch_failures_{clock_, rpc_};
  TimePoint degraded_reply_time_ = TimePoint::min();
};

}  // namespace tidepool
