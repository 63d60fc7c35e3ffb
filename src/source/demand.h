#pragma once

#include <algorithm>
#include <functional>

#include "base/sync.h"
#include "base/task_group.h"
#include "base/time.h"

namespace tidepool {

// The earliest deadline of the reads that have joined a request since it was made. The request
// inherits it in every queue, or a read would wait for as long as the one that it joined.
class Demand {
 public:
  void Advance(TimePoint deadline) {
    if (deadline >= deadline_) return;
    deadline_ = deadline;
    event_.Set();
  }

  [[nodiscard]] bool is_set() const { return event_.is_set(); }
  [[nodiscard]] TimePoint deadline() const { return deadline_; }
  Event& event() { return event_; }

  // Passes the deadline to `handle` whenever it is earlier than the last, and never returns.
  Task<> ForwardAdvances(std::function<void(TimePoint)> handle) {
    for (TimePoint forwarded = kNoDeadline;;) {
      while (deadline_ == forwarded) co_await event_.signal().Wait();
      handle(forwarded = deadline_);
    }
  }

 private:
  TimePoint deadline_ = kNoDeadline;
  Event event_;
};

}  // namespace tidepool
