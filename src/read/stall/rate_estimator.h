#pragma once

#include <cstdint>
#include <utility>

#include "base/sliding_quantile.h"
#include "base/time.h"

namespace tidepool {

// Estimates the rate at which an engine can download, from the periods in which it has unfinished
// fetches. It is the upper quartile of recent samples, so neither one slow peer nor one burst from
// the socket buffers changes it.
class RateEstimator {
 public:
  // Only the first few megabytes depend on the initial rate.
  RateEstimator() {
    for (int count = 0; count < 16; ++count) rates_.AddSample(50 << 20);
  }

  // Called when a fetch starts after an idle period, which counts toward no sample.
  void RecordBusyStart(TimePoint now) { update_time_ = burst_start_time_ = now; }

  void RecordBytes(uint64_t byte_count, TimePoint now) {
    total_bytes_ += byte_count;
    RecordBurst(byte_count, now);
    sample_bytes_ += byte_count;
    sample_time_ += now - std::exchange(update_time_, now);
    // On a fast link, a whole step can be shorter than the minimum time.
    const Duration min_time = sample_bytes_ < 4 * kMinSampleBytes ? 20ms : 1ns;
    if (sample_time_ < min_time || sample_bytes_ < kMinSampleBytes) return;
    rates_.AddSample(static_cast<double>(std::exchange(sample_bytes_, 0)) /
                     ToSeconds(std::exchange(sample_time_, {})));
  }

  [[nodiscard]] Duration GetTransferTime(uint64_t byte_count) const {
    return FromSeconds(static_cast<double>(byte_count) / rate());
  }
  [[nodiscard]] double rate() const { return rates_.value_or(0); }  // In bytes per second.
  [[nodiscard]] uint64_t total_bytes() const { return total_bytes_; }
  // Returns whether kBurstSize bytes have just arrived within kBurstDuration.
  [[nodiscard]] bool IsReceivingFast(TimePoint now) const { return now < fast_end_time_; }

 private:
  static constexpr uint64_t kMinSampleBytes = 2 << 20;
  static constexpr uint64_t kBurstSize = 1 << 20;
  static constexpr Duration kBurstDuration = 200ms;

  void RecordBurst(uint64_t byte_count, TimePoint now) {
    burst_bytes_ += byte_count;
    if (burst_bytes_ < kBurstSize) return;
    if (now - burst_start_time_ < kBurstDuration) fast_end_time_ = now + kBurstDuration;
    burst_bytes_ = 0;
    burst_start_time_ = now;
  }

  SlidingQuantile<double, 16, 75> rates_;
  uint64_t total_bytes_ = 0;
  uint64_t sample_bytes_ = 0;
  Duration sample_time_{};
  TimePoint update_time_;
  uint64_t burst_bytes_ = 0;
  TimePoint burst_start_time_;
  TimePoint fast_end_time_;
};

}  // namespace tidepool
