#include "control/meta_channel.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "control/cluster_identity.h"

namespace tidepool {
namespace {

constexpr Duration kCheckInterval = 125ms;
// The silence before a ping doubles, so that thousands of waiting callers do not saturate a slow
// server. The maximum exceeds the interval of heartbeats, whose replies then replace the pings.
constexpr Duration kMinSilenceBeforePing = 3 * kCheckInterval;
constexpr Duration kMaxSilenceBeforePing = 4 * kMinSilenceBeforePing;
constexpr Duration kInitialPingTimeout = 1s;
constexpr Duration kMaxPingTimeout = 4s;
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 8s;
constexpr Duration kRecoveryTimeout = 3s;
constexpr Duration kUnboundedCallTimeout = 24h * 30;

}  // namespace

MetaChannel::MetaChannel(Runtime& runtime, RpcClient& rpc, std::vector<Address> addresses,
                         Duration retry_timeout, bool resolves_cluster_id)
    : runtime_(runtime),
      rpc_(rpc),
      addresses_(std::move(addresses)),
      retry_timeout_(retry_timeout),
      resolves_cluster_id_(resolves_cluster_id) {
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
  // A failover repeats the work, so a slow source must not cause one for ever. A server that
  // recovers the catalog answers no probe.
  size_t monitored_attempt_count =
      method == kRecoverCatalog.GetId() ? 0 : 2 * (addresses_.size() - 1);
  for (Duration ping_timeout = kInitialPingTimeout;;
       ping_timeout = std::min(ping_timeout * 2, kMaxPingTimeout)) {
    const auto get_timeout = [&] {
      return is_bounded ? std::max(deadline - clock.Now(), kInitialPingTimeout)
                        : kUnboundedCallTimeout;
    };
    Status resolved;
    if (cluster_id_.empty() && resolves_cluster_id_)
      resolved = co_await ResolveClusterId(get_timeout(), ping_timeout);
    const size_t index = server_index_;
    const Address& address = addresses_[index];
    Result<Message> reply = resolved.transform([] { return Message{}; });
    if (resolved) {
      const std::string_view cluster_id =
          cluster_id_.empty() ? kUnknownClusterId : std::string_view(cluster_id_);
      const Message message{request, Buffer::Copy(AsBytes(cluster_id))};
      Task<Result<Message>> call =
          CallServer(address, method, message, get_timeout(), ping_timeout);
      if (monitored_attempt_count > 0) {
        --monitored_attempt_count;
        call = WhenAny(std::move(call), MonitorSource(index, message));
      }
      reply = co_await call;
    }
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

Task<Result<Message>> MetaChannel::CallServer(Address address, Method method, Message request,
                                              Duration timeout, Duration ping_timeout) {
  return WhenAny(rpc_.CallUnary(address, method, std::move(request), timeout),
                 MonitorServer(address, ping_timeout));
}

Task<Status> MetaChannel::ResolveClusterId(Duration timeout, Duration ping_timeout) {
  std::vector<Task<Result<Message>>> calls;
  calls.reserve(addresses_.size());
  const Message request{.header = Serialize(wire::EmptyT{})};
  for (const Address& address : addresses_)
    calls.push_back(CallServer(address, kIdentifyCluster.GetId(), request, timeout, ping_timeout));
  const std::vector<Result<Message>> messages = co_await WhenAll(std::move(calls));
  const std::vector replies(std::from_range,
                            messages | std::views::transform(DecodeReply<wire::ClusterIdentityT>));
  if (!cluster_id_.empty()) co_return {};  // A concurrent call has resolved it.

  std::optional<size_t> answering_index;
  std::optional<size_t> serving_index;
  for (size_t offset = 0; offset < replies.size(); ++offset) {
    const size_t index = (server_index_ + offset) % replies.size();
    if (!replies[index]) continue;
    answering_index = answering_index.value_or(index);
    if (replies[index]->cluster_id.empty()) continue;
    const size_t first = serving_index.value_or(index);
    serving_index = first;
    if (replies[index]->cluster_id != replies[first]->cluster_id) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "'metadata' names two clusters: {} serves cluster {}, and {} cluster {}",
                          addresses_[first], replies[first]->cluster_id, addresses_[index],
                          replies[index]->cluster_id);
    }
  }
  if (!answering_index) co_return std::unexpected(replies[server_index_].error());
  server_index_ = *answering_index;
  if (serving_index) cluster_id_ = replies[*serving_index]->cluster_id;
  co_return {};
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

Task<Result<Message>> MetaChannel::MonitorSource(size_t index, Message probe) {
  Clock& clock = runtime_.clock();
  for (Duration interval = kMinProbeInterval;;
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await clock.Sleep(interval);
    probe.header = Serialize(wire::EmptyT{});
    const auto probe_server = [&](size_t offset, Duration timeout) {
      return rpc_.CallUnary(addresses_[(index + offset) % addresses_.size()], kProbeSource.GetId(),
                            probe, timeout);
    };
    if (co_await probe_server(0, kInitialPingTimeout)) continue;
    // The second probe of this server excludes a source that has only just resumed.
    for (size_t offset = 1; offset < addresses_.size(); ++offset) {
      if (!co_await probe_server(offset, kInitialPingTimeout / 2)) continue;
      if (co_await probe_server(0, kInitialPingTimeout)) break;
      co_return MakeError(ErrorCode::kUnavailable, "the source answers only other metadata nodes");
    }
  }
}

}  // namespace tidepool
