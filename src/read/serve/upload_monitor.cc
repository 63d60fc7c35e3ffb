#include "read/serve/upload_monitor.h"

#include <algorithm>

namespace tidepool {

UploadMonitor::Transfer::Transfer(UploadMonitor& monitor, const FetchRequest& request,
                                  const void* connection)
    : monitor_(monitor),
      connection_(connection),
      min_rate_(request.fields.min_rate),
      byte_count_(CountMaskBytes(request.fields.blocks)),
      queued_(monitor.queued_bytes_, byte_count_),
      start_time_(monitor.clock_.Now()),
      start_bytes_(monitor.sent_bytes_) {}

// The rate counts the bytes of all connections, so a busy link is not a slow one. Those that are
// still queued have shared the link with an acknowledged transfer.
UploadMonitor::Transfer::~Transfer() {
  const uint64_t byte_count =
      monitor_.sent_bytes_ - start_bytes_ + (is_acknowledged_ ? monitor_.queued_bytes_ : 0);
  if (is_acknowledged_) monitor_.sent_bytes_ += byte_count_;
  const Duration elapsed = monitor_.clock_.Now() - start_time_;
  const double rate = static_cast<double>(byte_count) / ToSeconds(elapsed + 1ns);
  if (rate >= min_rate_) {
    monitor_.slow_period_.reset();
  } else if (!is_acknowledged_ && elapsed >= kPollInterval) {
    monitor_.RecordSlowTransfer(connection_, rate);
  }
}

void UploadMonitor::RecordSlowTransfer(const void* connection, double rate) {
  const TimePoint now = clock_.Now();
  if (!slow_period_) slow_period_ = {.only_connection = connection, .start_time = now};
  SlowPeriod& period = *slow_period_;
  if (connection != period.only_connection) period.only_connection = nullptr;
  const Duration interval =
      std::clamp<Duration>(2 * (now - period.start_time), 500ms, kFaultMemoryTime);
  period.rate = rate;
  period.trial_time = now + interval;
  period.expiry_time = period.trial_time + interval;
}

bool UploadMonitor::ShouldDecline(const FetchRequest& request, const void* connection) {
  const TimePoint now = clock_.Now();
  if (!slow_period_ || now >= slow_period_->expiry_time) return false;
  SlowPeriod& period = *slow_period_;
  if (period.only_connection != nullptr && period.only_connection != connection) return false;
  if (period.rate >= request.fields.min_rate) return false;
  if (now < period.trial_time) return true;
  period.trial_time = period.expiry_time;
  return false;
}

}  // namespace tidepool
