#include "read/stall/stall_detector.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr uint64_t kBulkBacklog = 12 << 20;
// A node is slow if it sends this many times less than the engine receives.
constexpr int kSlowFactor = 4;

}  // namespace

StallDetector::StallDetector(Clock& clock, RpcClient& rpc, ReadStats& stats,
                             ActivityRecorder* activity, const ReadEngineConfig& config,
                             uint64_t buffer_limit)
    : clock_(clock),
      rpc_(rpc),
      stats_(stats),
      activity_(activity),
      min_bulk_backlog_(std::min(kBulkBacklog, buffer_limit / 4)),
      policy_(config.hedging, config.hedge_budget),
      health_(clock, rpc, stats.suspected_peers) {}

LatencyClass StallDetector::ClassifyHop(const Hop& hop) const {
  if (hop.kind == HopKind::kHostNode) return LatencyClass::kHostNode;
  if (!rpc_.GetProgress(hop.address).is_connected) return LatencyClass::kFirstContact;
  return hop.kind == HopKind::kRegional ? LatencyClass::kRegional : LatencyClass::kPeer;
}

double StallDetector::GetMinNodeRate() const {
  return clock_.Now() < decline_resume_time_ ? 0 : rate_.rate() / kSlowFactor;
}

Task<> StallDetector::WaitForNextTier(uint64_t byte_count) {
  co_await clock_.Sleep(kMinFailoverDelay + rate_.GetTransferTime(byte_count + fetch_backlog_));
  decline_resume_time_ = clock_.Now() + 8s;
}

void StallDetector::RecordFirstReply(LatencyClass latency_class, TimePoint request_time) {
  const TimePoint now = clock_.Now();
  policy_.RecordLatency(latency_class, now - request_time, now);
}

void StallDetector::RecordLostAttempt(LatencyClass latency_class, const Hop& hop, Duration stall,
                                      uint64_t hedged_bytes) {
  const TimePoint now = clock_.Now();
  policy_.RecordStall(latency_class, hop, std::max(stall, kMinHedgeDelay), now);
  if (stall < kMinHedgeDelay) return;
  health_.Suspect(hop.address);
  silence_checks_.Spawn([=, this]() -> Task<> {
    co_await clock_.Sleep(kMinFailoverDelay);
    if (health_.IsSuspected(hop.address) &&
        rpc_.GetProgress(hop.address).last_receive_time <= now - stall) {
      policy_.RecordFailure(latency_class, hop, hedged_bytes);
    }
  });
}

}  // namespace tidepool
