#include "read/stall/stall_detector.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

constexpr double kMaxBudgetBytes = 32 << 20;
constexpr uint64_t kBulkBacklog = 12 << 20;
// First contacts have a long tail, and the slowest ones are not yet among the samples.
constexpr int kFirstContactTimeoutFactor = 8;
constexpr Duration kMaxFirstContactTimeout = 1100ms;

}  // namespace

StallDetector::StallDetector(Clock& clock, RpcClient& rpc, ReadStats& stats,
                             ActivityRecorder* activity, const ReadEngineConfig& config,
                             uint64_t buffer_limit)
    : clock_(clock),
      rpc_(rpc),
      stats_(stats),
      activity_(activity),
      config_(config),
      min_bulk_backlog_(std::min(kBulkBacklog, buffer_limit / 4)),
      health_(clock, rpc, stats.suspected_peers, budget_bytes_) {}

void StallDetector::EarnHedgeBudget(uint64_t byte_count) {
  const double earned_bytes = config_.hedge_budget * static_cast<double>(byte_count);
  budget_bytes_ = std::min(kMaxBudgetBytes, budget_bytes_ + earned_bytes);
}

LatencyClass StallDetector::ClassifyHop(const Hop& hop) const {
  if (hop.kind == HopKind::kHostNode) return LatencyClass::kHostNode;
  if (!rpc_.GetProgress(hop.address).is_connected) return LatencyClass::kFirstContact;
  return hop.kind == HopKind::kRegional ? LatencyClass::kRegional : LatencyClass::kPeer;
}

void StallDetector::RecordFirstReply(LatencyClass latency_class, TimePoint request_time) {
  const Duration latency = clock_.Now() - request_time;
  latencies_[std::to_underlying(latency_class)].AddSample(latency);
  if (latency_class == LatencyClass::kFirstContact) median_first_contact_.AddSample(latency);
}

Duration StallDetector::GetFirstContactTimeout() const {
  return std::min(kFirstContactTimeoutFactor * median_first_contact_.value_or(0s),
                  kMaxFirstContactTimeout);
}

Duration StallDetector::GetNormalLatency(LatencyClass latency_class) const {
  const auto& latencies = latencies_[std::to_underlying(latency_class)];
  if (latency_class != LatencyClass::kPeer) return 3 * latencies.value_or(kStatusInterval / 2);
  // Peers have the most samples, and need the least margin. In a large cluster, a host makes many
  // first contacts before it meets a peer again.
  return 2 * latencies.value_or(GetNormalLatency(LatencyClass::kFirstContact) / 3);
}

// With small reads, the measured rate reflects their latency and is far below that of the link.
double StallDetector::GetMinNodeRate() const {
  if (clock_.Now() < decline_resume_time_) return 0;
  return std::max(rate_.rate() / 4, kChunkSize / ToSeconds(kStatusInterval));
}

void StallDetector::SuspendDeclines() {
  const TimePoint now = clock_.Now();
  decline_resume_time_ =
      std::min(std::max(now, decline_resume_time_) + kFailoverDelay, now + kFaultMemoryTime);
}

Duration StallDetector::GetNextTierTimeout() const {
  return kFailoverDelay + (2 * rate_.GetTransferTime(fetch_backlog_));
}

}  // namespace tidepool
