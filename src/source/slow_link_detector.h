#pragma once

#include <cstddef>

#include "base/time.h"

namespace tidepool {

// Decides when the reads that should yield an S3 store's link get a small TCP receive window.
//
// TCP shares a link equally between connections, each of which keeps several full segments in
// flight. A small window takes a smaller share, also relative to other processes. The link is slow
// while bodies arrive more slowly than that window would permit on the idle link, so the window
// costs nothing if the cause is a long round trip. See journal/design/s3-receive-window.md.
//
// Not thread-safe.
class SlowLinkDetector {
 public:
  // What one response body has received since its last report.
  struct Progress {
    size_t byte_count = 0;
    Duration duration{};
    bool has_small_window = false;
  };

  // `base_latency` is an upper bound on the round-trip time of the idle link, or 0 if it is
  // unknown.
  void RecordProgress(Progress progress, Duration base_latency, TimePoint now);
  [[nodiscard]] bool IsLinkSlow(Duration base_latency, TimePoint now) const;
  // Returns the bytes per second of one connection with a small window on the slow link, or 0 if
  // the link is not slow or no such connection was measured.
  [[nodiscard]] double GetSmallWindowRate(Duration base_latency, TimePoint now) const;

 private:
  TimePoint interval_start_time_;
  Progress
      interval_total_;  // Of the bodies with a small window if the link is slow, else the others.
  // The time in which a connection received the bytes of one small window, in the last interval.
  Duration window_duration_{};
  Duration unlimited_window_duration_{};   // The latest one of connections without a limit.
  bool is_small_window_measured_ = false;  // In the last interval.
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace tidepool
