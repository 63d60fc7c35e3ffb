#include "control/meta_channel.h"

#include <algorithm>
#include <array>
#include <optional>
#include <ranges>
#include <utility>

#include "control/snapshot_protocol.h"

namespace tidepool {
namespace {

constexpr Duration kCheckInterval = 125ms;
// The silence before a ping doubles, so that thousands of waiting callers do not saturate a slow
// server. The maximum exceeds the interval of heartbeats, whose replies then replace the pings.
constexpr Duration kMinSilenceBeforePing = 3 * kCheckInterval;
constexpr Duration kMaxSilenceBeforePing = 4 * kMinSilenceBeforePing;
// When every host of a large cluster waits, their pings and probes would leave the server no time
// for their calls. So they are limited like the heartbeats, whose interval grows with the cluster.
constexpr int kPingsPerHeartbeatInterval = 3;
// A server's replies to heartbeats, and to pings, are less than this many intervals apart.
constexpr int kMaxSilentIntervalCount = 4;
constexpr Duration kInitialPingTimeout = 1s;
constexpr Duration kMaxPingTimeout = 4s;
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 8s;
// After this time, a server that waits for `tidepool recover` ends the retries.
constexpr Duration kRecoveryTimeout = 3s;
constexpr Duration kUnboundedCallTimeout = 24h * 30;

// Every other method may change the service's state.
constexpr std::array kReadOnlyMethods = {
    kControlPing.GetId(),     kGetMembers.GetId(),   kListPins.GetId(),
    kListDatasets.GetId(),    kListVersions.GetId(), kGetClusterStatus.GetId(),
    kDescribeCluster.GetId(), kProbeSource.GetId(),  kPrepareHostRelease.GetId(),
    kIdentifyCluster.GetId(), kCheckPin.GetId(),     kLocateParts.GetId(),
    kListSnapshots.GetId()};

Error MakeRetryable(Error error) {
  if (!error.IsRetryable()) error.code = ErrorCode::kUnavailable;
  return error;
}

// The attempts of one call that gave no final answer of the service.
class FailedAttempts {
 public:
  explicit FailedAttempts(Method method)
      : is_read_only_(std::ranges::contains(kReadOnlyMethods, method)) {}

  void Add(size_t server_index, const Error& error, bool may_have_reached_server) {
    if (may_have_reached_server) {
      unreached_indexes_.erase(server_index);
      if (!is_read_only_) may_have_taken_effect_ = true;
    } else {
      unreached_indexes_.insert(server_index);
    }
    if (!error.IsRetryable()) refusal_ = error;
  }

  [[nodiscard]] bool may_have_taken_effect() const { return may_have_taken_effect_; }

  // Returns a refusal once the latest attempts at `server_count` servers have reached none, unless
  // an earlier attempt may have taken effect.
  [[nodiscard]] std::optional<Error> FindFinalRefusal(size_t server_count) const {
    if (may_have_taken_effect_ || unreached_indexes_.size() < server_count) return std::nullopt;
    return refusal_;
  }

  // The service checks the caller's permission before it looks for an earlier attempt.
  [[nodiscard]] std::unexpected<Error> ConvertServiceError(const Error& error) const {
    if (!may_have_taken_effect_ || error.code != ErrorCode::kPermissionDenied)
      return std::unexpected(error);
    return MakeError(ErrorCode::kUnavailable,
                     "the request may have taken effect, and its retry was refused: {}",
                     error.message);
  }

