#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidepool {

// The duration above which a read from an S3 store counts as queued. It follows from the fastest
// reads so far, so slow reads do not raise it. Not thread-safe.
class DelayTarget {
 public:
  // The latency of a store without a queue varies up to about this value.
  static constexpr Duration kMinTarget = 640ms;
  static constexpr Duration kMinRelaxedTarget = 2s;

  // Records a read that took `duration` from its request to its last byte.
  void RecordRead(size_t byte_count, Duration duration);
  // Raises the lower bound of the target by one fixed step, until a read meets the old one.
  // Repeated steps would let the processes that share a queue raise each other's targets without
  // bound.
  void RelaxTarget() { is_relaxed_ = true; }

  // Returns whether a read that took `duration` was about as fast as the fastest ones.
  [[nodiscard]] bool IsQueueEmpty(size_t byte_count, Duration duration) const;
  // Returns Duration::max() before the first read.
  [[nodiscard]] Duration GetTarget(size_t byte_count) const;

 private:
  [[nodiscard]] Duration GetBaseDuration(size_t byte_count) const;

  Duration min_duration_ = Duration::max();
  double max_bytes_per_s_ = 0;
  bool is_relaxed_ = false;
};

}  // namespace tidepool
