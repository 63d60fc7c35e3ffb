#include "control/pin_session.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <utility>

namespace tidepool {
namespace {

auto GetPinNames(const wire::PinGroupT& group) {
  return group.holders | std::views::transform([&group](const wire::HolderT& holder) {
           return FormatProcessPinName(group.id, holder.index);
         });
}

}  // namespace

wire::HolderT EncodeHolder(const ProcessIdentity& process, std::string owner) {
  return {.boot_id = process.boot_id,
          .pid_namespace = process.pid_namespace,
          .pid = process.pid,
          .start_time = process.start_time,
          .owner = std::move(owner)};
}

PinSession::PinSession(Runtime& runtime, MetaChannel& service, Options options)
    : clock_(runtime.clock()),
      service_(service),
      options_(std::move(options)),
      id_(std::format("{:016x}", runtime.random()())),
      id_prefix_(id_ + "-"),
      opens_(
          {.max_weight = kMaxPinsPerRequest},
          [this](const std::string&, const OpenBatcher::Batch& batch) { return OpenBatch(batch); }),
      releases_({.max_weight = kMaxPinsPerRequest},
                std::bind_front(&PinSession::ReleaseBatch, this)) {}

Task<Result<PinnedVersion>> PinSession::Open(wire::PinGroupT request) {
  std::string key = std::format("{:?}{}{:?}{:?}{:?}{:?}{}", request.dataset, request.version,
                                request.draft, request.named_pin, request.parent_pin,
                                request.holders.front().owner, request.is_owner_admin);
  return opens_.Submit(std::move(key), std::move(request));
}

Task<Status> PinSession::OpenBatch(const OpenBatcher::Batch& batch) {
  wire::PinGroupT group = batch.front()->request;
  group.id = id_prefix_ + std::to_string(++group_count_);
  group.host = options_.host;
  group.is_direct = options_.is_direct;
  group.is_bound_to_boot = true;
  group.holders.resize(batch.size());
  for (uint32_t index = 0; index < batch.size(); ++index) {
    group.holders[index] = batch[index]->request.holders.front();
    group.holders[index].index = index;
  }

  pending_opens_[group.id] = {group_count_, round_id_};
  const Result<wire::VersionT> version = co_await service_.Call(kOpenVersion, group);
  SettleOpen(group.id);
  if (!version) co_return std::unexpected(version.error());

  group.version = version->number;
  group.content_id = version->content_id;
  group.round_id = version->round_id;
  groups_.emplace(group.id, group);
  if (!options_.is_direct) AddVersion(*version);
  for (const auto& [entry, holder] : std::views::zip(batch, group.holders)) {
    entry->reply = PinnedVersion{*version, FormatProcessPinName(group.id, holder.index)};
    if (entry->is_cancelled) StartRelease(group, holder);
  }
  co_return {};
}

void PinSession::AddVersion(const wire::VersionT& version) {
  for (wire::VersionT& known : versions_ | std::views::values) known.source = version.source;
  versions_[{version.dataset, version.number, version.content_id}] = version;
}

void PinSession::SettleOpen(const std::string& group_id) {
  pending_opens_.erase(group_id);
  uint64_t settled_count = group_count_;
  for (const PendingOpen& open : pending_opens_ | std::views::values)
    settled_count = std::min(settled_count, open.group_number - 1);
  settled_groups_.AddThrough(id_prefix_ + std::to_string(settled_count));
}

void PinSession::RemoveHolder(const std::string& pin) {
  const std::optional<ProcessPinName> name = ParseProcessPinName(pin);
  if (!name) return;
  if (const auto group = groups_.find(name->group_id); group != groups_.end()) {
    std::erase_if(group->second.holders,
                  [&](const wire::HolderT& holder) { return holder.index == name->index; });
    if (group->second.holders.empty()) groups_.erase(group);
  }
}

Task<Status> PinSession::Release(std::string dataset, std::string pin) {
  if (!ParseProcessPinName(pin))
    co_return MakeError(ErrorCode::kInvalidArgument, "'{}' is not a process pin", pin);
  RemoveHolder(pin);
  co_return co_await releases_.Submit(std::move(dataset), std::move(pin));
}

Task<Status> PinSession::ReleaseBatch(const std::string& dataset,
                                      const ReleaseBatcher::Batch& batch) {
  wire::ReleaseRequestT request{.dataset = dataset};
  if (!options_.is_direct) request.boot_ids = options_.boot_ids;
  for (const auto& entry : batch) request.pins.push_back(entry->request);
  request.is_forced =
      options_.is_direct && std::ranges::any_of(request.pins, [&](const std::string& pin) {
        return !pin.contains(id_prefix_);
      });
  co_return DiscardValue(co_await service_.Call(kReleaseProcessPins, std::move(request)));
}

void PinSession::StartRelease(const wire::PinGroupT& group, const wire::HolderT& holder) {
  const std::string pin = FormatProcessPinName(group.id, holder.index);
  tasks_.Spawn([this, dataset = group.dataset, pin]() -> Task<> {
    std::ignore = co_await releases_.Submit(dataset, pin);
  });
  RemoveHolder(pin);
}

Task<Result<wire::HostPinsT>> PinSession::ExchangePins() {
  std::set<std::string> ended_ids;
  while (true) {
    wire::HostPinsT request{.host = options_.host,
                            .boot_ids = options_.boot_ids,
                            .round_id = round_id_,
                            .session_id = id_,
                            .ended_session_ids = {std::from_range, ended_ids},
                            .adopted_session_ids = adopted_session_ids_,
                            .is_direct = options_.is_direct};
    for (const wire::PinGroupT& group : groups_ | std::views::values) {
      if (group.round_id != round_id_) request.groups.push_back(group);
    }
    // The reply to an older open may still deliver a pin that only the lost catalog held.
    request.is_complete =
        std::ranges::none_of(pending_opens_ | std::views::values,
                             [&](const PendingOpen& open) { return open.round_id != round_id_; });
    Result<wire::HostPinsT> reply = co_await service_.Call(kSynchronizePins, request);
    if (!reply) co_return reply;
    if (std::exchange(round_id_, reply->round_id) != reply->round_id) continue;
    for (const wire::PinGroupT& restored : request.groups) {
      if (const auto group = groups_.find(restored.id); group != groups_.end()) {
        group->second.round_id = round_id_;
      }
    }
    for (const wire::SessionT& session : reply->awaited_sessions) {
      if (HasEnded(session)) ended_ids.insert(session.id);
    }
    if (ended_ids.size() == request.ended_session_ids.size()) co_return reply;
  }
}

bool PinSession::HasEnded(const wire::SessionT& session) const {
  if (options_.markers == nullptr || IsOfOtherNode(session.id)) return false;
  if (session.boot_id != options_.boot_ids.back() ||
      std::ranges::contains(adopted_session_ids_, session.id))
    return true;
  return !session.process.empty() && options_.markers->HasClientEnded(session.process.front());
}

Task<Result<std::vector<wire::PinGroupT>>> PinSession::Synchronize() {
  const std::set earlier_ids(std::from_range, groups_ | std::views::keys);
  Result<wire::HostPinsT> catalog = co_await ExchangePins();
  if (!catalog) co_return std::unexpected(catalog.error());

  ConfirmPins(earlier_ids, catalog->groups);
  std::vector<wire::PinGroupT> direct_groups;
  std::vector<std::string> adopted_ids;
  for (wire::PinGroupT& group : catalog->groups) {
    if (pending_opens_.contains(group.id)) continue;
    if (IsOfOtherNode(GetSessionId(group.id))) {
      groups_.erase(group.id);  // It may have been adopted while that node was down.
    } else if (group.id.starts_with(id_prefix_) || earlier_ids.contains(group.id) ||
               settled_groups_.Contains(group.id)) {
      ReleaseFormerHolders(group);
    } else if (group.is_direct) {
      direct_groups.push_back(std::move(group));
    } else if (!options_.is_direct && !has_name_conflict_) {
      group.round_id = round_id_;
      groups_.emplace(group.id, group);
      adopted_ids.push_back(group.id);
    }
  }
  for (const std::string& id : adopted_ids) settled_groups_.AddThrough(id);
  constexpr size_t kMaxAdoptedSessionCount = 32;
  if (!has_name_conflict_) adopted_session_ids_.append_range(catalog->adopted_session_ids);
  std::erase_if(adopted_session_ids_, std::bind_front(&PinSession::IsOfOtherNode, this));
  while (adopted_session_ids_.size() > kMaxAdoptedSessionCount)
    adopted_session_ids_.erase(adopted_session_ids_.begin());
  co_return direct_groups;
}

Task<Status> PinSession::ReportEnd() {
  if (group_count_ == 0 || !groups_.empty()) co_return {};
  co_return DiscardValue(co_await service_.Call(kEndSession, {.session_id = id_}));
}

bool PinSession::IsOfOtherNode(std::string_view session_id) const {
  return options_.markers != nullptr && session_id != id_ &&
         options_.markers->IsHeld(ComputeMarkerId(session_id, PinRole::kSession));
}

void PinSession::ConfirmPins(const std::set<std::string>& ids,
                             const std::vector<wire::PinGroupT>& listed) {
  unconfirmed_pins_.clear();
  std::map<VersionKey, wire::VersionT> held_versions;
  for (const auto& [id, group] : groups_) {
    if (ids.contains(id)) unconfirmed_pins_.insert_range(GetPinNames(group));
    held_versions.insert(versions_.extract({group.dataset, group.version, group.content_id}));
  }
  versions_ = std::move(held_versions);
  for (const wire::PinGroupT& group : listed) {
    for (const std::string& pin : GetPinNames(group)) unconfirmed_pins_.erase(pin);
    if (const auto held = groups_.find(group.id); held != groups_.end())
      held->second.is_revoked = group.is_revoked;
  }
}

void PinSession::ReleaseFormerHolders(const wire::PinGroupT& group) {
  for (const wire::HolderT& holder : group.holders) {
    const std::string pin = FormatProcessPinName(group.id, holder.index);
    // The session's state can be outdated or another node's, so the markers take precedence.
    const auto is_marked = [&](PinRole role) {
      return options_.markers != nullptr && options_.markers->IsHeld(ComputeMarkerId(pin, role));
    };
    if (FindHolder(pin) == nullptr && !is_marked(PinRole::kHolder) && !is_marked(PinRole::kSharer))
      StartRelease(group, holder);
  }
}

wire::HostPinsT PinSession::ExportState() const {
  return {.host = options_.host,
          .boot_ids = {options_.boot_ids.back()},
          .round_id = round_id_,
          .groups = groups_ | std::views::values | std::ranges::to<std::vector>(),
          .settled_groups = settled_groups_.sequences(),
          .session_id = id_,
          .adopted_session_ids = adopted_session_ids_,
          .versions = {std::from_range, versions_ | std::views::values}};
}

void PinSession::ImportState(wire::HostPinsT state, const PinMarkers& markers) {
  if (state.host != options_.host) return;
  round_id_ = state.round_id;
  if (state.boot_ids == options_.boot_ids && !state.session_id.empty()) {
    id_ = std::move(state.session_id);
    id_prefix_ = std::format("{}-{}", id_, id_prefix_);
  }
  adopted_session_ids_ = std::move(state.adopted_session_ids);
  settled_groups_ = SettledGroups(std::move(state.settled_groups));
  // Synchronize() yields the pins of another boot once that is known to have ended.
  for (wire::PinGroupT& group : state.groups) {
    if (std::ranges::contains(group.holders, options_.boot_ids.back(), &wire::HolderT::boot_id))
      std::swap(groups_[group.id], group);
  }
  for (const wire::VersionT& version : state.versions)
    versions_[{version.dataset, version.number, version.content_id}] = version;
  for (const wire::PinGroupT& group : groups_ | std::views::values)
    unconfirmed_pins_.insert_range(GetPinNames(group));
  std::erase_if(unconfirmed_pins_, std::bind_front(&PinMarkers::HasHolder, &markers));
}

bool PinSession::IsKnownPin(const std::string& pin) const {
  const std::optional<ProcessPinName> name = ParseProcessPinName(pin);
  return name && (groups_.contains(name->group_id) || name->group_id.starts_with(id_prefix_) ||
                  settled_groups_.Contains(name->group_id));
}

const wire::VersionT* PinSession::FindVersion(const std::string& pin) const {
  const std::optional<ProcessPinName> name = ParseProcessPinName(pin);
  if (!name || FindHolder(pin) == nullptr || unconfirmed_pins_.contains(pin)) return nullptr;
  const wire::PinGroupT& group = groups_.at(name->group_id);
  const auto version = versions_.find({group.dataset, group.version, group.content_id});
  return version == versions_.end() || group.is_revoked ? nullptr : &version->second;
}

const wire::HolderT* PinSession::FindHolder(const std::string& pin) const {
  const std::optional<ProcessPinName> name = ParseProcessPinName(pin);
  if (!name || !groups_.contains(name->group_id)) return nullptr;
  const std::vector<wire::HolderT>& holders = groups_.at(name->group_id).holders;
  const auto holder = std::ranges::find(holders, name->index, &wire::HolderT::index);
  return holder == holders.end() ? nullptr : &*holder;
}

}  // namespace tidepool
