#include "read/stall/hedge_policy.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "format/stripe.h"
#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr double kInitialBudgetBytes = kMaxStripeSize;
constexpr double kMaxBudgetBytes = 32 << 20;

constexpr size_t kMinSampleCount = 16;
constexpr size_t kMaxSampleCount = 128;
constexpr Duration kSampleLifetime = 2500ms;

// Bypassing the host's node opens connections from every local process, so it starts later.
constexpr Duration kMinHostNodeHedgeDelay = 40ms;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kMaxFailoverDelay = 500ms;
constexpr Duration kAlternateHopTime = 150ms;
// A request is late once this host's link has been idle for this long, and for most of the wait,
// while the blocks were ready. It exceeds the interval at which a waiting request gets a status.
constexpr Duration kMinIdleTime = 2 * kStatusInterval;
// In a restore every link is busy, and a hedge costs another copy from the source.
constexpr int kHotIdleFactor = 8;

// Progress is continuous if it has no longer gap.
constexpr Duration kMaxProgressGap = 250ms;
// A fetch that still makes progress at this age is waiting for a saturated source or link.
constexpr Duration kSaturationAge = 1s;
// Small transfers leave room for one kMaxProgressGap within the timeout of a bulk transfer.
constexpr int kSmallTimeoutPercent = 72;

const std::string& GetNodeId(const Hop& hop) {
  return hop.node_name.empty() ? hop.address : hop.node_name;
}

TimePoint GetSourceTime(const FetchProgress& fetch) {
  if (fetch.is_bulk || fetch.progress_time > fetch.start_time + kSaturationAge) {
    return fetch.progress_time + fetch.progress_timeout;
  }
  // Progress does not restart the timeout of a small transfer, because it may come from a flapping
  // node or from the requests ahead in a queue. Only continuous progress postpones the source.
  return std::max(fetch.start_time + (fetch.progress_timeout * kSmallTimeoutPercent / 100),
                  fetch.progress_time + kMaxProgressGap);
}

}  // namespace

TimePoint StallDeadlines::GetNextCheckTime(TimePoint now) const {
  const TimePoint failover_time = std::min(failover, source);
  // Aligned times let all fetches of an engine share one wake-up.
  const TimePoint poll_time = now - now.time_since_epoch() % kPollInterval + kPollInterval;
  // Without budget, a due hedge waits for a refund, or for another fetch to suspect the node.
  if (now >= hedge) return std::min(failover_time, poll_time);
  return std::min({failover_time, hedge, std::max(earliest_hedge, poll_time)});
}

HedgePolicy::HedgePolicy(HedgingMode mode, double budget_fraction)
    : mode_(mode), budget_fraction_(budget_fraction), budget_bytes_(kInitialBudgetBytes) {}

void HedgePolicy::RecordLatency(LatencyClass latency_class, Duration latency, TimePoint now) {
  AddSample(latency_class, {.time = now, .latency = latency});
}

void HedgePolicy::RecordStall(LatencyClass latency_class, const Hop& hop, Duration stall,
                              TimePoint now) {
  RemoveStall(latency_class, hop);
  AddSample(latency_class, {.time = now, .latency = stall, .stalled_node = GetNodeId(hop)});
}

void HedgePolicy::RecordFailure(LatencyClass latency_class, const Hop& hop, uint64_t hedged_bytes) {
  RefundBudget(hedged_bytes);
  RemoveStall(latency_class, hop);
  UpdateQuantile(windows_[std::to_underlying(latency_class)]);
}

void HedgePolicy::RemoveStall(LatencyClass latency_class, const Hop& hop) {
  std::erase_if(windows_[std::to_underlying(latency_class)].samples,
                [&](const Sample& sample) { return sample.stalled_node == GetNodeId(hop); });
}

