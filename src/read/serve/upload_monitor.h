#pragma once

#include <algorithm>
#include <optional>

#include "base/scoped_count.h"
#include "io/clock.h"
#include "read/protocol.h"

namespace tidepool {

// Detects that a node's uplink is slow, and decides which requests the node then declines. See
// journal/design/declining-owners.md.
class UploadMonitor {
 public:
  // Measures one request from the time at which its blocks are ready until its destruction.
  struct Transfer {
    ~Transfer() { monitor.RecordTransfer(*this); }

    UploadMonitor& monitor;
    const FetchRequest& request;
    uint64_t client_id;
    ScopedCount queued{monitor.queued_bytes_, CountMaskBytes(request.fields.blocks)};
    TimePoint start_time = monitor.clock_.Now();
    // The transfer is late after this time, which is longer on hosts that are short of CPU.
    Duration timeout =
        std::max<Duration>(request.fields.normal_latency_ms * 1ms, kStatusInterval / 2);
    uint64_t start_bytes = monitor.sent_bytes_;
    std::shared_ptr<Event> completed;  // Set when the requester acknowledges the last block.
  };

  explicit UploadMonitor(Clock& clock) : clock_(clock) {}

  // Returns whether `request` needs a Transfer. Small requests are only sampled.
  bool ShouldMeasure(const FetchRequest& request);
  // Counts the bytes of a request without a Transfer. A slow link has yet to deliver them.
  void RecordSentBytes(uint64_t byte_count) { sent_bytes_ += is_slow() ? 0 : byte_count; }

  // A slow node serves only as many bytes at once as it has delivered in time, and at growing
  // intervals one more request, which measures the link again.
  bool ShouldDecline(const FetchRequest& request, uint64_t client_id);
  [[nodiscard]] bool is_slow() const { return slow_period_ && slow_period_->only_client_id == 0; }
  [[nodiscard]] bool IsSlowTo(uint64_t client_id) const {
    return is_slow() || (slow_period_ && slow_period_->only_client_id == client_id);
  }

 private:
  struct SlowPeriod {
    // While only one client is slow, it may itself be the cause, and others are served.
    uint64_t only_client_id = 0;
    TimePoint start_time;
    TimePoint measurement_time;
    TimePoint late_time;  // The end of the latest late transfer.
    uint64_t window = 0;  // The limit of `queued_bytes_`.
  };

  void RecordTransfer(const Transfer& transfer);

  Clock& clock_;
  uint64_t queued_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t unmeasured_bytes_ = 0;
  std::optional<SlowPeriod> slow_period_;
};

}  // namespace tidepool
