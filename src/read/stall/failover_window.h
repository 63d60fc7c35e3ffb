#pragma once

#include <algorithm>

#include "base/scoped_count.h"
#include "read/protocol.h"
#include "read/stall/peer_health.h"

namespace tidepool {

// Limits an engine's concurrent failovers past nodes that report a degraded upstream.
//
// Such a node cannot tell its own fault from one of the source, which failovers would only add load
// to. The window therefore starts at one, and grows only while the next hop is much faster.
class FailoverWindow {
 public:
  struct Failover {
    Failover(FailoverWindow& window, TimePoint now, Duration node_wait)
        : count(window.running_count_, 1), start_time(now), node_wait(node_wait) {}

    ScopedCount count;
    TimePoint start_time;
    Duration node_wait;  // How long the fetch had waited for the node at `start_time`.
  };

  [[nodiscard]] bool CanStart(TimePoint now) const {
    return now >= resume_time_ && running_count_ < GetSize(now);
  }

  // `has_won` tells whether the fetch ended before the node's request did.
  void RecordEnd(const Failover& failover, bool has_won, TimePoint now) {
    const Duration duration = now - failover.start_time;
    if (has_won && duration < std::max<Duration>(kFailoverDelay, failover.node_wait / 4)) {
      size_ = GetSize(now) + 1;
      expiry_time_ = now + kFaultMemoryTime;
      resume_time_ = now;
    } else {
      size_ = 1;
      resume_time_ = now + std::min(duration, kFaultMemoryTime);
    }
  }

 private:
  [[nodiscard]] uint64_t GetSize(TimePoint now) const { return now < expiry_time_ ? size_ : 1; }

  uint64_t running_count_ = 0;
  uint64_t size_ = 1;
  TimePoint expiry_time_;
  TimePoint resume_time_;
};

}  // namespace tidepool
