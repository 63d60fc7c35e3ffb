#include "source/latency_estimator.h"

#include <algorithm>
#include <utility>

#include "source/delay_target.h"

namespace tidepool {
namespace {

constexpr size_t kLowConcurrency = 2;
constexpr size_t kHighConcurrency = 8;
constexpr int kMinThrottledCount = 4;
// No queue gives durations within this ratio at both the low and the high concurrency.
constexpr double kMaxConstantRatio = 1.25;
constexpr double kConstantTargetFactor = 1.5;
// A variable delay may be a shared queue, which a larger factor would lengthen.
constexpr double kVariableTargetFactor = 1.05;
// A queue separates the ends of reads by its service time. A delay of fewer such times is a queue.
constexpr int kMaxQueueLength = 64;
constexpr Duration kMeasurementDuration = 1min;
constexpr int kMaxExpiryCount = 3;
// In multiples of the target, because a window grows once in each round trip.
constexpr int kLifetimeFactor = 40;

}  // namespace

bool LatencyEstimator::RecordRead(Sample sample, TimePoint now) {
  Measurement& reads = measurement_;
  if (sample.is_within_target && sample.has_large_window && target_ > 0s) {
    expiry_time_ = now + (kLifetimeFactor * target_);
    expiry_count_ = 0;
  } else if (now >= expiry_time_) {
    target_ = 0s;
    expiry_time_ = kNoDeadline;
    expiry_count_ = std::min(expiry_count_ + 1, kMaxExpiryCount);
    reads = {};
  }
  if (sample.is_within_target && !sample.is_throttled) {
    reads = {};
    return false;
  }
  reads.min_duration = std::min(reads.min_duration, sample.duration);
  reads.max_duration = std::max(reads.max_duration, sample.duration);
  reads.max_concurrency = std::max(reads.max_concurrency, sample.concurrency);
  if (const auto previous_time = std::exchange(reads.last_end_time, now)) {
    reads.min_end_interval = std::min(reads.min_end_interval, now - *previous_time);
  }
  if (!sample.is_throttled || sample.concurrency > kLowConcurrency) return false;
  reads.throttled_duration += sample.duration;
  reads.throttle_start_time = std::min(reads.throttle_start_time, now);
  if (++reads.throttled_count < kMinThrottledCount) return false;

  const double mean_s = ToSeconds(reads.throttled_duration) / reads.throttled_count;
  const bool is_constant =
      reads.max_concurrency >= kHighConcurrency &&
      reads.min_duration > DelayTarget::kMinRelaxedTarget &&
      ToSeconds(reads.max_duration) <= kMaxConstantRatio * ToSeconds(reads.min_duration);
  const bool is_persistent =
      target_ == 0s &&
      now - reads.throttle_start_time >= kMeasurementDuration * (1 << expiry_count_) &&
      mean_s >= kMaxQueueLength * ToSeconds(reads.min_end_interval);
  if (!is_constant && !is_persistent) return false;
  target_ = FromSeconds(mean_s * (is_constant ? kConstantTargetFactor : kVariableTargetFactor));
  expiry_time_ = now + (kLifetimeFactor * target_);
  reads = {};
  return is_constant;
}

}  // namespace tidepool
