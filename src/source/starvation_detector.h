#pragma once

#include <cstddef>
#include <deque>

#include "base/time.h"

namespace tidepool {

// Finds the response bodies that arrive far more slowly than the other slow ones. On a congested
// link, TCP can hold one connection at a tenth of its share for as long as it stays open. See
// journal/design/s3-connections.md. Not thread-safe.
class StarvationDetector {
 public:
  // The current measurement of one body's rate.
  struct Interval {
    TimePoint start_time = kNoDeadline;  // The caller sets it when a response head arrives.
    size_t start_size = 0;
    Duration duration = 2s;  // Several retransmission timeouts.
  };

  // Called periodically while a body arrives. Returns whether it starved in an interval that has
  // just ended, after which the caller requests the rest on a new connection. `small_window_rate`
  // is from the SlowLinkDetector.
  bool CheckStarvation(Interval& interval, size_t received_size, double small_window_rate,
                       TimePoint now);
  void RecordCompletion(const Interval& interval, size_t received_size, TimePoint now);

 private:
  void RecordRate(const Interval& interval, size_t received_size, TimePoint now);

  std::deque<double> rates_;  // In bytes per second, oldest first.
};

}  // namespace tidepool
