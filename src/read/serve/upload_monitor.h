#pragma once

#include <optional>

#include "io/clock.h"
#include "read/protocol.h"
#include "read/scoped_count.h"

namespace tidepool {

// Detects that a node's uplink is slow, and decides which requests the node then declines. See
// journal/declining-owners.md.
class UploadMonitor {
 public:
  // Measures one request from the time at which its blocks are ready until its destruction.
  struct Transfer {
    ~Transfer() { monitor.RecordTransfer(*this); }

    UploadMonitor& monitor;
    const FetchRequest& request;
    const void* connection;
    ScopedCount queued{monitor.queued_bytes_, CountMaskBytes(request.fields.blocks)};
    TimePoint start_time = monitor.clock_.Now();
    uint64_t start_bytes = monitor.sent_bytes_;
    std::shared_ptr<Event> completed;  // Set when the requester acknowledges the last block.
  };

  explicit UploadMonitor(Clock& clock) : clock_(clock) {}

  // Counts bytes that belong to no Transfer.
  void RecordSentBytes(uint64_t byte_count) { sent_bytes_ += byte_count; }

  // At growing intervals it admits one request, which measures the slow link again.
  bool ShouldDecline(const FetchRequest& request, const void* connection);
  [[nodiscard]] bool is_slow() const { return slow_period_ && !slow_period_->only_connection; }

 private:
  struct SlowPeriod {
    // While only one connection is slow, its receiver may be the cause, and others are served.
    const void* only_connection = nullptr;
    TimePoint start_time;
    TimePoint measurement_time;
    double rate = 0;  // In bytes per second.
  };

  void RecordTransfer(const Transfer& transfer);

  Clock& clock_;
  uint64_t queued_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::optional<SlowPeriod> slow_period_;
};

}  // namespace tidepool
