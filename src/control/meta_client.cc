#include "control/meta_client.h"

#include <algorithm>
#include <boost/scope/scope_exit.hpp>
#include <limits>
#include <ranges>
#include <set>
#include <utility>

#include "base/log.h"
#include "base/units.h"
#include "control/cluster_identity.h"
#include "control/lost_pin_monitor.h"
#include "control/member_cache.h"
#include "control/pin_session.h"
#include "control/snapshot_protocol.h"

namespace tidepool {
namespace {

constexpr Duration kAbandonReportInterval = 2s;
constexpr Duration kShareRetryInterval = 250ms;
constexpr Duration kNodeQueryTimeout = 2s;
constexpr Duration kSessionEndTimeout = 500ms;
// No dataset reaches this version number.
constexpr uint64_t kUnreachableNumber = UINT64_MAX;
// The ReadPlan::pin of a shared pin is its name, this, and a number.
constexpr char kShareSeparator = '+';
// A creation with this count has no effect, so a refusal leaves no duplicate that could have one.
constexpr uint64_t kUnknownReleaseCount = std::numeric_limits<uint64_t>::max();

Timestamp DecodeTimestamp(int64_t milliseconds) {
  return Timestamp(std::chrono::milliseconds(milliseconds));
}

VersionInfo DecodeVersion(const wire::VersionT& version) {
  return {.dataset = version.dataset,
          .number = version.number,
          .object_count = version.object_count,
          .total_bytes = version.total_bytes,
          .published_at = DecodeTimestamp(version.published_at_ms),
          .draft = version.draft,
          .is_checkpoint = version.is_checkpoint,
          .content_id = version.content_id,
          .is_partial = version.is_partial};
}

DatasetInfo DecodeDataset(const wire::DatasetT& dataset) {
  return {dataset.name, dataset.latest_version, dataset.version_count, dataset.retain_count,
          DecodeTimestamp(dataset.oldest_published_at_ms)};
}

WaitingDataset DecodeWaitingDataset(const wire::WaitingDatasetT& dataset) {
  return {dataset.name, dataset.retain_count, dataset.held_version_count};
}

PinInfo DecodePin(const wire::PinT& pin) {
  return {.dataset = pin.dataset,
          .version = pin.version,
          .name = pin.name,
          .is_named = !pin.id.empty(),
          .holder = pin.holder,
          .is_stale = pin.is_stale,
          .held_bytes = pin.held_bytes,
          .created_at = DecodeTimestamp(pin.created_at_ms)};
}

NodeInfo DecodeNode(const wire::NodeStatusT& node) {
  const Member member =
      Deserialize<wire::MemberT>(AsBytes(node.member)).and_then(DecodeMember).value_or(Member{});
  return {.name = member.name,
          .is_regional = member.role == NodeRole::kRegional,
          .is_alive = member.is_available,
          .rack = member.rack,
          .addresses = member.addresses.ToVector(),
          .metrics_address = node.metrics_address,
          .capacity_bytes = member.capacity,
          .heartbeat_age = std::optional<std::chrono::milliseconds>(node.heartbeat_age_ms),
          .activity = node.activity,
          .problem = node.problem};
}

ClientInfo DecodeClient(const wire::ClientActivityT& client) {
  return {client.host, client.has_node, client.age_ms * 1ms, client.activity};
}

template <typename Element, typename Decoder>
auto DecodeAll(const std::vector<Element>& elements, Decoder decode) {
  return elements | std::views::transform(decode) | std::ranges::to<std::vector>();
}

ReadPlan MakePlan(const wire::VersionT& version, std::string pin, MemberListPtr members) {
  VersionInfo info = DecodeVersion(version);
  info.content_id = ComputeContentId(version.manifest_root);  // Of the root that is really read.
  return {std::move(info), version.manifest_root, version.source, std::move(pin),
          std::move(members)};
}

template <typename T>
bool IsFinal(const Result<T>& result) {
  return result || !result.error().IsRetryable();
}

// Clears `is_stale` of each pin in `list` that is live in `other_list`.
void MarkLivePins(const wire::PinListT& other_list, wire::PinListT& list) {
  std::set<std::pair<std::string_view, std::string_view>> live_pins;
  for (const wire::PinT& pin : other_list.pins) {
    if (!pin.is_stale) live_pins.emplace(pin.dataset, pin.name);
  }
  for (wire::PinT& pin : list.pins) {
    if (live_pins.contains({pin.dataset, pin.name})) pin.is_stale = false;
  }
}

// Returns the state that a change of `dataset` names. After a refusal, that is the state of an
// absent dataset, so that the service refuses and audits the change itself.
Task<Result<wire::VersionListT>> ReadDatasetCounters(MetaChannel& service, std::string dataset) {
  const Result<wire::VersionListT> list =
      co_await service.Call(kListVersions, {.dataset = std::move(dataset), .omits_versions = true});
  co_return IsFinal(list) ? list.value_or(wire::VersionListT{}) : list;
}

Task<Result<wire::PinListT>> ListAllPins(MetaChannel& service, std::string dataset,
                                         bool omits_stale = false) {
  wire::PinListT list;
  wire::PinQueryT query{
      .dataset = std::move(dataset), .is_paginated = true, .omits_stale = omits_stale};
  while (true) {
    Result<wire::PinListT> page = co_await service.Call(kListPins, query);
    if (!page) co_return page;
    list.pins.append_range(page->pins | std::views::as_rvalue);
    if (page->cursor.empty()) break;
    query.cursor = std::move(page->cursor);
  }
  // After a failover to another release, the listing restarts.
  const auto get_sort_key = [](const wire::PinT& pin) {
    return std::tuple(std::string_view(pin.dataset), pin.id.empty(), std::string_view(pin.name),
                      std::string_view(pin.id));
  };
  std::ranges::sort(list.pins, {}, get_sort_key);
  list.pins.erase(std::ranges::unique(list.pins, {}, get_sort_key).begin(), list.pins.end());
  co_return list;
}

// Fails unless `node` is in the cluster of `service`, which the requests to `node` then name. If
// the node's metadata addresses include the client's, the client needs no connection to them.
Task<Status> VerifyNodeCluster(MetaChannel& node, MetaChannel& service,
                               const MetaClientOptions& options) {
  if (!node.cluster_id().empty() && node.cluster_id() == service.cluster_id()) co_return {};
  const Result<wire::ClusterIdentityT> identity = co_await node.Call(kIdentifyCluster, {});
  // A node that cannot name its cluster is bypassed.
  if (!identity && identity.error().code == ErrorCode::kInvalidArgument)
    co_return MakeError(ErrorCode::kUnavailable, "{}", identity.error().message);
  if (!identity) co_return std::unexpected(identity.error());
  if (service.cluster_id().empty() &&
      std::ranges::all_of(options.metadata, [&](const Address& address) {
        return std::ranges::contains(identity->metadata, address);
      })) {
    service.set_cluster_id(identity->cluster_id);
  }
  if (service.cluster_id().empty()) {
    const Result<wire::MemberUpdateT> reply =
        co_await service.Call(kGetMembers, {.is_compact = true});
    if (!reply) co_return std::unexpected(reply.error());
  }
  node.set_cluster_id(identity->cluster_id);
  co_return CheckNodeCluster(options.node, identity->cluster_id, service.cluster_id());
}

// Limits a `call` of the node to `timeout`, after which the caller uses the service directly. In a
// large cluster, that would add a connection and a member list for each rank to the load of a slow
// service, so only the node ends the call.
template <typename T>
Task<Result<T>> LimitNodeCall(Clock& clock, Duration timeout, Task<Result<T>> call,
                              MetaChannel& node) {
  const auto wait_for_timeout = [&]() -> Task<Result<T>> {
    co_await clock.Sleep(timeout);
    Event never_set;
    MemberCache members;
    auto update = co_await WithTimeout(clock, kNodeQueryTimeout,
                                       node.Call(kGetMembers, members.MakeRequest()));
    if (update) members.ApplyUpdate(*std::move(update));
    if (ComputeHeartbeatInterval(members.list()->members.size()) > kHeartbeatInterval)
      co_await never_set.Wait();
    co_return MakeError(ErrorCode::kDeadlineExceeded, "timed out after {:.3g} s",
                        ToSeconds(timeout));
  };
  co_return co_await WhenAny(std::move(call), wait_for_timeout());
}

// The service repeats any error of `node` that is not the node's own. `node` may be null.
template <typename Request, typename Reply>
Task<Result<Reply>> CallThroughNode(MetaChannel* node, MetaChannel& service,
                                    const MetaClientOptions& options,
                                    ControlMethod<Request, Reply> method, Request request) {
  if (node != nullptr) {
    const Status status = co_await VerifyNodeCluster(*node, service, options);
    if (!status && IsFinal(status)) co_return std::unexpected(status.error());
    if (status) {
      if (Result<Reply> reply = co_await node->Call(method, request)) co_return reply;
    }
  }
  co_return co_await service.Call(method, std::move(request));
}

std::vector<wire::PinGroupT>& GetReleasedGroups(wire::HostRequestT& request) {
  return request.is_awaited ? request.lost_groups : request.groups;
}

}  // namespace

MetaClient::MetaClient(Runtime& runtime, RpcClient& rpc, MetaClientOptions options)
    : runtime_(runtime),
      rpc_(rpc),
      options_(std::move(options)),
      service_(
          std::make_unique<MetaChannel>(runtime, rpc, options_.metadata, options_.retry_timeout)),
      members_(std::make_unique<MemberCache>()),
      direct_pins_(std::make_unique<PinSession>(
          runtime, *service_,
          PinSession::Options{
              .host = options_.host, .boot_ids = {options_.process.boot_id}, .is_direct = true})) {
  if (!options_.node.empty()) {
    node_ = std::make_unique<MetaChannel>(runtime, rpc, std::vector{options_.node}, 0s,
                                          /*resolves_cluster_id=*/false);
    node_->set_is_bypassable(true);
    const auto open_version = [this](wire::PinGroupT request) -> Task<Result<ReadPlan>> {
      request.holders = {MakeHolder()};
      bool use_node = true;
      co_return co_await OpenExisting(request, use_node);
    };
    lost_pins_ = std::make_unique<LostPinMonitor>(
        runtime.clock(), *node_, *service_,
        LostPinMonitor::Callbacks{open_version, std::bind_front(&MetaClient::Close, this)});
  }
}

MetaClient::~MetaClient() = default;

wire::HolderT MetaClient::MakeHolder() {
  if (marker_id_ == 0 && options_.processes != nullptr) {
    const uint64_t id = runtime_.random()() % kMarkerIdLimit;
    if (Result<Marker> marker = options_.processes->AddMarker(id)) {
      marker_ = *std::move(marker);
      marker_id_ = id;
    }
  }
  wire::HolderT holder = EncodeHolder(options_.process, {});
  holder.marker_id = marker_id_;
  return holder;
}

Task<Result<ReadPlan>> MetaClient::Open(OpenRequest request) {
  wire::PinGroupT group{
      .dataset = request.dataset,
      .version = request.version,
      .holders = {MakeHolder()},
      .named_pin = request.named_pin,
      .parent_pin = request.parent_pin.substr(0, request.parent_pin.find(kShareSeparator)),
      .draft = request.draft};
  if (node_ && options_.processes != nullptr && request.named_pin.empty() &&
      !group.parent_pin.empty()) {
    co_return co_await OpenCopy(group);
  }
  bool use_node = node_ != nullptr;
  Result<ReadPlan> plan = co_await OpenExisting(group, use_node);
  if (request.named_pin.empty() || !request.creates_pin) co_return plan;

  const wire::NamedPinRequestT creation{.dataset = request.dataset,
                                        .name = request.named_pin,
                                        .id = GenerateId(runtime_.random()),
                                        .version = request.version,
                                        .draft = request.draft,
                                        .content_id = request.content_id};
  // It repeats only if another client's pin was released and its version collected meanwhile.
  while (!plan && plan.error().code == ErrorCode::kNotFound && group.parent_pin != creation.id) {
    const Result<wire::PinT> pin = co_await FindOrCreatePin(creation, use_node);
    if (!pin) co_return std::unexpected(pin.error());
    if (pin->id == group.parent_pin) break;  // It outlasts its version, in a damaged catalog.
    // The pin may already be released again, so the open names its version and id.
    group.named_pin.clear();
    group.draft.clear();
    group.version = pin->version;
    group.parent_pin = pin->id;
    plan = co_await OpenExisting(group, use_node);
  }
  co_return plan;
}

Task<Result<ReadPlan>> MetaClient::OpenCopy(const wire::PinGroupT& request) {
  const Result<ReadPlan> plan = co_await SharePin(request);
  if (plan) co_return plan;
  if (plan.error().IsRetryable())
    co_return co_await WhenAny(OpenDirectly(request), SharePinWhenNodeReturns(request));
  bool use_node = true;
  co_return co_await OpenExisting(request, use_node);
}

Task<Result<ReadPlan>> MetaClient::SharePin(wire::PinGroupT request) {
  // The marker comes first, so that the node either refuses or finds it before any release.
  Result<Marker> marker =
      options_.processes->AddMarker(ComputeMarkerId(request.parent_pin, PinRole::kSharer));
  if (!marker) co_return MakeError(ErrorCode::kInternal, "{}", marker.error().message);
  Result<wire::LocalOpenReplyT> reply = co_await WithTimeout(
      runtime_.clock(), options_.retry_timeout, node_->Call(kSharePin, request));
  if (!reply) co_return std::unexpected(reply.error());
  if (const std::string& cluster_id = service_->cluster_id(); !cluster_id.empty()) {
    const Status status = CheckNodeCluster(options_.node, reply->cluster_id, cluster_id);
    if (!status) co_return std::unexpected(status.error());
  }
  reply->pin += std::format("{}{}", kShareSeparator, ++share_count_);
  const Result<ReadPlan> plan = co_await MakeLocalPlan(*std::move(reply));
  if (!plan) co_return plan;
  shared_pins_[plan->pin] = *std::move(marker);
  lost_pins_->AddPin(*plan, request.parent_pin);
  co_return plan;
}

Task<Result<ReadPlan>> MetaClient::SharePinWhenNodeReturns(const wire::PinGroupT& request) {
  while (true) {
    co_await runtime_.clock().Sleep(kShareRetryInterval);
    if (Result<ReadPlan> plan = co_await SharePin(request)) co_return plan;
  }
}

// Only this loop renews `release_count`, so no request has an effect after the call has returned.
Task<Result<wire::PinT>> MetaClient::FindOrCreatePin(wire::NamedPinRequestT request,
                                                     bool& use_node) {
  request.release_count = kUnknownReleaseCount;
  // A server that ignores `draft` must not select `latest`.
  if (!request.draft.empty()) request.version = kUnreachableNumber;
  while (true) {
    Result<wire::PinListT> reply;
    if (use_node) {
      reply = co_await LimitNodeCall(runtime_.clock(), options_.retry_timeout,
                                     node_->Call(kCreateNamedPin, request), *node_);
    }
    use_node = use_node && IsFinal(reply);
    if (!use_node) reply = co_await service_->Call(kCreateNamedPin, request);
    if (!reply) co_return std::unexpected(reply.error());
    if (!reply->pins.empty()) co_return std::move(reply->pins.front());
    request.release_count = reply->release_count;
  }
}

Task<Result<ReadPlan>> MetaClient::OpenExisting(const wire::PinGroupT& request, bool& use_node) {
  if (use_node) {
    Result<ReadPlan> plan = co_await LimitNodeCall(runtime_.clock(), options_.retry_timeout,
                                                   OpenThroughNode(request), *node_);
    if (IsFinal(plan)) co_return plan;
    use_node = false;
  }
  co_return co_await OpenDirectly(request);
}

Task<Result<ReadPlan>> MetaClient::OpenThroughNode(wire::PinGroupT request) {
  if (const Status status = co_await VerifyNodeCluster(*node_, *service_, options_); !status)
    co_return std::unexpected(status.error());
  const uint64_t open_id = runtime_.random()();
  request.holders.front().open_id = open_id;
  boost::scope::scope_exit abandon_open([&] { AbandonOpen(open_id); });
  Result<wire::LocalOpenReplyT> reply = co_await node_->Call(kOpenLocally, request);
  if (!reply && IsFinal(reply)) abandon_open.set_active(false);
  if (!IsFinal(reply)) node_->set_cluster_id({});  // The node may restart in another cluster.
  if (!reply) co_return std::unexpected(reply.error());
  const Result<ReadPlan> plan = co_await MakeLocalPlan(*std::move(reply));
  if (!plan) co_return plan;
  abandon_open.set_active(false);
  lost_pins_->AddPin(*plan, plan->pin);
  NodePin& pin = node_pins_[plan->pin] = {.open_id = open_id};
  // Without the marker, a restarted node asks the metadata service before it shares the pin.
  if (options_.processes != nullptr) {
    pin.marker = options_.processes->AddMarker(ComputeMarkerId(plan->pin, PinRole::kHolder))
                     .value_or(nullptr);
  }
  co_return plan;
}

Task<Result<ReadPlan>> MetaClient::MakeLocalPlan(wire::LocalOpenReplyT reply) {
  const auto version = Deserialize<wire::VersionT>(AsBytes(reply.version));
  if (!version) co_return std::unexpected(version.error());
  // Reads are correct with any member list, so a failed refresh does not fail the open.
  if (reply.member_list_number > members_->list()->number) {
    std::ignore = co_await RefreshMembers(*node_);
  }
  ReadPlan plan = MakePlan(*version, std::move(reply.pin), members_->list());
  plan.node_name = std::move(reply.node_name);
  co_return plan;
}

Task<Result<ReadPlan>> MetaClient::OpenDirectly(const wire::PinGroupT& request) {
  if (const Status status = co_await RefreshMembers(*service_); !status) {
    co_return std::unexpected(status.error());
  }
  if (tasks_.empty()) tasks_.Spawn(SynchronizeDirectPins());
  Result<PinnedVersion> opened = co_await direct_pins_->Open(request);
  if (!opened) co_return std::unexpected(opened.error());
  co_return MakePlan(opened->version, std::move(opened->pin), members_->list());
}

void MetaClient::AbandonOpen(uint64_t open_id) {
  abandoned_open_ids_.push_back(open_id);
  if (abandon_reporter_.empty()) abandon_reporter_.Spawn(ReportAbandonedOpens());
}

// The newest ids are repeated after an acknowledgement too, since their opens may still arrive.
Task<> MetaClient::ReportAbandonedOpens() {
  for (size_t erased_count = 0;;) {
    if (erased_count == 0) co_await runtime_.clock().Sleep(kAbandonReportInterval);
    const wire::AbandonRequestT request{
        .open_ids = {std::from_range,
                     abandoned_open_ids_ | std::views::take(kMaxAbandonedOpenCount)}};
    const Result<wire::EmptyT> reply = co_await node_->Call(kAbandonOpens, request);
    const size_t sent_count = request.open_ids.size();
    erased_count = reply && sent_count == kMaxAbandonedOpenCount
                       ? std::min(sent_count, abandoned_open_ids_.size() - sent_count)
                       : 0;
    abandoned_open_ids_.erase(abandoned_open_ids_.begin(),
                              abandoned_open_ids_.begin() + static_cast<ptrdiff_t>(erased_count));
  }
}

Task<> MetaClient::EndSession() {
  std::ignore =
      co_await WithTimeout(runtime_.clock(), kSessionEndTimeout, direct_pins_->ReportEnd());
}

Task<> MetaClient::SynchronizeDirectPins() {
  while (true) {
    co_await runtime_.clock().Sleep(kDirectPinSynchronizationInterval);
    std::ignore = co_await direct_pins_->Synchronize();
  }
}

Task<Status> MetaClient::Close(std::string dataset, std::string pin) {
  const auto replacement = lost_pins_ ? lost_pins_->RemovePin(pin) : std::nullopt;
  if (!replacement) co_return co_await ClosePin(std::move(dataset), std::move(pin));
  // A node that has returned with its state holds the lost pin again.
  std::vector<Task<Status>> closes;
  closes.push_back(ClosePin(dataset, std::move(pin)));
  closes.push_back(Close(dataset, *replacement));
  co_return (co_await WhenAll(std::move(closes))).back();
}

Task<Status> MetaClient::ClosePin(std::string dataset, std::string pin) {
  if (const size_t separator = pin.find(kShareSeparator); separator != std::string::npos) {
    if (shared_pins_.erase(pin) == 0) co_return {};
    // If this fails, the node finds by itself that the marker is gone.
    const wire::PinQueryT shared{.dataset = std::move(dataset), .name = pin.substr(0, separator)};
    std::ignore = co_await WithTimeout(runtime_.clock(), options_.retry_timeout,
                                       node_->Call(kUnsharePin, shared));
    co_return {};
  }
  const auto entry = node_pins_.find(pin);
  if (entry == node_pins_.end())
    co_return co_await ReleaseProcessPin(std::move(dataset), std::move(pin));
  // Only the node knows whether the pin is shared, so no other server may release it.
  boost::scope::scope_exit abandon_open([this, id = entry->second.open_id] { AbandonOpen(id); });
  node_pins_.erase(entry);
  const Result<wire::EmptyT> reply = co_await WithTimeout(
      runtime_.clock(), options_.retry_timeout,
      node_->Call(kReleaseProcessPins, {.dataset = dataset, .pins = {pin}, .spares_shared = true}));
  if (GetErrorCode(reply) == ErrorCode::kConflict) co_return {};
  abandon_open.set_active(!IsFinal(reply));
  co_return DiscardValue(reply);
}

Task<Status> MetaClient::ReleaseProcessPin(std::string dataset, std::string pin) {
  if (node_ && direct_pins_->FindHolder(pin) == nullptr) {
    std::optional<uint64_t> open_id;
    if (const auto entry = node_pins_.extract(pin)) open_id = entry.mapped().open_id;
    const Result<wire::EmptyT> reply =
        co_await WithTimeout(runtime_.clock(), options_.retry_timeout,
                             node_->Call(kReleaseProcessPins, {.dataset = dataset, .pins = {pin}}));
    if (IsFinal(reply)) co_return DiscardValue(reply);
    // The node still lists the pin, and would register it again after a recovery.
    if (open_id) AbandonOpen(*open_id);
  }
  co_return co_await direct_pins_->Release(std::move(dataset), std::move(pin));
}

Task<Status> MetaClient::RefreshMembers(MetaChannel& channel) {
  Result<wire::MemberUpdateT> update = co_await channel.Call(kGetMembers, members_->MakeRequest());
  if (!update) co_return std::unexpected(update.error());
  const std::string& cluster_id = service_->cluster_id();
  if (&channel == node_.get() && !cluster_id.empty() && update->cluster_id != cluster_id)
    co_return CheckNodeCluster(options_.node, update->cluster_id, cluster_id);
  members_->ApplyUpdate(std::move(*update));
  co_return {};
}

Task<Result<wire::SnapshotJobT>> MetaClient::JoinSnapshotJob(wire::JoinJobRequestT request) {
  return CallThroughNode(node_.get(), *service_, options_, kJoinSnapshotJob, std::move(request));
}

Task<Result<wire::PartLocationsT>> MetaClient::LocateParts(wire::LocatePartsRequestT request) {
  return CallThroughNode(node_.get(), *service_, options_, kLocateParts, std::move(request));
}

Task<Result<std::vector<SnapshotInfo>>> MetaClient::ListSnapshots() {
  const auto list = co_await service_->Call(kListSnapshots, {});
  if (!list) co_return std::unexpected(list.error());
  co_return DecodeAll(list->snapshots, [](const wire::SnapshotSummaryT& snapshot) {
    return SnapshotInfo{.dataset = snapshot.dataset,
                        .name = snapshot.name,
                        .rank_count = snapshot.rank_count,
                        .total_bytes = snapshot.total_bytes,
                        .age = snapshot.age_ms * 1ms,
                        .copy_count = snapshot.copy_count,
                        .live_copy_count = snapshot.live_copy_count};
  });
}

Task<Result<MemberListPtr>> MetaClient::GetMembers() {
  if (node_) {
    const Status status = co_await RefreshMembers(*node_);
    // The node's list is empty until it has joined.
    if (status && !members_->list()->members.empty()) co_return members_->list();
  }
  co_return (co_await RefreshMembers(*service_)).transform([this] { return members_->list(); });
}

Task<Result<PinInfo>> MetaClient::CreatePin(std::string dataset, uint64_t version, std::string name,
                                            std::string draft) {
  wire::NamedPinRequestT request{.dataset = std::move(dataset),
                                 .name = std::move(name),
                                 .id = GenerateId(runtime_.random()),
                                 .version = version,
                                 .draft = std::move(draft)};
  bool use_node = false;
  co_return (co_await FindOrCreatePin(std::move(request), use_node)).transform(DecodePin);
}

Task<Result<PinInfo>> MetaClient::PinDeletedVersion(std::string dataset, uint64_t version,
                                                    std::string name) {
  wire::NamedPinRequestT request{.dataset = std::move(dataset),
                                 .name = std::move(name),
                                 .id = GenerateId(runtime_.random()),
                                 .version = version,
                                 .allows_deleted = true};
  bool use_node = false;
  co_return (co_await FindOrCreatePin(std::move(request), use_node)).transform(DecodePin);
}

Task<Status> MetaClient::ReleasePin(std::string dataset, std::string name) {
  co_return DiscardValue(
      co_await ReleaseVersionPin(std::move(dataset), kLatestVersion, std::move(name)));
}

Task<Result<PinInfo>> MetaClient::ReleaseVersionPin(std::string dataset, uint64_t version,
                                                    std::string name) {
  if (dataset.empty() || name.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a release needs a dataset and a pin name");
  }
  // Releasing by id keeps a retry from releasing a later pin of the same name.
  const Result<wire::PinListT> list =
      co_await service_->Call(kListPins, {.dataset = dataset, .name = name});
  if (!list) co_return std::unexpected(list.error());
  if (list->pins.empty()) {
    // Without the read permission, the list has only the caller's own pins.
    const auto versions =
        co_await service_->Call(kListVersions, {.dataset = dataset, .omits_versions = true});
    if (GetErrorCode(versions) == ErrorCode::kPermissionDenied)
      co_return std::unexpected(versions.error());
    co_return MakeMissingPinError(dataset, name);
  }
  const wire::PinT& pin = list->pins.front();
  if (version != kLatestVersion && pin.version != version) {
    co_return MakeError(ErrorCode::kNotFound, "{}@{} has no pin {:?}, which holds version {}",
                        dataset, version, name, pin.version);
  }
  Status status;
  if (pin.id.empty()) {
    status = co_await ReleaseProcessPin(std::move(dataset), std::move(name));
  } else {
    status = DiscardValue(
        co_await service_->Call(kReleaseNamedPin, {.dataset = dataset,
                                                   .name = name,
                                                   .id = pin.id,
                                                   .request_id = GenerateId(runtime_.random())}));
  }
  co_return status.transform([&] { return DecodePin(pin); });
}

Task<Result<std::vector<PinInfo>>> MetaClient::ListPins(std::string dataset) {
  Result<wire::PinListT> list = co_await ListAllPins(*service_, dataset);
  if (!list) co_return std::unexpected(list.error());
  // Each metadata node times heartbeats by itself, and ReleaseHost() requires that all agree.
  const auto has_stale_pin = [&] { return std::ranges::any_of(list->pins, &wire::PinT::is_stale); };
  TaskGroup listings;
  const auto mark_live_pins = [&](Address address) -> Task<> {
    MetaChannel channel = MakeServerChannel(address);
    const Result<wire::PinListT> reply =
        co_await WithTimeout(runtime_.clock(), options_.retry_timeout,
                             ListAllPins(channel, dataset, /*omits_stale=*/true));
    if (reply) MarkLivePins(*reply, *list);
    if (!has_stale_pin()) listings.CancelAll();
  };
  if (has_stale_pin()) {
    for (const Address& address : options_.metadata) listings.Spawn(mark_live_pins(address));
  }
  co_await listings.Join();
  co_return DecodeAll(list->pins, DecodePin);
}

Task<Result<DraftInfo>> MetaClient::BeginDraft(DraftRequest request) {
  if (request.name.empty()) request.name = GenerateId(runtime_.random());
  request.has_random_token = request.token.empty();
  if (request.has_random_token) request.token = GenerateId(runtime_.random());
  request.names_fenced_attempt = true;
  while (true) {
    Result<DraftInfo> draft = co_await service_->Call(kBeginDraft, request);
    if (!draft || draft->open_attempt.empty()) co_return draft;
    request.fenced_attempt = std::move(draft->open_attempt);
  }
}

Task<Result<DraftInfo>> MetaClient::JoinDraft(std::string dataset, std::string attempt) {
  return service_->Call(kJoinDraft, {.dataset = std::move(dataset), .attempt = std::move(attempt)});
}

Task<Status> MetaClient::FinishWriter(std::string dataset, std::string attempt, std::string writer,
                                      std::string fragment,
                                      std::vector<std::string> unchanged_patterns,
                                      WriterSummary summary) {
  wire::WriterRequestT request{.dataset = std::move(dataset),
                               .attempt = std::move(attempt),
                               .writer = std::move(writer),
                               .fragment = std::move(fragment),
                               .unchanged_patterns = std::move(unchanged_patterns),
                               .in_place_hash = summary.in_place_hash,
                               .has_mirror = summary.has_mirror,
                               .blob_count = summary.blob_count,
                               .import_shards = std::move(summary.import_shards)};
  co_return DiscardValue(co_await service_->Call(kFinishWriter, std::move(request)));
}

Task<Result<VersionInfo>> MetaClient::Commit(std::string dataset, std::string attempt,
                                             std::vector<std::string> writers,
                                             CommitOptions options) {
  wire::CommitRequestT request{.dataset = std::move(dataset),
                               .attempt = std::move(attempt),
                               .writers = std::move(writers),
                               .should_rebase = options.should_rebase,
                               .allows_overwrite = options.allows_overwrite,
                               .is_partial = options.is_partial,
                               .request_id = GenerateId(runtime_.random())};
  co_return (co_await service_->Call(kCommitDraft, std::move(request))).transform(DecodeVersion);
}

Task<Result<wire::DraftProgressT>> MetaClient::ExchangeDraftProgress(size_t server_index,
                                                                     wire::DraftProgressT request) {
  MetaChannel channel =
      MakeServerChannel(options_.metadata[server_index % options_.metadata.size()]);
  co_return co_await channel.Call(kExchangeDraftProgress, std::move(request));
}

Task<> MetaClient::ReportDraftProgress(std::string attempt, TimePoint time, Duration tolerance) {
  const size_t first_index = runtime_.random()() / 2;
  for (size_t offset = 0; offset < options_.metadata.size(); ++offset) {
    const Duration age = runtime_.clock().Now() - time;
    const auto reply = co_await ExchangeDraftProgress(first_index + offset,
                                                      {.attempt = attempt, .age_us = age / 1us});
    if (reply && reply->age_us && DecodeProgressAge(*reply->age_us) <= age + tolerance) break;
  }
}

Task<TimePoint> MetaClient::FindDraftProgressAfter(std::string attempt, TimePoint time) {
  const size_t first_index = runtime_.random()() / 2;
  TimePoint latest_time = TimePoint::min();
  for (size_t offset = 0; offset < options_.metadata.size() && latest_time <= time; ++offset) {
    // The age counts from the request, so that the delay of a reply never appears as progress.
    const TimePoint request_time = runtime_.clock().Now();
    const auto reply = co_await ExchangeDraftProgress(first_index + offset, {.attempt = attempt});
    if (reply && reply->age_us)
      latest_time = std::max(latest_time, request_time - DecodeProgressAge(*reply->age_us));
  }
  co_return latest_time;
}

Task<Status> MetaClient::AbortDraft(std::string dataset, std::string attempt) {
  co_return DiscardValue(co_await service_->Call(
      kAbortDraft, {.dataset = std::move(dataset), .attempt = std::move(attempt)}));
}

Task<Result<std::vector<OpenDraftInfo>>> MetaClient::ListDrafts(std::string dataset) {
  const auto list =
      co_await service_->Call(kListVersions, {.dataset = dataset, .lists_open_drafts = true});
  if (!list) co_return std::unexpected(list.error());
  std::vector<OpenDraftInfo> drafts;
  for (const wire::OpenDraftT& draft : list->open_drafts) {
    drafts.push_back({.handle = dataset + "/" + draft.attempt,
                      .name = draft.name,
                      .is_checkpoint = draft.is_checkpoint,
                      .has_base = draft.has_base,
                      .created_at = DecodeTimestamp(draft.created_at_ms)});
  }
  co_return drafts;
}

Task<Result<uint64_t>> MetaClient::FindUnpublishedAttempt(std::string dataset) {
  const auto list =
      co_await service_->Call(kListVersions, {.dataset = dataset, .lists_open_drafts = true});
  co_return list.transform([](const auto& reply) { return reply.unpublished_attempt; });
}

Task<Result<std::vector<DatasetInfo>>> MetaClient::ListDatasets() {
  const auto list = co_await service_->Call(kListDatasets, {});
  if (!list) co_return std::unexpected(list.error());
  co_return DecodeAll(list->datasets, DecodeDataset);
}

Task<Result<std::vector<VersionInfo>>> MetaClient::ListVersions(std::string dataset) {
  auto history = co_await GetVersionHistory(std::move(dataset));
  if (!history) co_return std::unexpected(history.error());
  co_return std::move(history->visible_versions);
}

Task<Result<VersionHistory>> MetaClient::GetVersionHistory(std::string dataset) {
  const auto list = co_await service_->Call(kListVersions, {.dataset = std::move(dataset)});
  if (!list) co_return std::unexpected(list.error());
  co_return VersionHistory{DecodeAll(list->versions, DecodeVersion), list->highest_number,
                           DecodeTimestamp(list->listed_at_ms)};
}

Task<Result<uint64_t>> MetaClient::GetHighestNumber(std::string dataset) {
  const auto counters = co_await ReadDatasetCounters(*service_, std::move(dataset));
  co_return counters.transform([](const wire::VersionListT& list) { return list.highest_number; });
}

Task<Result<uint64_t>> MetaClient::FindUniqueVersion(std::string dataset, std::string draft) {
  const auto list = co_await service_->Call(kListVersions, {.dataset = dataset, .draft = draft});
  if (!list) co_return std::unexpected(list.error());
  if (list->draft_version_count == 1) co_return list->versions.at(0).number;
  co_return MakeError(
      ErrorCode::kConflict,
      "{0} versions of dataset '{1}' have or had the draft name {2:?}: pass a version "
      "number from 'tidepool ls {1} --versions'",
      list->draft_version_count, dataset, draft);
}

Task<Status> MetaClient::DeleteVersion(std::string dataset, uint64_t version) {
  const Result<wire::VersionListT> counters = co_await ReadDatasetCounters(*service_, dataset);
  if (!counters) co_return std::unexpected(counters.error());
  const wire::DeleteRequestT request{.dataset = std::move(dataset),
                                     .version = version,
                                     .request_id = GenerateId(runtime_.random()),
                                     .highest_number = counters->highest_number};
  co_return DiscardValue(co_await service_->Call(kDeleteVersion, request));
}

Task<Status> MetaClient::SetRetention(std::string dataset, uint64_t retain_count,
                                      uint64_t job_version) {
  wire::RetentionRequestT request{.dataset = dataset,
                                  .retain_count = retain_count,
                                  .request_id = GenerateId(runtime_.random()),
                                  .job_version = job_version};
  // Only this loop renews the counters, so a delayed duplicate never replaces a later setting.
  for (Status status;;) {
    const Result<wire::VersionListT> counters = co_await ReadDatasetCounters(*service_, dataset);
    if (!counters) co_return std::unexpected(counters.error());
    if (request.retention_sequence == counters->retention_sequence) co_return status;
    request.retention_sequence = counters->retention_sequence;
    request.highest_number = counters->highest_number;
    status = DiscardValue(co_await service_->Call(kSetRetention, request));
    if (GetErrorCode(status) != ErrorCode::kConflict) co_return status;
  }
}

Task<Result<CollectionReport>> MetaClient::CollectGarbage(bool is_dry_run) {
  const auto reply = co_await service_->Call(kCollectGarbage, {.is_dry_run = is_dry_run});
  if (!reply) co_return std::unexpected(reply.error());
  co_return CollectionReport{reply->version_count,
                             reply->draft_count,
                             reply->blob_count,
                             reply->freed_bytes,
                             reply->held_version_count,
                             reply->awaited_hosts,
                             reply->unadopted_version_count,
                             reply->unadopted_bytes};
}

Task<Status> MetaClient::AdoptInheritedData(std::string epoch_id) {
  const wire::AdoptRequestT request{.epoch_id = std::move(epoch_id)};
  co_return DiscardValue(co_await service_->Call(kAdoptInheritedData, request));
}

Task<Result<RecoveryReport>> MetaClient::Recover(bool accepts_loss) {
  // Only this loop renews the epoch, so a delayed duplicate does not recover a second time.
  Result<wire::RecoverReplyT> reply = wire::RecoverReplyT{.epoch_number = 0};
  const std::string request_id = GenerateId(runtime_.random());
  while (reply && reply->epoch_number) {
    if (reply->lease_wait_ms != 0) {
      LogWarning(
          "unless it is refused, the recovery waits until no metadata node of the earlier etcd "
          "can hold a lease on the source",
          {{"wait", FormatDuration(std::chrono::milliseconds(reply->lease_wait_ms))}});
    }
    reply = co_await service_->Call(kRecoverCatalog, {.epoch_number = reply->epoch_number,
                                                      .accepts_loss = accepts_loss,
                                                      .request_id = request_id});
  }
  if (!reply) co_return std::unexpected(reply.error());
  co_return RecoveryReport{reply->dataset_count, reply->version_count, reply->named_pin_count,
                           reply->reset_retention_datasets};
}

Task<Status> MetaClient::ReleaseHost(std::string host, bool only_if_awaited, bool is_forced) {
  // Decided here, so that the retry of a request for an awaited host cannot release its pins.
  const Result<ClusterStatus> status = co_await GetClusterStatus();
  if (!status) co_return std::unexpected(status.error());
  if (status->needs_recovery)
    co_return MakeError(ErrorCode::kUnavailable, "run `tidepool recover` first");
  const bool is_awaited = std::ranges::contains(status->awaited_hosts, host);
  if (only_if_awaited && !is_awaited)
    co_return MakeError(ErrorCode::kNotFound, "host {:?} is not awaited", host);
  Result<wire::HostRequestT> request =
      co_await service_->Call(kPrepareHostRelease, {.host = host, .is_awaited = is_awaited});
  if (!request) co_return std::unexpected(request.error());
  Status confirmed;
  if (!only_if_awaited) {
    // Ending the wait releases the pins that the catalog has lost, so it needs the same proofs.
    std::vector<wire::PinGroupT>& groups = GetReleasedGroups(*request);
    if (!std::ranges::all_of(groups, &wire::PinGroupT::is_direct))
      confirmed = co_await ConfirmStaleGroups(*request);
    if (!confirmed && !(is_awaited && groups.empty())) co_return confirmed;
    if (confirmed && !is_forced) confirmed = co_await ConfirmEndedGroups(*request);
    const auto may_be_running = [&](const std::string& session_id) {
      return !std::ranges::contains(groups, session_id, &wire::PinGroupT::id);
    };
    if (std::erase_if(request->session_ids, may_be_running) > 0) {
      confirmed = MakeError(ErrorCode::kConflict,
                            "host {:?} has not reported its pins, and may have a running reader: "
                            "if it has none, not even a paused or partitioned one, run `tidepool "
                            "pin release --awaited --host {}`",
                            host, host);
    }
    // The service would prepare a request without groups again.
    if (!confirmed && groups.empty()) co_return confirmed;
  }
  const Status released = DiscardValue(co_await service_->Call(kReleaseHost, *request));
  co_return released ? confirmed : released;
}

Task<Status> MetaClient::ConfirmEndedGroups(wire::HostRequestT& request) {
  std::vector<wire::PinGroupT>& groups = GetReleasedGroups(request);
  if (std::ranges::none_of(groups, &wire::PinGroupT::is_direct)) co_return {};
  std::optional<PinMarkers> markers;
  if (options_.processes != nullptr) {
    if (!co_await markers.emplace(runtime_, *options_.processes).Refresh()) markers.reset();
  }
  const auto has_ended = [&](const wire::HolderT& holder) {
    return markers && holder.boot_id == options_.process.boot_id && markers->HasClientEnded(holder);
  };
  const size_t kept_count = std::erase_if(groups, [&](const wire::PinGroupT& group) {
    // The previous release lists no holders.
    return group.is_direct &&
           (group.holders.empty() || !std::ranges::all_of(group.holders, has_ended));
  });
  if (kept_count == 0) co_return {};
  co_return MakeError(ErrorCode::kConflict,
                      "host {:?} is not awaited, and keeps the pins of processes that may be "
                      "running: if every process that `tidepool pin list` shows for it is gone, "
                      "run `tidepool pin release --force --host {}`",
                      request.host, request.host);
}

MetaChannel MetaClient::MakeServerChannel(const Address& address) {
  MetaChannel channel(runtime_, rpc_, {address}, 0s);
  channel.set_cluster_id(service_->cluster_id());
  return channel;
}

Task<Status> MetaClient::ConfirmStaleGroups(wire::HostRequestT& request) {
  std::vector<wire::PinGroupT>& groups = GetReleasedGroups(request);
  const wire::HostRequestT query{.host = request.host, .is_awaited = request.is_awaited};
  for (const Address& address : options_.metadata) {
    MetaChannel channel = MakeServerChannel(address);
    Result<wire::HostRequestT> reply = co_await WithTimeout(
        runtime_.clock(), options_.retry_timeout, channel.Call(kPrepareHostRelease, query));
    if (!IsFinal(reply)) {
      co_return MakeError(
          ErrorCode::kUnavailable,
          "metadata node {} may still receive heartbeats of host {:?}, and does not "
          "answer: {}; retry when it does, or, if it is certainly stopped, pass a "
          "configuration without its address in `metadata`",
          address, request.host, reply.error().message);
    }
    if (!reply) co_return std::unexpected(reply.error());
    std::erase_if(groups, [&](const wire::PinGroupT& group) {
      return !std::ranges::contains(GetReleasedGroups(*reply), group.id, &wire::PinGroupT::id);
    });
  }
  if (!groups.empty()) co_return {};
  co_return MakeError(ErrorCode::kConflict, "no pin of host {:?} is stale at every metadata node",
                      request.host);
}

Task<Result<ClusterStatus>> MetaClient::GetClusterStatus() {
  const auto reply = co_await service_->Call(kGetClusterStatus, {.is_compact = true});
  if (!reply) co_return std::unexpected(reply.error());
  co_return ClusterStatus{
      .cluster_id = reply->cluster_id,
      .source = reply->source,
      .needs_recovery = reply->needs_recovery,
      .awaited_hosts = reply->awaited_hosts,
      .nodes = DecodeAll(reply->nodes, DecodeNode),
      .clients = DecodeAll(reply->clients, DecodeClient),
      .problems = reply->problems,
      .unsupported_etcd_version = reply->unsupported_etcd_version,
      .retention_backlog = {reply->waiting_dataset_count,
                            DecodeAll(reply->waiting_datasets, DecodeWaitingDataset)},
      .epoch_id = reply->epoch_id,
      .needs_adoption = reply->needs_adoption};
}

}  // namespace tidepool