 private:
  bool is_read_only_;
  std::set<size_t> unreached_indexes_;
  std::optional<Error> refusal_;
  bool may_have_taken_effect_ = false;
};

bool IsServing(const Result<wire::ClusterIdentityT>& reply) {
  return reply && !reply->cluster_id.empty();
}

Status CompareIdentities(const std::vector<Address>& addresses,
                         const std::vector<Result<wire::ClusterIdentityT>>& replies) {
  const size_t first = std::ranges::find_if(replies, IsServing) - replies.begin();
  for (size_t index = first + 1; index < replies.size(); ++index) {
    if (!IsServing(replies[index])) continue;
    const wire::ClusterIdentityT& expected = *replies[first];
    const wire::ClusterIdentityT& actual = *replies[index];
    if (actual.cluster_id == expected.cluster_id && actual.epoch_id == expected.epoch_id) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "'metadata' names two clusters: {} serves cluster {}, and {} {}cluster {}",
                     addresses[first], expected.cluster_id, addresses[index],
                     actual.cluster_id == expected.cluster_id ? "another copy of " : "",
                     actual.cluster_id);
  }
  return {};
}

bool ShouldCheckForRecovery(Method method, TimePoint start, TimePoint now, TimePoint deadline) {
  return method != kRecoverCatalog.GetId() && now >= start + kRecoveryTimeout && now < deadline;
}

// The first attempt of an unbounded call, and of any call in a large cluster, may have worked for
// any time before its server failed. Only the first attempt has kInitialPingTimeout.
bool RestartsRetryTimeout(bool is_bounded, bool is_large_cluster, Duration ping_timeout,
                          const Error& error) {
  return (!is_bounded || is_large_cluster) && ping_timeout == kInitialPingTimeout &&
         error.code == ErrorCode::kUnavailable;
}

// A failover repeats the work, so a slow source must not cause one for ever. A server that recovers
// the catalog answers no probe.
size_t CountMonitoredAttempts(Method method, size_t server_count) {
  return method == kRecoverCatalog.GetId() ? 0 : 2 * (server_count - 1);
}

}  // namespace

Error AddUpgradeRemedy(const Error& error, const Address& address) {
  if (!error.message.starts_with("the server has no RPC method")) return error;
  const std::string remedy =
      std::format("{} runs an earlier release: upgrade the metadata nodes", address);
  return AddContext(error, remedy).error();
}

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
  size_t monitored_attempt_count = CountMonitoredAttempts(method, addresses_.size());
  FailedAttempts failures(method);
  std::set<size_t> unrecovered_indexes;
  for (Duration ping_timeout = kInitialPingTimeout;;
       ping_timeout = std::min(ping_timeout * 2, kMaxPingTimeout)) {
    const auto get_timeout = [&] {
      return is_bounded ? std::max(deadline - clock.Now(), kInitialPingTimeout)
                        : kUnboundedCallTimeout;
    };
    Status resolved = co_await ResolveClusterId(get_timeout(), ping_timeout);
    // The resolution has already tried every address.
    if (!resolved && !resolved.error().IsRetryable() && !failures.may_have_taken_effect())
      co_return std::unexpected(resolved.error());
    const size_t index = server_index_;
    if (resolved) resolved = co_await VerifyServer(index, get_timeout(), ping_timeout);
    const Address& address = addresses_[index];
    Result<Message> reply = resolved.transform([] { return Message{}; });
    const auto may_have_reached_server = std::make_shared<bool>(false);
    if (resolved) {
      reply = co_await SendRequest(index, method, request, get_timeout(), ping_timeout,
                                   monitored_attempt_count, may_have_reached_server);
    }
    if (reply) co_return reply;
    if (!reply.error().IsRetryable() && *may_have_reached_server)
      co_return failures.ConvertServiceError(reply.error());
    if (server_index_ == index) server_index_ = (index + 1) % addresses_.size();
    failures.Add(index, reply.error(), *may_have_reached_server);
    if (const auto refusal = failures.FindFinalRefusal(addresses_.size());
        refusal && !is_bypassable_)
      co_return std::unexpected(*refusal);
    if (RestartsRetryTimeout(is_bounded, IsLargeCluster(), ping_timeout, reply.error()))
      deadline = clock.Now() + retry_timeout_;
    const TimePoint retry_time = clock.Now() + backoff.GetNextDelay(runtime_.random());
    bool is_last_attempt = clock.Now() >= deadline;
    if (ShouldCheckForRecovery(method, start, clock.Now(), deadline)) {
      is_last_attempt =
          co_await ConfirmRecoveryIsNeeded(index, retry_time - clock.Now(), unrecovered_indexes);
    }
    // It stays retryable, because an earlier attempt may have taken effect.
    if (is_last_attempt) {
      co_return AddContext(MakeRetryable(reply.error()),
                           std::format("metadata service at {}", address));
    }
    co_await clock.SleepUntil(retry_time);
  }
}

