#pragma once

#include "read/activity.h"
#include "read/read_stats.h"
#include "read/scoped_count.h"
#include "read/stall/hedge_policy.h"
#include "read/stall/peer_health.h"
#include "read/stall/rate_estimator.h"

namespace tidepool {

// Owns an engine's measurements of its upstream nodes, their health and the hedge budget. Each
// fetch consults them through a ProgressMonitor. Not thread-safe.
class StallDetector {
 public:
  // `activity` is optional. Fetches that add up to a large part of `buffer_limit` are bulk
  // transfers, which have longer timeouts.
  StallDetector(Clock& clock, RpcClient& rpc, ReadStats& stats, ActivityRecorder* activity,
                const ReadEngineConfig& config, uint64_t buffer_limit);

  PeerHealth& health() { return health_; }

  // Counts the bytes of one request to a node, with which other requests share the link.
  [[nodiscard]] ScopedCount TrackDownload(uint64_t byte_count) {
    return {download_backlog_, byte_count};
  }
  [[nodiscard]] uint64_t download_backlog() const { return download_backlog_; }

  [[nodiscard]] LatencyClass ClassifyHop(const Hop& hop) const;
  void RecordReceivedBytes(uint64_t byte_count) { rate_.RecordBytes(byte_count, clock_.Now()); }
  void RecordFirstReply(LatencyClass latency_class, TimePoint request_time);
  // Returns the rate in bytes per second below which a node may decline, or 0 if none may.
  [[nodiscard]] double GetMinNodeRate() const;
  // Waits for as long as the next tier may take for `byte_count` declined bytes. Unless it is
  // cancelled, no node may decline for some time afterwards.
  Task<> WaitForNextTier(uint64_t byte_count);
  [[nodiscard]] Duration GetMaxStatusDelay() const { return policy_.GetMaxStatusDelay(); }

 private:
  friend class ProgressMonitor;

  // Records that a request to `hop` lost to another attempt after `stall`, and skips that node.
  // `hedged_bytes` return to the budget if the node stays silent.
  void RecordLostAttempt(LatencyClass latency_class, const Hop& hop, Duration stall,
                         uint64_t hedged_bytes);

  Clock& clock_;
  RpcClient& rpc_;
  ReadStats& stats_;
  ActivityRecorder* activity_;
  uint64_t min_bulk_backlog_;
  uint64_t download_backlog_ = 0;
  uint64_t fetch_backlog_ = 0;  // The bytes of unfinished fetches, however many attempts each has.
  TimePoint decline_resume_time_;
  RateEstimator rate_;
  HedgePolicy policy_;
  PeerHealth health_;
  TaskGroup silence_checks_;
};

}  // namespace tidepool