void HedgePolicy::AddSample(LatencyClass latency_class, Sample sample) {
  const TimePoint now = sample.time;
  LatencyWindow& window = windows_[std::to_underlying(latency_class)];
  std::deque<Sample>& samples = window.samples;
  const bool follows_idle_period = !samples.empty() && now - samples.back().time > 100ms;
  samples.push_back(std::move(sample));
  while (samples.size() > kMaxSampleCount ||
         (samples.size() > kMinSampleCount && now - samples.front().time > kSampleLifetime)) {
    samples.pop_front();
  }
  if (++window.new_sample_count > samples.size() / kMinSampleCount || follows_idle_period) {
    UpdateQuantile(window);
  }
}

void HedgePolicy::UpdateQuantile(LatencyWindow& window) {
  if (window.samples.empty()) return;
  window.new_sample_count = 0;
  auto latencies =
      window.samples | std::views::transform(&Sample::latency) | std::ranges::to<std::vector>();
  const size_t index = latencies.size() * 90 / 100;
  std::ranges::nth_element(latencies, latencies.begin() + static_cast<ptrdiff_t>(index));
  window.quantile = latencies[index];
}

Duration HedgePolicy::GetQuantile(LatencyClass latency_class) const {
  // In a large cluster, a host makes many first contacts before it meets a peer again.
  if (latency_class == LatencyClass::kPeer &&
      windows_[std::to_underlying(latency_class)].samples.empty()) {
    latency_class = LatencyClass::kFirstContact;
  }
  return windows_[std::to_underlying(latency_class)].quantile;
}

StallDeadlines HedgePolicy::GetDeadlines(const FetchProgress& fetch) const {
  const Duration quantile = GetQuantile(fetch.latest_class);
  // Peers have the most samples, so their delay needs the least margin.
  const Duration normal_latency = (fetch.latest_class == LatencyClass::kPeer ? 2 : 3) * quantile;
  const Duration normal_stall = std::max(normal_latency, fetch.backlog_time);
  StallDeadlines deadlines{
      .lateness = kNoDeadline, .hedge = kNoDeadline, .earliest_hedge = kNoDeadline};
  deadlines.source = GetSourceTime(fetch);

  // A late stall fails over sooner, so that the next hop can answer before the source is tried.
  const Duration remaining_time = deadlines.source - kAlternateHopTime - fetch.stall_start_time;
  // No link delays the host's own node, and more hops follow it.
  const Duration failover_delay = fetch.latest_class == LatencyClass::kHostNode
                                      ? kMinFailoverDelay
                                      : std::clamp(std::min(2 * normal_stall, remaining_time),
                                                   kMinFailoverDelay, kMaxFailoverDelay);
  deadlines.failover =
      fetch.stall_start_time + (fetch.is_latest_suspected ? kMinHedgeDelay : failover_delay);

  if (mode_ == HedgingMode::kProgress) {
    const Duration min_delay =
        fetch.latest_class == LatencyClass::kHostNode ? kMinHostNodeHedgeDelay : kMinHedgeDelay;
    const Duration idle_time =
        (fetch.is_hot ? kHotIdleFactor : 1) * std::max(fetch.received_time, kMinIdleTime);
    deadlines.lateness = fetch.queue_start_time + normal_latency + fetch.received_time + idle_time;
    deadlines.hedge =
        std::min(fetch.stall_start_time + std::max(normal_stall, min_delay), deadlines.lateness);
    deadlines.earliest_hedge = fetch.stall_start_time + std::max(normal_latency, min_delay);
  }
  return deadlines;
}

Duration HedgePolicy::GetMaxStatusDelay() const {
  return std::clamp(3 * GetQuantile(LatencyClass::kPeer), kPollInterval, kMaxProgressGap);
}

void HedgePolicy::EarnBudget(uint64_t requested_bytes) {
  budget_bytes_ = std::min(
      kMaxBudgetBytes, budget_bytes_ + (budget_fraction_ * static_cast<double>(requested_bytes)));
}

bool HedgePolicy::TrySpendBudget(uint64_t hedged_bytes) {
  const auto cost = static_cast<double>(hedged_bytes);
  if (cost > budget_bytes_) return false;
  budget_bytes_ -= cost;
  return true;
}

}  // namespace tidepool
