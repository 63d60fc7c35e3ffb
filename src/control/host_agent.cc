#include "control/host_agent.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "control/activity_reports.h"
#include "control/member_cache.h"
#include "control/pin_session.h"
#include "control/state_file.h"

namespace tidepool {
namespace {

// Shorter than a client's retry timeout, which continues with the metadata service directly.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kHeartbeatTimeout = 3 * kHeartbeatInterval;
constexpr Duration kMinHeartbeatInterval = 100ms;
constexpr Duration kHeartbeatRetryDelay = 250ms;
constexpr Duration kHeartbeatRetryDelayPerMember = 1ms;
constexpr Duration kMaxHeartbeatRetryDelay = 2s;
constexpr Duration kMemberFetchTimeout = 10s;
constexpr Duration kSaveDelayPerMember = 1ms;
constexpr Duration kLivenessInterval = 500ms;
constexpr Duration kPinSynchronizationInterval = 10s;
constexpr Duration kSaveTimeout = 1s;
constexpr Duration kLeaveTimeout = 2s;

class HostAgentImpl final : public HostAgent {
 public:
  HostAgentImpl(Runtime& runtime, RpcClient& rpc, HostAgentOptions options)
      : clock_(runtime.clock()),
        random_(runtime.random()),
        rpc_(rpc),
        options_(std::move(options)),
        boot_id_(options_.processes->GetOwnIdentity().boot_id),
        service_(runtime, rpc, options_.metadata, kRetryTimeout),
        pins_(runtime, service_, {.host = options_.member.name, .boot_ids = {boot_id_}}),
        boot_file_(
            runtime.disk(), options_.state_directory, "boots.state",
            [this] { return Serialize(pins_.ExportBootHistory()); }, /*is_durable=*/true),
        pin_file_(runtime.disk(), options_.state_directory, "pins.state",
                  [this] { return Serialize(pins_.ExportState()); }),
        member_file_(runtime.disk(), options_.state_directory, "members.state",
                     [this] { return members_.GetSerializedUpdate({}); }) {}

  Task<> LoadAndStart() {
    const auto boot_history = co_await boot_file_.Load<wire::HostPinsT>();
    pins_.ImportState(co_await pin_file_.Load<wire::HostPinsT>(), boot_history);
    StartSave(boot_file_);
    members_.ApplyUpdate(co_await member_file_.Load<wire::MemberUpdateT>());
    tasks_.Spawn([this]() -> Task<> {
      if (members_.list()->number != 0) NotifyMembersChanged();
      co_return;
    });
    for (const Address& address : options_.metadata) heartbeats_.Spawn(SendHeartbeats(address));
    tasks_.Spawn(MonitorHolders());
    tasks_.Spawn(SynchronizePins());
  }

  void RegisterMethods(RpcServer& server) override {
    RegisterControlPing(server);
    activity_sender_.RegisterMethods(server);
    RegisterControlMethod(server, kAbandonOpens,
                          std::bind_front(&HostAgentImpl::HandleAbandon, this));
    RegisterControlMethod(server, kCreateNamedPin,
                          std::bind_front(&HostAgentImpl::HandleCreatePin, this));
    RegisterControlMethod(server, kOpenLocally, std::bind_front(&HostAgentImpl::HandleOpen, this));
    RegisterControlMethod(server, kReleaseProcessPins,
                          std::bind_front(&HostAgentImpl::HandleRelease, this));
    RegisterControlMethod(
        server, kGetMembers,
        [this](wire::MemberRequestT request, const PeerIdentity&) -> Task<Result<Buffer>> {
          co_return members_.GetSerializedUpdate(request);
        });
  }

  Task<> WaitUntilJoined() override {
    while (!IsListed()) co_await members_fetched_.Wait();
  }

  Task<> Leave() override {
    options_.member.is_available = false;
    heartbeats_.CancelAll();
    for (const Address& address : options_.metadata) heartbeats_.Spawn(SendHeartbeats(address));
    const TimePoint deadline = clock_.Now() + kLeaveTimeout;
    while (!IsListed() && !options_.metadata.empty()) {
      if (!co_await WaitUntil(clock_, deadline, members_fetched_)) break;
    }
  }

  [[nodiscard]] MemberListPtr GetMembers() const override { return members_.list(); }

 private:
  using CreationBatcher = Batcher<wire::NamedPinRequestT, wire::PinListT>;

  [[nodiscard]] bool IsListed() const {
    return has_fetched_members_ && std::ranges::contains(members_.list()->members, options_.member);
  }

  void NotifyMembersChanged() const {
    if (options_.on_members_changed) options_.on_members_changed(members_.list());
  }

