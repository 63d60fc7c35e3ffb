#pragma once

#include <utility>

#include "base/time.h"
#include "cache/block_mask.h"

namespace tidepool {

// Deduplicates the reads of one chunk, so that a herd is one read to the eviction policy.
class RecentReads {
 public:
  static constexpr Duration kWindow = 3s;

  // Returns those of `blocks` that have not been read in the current window.
  BlockMask AddRead(BlockMask blocks, TimePoint now) {
    if (now >= end_time_) {
      read_blocks_ = 0;
      end_time_ = now + kWindow;
    }
    return blocks & ~std::exchange(read_blocks_, read_blocks_ | blocks);
  }

 private:
  BlockMask read_blocks_ = 0;
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace tidepool
