#pragma once

#include "base/sync.h"
#include "base/task_group.h"
#include "io/clock.h"

namespace tidepool {

// Admits a client's first reads in the order of their issue, a few at a time. Not thread-safe.
//
// A job issues several steps at once when it starts. The read window orders only their transfers:
// each read would first be resolved, load its metadata and join that window, which costs as much
// CPU time as a small transfer. Reads that wait for I/O cost none, so the queue admits more of them
// whenever few finish.
class StartupQueue {
 public:
  // The queue applies for this long after the first read of a version.
  static constexpr Duration kDuration = 3s;

  explicit StartupQueue(Clock& clock);

  // Admits every waiting read at the latest `end_time` of any of them.
  Task<Permit> AcquirePermit(TimePoint end_time);

 private:
  Task<> AdjustCapacity();

  Clock& clock_;
  Semaphore permits_;
  TimePoint end_time_ = TimePoint::min();
  size_t grant_count_ = 0;  // Since the last adjustment, without those that it made.
  TaskGroup adjustment_;
};

}  // namespace tidepool