  Task<Status> SavePins() {
    if (Status saved = co_await boot_file_.Save(); !saved) co_return saved;
    co_return co_await pin_file_.Save();
  }

  void StartSave(StateFile& file) {
    tasks_.Spawn([&file]() -> Task<> { std::ignore = co_await file.Save(); });
  }

  Task<Result<wire::LocalOpenReplyT>> HandleOpen(wire::PinGroupT request,
                                                 const PeerIdentity& peer) {
    if (request.holders.size() != 1) {
      co_return MakeError(ErrorCode::kInvalidArgument, "an open has 1 holder, not {}",
                          request.holders.size());
    }
    // The kernel translates the PID of a client in a container into this node's namespace.
    ProcessIdentity process = DecodeHolder(request.holders.front());
    if (peer.process && peer.process->pid != 0) {
      process = options_.processes->FindProcess(peer.process->pid).value_or(process);
    }
    // A sandbox can report a boot id of its own, which must not count as proof of a reboot.
    if (std::exchange(process.boot_id, boot_id_) != boot_id_) process.pid_namespace = 0;
    wire::HolderT& holder = request.holders.front();
    const uint64_t open_id = holder.open_id;
    holder = EncodeHolder(process, peer.name);
    holder.open_id = open_id;

    Result<PinnedVersion> opened = co_await pins_.Open(request);
    if (!opened) co_return std::unexpected(opened.error());
    // After a restart, the node could not report an unsaved pin to a recovery. The client then
    // opens without the node.
    if (const Status saved = co_await WithTimeout(clock_, kSaveTimeout, SavePins()); !saved) {
      std::ignore = co_await pins_.Release(request.dataset, opened->pin);
      co_return MakeError(ErrorCode::kUnavailable, "cannot save the pin: {}",
                          saved.error().message);
    }
    co_return wire::LocalOpenReplyT{.version = SerializeToString(opened->version),
                                    .pin = std::move(opened->pin),
                                    .member_list_number = members_.list()->number};
  }

  Task<Result<wire::EmptyT>> HandleRelease(wire::ReleaseRequestT request,
                                           const PeerIdentity& peer) {
    for (const std::string& pin : request.pins) {
      const wire::HolderT* holder = pins_.FindHolder(pin);
      if (holder == nullptr) {
        co_return MakeError(ErrorCode::kUnavailable, "this node does not hold pin '{}'", pin);
      }
      Status status = CheckPinOwner(peer, holder->owner, pin);
      StartSave(pin_file_);
      if (status) status = co_await pins_.Release(request.dataset, pin);
      if (!status) co_return std::unexpected(status.error());
    }
    co_return wire::EmptyT{};
  }

  Task<Result<wire::PinListT>> HandleCreatePin(wire::NamedPinRequestT request,
                                               const PeerIdentity& peer) {
    request.owner = peer.name;
    std::string key = std::format("{:?}{}{:?}{}{:?}", request.dataset, request.version,
                                  request.name, request.release_count, request.owner);
    return pin_creations_.Submit(std::move(key), std::move(request));
  }

  Task<Result<wire::EmptyT>> HandleAbandon(wire::AbandonRequestT request,
                                           const PeerIdentity& peer) {
    for (const uint64_t open_id : request.open_ids) {
      abandoned_opens_.emplace_back(peer.name, open_id);
      if (abandoned_opens_.size() > kMaxAbandonedOpenCount) abandoned_opens_.pop_front();
    }
    co_return wire::EmptyT{};
  }

  Task<Status> ForwardCreations(const CreationBatcher::Batch& batch) {
    const Result<wire::PinListT> reply =
        co_await service_.Call(kCreateNamedPin, batch.front()->request);
    for (const auto& entry : batch) entry->reply = reply;
    co_return {};
  }

  void ReleaseUnheldPins(const wire::PinGroupT& group) {
    for (const wire::HolderT& holder : group.holders) {
      const bool is_abandoned =
          std::ranges::contains(abandoned_opens_, std::pair(holder.owner, holder.open_id));
      if (!is_abandoned && !options_.processes->HasExited(DecodeHolder(holder))) continue;
      pins_.StartRelease(group, holder);
      StartSave(pin_file_);
    }
  }

  Task<> MonitorHolders() {
    while (true) {
      for (const auto& group : pins_.groups() | std::views::values) ReleaseUnheldPins(group);
      co_await clock_.Sleep(kLivenessInterval);
    }
  }

  Task<> SynchronizePins() {
    co_await members_fetched_.Wait();
    while (true) {
      const Result<std::vector<wire::PinGroupT>> direct_groups = co_await pins_.Synchronize();
      if (direct_groups) {
        for (const wire::PinGroupT& group : *direct_groups) ReleaseUnheldPins(group);
        StartSave(pin_file_);
      }
      const Duration delay = direct_groups ? kPinSynchronizationInterval : kHeartbeatInterval;
      co_await WaitUntil(clock_, clock_.Now() + delay, round_changed_);
    }
  }

