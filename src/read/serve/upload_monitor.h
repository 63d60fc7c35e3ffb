#pragma once

#include <cstdint>
#include <optional>

#include "read/protocol.h"

namespace tidepool {

// Detects that a node's uplink is slow, and decides which requests the node then declines. It
// performs no I/O. See journal/declining-owners.md.
class UploadMonitor {
 public:
  // The time that one request spent in sends, and what the node sent to all peers in that time.
  struct Sample {
    const void* connection = nullptr;
    Duration send_time{};
    uint64_t sent_bytes = 0;
    bool is_complete = false;  // The requester did not leave early.
  };

  void RecordSample(const FetchRequest& request, const Sample& sample, TimePoint now);

  // Returns whether `request` would be late behind `queued_bytes`. At growing intervals, it admits
  // one such request, which measures the link again.
  bool ShouldDecline(const FetchRequest& request, uint64_t queued_bytes, TimePoint now);

 private:
  // Since the last fast transfer.
  struct SlowPeriod {
    const void* first_connection = nullptr;
    TimePoint start_time;
    double rate = 0;  // Of the latest sample, in bytes per second.
    TimePoint trial_time;
    TimePoint expiry_time;
    Duration trial_interval{};  // Zero while only one connection has been slow.
  };

  std::optional<SlowPeriod> slow_period_;
};

}  // namespace tidepool
