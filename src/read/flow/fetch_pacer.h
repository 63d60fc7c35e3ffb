#pragma once

#include <cstdint>

#include "source/fair_queue.h"

namespace tidepool {

// Spaces the starts of one job's fetches, so that the replies do not all occupy memory at once.
//
// A fetch holds a permit until it ends, or until twice the job's peak rate would have delivered the
// whole buffer allowance. With no buffer in use, fetches therefore start at twice that rate, and
// the bytes in flight grow to rate times latency: a fetch that waits holds no memory. The more of
// the allowance is in use, the slower they start.
class FetchPacer {
 public:
  struct Ticket {
    TimePoint start_time;
    uint64_t delivered_bytes = 0;  // Of the job, at `start_time`.
  };

  explicit FetchPacer(Clock& clock) : clock_(clock), starts_(clock, 0) {}

  void SetBufferUsage(uint64_t allowance, uint64_t used_bytes);
  Task<FairQueue::Permit> AcquirePermit(SchedulingParameters scheduling, uint64_t byte_count) {
    return starts_.Acquire(scheduling, byte_count);
  }
  // Returns the longest time for which a fetch holds its permit.
  [[nodiscard]] Duration GetPermitDuration() const;

  [[nodiscard]] Ticket RecordStart() const { return {clock_.Now(), delivered_bytes_}; }
  void RecordCompletion(Ticket ticket, uint64_t byte_count);

 private:
  Clock& clock_;
  FairQueue starts_;
  uint64_t allowance_ = 0;
  uint64_t delivered_bytes_ = 0;
  double peak_rate_ = 0;  // In bytes per second.
};

}  // namespace tidepool
