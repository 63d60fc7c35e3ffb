#include "meta/pins/process_pin_service.h"

#include <algorithm>
#include <set>

#include "base/base64.h"
#include "base/checksum.h"
#include "control/protocol.h"
#include "meta/pins/named_pin_service.h"
#include "meta/versions/version_service.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

Result<wire::PinGroupT> DecodeGroup(const std::string& value) {
  return Deserialize<wire::PinGroupT>(AsBytes(value));
}

std::string GetFenceOfGroup(std::string_view group_id) {
  return GetReleaseFenceKey(ComputeHash64(AsBytes(group_id)));
}

// Only a node may name the owners of pins, which it has authenticated itself.
Status AuthorizeGroup(wire::PinGroupT& group, const PeerIdentity& peer) {
  // A whole batch of groups must fit in one etcd request.
  constexpr size_t kMaxGroupSize = size_t{8} << 10;
  if (group.holders.empty() || group.holders.size() > kMaxPinsPerRequest ||
      Serialize(group).size() > kMaxGroupSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "an open request has 1 to {} holders and at most {} bytes", kMaxPinsPerRequest,
                     kMaxGroupSize);
  }
  group.is_direct = group.is_direct || !peer.roles.Contains(Role::kNode);
  if (group.is_direct) {
    for (wire::HolderT& holder : group.holders) holder.owner = peer.name;
  }
  return ValidateLabel("pin group id", group.id).and_then([&] {
    return ValidateLabel("host", group.host);
  });
}

bool HasPin(const DatasetTransaction& transaction, const ProcessPinName& pin, uint64_t version) {
  const auto group =
      DecodeGroup(transaction.GetValue(GetPinGroupKey(transaction.state().name, pin.group_id)));
  return group && group->version == version &&
         std::ranges::contains(group->holders, pin.index, &wire::HolderT::index);
}

// A pin that was restored from a snapshot can refer to a version that has been collected.
Result<const VersionRecord*> FindPinnedVersion(const DatasetState& state, uint64_t number) {
  const VersionRecord* version = state.FindVersion(number);
  if (version != nullptr && version->state == VersionState::kDeleted) return version;
  return state.ResolveVersion(number);
}

Result<const VersionRecord*> SelectVersion(const DatasetTransaction& transaction,
                                           const wire::PinGroupT& request, bool has_lost_parent) {
  const DatasetState& state = transaction.state();
  if (!request.named_pin.empty()) {
    const NamedPinRecord* pin = state.FindNamedPin(request.named_pin);
    // The caller then creates the pin, which also completes a pending creation.
    if (pin == nullptr || pin->state == NamedPinState::kCreating)
      return MakeMissingPinError(state.name, request.named_pin);
    return CheckPinVersion(state, *pin, request.version, request.draft).and_then([&] {
      return FindPinnedVersion(state, pin->version);
    });
  }
  const std::optional<ProcessPinName> parent = ParseProcessPinName(request.parent_pin);
  const auto* named_parent = state.FindRecord<NamedPinRecord>(request.parent_pin);
  if (has_lost_parent || (parent && HasPin(transaction, *parent, request.version)) ||
      (named_parent != nullptr && named_parent->version == request.version)) {
    return FindPinnedVersion(state, request.version);
  }
  return state.ResolveVersion(request.version, request.draft);
}

// After the restore of an older source, the number of `group` can belong to another version. A
// state file from before content ids has none.
bool IsSameContent(const wire::PinGroupT& group, const VersionRecord& version) {
  return group.content_id.empty() || group.content_id == GetContentId(version);
}

void PutGroup(DatasetTransaction& transaction, wire::PinGroupT group,
              const VersionRecord& version) {
  group.version = version.number;
  group.content_id = GetContentId(version);
  group.created_at_ms = transaction.now_ms();
  group.named_pin.clear();
  group.draft.clear();
  group.parent_pin.clear();
  transaction.PutValue(GetPinGroupKey(group.dataset, group.id), SerializeToString(group));
  if (version.IsVisible()) return;
  VersionRecord changed = version;
  ++changed.late_pin_count;
  transaction.PutRecord(changed);
}

