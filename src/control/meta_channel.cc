#include "control/meta_channel.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

constexpr Duration kPingInterval = 500ms;
constexpr Duration kInitialPingTimeout = 1s;
constexpr Duration kMaxPingTimeout = 4s;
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
  const TimePoint deadline = clock.Now() + retry_timeout_;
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
    if (clock.Now() >= deadline) {
      co_return AddContext(reply.error(), std::format("metadata service at {}", address));
    }
    co_await clock.Sleep(backoff.GetNextDelay(runtime_.random()));
  }
}

Task<Result<Message>> MetaChannel::MonitorServer(Address address, Duration ping_timeout) {
  while (true) {
    co_await runtime_.clock().Sleep(kPingInterval);
    const Result<Message> reply = co_await rpc_.CallUnary(
        address, kControlPing.GetId(), {.header = Serialize(wire::EmptyT{})}, ping_timeout);
    if (!reply) {
      co_return MakeError(ErrorCode::kUnavailable, "ping failed: {}", reply.error().message);
    }
  }
}

}  // namespace tidepool
