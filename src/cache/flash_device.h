#pragma once

#include <atomic>

#include "base/time.h"

namespace tidepool {

// The state that a node's shards share because their files are on one device. Thread-safe.
struct FlashDevice {
  // The time at which a read or write of any shard last succeeded.
  std::atomic<TimePoint> progress_time = TimePoint::min();
};

}  // namespace tidepool
