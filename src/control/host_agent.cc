#include "control/host_agent.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

#include "control/activity_reports.h"
#include "control/boot_history.h"
#include "control/cluster_identity.h"
#include "control/member_session.h"
#include "control/pin_session.h"
#include "control/state_file.h"

namespace tidepool {
namespace {

// Shorter than a client's retry timeout, which continues with the metadata service directly.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kLivenessInterval = 500ms;
constexpr Duration kMinPinSynchronizationInterval = 10s;
constexpr int kHeartbeatsPerPinSynchronization = 4;
constexpr Duration kSaveTimeout = 1s;

std::string DescribeMachine(const HostAgentOptions& options) {
  const std::string uuid = options.processes->GetMachineId();
  if (uuid.empty()) return {};
  return std::format(
      "{}/{}", ParseHostPort(options.member.addresses.front()).value_or(HostPort{}).host, uuid);
}

class HostAgentImpl final : public HostAgent {
 public:
  HostAgentImpl(Runtime& runtime, RpcClient& rpc, HostAgentOptions options)
      : clock_(runtime.clock()),
        options_(std::move(options)),
        boot_id_(options_.processes->GetOwnIdentity().boot_id),
        boot_history_(options_.member.name, DescribeMachine(options_), boot_id_),
        service_(runtime, rpc, options_.metadata, kRetryTimeout),
        activity_sender_(rpc, options_.metadata),
        markers_(runtime, *options_.processes),
        pins_(runtime, service_,
              {.host = options_.member.name, .boot_ids = {boot_id_}, .markers = &markers_}),
        boot_file_(
            runtime.disk(), options_.state_directory, "boots.state",
            [this] { return Serialize(boot_history_.ExportHistory()); }, /*is_durable=*/true),
        pin_file_(runtime.disk(), options_.state_directory, "pins.state",
                  [this] { return Serialize(pins_.ExportState()); }),
        membership_(runtime, rpc, options_,
                    std::bind_front(&HostAgentImpl::HandleHeartbeatReply, this)) {}

  Task<> LoadAndStart() {
    // The service may refuse this node's certificate and accept that of its client.
    service_.set_is_bypassable(true);
    boot_history_.ImportHistory(co_await boot_file_.Load<wire::HostPinsT>());
    std::ignore = co_await markers_.Refresh();
    pins_.ImportState(co_await pin_file_.Load<wire::HostPinsT>(), markers_);
    session_marker_ = options_.processes->AddMarker(ComputeMarkerId(pins_.id(), PinRole::kSession))
                          .value_or(nullptr);
    boot_file_.StartSave();
    pin_file_.StartSave();
    co_await membership_.LoadAndStart(pins_.id());
    tasks_.Spawn(MonitorHolders());
    tasks_.Spawn(SynchronizePins());
  }

  void RegisterMethods(RpcServer& server) override {
    RegisterControlPing(server, [] { return kHeartbeatInterval; });
    activity_sender_.RegisterMethods(server);
    RegisterControlMethod(server, kAbandonOpens,
                          std::bind_front(&HostAgentImpl::HandleAbandon, this));
    RegisterControlMethod(server, kIdentifyCluster,
                          [this](wire::EmptyT, const PeerIdentity&) { return IdentifyCluster(); });
    const RequestCheck check_cluster = [this](const Message& request) -> Task<Status> {
      const Result<wire::ClusterIdentityT> identity = co_await IdentifyCluster();
      if (!identity) co_return std::unexpected(identity.error());
      co_return CheckRequestCluster(request, identity->cluster_id);
    };
    RegisterControlMethod(server, kCreateNamedPin,
                          std::bind_front(&HostAgentImpl::HandleCreatePin, this), check_cluster);
    RegisterControlMethod(server, kOpenLocally, std::bind_front(&HostAgentImpl::HandleOpen, this),
                          check_cluster);
    RegisterControlMethod(server, kSharePin, std::bind_front(&HostAgentImpl::HandleShare, this));
    RegisterControlMethod(server, kUnsharePin, [this](wire::PinQueryT pin, const PeerIdentity&) {
      return HandleUnshare(std::move(pin));
    });
    RegisterControlMethod(
        server, kCheckPin,
        [this](wire::PinQueryT pin, const PeerIdentity&) -> Task<Result<wire::EmptyT>> {
          if (pins_.IsKnownPin(pin.name)) co_return wire::EmptyT{};
          co_return MakeMissingPinError(pin.dataset, pin.name);
        });
    RegisterControlMethod(server, kReleaseProcessPins,
                          std::bind_front(&HostAgentImpl::HandleRelease, this));
    RegisterControlMethod(
        server, kGetMembers,
        [this](wire::MemberRequestT request, const PeerIdentity&) -> Task<Result<Buffer>> {
          co_return CheckMemberReplySize(membership_.cache().GetSerializedUpdate(request),
                                         request.is_compact);
        });
  }

