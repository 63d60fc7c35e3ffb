#include "source_server/throttle.h"

#include <utility>

namespace tidepool {

Throttle::Throttle(Runtime& runtime, SharedLimiter& limiter)
    : runtime_(runtime),
      limiter_(limiter),
      queues_{FairQueue(runtime.clock(), 1), FairQueue(runtime.clock(), 1),
              FairQueue(runtime.clock(), 1), FairQueue(runtime.clock(), 1)} {}

Task<> Throttle::WaitForRequest(Urgency urgency) {
  co_await WaitForRate(RateKind::kRequest, urgency, 1);
  const Duration latency = limiter_.SampleLatency(runtime_.random());
  if (latency > 0s) co_await runtime_.clock().Sleep(latency);
}

Task<> Throttle::WaitForBytes(RateKind direction, Urgency urgency, uint64_t byte_count) {
  co_await WaitForRate(direction, urgency, byte_count);
  co_await WaitForRate(RateKind::kShared, urgency, byte_count);
}

Task<> Throttle::WaitForRate(RateKind kind, Urgency urgency, uint64_t amount) {
  const auto permit = co_await queues_.at(std::to_underlying(kind)).Acquire(urgency, amount);
  const TimePoint now = runtime_.clock().Now();
  const TimePoint available_time = limiter_.Reserve(kind, amount, now);
  if (available_time > now) co_await runtime_.clock().SleepUntil(available_time);
}

}  // namespace tidepool
