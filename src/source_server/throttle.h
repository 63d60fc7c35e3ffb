#pragma once

#include <array>
#include <cstdint>

#include "io/runtime.h"
#include "source/fair_queue.h"
#include "source_server/shared_limiter.h"

namespace tidepool {

// Delays the requests of one thread according to a SharedLimiter. Each rate has a fair queue whose
// head alone holds a reservation, so a later, more urgent request can overtake the rest.
class Throttle {
 public:
  Throttle(Runtime& runtime, SharedLimiter& limiter);

  // Applies the request rate and the first-byte latency.
  Task<> WaitForRequest(Urgency urgency);
  // Applies the rate of `direction`, which is kRead or kWrite, and the shared rate.
  Task<> WaitForBytes(RateKind direction, Urgency urgency, uint64_t byte_count);

 private:
  Task<> WaitForRate(RateKind kind, Urgency urgency, uint64_t amount);

  Runtime& runtime_;
  SharedLimiter& limiter_;
  std::array<FairQueue, kRateKindCount> queues_;
};

}  // namespace tidepool
