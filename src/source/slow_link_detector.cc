#include "source/slow_link_detector.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "io/network.h"

namespace tidepool {
namespace {

constexpr Duration kIntervalDuration = 500ms;
// An interval with fewer bytes counts only if its bodies were arriving during half of it.
constexpr size_t kMinIntervalSize = 64 * kKiB;
constexpr Duration kMinQueueDelay = 4ms;
// On an idle link, a small window can take up to this many round trips. A shorter duration may have
// no queue as its cause, so ordinary connections are measured again after kMaxAmbiguousDuration.
constexpr int kMaxIdleRoundTripCount = 5;
constexpr Duration kMaxAmbiguousDuration = 5s;
// The base latency may be unknown or outdated, so ordinary connections are then measured again.
constexpr Duration kMaxSlowDuration = 30s;

}  // namespace

void SlowLinkDetector::RecordProgress(Progress progress, Duration base_latency, TimePoint now) {
  const bool was_slow = IsLinkSlow(base_latency, now);
  if (progress.has_small_window != was_slow) return;
  if (interval_total_.has_small_window != was_slow ||
      now - interval_start_time_ > 2 * kIntervalDuration) {
    interval_start_time_ = now;
    interval_total_ = {.has_small_window = was_slow};
  }
  interval_total_.byte_count += progress.byte_count;
  interval_total_.duration += progress.duration;
  if (now - interval_start_time_ < kIntervalDuration) return;

  interval_start_time_ = now;
  const Progress total = std::exchange(interval_total_, {.has_small_window = was_slow});
  // Neither a silent store nor a few small bodies show the state of the link.
  if (total.byte_count == 0) return;
  if (total.byte_count < kMinIntervalSize && total.duration < kIntervalDuration / 2) return;
  window_duration_ = total.duration * kSmallReceiveWindow / static_cast<int64_t>(total.byte_count);
  is_small_window_measured_ = was_slow;
  if (!was_slow) {
    unlimited_window_duration_ = window_duration_;
    expiry_time_ = now + kMaxSlowDuration;
  } else if (window_duration_ < kMaxIdleRoundTripCount * base_latency) {
    expiry_time_ = std::min(expiry_time_, now + kMaxAmbiguousDuration);
  }
}

// A connection receives one window in each round trip. The kernel rounds a limited window down to
// whole segments, which can halve it.
bool SlowLinkDetector::IsLinkSlow(Duration base_latency, TimePoint now) const {
  // The base latency may have been unknown when the link became slow.
  if (unlimited_window_duration_ <= base_latency + kMinQueueDelay) return false;
  const Duration idle_duration = (is_small_window_measured_ ? 2 : 1) * base_latency;
  return now < expiry_time_ && window_duration_ > idle_duration + kMinQueueDelay;
}

double SlowLinkDetector::GetSmallWindowRate(Duration base_latency, TimePoint now) const {
  if (!is_small_window_measured_ || !IsLinkSlow(base_latency, now)) return 0;
  return kSmallReceiveWindow / ToSeconds(window_duration_);
}

}  // namespace tidepool
