#pragma once

#include <cstdint>
#include <optional>

#include "io/clock.h"
#include "read/protocol.h"
#include "read/scoped_count.h"

namespace tidepool {

// Measures a node's uplink, and decides which requests the node declines as late. See
// journal/declining-owners.md.
class UploadMonitor {
 public:
  // Measures one request from the time at which its blocks are ready until its destruction.
  class Transfer {
   public:
    Transfer(UploadMonitor& monitor, const FetchRequest& request, const void* connection);
    Transfer(Transfer&&) = delete;
    ~Transfer();

    // The requester has received all blocks.
    void RecordAcknowledgement() { is_acknowledged_ = true; }

   private:
    UploadMonitor& monitor_;
    const void* connection_;
    double min_rate_;
    uint64_t byte_count_;
    ScopedCount queued_;
    TimePoint start_time_;
    uint64_t start_bytes_;
    bool is_acknowledged_ = false;
  };

  explicit UploadMonitor(Clock& clock) : clock_(clock) {}

  // Counts bytes that belong to no Transfer.
  void RecordSentBytes(uint64_t byte_count) { sent_bytes_ += byte_count; }

  // Returns whether `request` would be late. At growing intervals, it admits one such request,
  // which measures the link again.
  bool ShouldDecline(const FetchRequest& request, const void* connection);

 private:
  // Since the last fast transfer.
  struct SlowPeriod {
    // While only one connection is slow, its receiver may be the cause, and others are served.
    const void* only_connection = nullptr;
    TimePoint start_time;
    double rate = 0;  // Of the latest transfer, in bytes per second.
    TimePoint trial_time;
    TimePoint expiry_time;
  };

  void RecordSlowTransfer(const void* connection, double rate);

  Clock& clock_;
  uint64_t queued_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::optional<SlowPeriod> slow_period_;
};

}  // namespace tidepool
