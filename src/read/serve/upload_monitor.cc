#include "read/serve/upload_monitor.h"

#include <algorithm>

namespace tidepool {

// The rate counts the bytes of all connections, so a busy link is not a slow one. A slow period
// starts only when a requester leaves, which shows that another tier was faster.
void UploadMonitor::RecordTransfer(const Transfer& transfer) {
  const TimePoint now = clock_.Now();
  const Duration elapsed = now - transfer.start_time;
  const bool is_complete = transfer.completed && transfer.completed->is_set();
  const uint64_t byte_count =
      sent_bytes_ - transfer.start_bytes + (is_complete ? queued_bytes_ : 0);
  const double rate = static_cast<double>(byte_count) / ToSeconds(elapsed + 1ns);
  if (is_complete) sent_bytes_ += CountMaskBytes(transfer.request.fields.blocks);
  if (rate >= transfer.request.fields.min_rate || (is_complete && elapsed < kStatusInterval / 2)) {
    slow_period_.reset();
  } else if (slow_period_) {
    if (transfer.connection != slow_period_->only_connection) slow_period_->only_connection = {};
    slow_period_->rate = rate;
  } else if (!is_complete && elapsed >= kPollInterval) {
    slow_period_ = {transfer.connection, now, now, rate};
  }
}

bool UploadMonitor::ShouldDecline(const FetchRequest& request, const void* connection) {
  const TimePoint now = clock_.Now();
  if (!slow_period_ || slow_period_->rate >= request.fields.min_rate) return false;
  SlowPeriod& period = *slow_period_;
  if (!is_slow() && connection != period.only_connection) return false;
  const Duration interval = std::clamp<Duration>(2 * (period.measurement_time - period.start_time),
                                                 5 * kStatusInterval, kFaultMemoryTime / 2);
  if (now < period.measurement_time + interval) return true;
  period.measurement_time = now;
  return false;
}

}  // namespace tidepool
