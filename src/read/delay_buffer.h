#pragma once

#include <mutex>
#include <vector>

#include "base/time.h"
#include "read/delay_generated.h"

namespace tidepool {

// One percent of a usual step. Shorter delays are not recorded.
inline constexpr Duration kMinRecordedDelay = 20ms;
inline constexpr size_t kMaxDelayNameSize = 255;

constexpr bool IsJobWait(wire::DelayKind kind) { return kind <= wire::DelayKind::Restore; }

// An event on the local clock. The times in `event` are not used.
struct TimedDelay {
  [[nodiscard]] Duration GetDuration() const { return end - start; }
  // Negative if they are disjoint.
  [[nodiscard]] Duration GetOverlap(const TimedDelay& other) const {
    return std::min(end, other.end) - std::max(start, other.start);
  }

  wire::DelayEventT event;
  TimePoint start;
  TimePoint end;
};

// Adds `delay`, joined with the overlapping ones of the same kind, host, job and hop. The result
// has the other fields of the longest.
void MergeDelay(std::vector<TimedDelay>& delays, TimedDelay delay);

// Omits invalid events.
std::vector<TimedDelay> DecodeDelays(wire::DelayReportT report, TimePoint now);

// The delays since the last report. If there are too many, the longest are kept. Thread-safe.
class DelayBuffer {
 public:
  // For waits, and again for their explanations.
  static constexpr size_t kMaxDelayCount = 24;

  void AddDelay(TimedDelay delay);
  // `host` is given to the events that have none.
  wire::DelayReportT TakeReport(TimePoint now, const std::string& host);

 private:
  std::mutex mutex_;
  std::vector<TimedDelay> waits_;
  std::vector<TimedDelay> explanations_;
};

}  // namespace tidepool