Task<bool> MetaChannel::ConfirmRecoveryIsNeeded(size_t index, Duration timeout,
                                                std::set<size_t>& unrecovered_indexes) {
  // The query must not delay a failover, so `timeout` is strict in a large cluster too.
  const Identity identity = co_await WithTimeout(
      runtime_.clock(), timeout, IdentifyServer(index, {}, timeout, kInitialPingTimeout));
  if (identity && identity->needs_recovery) co_return !unrecovered_indexes.insert(index).second;
  unrecovered_indexes.erase(index);
  co_return false;
}

Task<Result<Message>> MetaChannel::SendRequest(size_t index, Method method, Buffer request,
                                               Duration timeout, Duration ping_timeout,
                                               size_t& monitored_attempt_count,
                                               std::shared_ptr<bool> may_have_reached_server) {
  const std::string_view cluster_id =
      cluster_id_.empty() ? kUnknownClusterId : std::string_view(cluster_id_);
  const Message message{request, Buffer::Copy(AsBytes(cluster_id))};
  Task<Result<Message>> call = CallServer(addresses_[index], method, message, timeout, ping_timeout,
                                          may_have_reached_server);
  if (monitored_attempt_count > 0) {
    --monitored_attempt_count;
    call = WhenAny(std::move(call), MonitorSource(index, message));
  }
  Result<Message> reply = co_await call;
  if (GetErrorCode(reply) == ErrorCode::kInvalidArgument && addresses_.size() > 1) {
    // A server of another kind, such as a cache node, has none of the service's methods.
    const Identity identity = co_await IdentifyServer(index, {}, kInitialPingTimeout, ping_timeout);
    if (GetErrorCode(identity) == ErrorCode::kInvalidArgument) *may_have_reached_server = false;
  }
  if (!reply && *may_have_reached_server && !is_bypassable_)
    co_return std::unexpected(AddUpgradeRemedy(reply.error(), addresses_[index]));
  co_return reply;
}

Task<Result<Message>> MetaChannel::CallServer(Address address, Method method, Message request,
                                              Duration timeout, Duration ping_timeout,
                                              std::shared_ptr<bool> may_have_reached_server) {
  const bool is_bounded = timeout < kUnboundedCallTimeout;
  return WhenAny(
      rpc_.CallUnary(address, method, std::move(request), kUnboundedCallTimeout,
                     std::move(may_have_reached_server)),
      WhenAny(WaitForTimeout(address, timeout), MonitorServer(address, ping_timeout, is_bounded)));
}

Task<Result<Message>> MetaChannel::WaitForTimeout(Address address, Duration timeout) {
  Clock& clock = runtime_.clock();
  const TimePoint start = clock.Now();
  for (TimePoint deadline = start + timeout;;) {
    co_await clock.SleepUntil(deadline);
    const ConnectionProgress progress = rpc_.GetProgress(address);
    const TimePoint silence_deadline =
        progress.last_receive_time + (kMaxSilentIntervalCount * heartbeat_interval_);
    if (!IsLargeCluster() || !progress.is_connected || silence_deadline <= deadline) {
      co_return MakeError(ErrorCode::kDeadlineExceeded, "{}: timed out after {:.3g} s", address,
                          ToSeconds(deadline - start));
    }
    deadline = silence_deadline;
  }
}

Task<MetaChannel::Identity> MetaChannel::IdentifyServer(size_t index,
                                                        wire::ClusterIdentityT request,
                                                        Duration timeout, Duration ping_timeout) {
  const Message message{.header = Serialize(request)};
  co_return DecodeReply<wire::ClusterIdentityT>(co_await CallServer(
      addresses_[index], kConfirmCluster.GetId(), message, timeout, ping_timeout));
}