  Task<> WaitUntilJoined() override { return membership_.WaitUntilJoined(); }
  [[nodiscard]] Status CheckJoined() const override { return membership_.CheckJoined(); }
  Task<> Leave() override { return membership_.Leave(); }
  [[nodiscard]] MemberListPtr GetMembers() const override { return membership_.list(); }

 private:
  using CreationBatcher = Batcher<wire::NamedPinRequestT, wire::PinListT>;

  void HandleHeartbeatReply(const wire::HeartbeatReplyT& reply, bool has_new_grants) {
    if (has_new_grants) ++grants_change_count_;
    service_.set_heartbeat_interval(membership_.heartbeat_interval());
    const size_t boot_count = boot_history_.boot_ids().size();
    const bool has_rebooted = boot_history_.RecordHeartbeatReply(clock_.Now(), reply.is_name_shared,
                                                                 membership_.heartbeat_interval());
    if (has_rebooted) pins_.set_boot_ids(boot_history_.boot_ids());
    if (boot_history_.boot_ids().size() != boot_count) boot_file_.StartSave();
    if (reply.round_id != pins_.round_id() || has_new_grants || has_rebooted)
      round_changed_.NotifyAll();
    // The node follows its member list to a cluster that has replaced the earlier one.
    const std::string cluster_id = membership_.cache().MakeRequest().cluster_id;
    if (!cluster_id.empty() && cluster_id != service_.cluster_id()) service_.set_cluster_id({});
  }

  Task<Result<wire::ClusterIdentityT>> IdentifyCluster() {
    while (service_.cluster_id().empty()) {
      // The call succeeds only at a metadata node that serves, and so resolves the id.
      const auto reply = co_await service_.Call(kGetMembers, membership_.cache().MakeRequest());
      if (!reply) co_return AddContext(reply.error(), std::format("node {}", options_.member.name));
    }
    co_return wire::ClusterIdentityT{.cluster_id = service_.cluster_id(),
                                     .metadata = options_.metadata,
                                     .node_name = options_.member.name};
  }

  Task<Status> SavePins() {
    if (Status saved = co_await boot_file_.Save(); !saved) co_return saved;
    co_return co_await pin_file_.Save();
  }

  // Replaces the holder of `request` with what this node knows of `peer`.
  Status IdentifyHolder(wire::PinGroupT& request, const PeerIdentity& peer) const {
    if (request.holders.size() != 1) {
      return MakeError(ErrorCode::kInvalidArgument, "an open has 1 holder, not {}",
                       request.holders.size());
    }
    // The kernel translates the PID of a client in a container into this node's namespace.
    const wire::HolderT reported = request.holders.front();
    ProcessIdentity process = DecodeHolder(reported);
    if (peer.process && peer.process->pid != 0) {
      process = options_.processes->FindProcess(peer.process->pid).value_or(process);
    }
    // A sandbox can report a boot id of its own, which must not count as proof of a reboot.
    if (std::exchange(process.boot_id, boot_id_) != boot_id_) process.pid_namespace = 0;
    wire::HolderT& holder = request.holders.front();
    holder = EncodeHolder(process, peer.name);
    holder.open_id = reported.open_id;
    if (reported.boot_id == boot_id_) holder.marker_id = reported.marker_id;
    return {};
  }

  [[nodiscard]] wire::LocalOpenReplyT MakeOpenReply(const wire::VersionT& version,
                                                    std::string pin) {
    return {.version = SerializeToString(version),
            .pin = std::move(pin),
            .member_list_number = membership_.list()->number,
            .node_name = options_.member.name,
            .cluster_id = membership_.cache().MakeRequest().cluster_id};
  }

  // A client that holds no markers releases its pin without regard to the processes that share it.
  [[nodiscard]] bool IsReleasedThroughNode(const std::string& pin) const {
    const wire::HolderT* holder = pins_.FindHolder(pin);
    return holder != nullptr &&
           (holder->marker_id != 0 || markers_.HasHolder(pin) || markers_.HasClientEnded(*holder));
  }

