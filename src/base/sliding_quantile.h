#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace tidepool {

// A percentile of the last `WindowSize` samples.
template <typename T, size_t WindowSize, size_t Percentile>
class SlidingQuantile {
 public:
  void AddSample(T sample) {
    samples_[sample_count_++ % WindowSize] = sample;
    auto sorted = samples_;
    const size_t size = std::min(sample_count_, WindowSize);
    const size_t index = size * Percentile / 100;
    std::nth_element(sorted.begin(), sorted.begin() + index, sorted.begin() + size);
    value_ = sorted[index];
  }

  [[nodiscard]] T value_or(T fallback) const { return sample_count_ > 0 ? value_ : fallback; }

 private:
  std::array<T, WindowSize> samples_{};
  size_t sample_count_ = 0;
  T value_{};
};

}  // namespace tidepool
