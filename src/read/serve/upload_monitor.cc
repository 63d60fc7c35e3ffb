#include "read/serve/upload_monitor.h"

#include <algorithm>

namespace tidepool {
namespace {

// The next tier rarely delivers sooner, so a shorter transfer is never late.
constexpr Duration kMinLateTime = 20ms;

}  // namespace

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
  } else if (!is_acknowledged_ && elapsed >= kMinLateTime) {
    monitor_.RecordSlowTransfer(connection_, rate);
  }
}

void UploadMonitor::RecordSlowTransfer(const void* connection, double rate) {
  const TimePoint now = clock_.Now();
  if (!slow_period_) slow_period_ = {.first_connection = connection, .start_time = now};
  SlowPeriod& period = *slow_period_;
  // The receiver may be the cause of one slow connection.
  if (connection == period.first_connection && period.expiry_time == TimePoint()) return;
  const Duration interval = std::clamp<Duration>(2 * (now - period.start_time), 500ms, 8s);
  period.rate = rate;
  period.trial_time = now + interval;
  period.expiry_time = period.trial_time + interval;
}

bool UploadMonitor::ShouldDecline(const FetchRequest& request) {
  const TimePoint now = clock_.Now();
  if (!slow_period_ || now >= slow_period_->expiry_time) return false;
  SlowPeriod& period = *slow_period_;
  const Duration remaining_time = std::max(request.urgency.needed_at - now - 1s, kMinLateTime);
  const uint64_t byte_count = queued_bytes_ + CountMaskBytes(request.fields.blocks);
  if (period.rate >= request.fields.min_rate ||
      static_cast<double>(byte_count) <= period.rate * ToSeconds(remaining_time)) {
    return false;
  }
  if (now < period.trial_time) return true;
  period.trial_time = period.expiry_time;
  return false;
}

}  // namespace tidepool
