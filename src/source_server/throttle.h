#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "io/event_loop.h"
#include "source/fair_queue.h"
#include "source_server/shared_limiter.h"

namespace tidepool {

// Waits until `amount` units of a rate are available to a request. For `demanded`, see
// FairQueue::Acquire.
using RateWaiter =
    std::function<Task<>(RateKind, SchedulingParameters, uint64_t amount, Demand& demanded)>;

// Orders all requests of a server that wait for a limited rate. Each rate has a fair queue whose
// head alone holds a reservation, so a later, more urgent request can overtake the rest.
class Throttle {
 public:
  Throttle(Clock& clock, SharedLimiter& limiter);

  // Returns a waiter for the throttle's own thread.
  RateWaiter MakeWaiter();
  // Returns a waiter for the thread of `caller_loop`. The throttle runs on `own_loop`, which must
  // stop running before `caller_loop` is destroyed.
  RateWaiter MakeRemoteWaiter(EventLoop& own_loop, EventLoop& caller_loop);

 private:
  struct RemoteCall;

  Task<> WaitForRate(RateKind kind, SchedulingParameters scheduling, uint64_t amount,
                     Demand& demanded);
  Task<> WaitRemotely(EventLoop& own_loop, EventLoop& caller_loop, RateKind kind,
                      SchedulingParameters scheduling, uint64_t amount, Demand& demanded);
  Task<> ServeRemoteCall(EventLoop& caller_loop, std::shared_ptr<RemoteCall> call);

  Clock& clock_;
  SharedLimiter& limiter_;
  std::array<FairQueue, kRateKindCount> queues_;
  TaskGroup remote_calls_;
};

}  // namespace tidepool