Result<wire::VersionT> CreatePins(DatasetTransaction& transaction, const wire::PinGroupT& group,
                                  bool has_lost_parent, const ServiceContext& context,
                                  uint64_t& unaudited_number) {
  // A retry gets the version of the first attempt, even if `latest` has moved.
  const Result<wire::PinGroupT> existing =
      DecodeGroup(transaction.GetValue(GetPinGroupKey(group.dataset, group.id)));
  const Result<const VersionRecord*> version =
      existing ? FindPinnedVersion(transaction.state(), existing->version)
               : SelectVersion(transaction, group, has_lost_parent);
  if (!version) return std::unexpected(version.error());
  // An existing pin opens what remains of a damaged version.
  const bool has_pin = existing || !group.named_pin.empty() || !group.parent_pin.empty();
  if (!has_pin && context.epoch().has_accepted_loss &&
      context.auditor.NeedsAudit(transaction.state(), **version)) {
    unaudited_number = (*version)->number;
    return MakeError(ErrorCode::kUnavailable, "version {} needs an audit", unaudited_number);
  }
  wire::VersionT plan = EncodeVersion(group.dataset, **version);
  plan.manifest_root = DecodeBase64((*version)->manifest_root_base64);
  plan.source = context.SerializeLocation((*version)->stamp);
  if (!existing) PutGroup(transaction, group, **version);
  return plan;
}

Status RemoveHolders(DatasetTransaction& transaction, const std::string& key,
                     const std::set<uint32_t>& indexes, const std::vector<std::string>& boot_ids,
                     const PeerIdentity& peer) {
  Result<wire::PinGroupT> group = DecodeGroup(transaction.GetValue(key));
  if (!group) return std::unexpected(group.error());
  const auto is_released = [&](const wire::HolderT& holder) {
    return indexes.contains(holder.index);
  };
  for (const wire::HolderT& holder : group->holders) {
    // A node on the holder's machine has checked the owner itself, or has proof of the exit.
    const bool is_local_node =
        peer.roles.Contains(Role::kNode) &&
        (!group->is_bound_to_boot || std::ranges::contains(boot_ids, holder.boot_id));
    if (!is_released(holder) || is_local_node) continue;
    const std::string pin = FormatProcessPinName(group->id, holder.index);
    if (Status allowed = CheckPinOwner(peer, holder.owner, group->dataset, pin); !allowed)
      return allowed;
  }
  if (std::erase_if(group->holders, is_released) == 0) return {};
  if (group->holders.empty()) {
    transaction.DeleteValue(key);
  } else {
    transaction.PutValue(key, SerializeToString(*group));
  }
  return {};
}

}  // namespace

Task<Status> ScanPinGroups(Catalog& catalog, std::string_view dataset,
                           std::function<void(wire::PinGroupT)> visit) {
  const Result<std::vector<CatalogEntry>> entries = co_await catalog.ReadRange(
      MakePrefixRange(dataset.empty() ? kAllPinGroupsPrefix : GetPinGroupKey(dataset)));
  if (!entries) co_return DiscardValue(entries);
  for (const CatalogEntry& entry : *entries) {
    if (Status status = DecodeGroup(entry.value).transform(visit); !status) co_return status;
  }
  co_return {};
}

std::string EncodeReleasedGroup(const wire::PinGroupT& group) {
  return SerializeToString(wire::PinGroupT{.dataset = group.dataset, .version = group.version});
}

Task<Status> EraseReleasedGroups(Catalog& catalog, const DatasetCache& cache) {
  std::vector<KeyRange> keys;
  const auto select_key = [&](const CatalogEntry& entry) -> Status {
    const Result<wire::PinGroupT> group = DecodeGroup(entry.value);
    if (!group || group->version == 0) return {};  // Of an earlier release.
    const DatasetStatePtr state = cache.GetState(group->dataset);
    const VersionRecord* version = state->FindVersion(group->version);
    if (version == nullptr ? group->version <= state->head.last_version : version->IsTombstone())
      keys.push_back({.begin = entry.key});
    return {};
  };
  Status status = co_await catalog.ScanPrefix(GetReleasedGroupKey(), select_key);
  for (const auto chunk : keys | std::views::chunk(kMaxKeysPerTransaction)) {
    const CatalogTransaction transaction{.deletes = std::ranges::to<std::vector>(chunk)};
    if (status) status = DiscardValue(co_await catalog.Execute(transaction));
  }
  co_return status;
}

