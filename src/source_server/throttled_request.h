#pragma once

#include "io/runtime.h"
#include "source_server/shared_limiter.h"
#include "source_server/throttle.h"

namespace tidepool {

// One request's passage through the server's limits and queues, in either protocol.
class ThrottledRequest {
 public:
  ThrottledRequest(Runtime& runtime, SharedLimiter& limiter, const RateWaiter& wait_for_rate,
                   SchedulingParameters scheduling)
      : runtime_(runtime),
        limiter_(limiter),
        wait_for_rate_(wait_for_rate),
        scheduling_(scheduling) {}
  ThrottledRequest(ThrottledRequest&&) = delete;
  ~ThrottledRequest();

  // Counts the request as pending, or fails with kOverloaded. It then applies the request rate and
  // the configured latency.
  Task<Status> WaitForAdmission();
  // Applies the rate of `direction`, which is kRead or kWrite, and the shared rate.
  Task<> WaitForBytes(RateKind direction, uint64_t byte_count);
  Task<FairQueue::Permit> AcquirePermit(FairQueue& queue, size_t cost) {
    return queue.Acquire(scheduling_, cost, &demanded_);
  }

  // Makes the request due, in the queues where it waits and in all later ones.
  void RaiseToDemand(TimePoint deadline);

  [[nodiscard]] const SchedulingParameters& scheduling() const { return scheduling_; }

 private:
  Runtime& runtime_;
  SharedLimiter& limiter_;
  const RateWaiter& wait_for_rate_;
  SchedulingParameters scheduling_;
  Demand demanded_;
  bool is_admitted_ = false;
};

}  // namespace tidepool