  Task<Result<wire::LocalOpenReplyT>> HandleShare(wire::PinGroupT request,
                                                  const PeerIdentity& peer) {
    if (const Status status = IdentifyHolder(request, peer); !status)
      co_return std::unexpected(status.error());
    const std::string& pin = request.parent_pin;
    if (!IsReleasedThroughNode(pin) && pins_.FindVersion(pin) != nullptr)
      std::ignore = co_await markers_.Refresh();
    if (!IsReleasedThroughNode(pin) || checked_grants_change_count_ != grants_change_count_)
      co_return MakeMissingPinError(request.dataset, pin);
    const wire::VersionT* version = pins_.FindVersion(pin);
    const bool is_observable =
        markers_.is_supported() && request.holders.front().pid_namespace == pid_namespace_;
    // Only the metadata service checks the grants of another owner.
    if (version == nullptr || !is_observable || version->dataset != request.dataset ||
        version->number != request.version || pins_.FindHolder(pin)->owner != peer.name) {
      co_return MakeMissingPinError(request.dataset, pin);
    }
    markers_.AddSharer(pin);
    co_return MakeOpenReply(*version, pin);
  }

  Task<Result<wire::EmptyT>> HandleUnshare(wire::PinQueryT pin) {
    const wire::HolderT* holder = pins_.FindHolder(pin.name);
    if (holder == nullptr || !HasEnded(*holder)) co_return wire::EmptyT{};
    std::ignore = co_await markers_.Refresh();
    if (markers_.MayBeShared(pin.name)) co_return wire::EmptyT{};
    pin_file_.StartSave();
    co_return (co_await pins_.Release(pin.dataset, pin.name)).transform([] {
      return wire::EmptyT{};
    });
  }

  Task<Result<wire::LocalOpenReplyT>> HandleOpen(wire::PinGroupT request,
                                                 const PeerIdentity& peer) {
    if (const Status status = IdentifyHolder(request, peer); !status)
      co_return std::unexpected(status.error());
    request.is_owner_admin = peer.roles.Contains(Role::kAdmin);

    const std::string cluster_id = service_.cluster_id();
    Result<PinnedVersion> opened = co_await pins_.Open(request);
    if (!opened) co_return std::unexpected(opened.error());
    if (service_.cluster_id() != cluster_id) {
      std::ignore = co_await pins_.Release(request.dataset, opened->pin);
      co_return MakeError(ErrorCode::kUnavailable, "the node left cluster {}", cluster_id);
    }
    // After a restart, the node could not report an unsaved pin in a pin round. The client then
    // opens without the node.
    if (const Status saved = co_await WithTimeout(clock_, kSaveTimeout, SavePins()); !saved) {
      std::ignore = co_await pins_.Release(request.dataset, opened->pin);
      co_return MakeError(ErrorCode::kUnavailable, "cannot save the pin: {}",
                          saved.error().message);
    }
    co_return MakeOpenReply(opened->version, std::move(opened->pin));
  }

  Task<Result<wire::EmptyT>> HandleRelease(wire::ReleaseRequestT request,
                                           const PeerIdentity& peer) {
    for (const std::string& pin : request.pins) {
      if (request.spares_shared && markers_.MayBeShared(pin))
        std::ignore = co_await markers_.Refresh();
      const wire::HolderT* holder = pins_.FindHolder(pin);
      if (holder == nullptr) {
        co_return MakeError(ErrorCode::kUnavailable, "this node does not hold pin '{}'", pin);
      }
      Status status = CheckPinOwner(peer, holder->owner, request.dataset, pin);
      if (status && request.spares_shared && markers_.MayBeShared(pin)) {
        AbandonOpen(holder->owner, holder->open_id);
        co_return MakeError(ErrorCode::kConflict, "other processes share pin '{}'", pin);
      }
      pin_file_.StartSave();
      if (status) status = co_await pins_.Release(request.dataset, pin);
      if (!status) co_return std::unexpected(status.error());
    }
    co_return wire::EmptyT{};
  }

  Task<Result<wire::PinListT>> HandleCreatePin(wire::NamedPinRequestT request,
                                               const PeerIdentity& peer) {
    request.owner = peer.name;
    request.is_owner_admin = peer.roles.Contains(Role::kAdmin);
    std::string key =
        std::format("{:?}{}{:?}{:?}{}{:?}{}", request.dataset, request.version, request.draft,
                    request.name, request.release_count, request.owner, request.is_owner_admin);
    key += request.content_id;
    return pin_creations_.Submit(std::move(key), std::move(request));
  }

