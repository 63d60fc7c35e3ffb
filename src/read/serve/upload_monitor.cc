#include "read/serve/upload_monitor.h"

#include <algorithm>

namespace tidepool {
namespace {

// The next tier rarely delivers sooner, so a shorter transfer is never late.
constexpr Duration kMinLateTime = 20ms;
constexpr Duration kMaxTrialInterval = 4s;

}  // namespace

void UploadMonitor::RecordSample(const FetchRequest& request, const Sample& sample, TimePoint now) {
  const double rate = static_cast<double>(sample.sent_bytes) / ToSeconds(sample.send_time + 1ns);
  if (rate >= request.fields.min_rate || sample.send_time < kMinLateTime) {
    // A smaller transfer fits in the socket's buffer.
    if (sample.is_complete && CountMaskBytes(request.fields.blocks) > kChunkSize / 2) {
      slow_period_.reset();
    }
    return;
  }
  if (!slow_period_) slow_period_ = {.first_connection = sample.connection, .start_time = now};
  SlowPeriod& period = *slow_period_;
  // The receiver may be the cause of one slow connection.
  if (sample.connection == period.first_connection && period.trial_interval == 0s) return;
  period.rate = rate;
  period.trial_interval = std::min(now - period.start_time + sample.send_time, kMaxTrialInterval);
  period.trial_time = now + period.trial_interval;
  period.expiry_time = period.trial_time + period.trial_interval;
}

bool UploadMonitor::ShouldDecline(const FetchRequest& request, uint64_t queued_bytes,
                                  TimePoint now) {
  if (!slow_period_ || now >= slow_period_->expiry_time) return false;
  SlowPeriod& period = *slow_period_;
  const Duration remaining_time = std::max(request.urgency.needed_at - now - 1s, kMinLateTime);
  const auto byte_count = static_cast<double>(queued_bytes + CountMaskBytes(request.fields.blocks));
  if (period.rate >= request.fields.min_rate ||
      byte_count <= period.rate * ToSeconds(remaining_time)) {
    return false;
  }
  if (now < period.trial_time) return true;
  period.trial_time = period.expiry_time;
  return false;
}

}  // namespace tidepool