Task<Status> ProcessPinService::WaitForNamedPin(const std::string& dataset,
                                                const std::string& name) {
  const DatasetStatePtr cached = context_.cache.GetState(dataset);
  const NamedPinRecord* pin = cached->FindNamedPin(name);
  if (pin != nullptr && pin->state != NamedPinState::kCreating) co_return {};
  const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(dataset);
  if (!state) co_return std::unexpected(state.error());
  pin = (*state)->FindNamedPin(name);
  if (pin == nullptr) co_return MakeMissingPinError(dataset, name);
  if (pin->state != NamedPinState::kCreating) co_return {};
  // Otherwise every rank that arrives during the creation would request it too.
  co_return co_await context_.records.RollForward(dataset);
}

Task<Result<wire::VersionT>> ProcessPinService::OpenVersion(wire::PinGroupT group,
                                                            const PeerIdentity& peer) {
  Status status = AuthorizeGroup(group, peer);
  if (status && !group.named_pin.empty())
    status = co_await WaitForNamedPin(group.dataset, group.named_pin);
  if (!status) co_return std::unexpected(status.error());

  Result<wire::VersionT> plan;
  const auto pin_version = [&]() -> Task<Status> {
    const uint64_t round_id = context_.round_id();
    plan = co_await PinVersion(group, /*has_lost_parent=*/false);
    if (GetErrorCode(plan) == ErrorCode::kNotFound && ParseProcessPinName(group.parent_pin)) {
      // The second attempt also finds a parent that its host has registered meanwhile.
      const Result<bool> has_lost_parent = co_await MayHaveLostParent(group);
      if (!has_lost_parent) co_return std::unexpected(has_lost_parent.error());
      plan = co_await PinVersion(group, *has_lost_parent);
    }
    if (plan) plan->round_id = round_id;
    co_return DiscardValue(plan);
  };
  status = co_await sessions_.RunWhileActive(DescribeSession(group), pin_version);
  co_return status.and_then([&] { return std::move(plan); });
}

Task<Result<bool>> ProcessPinService::MayHaveLostParent(const wire::PinGroupT& request) {
  Status status = co_await rounds_.CheckNewGeneration();
  if (!status) co_return std::unexpected(status.error());
  const DatasetStatePtr state = context_.cache.GetState(request.dataset);
  const VersionRecord* version = state->FindVersion(request.version);
  const PinSessionTable& session_table = context_.session_table.current();
  const wire::SessionT* session =
      session_table.FindSession(GetSessionId(ParseProcessPinName(request.parent_pin)->group_id));
  co_return version != nullptr&& session !=
      nullptr&& session_table.MayHoldLostPin(*session, request.dataset, *version);
}

Task<Result<wire::VersionT>> ProcessPinService::PinVersion(const wire::PinGroupT& group,
                                                           bool has_lost_parent) {
  std::vector<std::string> keys = {GetPinGroupKey(group.dataset, group.id)};
  const std::optional<ProcessPinName> parent = ParseProcessPinName(group.parent_pin);
  if (parent) keys.push_back(GetPinGroupKey(group.dataset, parent->group_id));
  // A node removes the duplicates of its own groups.
  if (group.is_direct) keys.push_back(GetFenceOfGroup(group.id));
  while (true) {
    uint64_t unaudited_number = 0;
    const auto create_pins = std::bind_back(CreatePins, std::cref(group), has_lost_parent,
                                            std::cref(context_), std::ref(unaudited_number));
    Task<Result<wire::VersionT>> update =
        !parent ? context_.datasets.InsertKeys(group.dataset, keys, create_pins)
                : context_.datasets.UpdateKeys(group.dataset, keys, create_pins);
    Result<wire::VersionT> plan = co_await update;
    if (plan || unaudited_number == 0) co_return plan;
    const Status audited = co_await context_.auditor.AuditVersion(group.dataset, unaudited_number);
    if (!audited) co_return std::unexpected(audited.error());
  }
}