Task<Result<std::vector<MetaChannel::Identity>>> MetaChannel::IdentifyServers(
    Duration timeout, Duration ping_timeout) {
  const size_t count = addresses_.size();
  std::vector<Identity> replies(count);
  std::ignore = co_await ForEachConcurrently(count, count, [&](size_t index) -> Task<Status> {
    replies[index] = co_await IdentifyServer(index, {}, timeout, ping_timeout);
    co_return {};
  });
  if (CompareIdentities(addresses_, replies)) co_return replies;
  // During a recovery, a server may not have noticed the end of its epoch.
  std::ignore = co_await ForEachConcurrently(count, count, [&](size_t index) -> Task<Status> {
    if (!IsServing(replies[index])) co_return {};
    const wire::ClusterIdentityT request{.epoch_id = replies[index]->epoch_id};
    replies[index] = co_await IdentifyServer(index, request, timeout, ping_timeout);
    if (replies[index] && replies[index]->epoch_id != request.epoch_id) replies[index].emplace();
    co_return {};
  });
  co_return CompareIdentities(addresses_, replies).transform([&] { return std::move(replies); });
}

Task<Status> MetaChannel::ResolveClusterId(Duration timeout, Duration ping_timeout) {
  if (!cluster_id_.empty() || !resolves_cluster_id_) co_return {};
  const Result<std::vector<Identity>> replies = co_await IdentifyServers(timeout, ping_timeout);
  if (!cluster_id_.empty()) co_return {};  // A concurrent call has resolved it.
  if (!replies) co_return std::unexpected(replies.error());

  wire::ClusterIdentityT identity;
  std::set<Address> known_addresses;
  unverified_indexes_.clear();
  for (const auto& [index, reply] : std::views::enumerate(*replies)) {
    if (!IsServing(reply)) {
      unverified_indexes_.insert(index);
      continue;
    }
    identity.cluster_id = reply->cluster_id;
    identity.epoch_id = reply->epoch_id;
    identity.metadata.push_back(addresses_[index]);
    known_addresses.insert(addresses_[index]);
    known_addresses.insert_range(reply->metadata);
  }
  const size_t known_count = std::ranges::count_if(
      addresses_, [&](const Address& address) { return known_addresses.contains(address); });
  const bool is_resolved = 2 * known_count > addresses_.size();
  // Only a server without a cluster accepts a call that names none.
  const auto is_usable = [&](const Identity& reply) {
    return reply && IsServing(reply) == is_resolved;
  };
  if (std::ranges::none_of(*replies, is_usable)) {
    if (known_count == 0) co_return std::unexpected((*replies)[server_index_].error());
    co_return MakeError(
        ErrorCode::kUnavailable,
        "of the {} addresses in 'metadata', only {::s} answered, which may be another "
        "cluster: start the other metadata nodes, or remove their addresses",
        addresses_.size(), identity.metadata);
  }
  while (!is_usable((*replies)[server_index_]))
    server_index_ = (server_index_ + 1) % addresses_.size();
  if (!is_resolved) co_return {};
  cluster_id_ = identity.cluster_id;
  epoch_id_ = identity.epoch_id;
  if (addresses_.size() == 1) co_return {};
  // Each server can then vouch for the others, and so serve new clients alone.
  co_return co_await ForEachConcurrently(
      replies->size(), replies->size(), [&](size_t index) -> Task<Status> {
        const Identity& reply = (*replies)[index];
        const auto is_listed = [&](const Address& address) {
          return std::ranges::contains(reply->metadata, address);
        };
        if (IsServing(reply) && !std::ranges::all_of(identity.metadata, is_listed))
          std::ignore = co_await IdentifyServer(index, identity, kInitialPingTimeout, ping_timeout);
        co_return {};
      });
}

Task<Status> MetaChannel::VerifyServer(size_t index, Duration timeout, Duration ping_timeout) {
  if (cluster_id_.empty() || !unverified_indexes_.contains(index)) co_return {};
  const Identity reply = co_await IdentifyServer(index, {}, timeout, ping_timeout);
  // A server of another cluster, or of none, refuses the call itself.
  if (!reply || reply->cluster_id != cluster_id_) co_return DiscardValue(reply);
  if (reply->epoch_id != epoch_id_) {
    const auto replies = co_await IdentifyServers(timeout, ping_timeout);
    // Retryable, because an earlier attempt of the call may have taken effect.
    if (!replies) co_return MakeError(ErrorCode::kUnavailable, "{}", replies.error().message);
  }
  unverified_indexes_.erase(index);
  co_return {};
}

