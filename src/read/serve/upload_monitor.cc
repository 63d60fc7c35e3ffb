#include "read/serve/upload_monitor.h"

#include "base/log.h"

namespace tidepool {

// The rate counts the bytes of all connections, so a busy link is not a slow one. A slow period
// starts only when requesters leave, which shows that another tier was faster.
void UploadMonitor::RecordTransfer(const Transfer& transfer) {
  const TimePoint now = clock_.Now();
  const Duration elapsed = now - transfer.start_time;
  const bool is_complete = transfer.completed && transfer.completed->is_set();
  if (!is_complete && elapsed < transfer.timeout / 2) return;  // The link was not the cause.
  const bool is_timely = is_complete && elapsed < transfer.timeout;
  if (is_complete) sent_bytes_ += CountMaskBytes(transfer.request.fields.blocks);
  const uint64_t sent_bytes = sent_bytes_ - transfer.start_bytes;
  const double min_bytes = transfer.request.fields.min_rate * ToSeconds(elapsed);
  // Concurrent transfers end together, so a link that is not known to be slow is also credited with
  // the unfinished ones. A few packets cross even a slow link at once, and prove no recovery.
  const uint64_t credited_bytes = sent_bytes + (is_complete && !is_slow() ? queued_bytes_ : 0);
  const bool is_fast =
      (is_timely && !is_slow()) ||
      (static_cast<double>(credited_bytes) >= min_bytes && credited_bytes >= kChunkSize / 2);
  if (is_fast || (is_timely && now > slow_period_->late_time + kFaultMemoryTime)) {
    slow_period_.reset();
  } else if (is_timely) {
    slow_period_->window = std::max(slow_period_->window, 2 * sent_bytes);
  } else if (slow_period_) {
    if (!is_slow() && !is_complete && transfer.client_id != slow_period_->only_client_id) {
      slow_period_->only_client_id = 0;
      LogInfo("declining peers' requests because the uplink is slow");
    }
    slow_period_->window /= 2;
    slow_period_->late_time = now;
  } else if (!is_complete) {
    slow_period_ = {transfer.client_id, now, now, now};
  }
}

bool UploadMonitor::ShouldMeasure(const FetchRequest& request) {
  const uint64_t byte_count = CountMaskBytes(request.fields.blocks);
  // In a restore the receivers are congested, so a late transfer is no evidence of a slow uplink.
  const bool is_restore = request.fields.is_hot && byte_count == kChunkSize;
  if (request.fields.min_rate == 0 || (is_restore && !is_slow())) return false;
  unmeasured_bytes_ += byte_count;
  if (!slow_period_ && unmeasured_bytes_ < kMinActivityBytes) return false;
  unmeasured_bytes_ = 0;
  return true;
}

bool UploadMonitor::ShouldDecline(const FetchRequest& request, uint64_t client_id) {
  const TimePoint now = clock_.Now();
  if (!slow_period_ || request.fields.min_rate == 0 || !IsSlowTo(client_id)) return false;
  SlowPeriod& period = *slow_period_;
  if (queued_bytes_ + CountMaskBytes(request.fields.blocks) <= period.window) return false;
  const Duration interval = std::clamp<Duration>(2 * (period.measurement_time - period.start_time),
                                                 5 * kStatusInterval, kFaultMemoryTime / 2);
  if (now < period.measurement_time + interval) return true;
  period.measurement_time = now;
  return false;
}

}  // namespace tidepool
