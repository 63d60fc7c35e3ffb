#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace tidepool {

// Decides when a delay that the smallest windows do not remove is an S3 store's own latency, and
// derives a delay target from it. One instance observes reads of similar size. See
// journal/bugs/s3-slow-store-stays-throttled.md. Not thread-safe.
class LatencyEstimator {
 public:
  struct Sample {
    Duration duration;
    size_t concurrency;  // The flow's requests at the store when this one was sent, including it.
    bool is_throttled;   // Whether the flow then had one of the smallest windows.
    bool has_large_window;
    bool is_within_target;
  };

  // Returns whether the delay has proved independent of the load, so that windows may start over.
  bool RecordRead(Sample sample, TimePoint now);

  // It is 0 until a latency has been measured.
  [[nodiscard]] Duration target() const { return target_; }

 private:
  // The reads since the target last changed, or last sufficed for an unthrottled flow.
  struct Measurement {
    Duration min_duration = Duration::max();
    Duration max_duration{};
    size_t max_concurrency = 0;
    std::optional<TimePoint> last_end_time;
    Duration min_end_interval = Duration::max();
    int throttled_count = 0;
    Duration throttled_duration{};  // The sum.
    TimePoint throttle_start_time = kNoDeadline;
  };

  Measurement measurement_;
  Duration target_{};
  // Processes that share a queue raise each other's targets. A target therefore expires unless it
  // leads to a large window, and the next measurement is then longer.
  TimePoint expiry_time_ = kNoDeadline;
  int expiry_count_ = 0;
};

}  // namespace tidepool
