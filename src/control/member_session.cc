#include "control/member_session.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/log.h"

namespace tidepool {
namespace {

// A heartbeat that times out is repeated no sooner than if it had succeeded twice.
constexpr int kHeartbeatTimeoutIntervalCount = 3;
constexpr Duration kMinHeartbeatInterval = 100ms;
constexpr Duration kHeartbeatRetryDelay = 250ms;
constexpr Duration kHeartbeatRetryDelayPerMember = 1ms;
constexpr Duration kMaxHeartbeatRetryDelay = 2s;
constexpr int kFetchTimeoutIntervalCount = 10;
constexpr Duration kSaveDelayPerMember = 1ms;
// A list that no metadata node reaches for this long was lost in a rollback of the catalog.
constexpr int kListRollbackIntervalCount = 10;
constexpr Duration kLeaveTimeout = 2s;
constexpr Duration kSilenceBeforeReconnect = 9s;  // Added to the interval.

}  // namespace

MemberSession::MemberSession(Runtime& runtime, RpcClient& rpc, HostAgentOptions options,
                             ReplyHandler on_reply)
    : clock_(runtime.clock()),
      random_(runtime.random()),
      rpc_(rpc),
      options_(std::move(options)),
      on_reply_(std::move(on_reply)),
      boot_id_(options_.processes->GetOwnIdentity().boot_id),
      start_time_ms_(clock_.GetWallTime().time_since_epoch() / 1ms),
      member_file_(runtime.disk(), options_.state_directory, "members.state",
                   [this] { return members_.GetSerializedUpdate({.is_compact = true}); }) {}

Task<> MemberSession::LoadAndStart(std::string session_id) {
  session_id_ = std::move(session_id);
  list_confirmation_time_ = clock_.Now();
  members_.ApplyUpdate(co_await member_file_.Load<wire::MemberUpdateT>());
  tasks_.Spawn([this]() -> Task<> {
    if (members_.list()->number != 0) NotifyMembersChanged();
    co_return;
  });
  for (const Address& address : options_.metadata) heartbeats_.Spawn(SendHeartbeats(address));
}

Task<> MemberSession::WaitUntilJoined() {
  while (!IsListed()) co_await members_fetched_.Wait();
}

Task<> MemberSession::Leave() {
  options_.member.is_available = false;
  heartbeats_.CancelAll();
  for (const Address& address : options_.metadata) heartbeats_.Spawn(SendHeartbeats(address));
  const TimePoint deadline = clock_.Now() + kLeaveTimeout;
  while (!IsListed() && !options_.metadata.empty()) {
    if (!co_await WaitUntil(clock_, deadline, members_fetched_)) break;
  }
}

// The list may be the saved one, in which the node is listed whatever the metadata nodes answer.
Status MemberSession::CheckJoined() const {
  const auto errors = heartbeat_errors_ | std::views::values;
  const auto conflict = std::ranges::find(errors, ErrorCode::kAlreadyExists, &Error::code);
  if (conflict != errors.end()) return std::unexpected(*conflict);
  const bool is_refused = !errors.empty() && errors.size() == options_.metadata.size() &&
                          std::ranges::none_of(errors, &Error::IsRetryable);
  if (!is_refused && std::ranges::contains(members_.list()->members, options_.member)) return {};
  const std::optional<Error> cause = errors.empty() ? fetch_error_ : errors.front();
  return MakeError(ErrorCode::kUnavailable, "the node has not joined the cluster{}",
                   cause ? ": " + cause->message : "");
}

bool MemberSession::IsListed() const {
  return has_fetched_members_ && std::ranges::contains(members_.list()->members, options_.member);
}

void MemberSession::NotifyMembersChanged() const {
  if (options_.on_members_changed) options_.on_members_changed(members_.list());
}

Task<> MemberSession::SendHeartbeats(Address address) {
  uint64_t list_number = 0;
  for (bool was_failing = false;;) {
    const TimePoint start = clock_.Now();
    const Result<uint64_t> result = co_await SendHeartbeat(address, list_number);
    if (!result) heartbeat_errors_[address] = result.error();
    if (!std::exchange(was_failing, !result) && !result) {
      LogWarning("heartbeat failed", {{"address", address}, {"error", result.error().message}});
    }
    if (!result && result.error().code == ErrorCode::kDeadlineExceeded &&
        rpc_.GetProgress(address).last_receive_time <
            clock_.Now() - interval_ - kSilenceBeforeReconnect) {
      rpc_.Disconnect(address);
    }
    list_number = result.value_or(0);
    co_await clock_.SleepUntil(result ? start + kMinHeartbeatInterval
                                      : clock_.Now() + DrawRetryDelay());
  }
}

// Every node reconnects to a failed metadata node, so the delay grows with their number.
Duration MemberSession::DrawRetryDelay() {
  const Duration delay =
      std::clamp<Duration>(kHeartbeatRetryDelayPerMember * members_.list()->members.size(),
                           kHeartbeatRetryDelay, kMaxHeartbeatRetryDelay);
  return Backoff(delay, delay).GetNextDelay(random_);
}

// `list_number` and the result are the numbers of the member list at `address`.
Task<Result<uint64_t>> MemberSession::SendHeartbeat(const Address& address, uint64_t list_number) {
  wire::HeartbeatT heartbeat{.member = SerializeToString(EncodeMember(options_.member)),
                             .boot_id = boot_id_,
                             .metrics_address = options_.metrics_address,
                             .member_list_number = list_number,
                             .session_id = session_id_,
                             .start_time_ms = start_time_ms_,
                             .interval_ms = static_cast<uint32_t>(interval_ / 1ms)};
  if (options_.get_source_error) heartbeat.source_error = options_.get_source_error();
  heartbeat.is_certificate_expired = clock_.GetWallTime() > options_.certificate_expiration_time;
  heartbeat.needs_source_identity =
      options_.needs_source_identity && options_.needs_source_identity();
  if (options_.get_activity) heartbeat.activity = options_.get_activity();
  const auto reply = DecodeReply<wire::HeartbeatReplyT>(
      co_await rpc_.CallUnary(address, kHeartbeat.GetId(), {.header = Serialize(heartbeat)},
                              kHeartbeatTimeoutIntervalCount * interval_));
  if (!reply) co_return std::unexpected(reply.error());
  interval_ =
      std::clamp<Duration>(reply->interval_ms * 1ms, kHeartbeatInterval, kMaxHeartbeatInterval);
  const bool had_error = heartbeat_errors_.erase(address) != 0;
  if (!reply->name_conflict.empty()) {
    if (!had_error) LogError("node name conflict", {{"error", reply->name_conflict}});
    heartbeat_errors_[address] = {ErrorCode::kAlreadyExists, reply->name_conflict};
  }
  uint64_t& grants_hash = grants_hashes_.try_emplace(address, reply->grants_hash).first->second;
  on_reply_(*reply, std::exchange(grants_hash, reply->grants_hash) != reply->grants_hash);
  if (heartbeat.needs_source_identity && !reply->source_identity.empty())
    options_.on_source_identity(reply->source_identity);
  if (reply->member_list_number >= members_.list()->number) list_confirmation_time_ = clock_.Now();
  if (clock_.Now() - list_confirmation_time_ > kListRollbackIntervalCount * interval_) {
    members_.Invalidate();
    has_fetched_members_ = false;
  }
  // The first request also replaces a saved list of another cluster.
  if (member_fetch_.empty() && (list_number == 0 || !has_fetched_members_ ||
                                reply->member_list_number > members_.list()->number)) {
    member_fetch_.Spawn(FetchMembers(address));
  }
  co_return reply->member_list_number;
}

Task<> MemberSession::FetchMembers(Address address) {
  auto update = DecodeReply<wire::MemberUpdateT>(co_await rpc_.CallUnary(
      address, kGetMembers.GetId(), {.header = Serialize(members_.MakeRequest())},
      kFetchTimeoutIntervalCount * interval_));
  if (!update) {
    if (!std::exchange(fetch_error_, update.error()))
      LogWarning("cannot fetch the member list",
                 {{"address", address}, {"error", update.error().message}});
    co_return;
  }
  fetch_error_.reset();
  if (members_.ApplyUpdate(std::move(*update))) {
    NotifyMembersChanged();
    if (member_save_.empty()) member_save_.Spawn(SaveMembersAfterDelay());
  }
  has_fetched_members_ = true;
  members_fetched_.NotifyAll();
}

// One write covers a burst of changes.
Task<> MemberSession::SaveMembersAfterDelay() {
  co_await clock_.Sleep(kSaveDelayPerMember * members_.list()->members.size());
  member_file_.StartSave();
}

}  // namespace tidepool
