#include "source_server/throttle.h"

#include <boost/scope/defer.hpp>
#include <utility>

namespace tidepool {

struct Throttle::RemoteCall {
  RateKind kind;
  SchedulingParameters scheduling;
  uint64_t amount;
  Event granted;  // Belongs to the caller's thread.
  // These belong to the throttle's thread.
  Demand demanded;
  Event ended;
};

Throttle::Throttle(Clock& clock, SharedLimiter& limiter)
    : clock_(clock),
      limiter_(limiter),
      queues_{FairQueue(clock, 1), FairQueue(clock, 1), FairQueue(clock, 1), FairQueue(clock, 1)} {}

RateWaiter Throttle::MakeWaiter() { return std::bind_front(&Throttle::WaitForRate, this); }

RateWaiter Throttle::MakeRemoteWaiter(EventLoop& own_loop, EventLoop& caller_loop) {
  return std::bind_front(&Throttle::WaitRemotely, this, std::ref(own_loop), std::ref(caller_loop));
}

Task<> Throttle::WaitForRate(RateKind kind, SchedulingParameters scheduling, uint64_t amount,
                             Demand& demanded) {
  const auto permit =
      co_await queues_.at(std::to_underlying(kind)).Acquire(scheduling, amount, &demanded);
  const TimePoint now = clock_.Now();
  const TimePoint available_time = limiter_.Reserve(kind, amount, now);
  if (available_time > now) co_await clock_.SleepUntil(available_time);
}

Task<> Throttle::WaitRemotely(EventLoop& own_loop, EventLoop& caller_loop, RateKind kind,
                              SchedulingParameters scheduling, uint64_t amount, Demand& demanded) {
  if (!limiter_.IsLimited(kind)) co_return;
  const auto call = std::make_shared<RemoteCall>(kind, scheduling, amount);
  own_loop.Post(
      [this, &caller_loop, call] { remote_calls_.Spawn(ServeRemoteCall(caller_loop, call)); });
  const boost::scope::defer_guard cancel([&] {
    if (!call->granted.is_set()) own_loop.Post([call] { call->ended.Set(); });
  });
  TaskGroup promotion;
  promotion.Spawn(demanded.ForwardAdvances([&](TimePoint deadline) {
    own_loop.Post([call, deadline] { call->demanded.Advance(deadline); });
  }));
  co_await call->granted.Wait();
}

Task<> Throttle::ServeRemoteCall(EventLoop& caller_loop, std::shared_ptr<RemoteCall> call) {
  TaskGroup wait;
  wait.Spawn([&]() -> Task<> {
    co_await WaitForRate(call->kind, call->scheduling, call->amount, call->demanded);
    caller_loop.Post([call] { call->granted.Set(); });
    call->ended.Set();
  });
  co_await call->ended.Wait();
}

}  // namespace tidepool
