#include "source/stall_policy.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace tidepool {
namespace {

constexpr size_t kMaxSampleCount = 16;
constexpr int kLatencyFactor = 3;
constexpr double kBudgetPerResponse = 0.05;

}  // namespace

void StallPolicy::RecordResponse(Duration latency, TimePoint now) {
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back({now, latency});
  budget_ = std::min(kMaxBudget, budget_ + kBudgetPerResponse);
}

TimePoint StallPolicy::GetStallTime(TimePoint silence_start) const {
  if (samples_.empty()) return silence_start;
  boost::container::static_vector<Duration, kMaxSampleCount> latencies;
  for (const Sample& sample : samples_) {
    if (sample.time > silence_start) latencies.push_back(sample.latency);
  }
  std::ranges::sort(latencies);
  // The latest sample follows a growing queue, and the upper quartile covers reordering.
  Duration latency = samples_.back().latency;
  if (!latencies.empty()) latency = std::max(latency, latencies[latencies.size() * 3 / 4]);
  return silence_start + (kLatencyFactor * latency);
}

bool StallPolicy::TrySpendBudget() {
  if (budget_ < 1) return false;
  budget_ -= 1;
  return true;
}

}  // namespace tidepool
