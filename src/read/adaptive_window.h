#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidepool {

// Sizes a window of bytes in flight from the latency of its requests. On a saturated link a larger
// window adds only queueing, in which TCP, not the deadline, decides what arrives first.
class AdaptiveWindow {
 public:
  AdaptiveWindow(uint64_t min_size, uint64_t max_size)
      : min_size_(std::min(min_size, max_size)), max_size_(max_size), size_(min_size_) {}

  void RecordRequest(uint64_t byte_count, Duration latency) {
    if (latency < kGrowthLatency) size_ = std::min(size_ + byte_count, max_size_);
    if (latency > 2 * kGrowthLatency) size_ -= std::min(byte_count, size_ - min_size_);
  }

  [[nodiscard]] uint64_t size() const { return size_; }

 private:
  static constexpr Duration kGrowthLatency = 200ms;

  uint64_t min_size_;
  uint64_t max_size_;
  uint64_t size_;
};

}  // namespace tidepool
