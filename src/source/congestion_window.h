#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <map>

#include "source/fair_queue.h"

namespace tidepool {

// Limits the bytes that each job reads at a time from a store whose link is congested. TCP shares a
// link by connection, so a job with a backlog would take nearly all of it, and its connections
// would drive the others into retransmission timeouts. The window is unlimited until a large
// fraction of the response bodies stall. See journal/source-backpressure.md. Not thread-safe.
class CongestionWindow {
 public:
  // A response body that is silent for this long has had a retransmission timeout, which is at
  // least 200 ms on Linux.
  static constexpr Duration kMinStallDuration = 200ms;

  explicit CongestionWindow(Clock& clock) : clock_(clock) {}

  // Runs `read` once its job's window has capacity for `byte_count`. As in fq_codel, a job that was
  // idle is exempt for its first few reads, so only a standing backlog waits.
  Task<Status> RunRead(Urgency urgency, size_t byte_count, Event* demanded, Task<Status> read);

  // At most one of these is called for each read, while it runs.
  void RecordStall(TimePoint read_start_time);
  void RecordCompletion(size_t byte_count);

  // Returns the time until which congestion explains a silence since `activity_time`. A reader that
  // failed over meanwhile would only add a connection to the same link.
  [[nodiscard]] TimePoint ExtendActivityTime(TimePoint activity_time) const;

 private:
  static constexpr size_t kMaxSize = std::numeric_limits<size_t>::max() / 4;

  // Exists only while it has a read.
  struct Job {
    Job(Clock& clock, size_t capacity) : queue(clock, capacity) {}

    FairQueue queue;
    size_t pending_count = 0;
    uint64_t arrival_count = 0;
  };

  void SetSize(size_t size);

  Clock& clock_;
  std::map<uint64_t, Job> jobs_;
  size_t size_ = kMaxSize;
  double stall_fraction_ = 0;                     // A moving average over reads.
  TimePoint congestion_time_ = TimePoint::min();  // Of the last stall that showed congestion.
  TimePoint last_decrease_time_ = TimePoint::min();
};

}  // namespace tidepool