  Task<Result<wire::EmptyT>> HandleAbandon(wire::AbandonRequestT request,
                                           const PeerIdentity& peer) {
    for (const uint64_t open_id : request.open_ids) AbandonOpen(peer.name, open_id);
    if (!has_synchronized_)
      co_return MakeError(ErrorCode::kUnavailable, "the node has not fetched its pins");
    co_await ReleaseUnheldPins({std::from_range, pins_.groups() | std::views::values});
    co_return (co_await pin_file_.Save()).transform([] { return wire::EmptyT{}; });
  }

  void AbandonOpen(const std::string& owner, uint64_t open_id) {
    abandoned_opens_.emplace_back(owner, open_id);
    if (abandoned_opens_.size() > kMaxAbandonedOpenCount) abandoned_opens_.pop_front();
  }

  Task<Status> ForwardCreations(const CreationBatcher::Batch& batch) {
    const Result<wire::PinListT> reply =
        co_await service_.Call(kCreateNamedPin, batch.front()->request);
    for (const auto& entry : batch) entry->reply = reply;
    co_return {};
  }

  [[nodiscard]] bool HasEnded(const wire::HolderT& holder) const {
    return std::ranges::contains(abandoned_opens_, std::pair(holder.owner, holder.open_id)) ||
           markers_.HasClientEnded(holder);
  }

  Task<> ReleaseUnheldPins(std::vector<wire::PinGroupT> groups) {
    bool is_refreshed = false;
    for (const wire::PinGroupT& group : groups) {
      for (const wire::HolderT& holder : group.holders) {
        if (!HasEnded(holder) || pins_.IsOfOtherNode(GetSessionId(group.id))) continue;
        const std::string pin = FormatProcessPinName(group.id, holder.index);
        if (markers_.MayBeShared(pin) && !std::exchange(is_refreshed, true))
          std::ignore = co_await markers_.Refresh();
        if (markers_.MayBeShared(pin)) continue;
        pins_.StartRelease(group, holder);
        pin_file_.StartSave();
      }
    }
  }

  Task<> MonitorHolders() {
    while (true) {
      co_await ReleaseUnheldPins({std::from_range, pins_.groups() | std::views::values});
      co_await clock_.Sleep(kLivenessInterval);
    }
  }

  Task<> SynchronizePins() {
    co_await membership_.members_fetched().Wait();
    while (true) {
      const uint64_t grants_change_count = grants_change_count_;
      pins_.set_has_name_conflict(GetErrorCode(CheckJoined()) == ErrorCode::kAlreadyExists);
      const Result<std::vector<wire::PinGroupT>> direct_groups = co_await pins_.Synchronize();
      if (direct_groups) {
        has_synchronized_ = true;
        checked_grants_change_count_ = grants_change_count;
        co_await ReleaseUnheldPins(*direct_groups);
        pin_file_.StartSave();
      }
      if (grants_change_count != grants_change_count_) continue;
      const Duration delay =
          direct_groups ? ComputePinSynchronizationInterval(membership_.heartbeat_interval())
                        : kHeartbeatInterval;
      co_await WaitUntil(clock_, clock_.Now() + delay, round_changed_);
    }
  }

  Clock& clock_;
  HostAgentOptions options_;
  std::string boot_id_;
  uint64_t pid_namespace_ = options_.processes->GetOwnIdentity().pid_namespace;
  BootHistory boot_history_;
  MetaChannel service_;
  ActivitySender activity_sender_;
  Signal round_changed_;
  PinMarkers markers_;
  PinSession pins_;
  Marker session_marker_;
  bool has_synchronized_ = false;
  // No pin is shared between a change of the grants and the synchronization that applies it.
  uint64_t grants_change_count_ = 0;
  uint64_t checked_grants_change_count_ = 0;
  std::deque<std::pair<std::string, uint64_t>> abandoned_opens_;  // Owner and open id.
  CreationBatcher pin_creations_{
      {}, [this](const auto&, const auto& batch) { return ForwardCreations(batch); }};
  StateFile boot_file_;
  StateFile pin_file_;
  MemberSession membership_;
  TaskGroup tasks_;
};

}  // namespace

Duration ComputePinSynchronizationInterval(Duration heartbeat_interval) {
  return std::max(kMinPinSynchronizationInterval,
                  kHeartbeatsPerPinSynchronization * heartbeat_interval);
}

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