  Task<> SendHeartbeats(Address address) {
    uint64_t list_number = 0;
    for (bool was_failing = false;;) {
      const TimePoint start = clock_.Now();
      const Result<uint64_t> result = co_await SendHeartbeat(address, list_number);
      if (!std::exchange(was_failing, !result) && !result) {
        LogWarning("heartbeat failed", {{"address", address}, {"error", result.error().message}});
      }
      if (!result && result.error().code == ErrorCode::kDeadlineExceeded &&
          rpc_.GetProgress(address).last_receive_time < clock_.Now() - kRetryTimeout) {
        rpc_.Disconnect(address);
      }
      list_number = result.value_or(0);
      co_await clock_.SleepUntil(result ? start + kMinHeartbeatInterval
                                        : clock_.Now() + DrawRetryDelay());
    }
  }

  // Every node reconnects to a failed metadata node, so the delay grows with their number.
  Duration DrawRetryDelay() {
    const Duration delay =
        std::clamp<Duration>(kHeartbeatRetryDelayPerMember * members_.list()->members.size(),
                             kHeartbeatRetryDelay, kMaxHeartbeatRetryDelay);
    return Backoff(delay, delay).GetNextDelay(random_);
  }

  // `list_number` and the result are the numbers of the member list at `address`.
  Task<Result<uint64_t>> SendHeartbeat(const Address& address, uint64_t list_number) {
    wire::HeartbeatT heartbeat{.member = SerializeToString(EncodeMember(options_.member)),
                               .boot_id = boot_id_,
                               .metrics_address = options_.metrics_address,
                               .member_list_number = list_number};
    if (options_.get_activity) heartbeat.activity = options_.get_activity();
    const auto reply = DecodeReply<wire::HeartbeatReplyT>(co_await rpc_.CallUnary(
        address, kHeartbeat.GetId(), {.header = Serialize(heartbeat)}, kHeartbeatTimeout));
    if (!reply) co_return std::unexpected(reply.error());
    if (reply->round_id != pins_.round_id()) round_changed_.NotifyAll();
    // The first request also replaces a saved list of another cluster.
    if (member_fetch_.empty() && (list_number == 0 || !has_fetched_members_ ||
                                  reply->member_list_number > members_.list()->number)) {
      member_fetch_.Spawn(FetchMembers(address));
    }
    co_return reply->member_list_number;
  }

  Task<> FetchMembers(Address address) {
    auto update = DecodeReply<wire::MemberUpdateT>(co_await rpc_.CallUnary(
        address, kGetMembers.GetId(), {.header = Serialize(members_.MakeRequest())},
        kMemberFetchTimeout));
    if (!update) co_return;
    if (members_.ApplyUpdate(std::move(*update))) {
      NotifyMembersChanged();
      if (member_save_.empty()) member_save_.Spawn(SaveMembersAfterDelay());
    }
    has_fetched_members_ = true;
    members_fetched_.NotifyAll();
  }

  // One write covers a burst of changes.
  Task<> SaveMembersAfterDelay() {
    co_await clock_.Sleep(kSaveDelayPerMember * members_.list()->members.size());
    StartSave(member_file_);
  }

  Clock& clock_;
  Random& random_;
  RpcClient& rpc_;
  HostAgentOptions options_;
  ActivitySender activity_sender_{rpc_, options_.metadata};
  std::string boot_id_;
  MetaChannel service_;
  MemberCache members_;
  bool has_fetched_members_ = false;
  Signal members_fetched_;
  Signal round_changed_;
  PinSession pins_;
  std::deque<std::pair<std::string, uint64_t>> abandoned_opens_;  // Owner and open id.
  CreationBatcher pin_creations_{
      {}, [this](const auto&, const auto& batch) { return ForwardCreations(batch); }};
  StateFile boot_file_;
  StateFile pin_file_;
  StateFile member_file_;
  TaskGroup tasks_;
  TaskGroup member_fetch_;
  TaskGroup member_save_;
  TaskGroup heartbeats_;
};

}  // namespace

Task<Result<std::unique_ptr<HostAgent>>> HostAgent::Start(Runtime& runtime, RpcClient& rpc,
                                                          HostAgentOptions options) {
  if (options.member.name.empty() || options.member.addresses.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a node needs a name and an address");
  }
  auto agent = std::make_unique<HostAgentImpl>(runtime, rpc, std::move(options));
  co_await agent->LoadAndStart();
  co_return std::move(agent);
}

}  // namespace tidepool