Task<Status> MetaChannel::PingServer(Address address) {
  const auto reply = DecodeReply<wire::PingReplyT>(co_await rpc_.CallUnary(
      address, kControlPing.GetId(), {.header = Serialize(wire::EmptyT{})}, kUnboundedCallTimeout));
  if (reply)
    heartbeat_interval_ = std::min<Duration>(reply->interval_ms * 1ms, kMaxHeartbeatInterval);
  co_return DiscardValue(reply);
}

Task<bool> MetaChannel::WaitForAlternative(Address address) {
  Clock& clock = runtime_.clock();
  const uint64_t received_bytes = rpc_.GetProgress(address).received_bytes;
  bool has_answer = false;
  Signal answered;
  TaskGroup pings;
  for (const Address& other : addresses_) {
    if (other == address) continue;
    pings.Spawn([&]() -> Task<> {
      while (!co_await PingServer(other))
        co_await clock.Sleep(std::max(kMinSilenceBeforePing, heartbeat_interval_));
      has_answer = true;
      answered.NotifyAll();
    });
  }
  while (rpc_.GetProgress(address).received_bytes == received_bytes) {
    if (has_answer) co_return true;
    co_await WaitUntil(clock, clock.Now() + kCheckInterval, answered);
  }
  co_return false;
}

Task<Result<Message>> MetaChannel::MonitorServer(Address address, Duration ping_timeout,
                                                 bool needs_alternative) {
  TaskGroup ping;
  bool has_pinged = false;
  uint64_t received_bytes = rpc_.GetProgress(address).received_bytes;
  Duration ping_delay = kMinSilenceBeforePing;
  const auto scale_to_cluster = [this](Duration duration) {
    return std::max(duration, heartbeat_interval_ / kPingsPerHeartbeatInterval);
  };
  // Counted in checks rather than by the clock, so a pause of this process adds one interval only.
  for (Duration silence{};;) {
    if (silence >= scale_to_cluster(ping_delay) + scale_to_cluster(ping_timeout)) {
      if (!needs_alternative) break;
      if (co_await WaitForAlternative(address)) break;
    }
    co_await runtime_.clock().Sleep(kCheckInterval);
    const uint64_t previous_bytes =
        std::exchange(received_bytes, rpc_.GetProgress(address).received_bytes);
    silence = received_bytes == previous_bytes ? silence + kCheckInterval : 0s;
    // A failover repeats the work, so the timeout grows with the time that the call has run.
    if (silence == 0s) ping_timeout = std::min(ping_timeout + kCheckInterval, kMaxPingTimeout);
    if (silence == 0s && std::exchange(has_pinged, false))
      ping_delay = std::min(2 * ping_delay, kMaxSilenceBeforePing);
    if (silence >= scale_to_cluster(ping_delay) && !std::exchange(has_pinged, true))
      ping.Spawn([this, address]() -> Task<> { std::ignore = co_await PingServer(address); });
  }
  co_return MakeError(ErrorCode::kUnavailable, "no reply to a ping for {} s",
                      ToSeconds(scale_to_cluster(ping_timeout)));
}

Task<Result<Message>> MetaChannel::MonitorSource(size_t index, Message probe) {
  Clock& clock = runtime_.clock();
  for (Duration interval = kMinProbeInterval;;
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await clock.Sleep(interval);
    if (heartbeat_interval_ > interval) co_await clock.Sleep(heartbeat_interval_ - interval);
    probe.header = Serialize(wire::EmptyT{});
    const auto probe_server = [&](size_t offset, Duration probe_timeout) {
      return rpc_.CallUnary(addresses_[(index + offset) % addresses_.size()], kProbeSource.GetId(),
                            probe, probe_timeout);
    };
    const Duration timeout = std::max(kInitialPingTimeout, heartbeat_interval_);
    if (co_await probe_server(0, timeout)) continue;
    // The second probe of this server excludes a source that has only just resumed.
    for (size_t offset = 1; offset < addresses_.size(); ++offset) {
      if (!co_await probe_server(offset, timeout / 2)) continue;
      if (co_await probe_server(0, timeout)) break;
      co_return MakeError(ErrorCode::kUnavailable, "the source answers only other metadata nodes");
    }
  }
}

}  // namespace tidepool
