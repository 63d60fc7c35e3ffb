#pragma once

#include <deque>

#include "base/time.h"

namespace tidepool {

// Distinguishes a dead connection from a queued request at a store that sends no heartbeats. A
// saturated store delays all requests, so only a silence far above the latency of the other
// requests is a stall. See journal/design/source-backpressure.md. Not thread-safe.
class StallPolicy {
 public:
  // No request is reissued after a shorter silence.
  static constexpr Duration kMinReissueDelay = 300ms;

  // Records the first-byte `latency` of a successful request, which adds to the reissue budget.
  void RecordResponse(Duration latency, TimePoint now);

  // Returns the time from which the store's latency does not explain a silence since
  // `silence_start`. Later responses change the result.
  [[nodiscard]] TimePoint GetStallTime(TimePoint silence_start) const;

  // Returns whether a stalled request may be reissued. The budget is 5% of the responses.
  bool TrySpendBudget();

 private:
  static constexpr double kMaxBudget = 16;

  struct Sample {
    TimePoint time;
    Duration latency;
  };

  std::deque<Sample> samples_;  // Oldest first.
  double budget_ = kMaxBudget;
};

}  // namespace tidepool
