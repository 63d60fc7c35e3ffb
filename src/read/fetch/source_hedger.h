#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "io/clock.h"
#include "source/source_store.h"

namespace tidepool {

// Repeats a source request whose first byte is unusually late, and keeps the attempt that answers
// first. A step waits for the slowest of its requests, and a store's latency has a long tail that
// is independent for each request. Not thread-safe.
class SourceHedger {
 public:
  // `budget` is the largest fraction of requests that it repeats.
  SourceHedger(Clock& clock, SourceStore& store, double budget)
      : clock_(clock), store_(store), budget_(budget) {}

  // Like SourceStore::ReadScattered. `options` must have `on_progress`.
  Task<Status> Read(BlobLocation blob, uint64_t offset, std::vector<ReadDestination> destinations,
                    SourceReadOptions options);

 private:
  struct Race;
  struct RequestTimes {
    TimePoint start_time;
    TimePoint deadline;
  };

  Task<> RunAttempt(Race& race, size_t index);
  Task<> HedgeWhenLate(Race& race);
  void RecordAnswer(RequestTimes times);
  [[nodiscard]] Duration GetHedgeDelay() const;
  [[nodiscard]] bool WasOvertaken(RequestTimes times) const;

  Clock& clock_;
  SourceStore& store_;
  double budget_;
  double credit_ = 0;  // In requests.
  // Moving averages of the logarithm of the time to the first byte, in seconds.
  double log_mean_ = 0;
  double log_variance_ = 0;
  boost::circular_buffer<RequestTimes> answers_{32};
};

}  // namespace tidepool
