#include "control/meta_channel.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

constexpr Duration kCheckInterval = 125ms;
// The silence before a ping doubles, so that thousands of waiting callers do not saturate a slow
// server. The maximum exceeds the interval of heartbeats, whose replies then replace the pings.
constexpr Duration kMinSilenceBeforePing = 3 * kCheckInterval;
constexpr Duration kMaxSilenceBeforePing = 4 * kMinSilenceBeforePing;
constexpr Duration kInitialPingTimeout = 1s;
constexpr Duration kMaxPingTimeout = 4s;
constexpr Duration kRecoveryTimeout = 3s;
constexpr Duration kUnboundedCallTimeout = 24h * 30;

}  // namespace

MetaChannel::MetaChannel(Runtime& runtime, RpcClient& rpc, std::vector<Address> addresses,
                         Duration retry_timeout)
    : runtime_(runtime),
      rpc_(rpc),
      addresses_(std::move(addresses)),
      retry_timeout_(retry_timeout) {
  if (!addresses_.empty()) server_index_ = runtime_.random()() % addresses_.size();
}

Task<Result<Message>> MetaChannel::CallWithRetries(Method method, Buffer request,
                                                   CallDuration duration) {
  if (addresses_.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the 'metadata' address list is empty");
  }
  Clock& clock = runtime_.clock();
  const TimePoint start = clock.Now();
  TimePoint deadline = start + retry_timeout_;
  const bool is_bounded = duration == CallDuration::kBounded && retry_timeout_ > 0s;
  Backoff backoff(10ms, 250ms);
  for (Duration ping_timeout = kInitialPingTimeout;;
       ping_timeout = std::min(ping_timeout * 2, kMaxPingTimeout)) {
    const size_t index = server_index_;
    const Address& address = addresses_[index];
    const Duration timeout =
        is_bounded ? std::max(deadline - clock.Now(), kInitialPingTimeout) : kUnboundedCallTimeout;
    Result<Message> reply =
        co_await WhenAny(rpc_.CallUnary(address, method, {.header = request}, timeout),
                         MonitorServer(address, ping_timeout));
    if (reply || !reply.error().IsRetryable()) co_return reply;
    if (server_index_ == index) server_index_ = (index + 1) % addresses_.size();
    // The first attempt of an unbounded call may have worked for any time before its server failed.
    if (!is_bounded && ping_timeout == kInitialPingTimeout &&
        reply.error().code == ErrorCode::kUnavailable) {
      deadline = clock.Now() + retry_timeout_;
    }
    const bool needs_recovery = reply.error().message.ends_with(kRecoveryInstruction);
    if (clock.Now() >= deadline || (needs_recovery && clock.Now() >= start + kRecoveryTimeout)) {
      co_return AddContext(reply.error(), std::format("metadata service at {}", address));
    }
    co_await clock.Sleep(backoff.GetNextDelay(runtime_.random()));
  }
}

Task<Result<Message>> MetaChannel::MonitorServer(Address address, Duration ping_timeout) {
  std::optional<ClientCall> ping;
  uint64_t received_bytes = rpc_.GetProgress(address).received_bytes;
  Duration ping_delay = kMinSilenceBeforePing;
  // Counted in checks rather than by the clock, so a pause of this process adds one interval only.
  for (Duration silence{}; silence < ping_delay + ping_timeout;) {
    co_await runtime_.clock().Sleep(kCheckInterval);
    const uint64_t previous_bytes =
        std::exchange(received_bytes, rpc_.GetProgress(address).received_bytes);
    silence = received_bytes == previous_bytes ? silence + kCheckInterval : 0s;
    // A failover repeats the work, so the timeout grows with the time that the call has run.
    if (silence == 0s) ping_timeout = std::min(ping_timeout + kCheckInterval, kMaxPingTimeout);
    if (silence == 0s && std::exchange(ping, std::nullopt))
      ping_delay = std::min(2 * ping_delay, kMaxSilenceBeforePing);
    if (silence == ping_delay) {
      ping = rpc_.StartCall(address, kControlPing.GetId(), {.header = Serialize(wire::EmptyT{})});
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "no reply to a ping for {} s",
                      ToSeconds(ping_timeout));
}

}  // namespace tidepool
