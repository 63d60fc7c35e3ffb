#include "source/delay_target.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr int kTargetFactor = 4;
constexpr Duration kMinQueueDelay = 50ms;

}  // namespace

void DelayTarget::RecordRead(size_t byte_count, Duration duration) {
  duration = std::max<Duration>(duration, 1us);
  min_duration_ = std::min(min_duration_, duration);
  max_bytes_per_s_ =
      std::max(max_bytes_per_s_, static_cast<double>(byte_count) / ToSeconds(duration));
  if (duration < kMinTarget) is_relaxed_ = false;
}

bool DelayTarget::IsQueueEmpty(size_t byte_count, Duration duration) const {
  return duration < (2 * GetBaseDuration(byte_count)) + kMinQueueDelay;
}

Duration DelayTarget::GetBaseDuration(size_t byte_count) const {
  if (max_bytes_per_s_ == 0) return 0s;
  return std::max(min_duration_, FromSeconds(static_cast<double>(byte_count) / max_bytes_per_s_));
}

Duration DelayTarget::GetTarget(size_t byte_count) const {
  if (max_bytes_per_s_ == 0) return Duration::max();
  return std::max(is_relaxed_ ? kMinRelaxedTarget : kMinTarget,
                  kTargetFactor * GetBaseDuration(byte_count));
}

}  // namespace tidepool
