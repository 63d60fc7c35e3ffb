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
  const bool is_timely = is_complete && elapsed < kStatusInterval / 2;
  // A few packets cross even a slow link at once.
  const bool is_fast = (is_timely && (transfer.queued_bytes >= kChunkSize / 2 || !is_slow())) ||
                       (elapsed >= kPollInterval && rate >= transfer.request.fields.min_rate);
  if (is_fast) {
    slow_period_.reset();
  } else if (is_timely) {
    slow_period_->window = std::max(slow_period_->window, 2 * transfer.queued_bytes);
  } else if (slow_period_) {
    if (transfer.connection != slow_period_->only_connection) slow_period_->only_connection = {};
    slow_period_->window = std::min(slow_period_->window, transfer.queued_bytes / 2);
    slow_period_->rate = rate;
  } else if (!is_complete && elapsed >= kPollInterval) {
    slow_period_ = {transfer.connection, now, now, rate};
  }
}

bool UploadMonitor::ShouldMeasure(const FetchRequest& request) {
  const uint64_t byte_count = CountMaskBytes(request.fields.blocks);
  if (request.fields.min_rate == 0) return false;
  unmeasured_bytes_ += byte_count;
  if (!slow_period_ && unmeasured_bytes_ < kMinActivityBytes) return false;
  unmeasured_bytes_ = 0;
  return true;
}

bool UploadMonitor::ShouldDecline(const FetchRequest& request, const void* connection) {
  const TimePoint now = clock_.Now();
  if (!slow_period_ || slow_period_->rate >= request.fields.min_rate) return false;
  SlowPeriod& period = *slow_period_;
  if (!is_slow() && connection != period.only_connection) return false;
  if (queued_bytes_ + CountMaskBytes(request.fields.blocks) <= period.window) return false;
  const Duration interval = std::clamp<Duration>(2 * (period.measurement_time - period.start_time),
                                                 5 * kStatusInterval, kFaultMemoryTime / 2);
  if (now < period.measurement_time + interval) return true;
  period.measurement_time = now;
  return false;
}

}  // namespace tidepool
