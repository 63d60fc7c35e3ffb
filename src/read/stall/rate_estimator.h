#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tidepool {

// Estimates the rate at which an engine can download, from the periods in which it has unfinished
// fetches. It is the upper quartile of recent samples, so neither one slow peer nor one burst from
// the socket buffers changes it.
class RateEstimator {
 public:
  // Only the first few megabytes depend on it, in bytes per second.
  static constexpr double kInitialRate = 50 << 20;

  RateEstimator() { samples_.fill(kInitialRate); }

  // Called when a fetch starts after an idle period, which counts toward no sample.
  void RecordBusyStart(TimePoint now) { update_time_ = now; }

  void RecordBytes(uint64_t byte_count, TimePoint now) {
    total_bytes_ += byte_count;
    sample_bytes_ += byte_count;
    sample_time_ += now - std::exchange(update_time_, now);
    // On a fast link, a whole step can be shorter than kMinSampleTime.
    const Duration min_time = sample_bytes_ < kMaxSampleBytes ? kMinSampleTime : 1ns;
    if (sample_time_ < min_time || sample_bytes_ < kMinSampleBytes) return;

    samples_[sample_count_++ % samples_.size()] =
        static_cast<double>(std::exchange(sample_bytes_, 0)) /
        ToSeconds(std::exchange(sample_time_, {}));
    auto sorted = samples_;
    std::ranges::sort(sorted);
    rate_ = sorted[sorted.size() * 3 / 4];
  }

  [[nodiscard]] Duration GetTransferTime(uint64_t byte_count) const {
    return FromSeconds(static_cast<double>(byte_count) / rate_);
  }
  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] uint64_t total_bytes() const { return total_bytes_; }

 private:
  static constexpr Duration kMinSampleTime = 20ms;
  static constexpr uint64_t kMinSampleBytes = 2 << 20;
  static constexpr uint64_t kMaxSampleBytes = 8 << 20;

  std::array<double, 16> samples_{};
  size_t sample_count_ = 0;
  double rate_ = kInitialRate;
  uint64_t total_bytes_ = 0;
  uint64_t sample_bytes_ = 0;
  Duration sample_time_{};
  TimePoint update_time_;
};

}  // namespace tidepool