Task<Status> ProcessPinService::ReleasePins(wire::ReleaseRequestT request,
                                            const PeerIdentity& peer) {
  if (request.pins.size() > kMaxPinsPerRequest) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a request releases at most {} pins",
                        kMaxPinsPerRequest);
  }
  std::map<std::string, std::set<uint32_t>> indexes_by_group_id;
  for (const std::string& pin : request.pins) {
    if (Status valid = ValidateLabel("pin name", pin); !valid) co_return valid;
    if (const std::optional<ProcessPinName> name = ParseProcessPinName(pin)) {
      indexes_by_group_id[name->group_id].insert(name->index);
    }
  }
  std::vector<Task<Status>> releases;
  releases.reserve(indexes_by_group_id.size());
  for (const auto& [id, indexes] : indexes_by_group_id) {
    std::vector keys = {GetPinGroupKey(request.dataset, id)};
    // A full catalog accepts only deletions.
    const bool accepts_puts = !context_.space.usage().has_alarm;
    if (request.is_forced && accepts_puts) keys.push_back(GetReleasedGroupKey(id));
    releases.push_back(context_.datasets.UpdateKeys(
        request.dataset, keys,
        [keys, indexes, accepts_puts, boot_ids = request.boot_ids,
         &peer](DatasetTransaction& transaction) -> Status {
          if (transaction.GetValue(keys.front()).empty()) return {};
          const Result<wire::PinGroupT> group = DecodeGroup(transaction.GetValue(keys.front()));
          Status status = RemoveHolders(transaction, keys.front(), indexes, boot_ids, peer);
          if (!group || !transaction.GetValue(keys.front()).empty()) return status;
          if (keys.size() == 2) transaction.PutValue(keys.back(), EncodeReleasedGroup(*group));
          if (group->is_direct && accepts_puts)
            transaction.PutValue(GetFenceOfGroup(group->id), "1");
          return status;
        }));
  }
  for (const Status& status : co_await WhenAll(std::move(releases))) {
    if (!status) co_return status;
  }
  co_return {};
}

Task<Status> ProcessPinService::CheckPin(wire::PinQueryT query) {
  if (Status valid = ValidateDatasetName(query.dataset); !valid) co_return valid;
  if (Status valid = ValidateLabel("pin name", query.name); !valid) co_return valid;
  const std::string id = ParseProcessPinName(query.name).value_or(ProcessPinName{}).group_id;
  const CatalogTransaction transaction{
      .reads = {{.begin = GetPinGroupKey(query.dataset, id)}, {.begin = GetReleasedGroupKey(id)}}};
  const Result<CatalogReply> reply = co_await context_.catalog.Execute(transaction);
  if (!reply || reply->GetEntry(0).revision != 0 || reply->GetEntry(1).revision != 0)
    co_return DiscardValue(reply);
  co_return MakeMissingPinError(query.dataset, query.name);
}

Task<Status> ProcessPinService::RestoreGroups(std::string session_id,
                                              std::vector<wire::PinGroupT> groups,
                                              std::string boot_id, const PeerIdentity& peer) {
  if (groups.empty()) co_return {};
  if (Status valid = ValidateLabel("session id", session_id); !valid) co_return valid;
  for (wire::PinGroupT& group : groups) {
    if (Status valid = AuthorizeGroup(group, peer); !valid) co_return valid;
  }
  wire::SessionT session = DescribeSession(groups.front());
  session.id = std::move(session_id);
  session.boot_id = std::move(boot_id);
  co_return co_await sessions_.RunWhileActive(std::move(session), [&] {
    return ForEachConcurrently(groups.size(), kMaxPinsPerRequest,
                               [&](size_t index) { return RestoreGroup(groups[index]); });
  });
}

Task<Status> ProcessPinService::RestoreGroup(const wire::PinGroupT& group) {
  const std::string key = GetPinGroupKey(group.dataset, group.id);
  const std::string release_key = GetReleasedGroupKey(group.id);
  // A round usually finds every group, and a second key would halve its batches.
  const Result<bool> is_missing = co_await context_.datasets.UpdateKeys(
      group.dataset, {key}, [&](DatasetTransaction& transaction) -> Result<bool> {
        return transaction.GetValue(key).empty();
      });
  if (is_missing != true) co_return DiscardValue(is_missing);
  const auto restore_pins = [&](DatasetTransaction& transaction) -> Status {
    const auto version = FindPinnedVersion(transaction.state(), group.version);
    if (version && IsSameContent(group, **version) && (*version)->round_id < context_.round_id() &&
        transaction.GetValue(key).empty() && transaction.GetValue(release_key).empty())
      PutGroup(transaction, group, **version);
    return {};
  };
  std::vector keys = {key, release_key};
  if (group.is_direct) keys.push_back(GetFenceOfGroup(group.id));
  co_return co_await context_.datasets.UpdateKeys(group.dataset, keys, restore_pins);
}

}  // namespace tidepool
