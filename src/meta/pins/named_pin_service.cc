#include "meta/pins/named_pin_service.h"

#include <algorithm>
#include <utility>

#include "control/protocol.h"
#include "meta/pins/process_pin_service.h"
#include "meta/records/grants.h"
#include "meta/records/ownership.h"
#include "meta/versions/version_service.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

constexpr Duration kPendingCreationTimeout = 2s;
// With kMaxNamedPinsPerDataset further pins, the longest names stay below the limit of a reply.
constexpr size_t kPinPageSize = 8'000;
// A listing has the named pins by dataset, and then the process pins by catalog key. Its cursor is
// one of these and the last "DATASET", or "SERVICE_ID/DATASET/GROUP_ID". Earlier releases restart
// at such a cursor, and this one at theirs, so a failover omits no pin.
constexpr std::string_view kNamedCursorPrefix = "/named/";
constexpr std::string_view kProcessCursorPrefix = "/groups/";

std::string_view GetCursorPosition(std::string_view cursor, std::string_view prefix) {
  return cursor.starts_with(prefix) ? cursor.substr(prefix.size()) : std::string_view();
}

uint64_t GetVersionBytes(const DatasetState& state, uint64_t number) {
  const VersionRecord* version = state.FindVersion(number);
  return version == nullptr ? 0 : version->total_bytes;
}

wire::PinT EncodeNamedPin(const DatasetState& state, const NamedPinRecord& pin) {
  return {.dataset = state.name,
          .version = pin.version,
          .name = pin.name,
          .id = pin.id,
          .holder = pin.owner,
          .held_bytes = GetVersionBytes(state, pin.version),
          .created_at_ms = pin.created_at_ms};
}

// Returns whether the pending `pin` still holds the latest version when it becomes final. Each
// change that starts later becomes final with it or after it.
bool CanTakeEffectLater(const DatasetState& state, const NamedPinRecord& pin) {
  const Result<const VersionRecord*> latest = state.ResolveVersion(kLatestVersion);
  return latest && (*latest)->number == pin.version &&
         std::ranges::none_of(state.GetRecords<VersionRecord>(), &VersionRecord::IsPending);
}

Status ValidateRequest(const wire::NamedPinRequestT& request) {
  if (Status valid = ValidateLabel("pin name", request.name); !valid) return valid;
  if (ParseProcessPinName(request.name)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "pin name '{}' has the form that process pins use", request.name);
  }
  return ValidateId("pin id", request.id);
}

Result<const VersionRecord*> FindRequestedVersion(const DatasetState& state,
                                                  const wire::NamedPinRequestT& request,
                                                  const EpochRecord& epoch) {
  Result<const VersionRecord*> version = state.ResolveVersion(request.version, request.draft);
  const VersionRecord* deleted =
      request.allows_deleted ? state.FindVersion(request.version) : nullptr;
  if (deleted != nullptr && deleted->state == VersionState::kDeleted &&
      IsInherited(epoch, *deleted))
    version = deleted;
  if (version && !request.content_id.empty() && request.content_id != GetContentId(**version)) {
    return MakeError(ErrorCode::kConflict,
                     "version {} of dataset '{}' has the content id {}, not {:.64}",
                     (*version)->number, state.name, GetContentId(**version), request.content_id);
  }
  return version;
}

Result<wire::PinListT> FindOrCreatePin(DatasetTransaction& transaction,
                                       const wire::NamedPinRequestT& request,
                                       const ServiceContext& context) {
  const DatasetState& state = transaction.state();
  const auto* existing = state.FindRecord<NamedPinRecord>(request.id);
  if (existing == nullptr) existing = state.FindNamedPin(request.name);
  if (existing != nullptr) {
    return CheckPinVersion(state, *existing, request.version, request.draft).transform([&] {
      return wire::PinListT{.pins = {EncodeNamedPin(state, *existing)}};
    });
  }
  const Result<const VersionRecord*> version =
      FindRequestedVersion(state, request, context.epoch());
  if (!version && state.CheckExists() && request.release_count == state.head.release_count) {
    // A duplicate may find a version later. Only the repetition, with an outdated count, fails.
    ++transaction.MutateHead().release_count;
    return wire::PinListT{.release_count = request.release_count};
  }
  if (!version) return std::unexpected(version.error());
  if (request.release_count != state.head.release_count)
    return wire::PinListT{.release_count = state.head.release_count};
  if (const Status has_space = context.space.CheckSpaceForNamedPin(); !has_space)
    return std::unexpected(has_space.error());
  const auto pin_count =
      std::ranges::count(state.GetRecords<NamedPinRecord>(), false, &NamedPinRecord::IsTombstone);
  if (std::cmp_greater_equal(pin_count, kMaxNamedPinsPerDataset)) {
    return MakeError(ErrorCode::kOutOfRange, "dataset '{}' has reached the limit of {} named pins",
                     state.name, pin_count);
  }
  const NamedPinRecord pin{.id = request.id,
                           .name = request.name,
                           .version = (*version)->number,
                           .owner = request.owner,
                           .created_at_ms = transaction.now_ms()};
  if (!(*version)->IsVisible()) {
    VersionRecord changed = **version;
    ++changed.late_pin_count;
    transaction.PutRecord(changed);
  }
  transaction.PutRecord(pin);
  return wire::PinListT{.pins = {EncodeNamedPin(transaction.state(), pin)}};
}

}  // namespace

Status CheckPinVersion(const DatasetState& state, const NamedPinRecord& pin,
                       uint64_t requested_version, std::string_view requested_draft) {
  if (!requested_draft.empty()) {
    const VersionRecord* version = state.FindVersion(pin.version);
    if (version != nullptr && version->draft == requested_draft) return {};
    return MakeError(ErrorCode::kConflict,
                     "pin '{}' holds version {}, whose draft name is not {:?}", pin.name,
                     pin.version, requested_draft);
  }
  if (requested_version == kLatestVersion || requested_version == pin.version) return {};
  return MakeError(ErrorCode::kConflict, "pin '{}' holds version {}, not version {}", pin.name,
                   pin.version, requested_version);
}

NamedPinService::NamedPinService(ServiceContext& context, const Membership& membership,
                                 PinGroupCache& groups)
    : context_(context),
      membership_(membership),
      groups_(groups),
      own_cursor_prefix_(
          std::format("{}{}/", kProcessCursorPrefix, GenerateId(context.runtime.random()))) {}

Task<Result<wire::PinListT>> NamedPinService::CreatePin(wire::NamedPinRequestT request,
                                                        const PeerIdentity& peer) {
  if (const Status valid = ValidateRequest(request); !valid)
    co_return std::unexpected(valid.error());
  if (request.owner.empty() || !peer.roles.Contains(Role::kNode)) request.owner = peer.name;
  Result<wire::PinListT> reply = co_await context_.datasets.UpdateRecords(
      request.dataset, 2, [&](DatasetTransaction& transaction) {
        return FindOrCreatePin(transaction, request, context_);
      });
  const bool reveals_pin =
      reply ? !reply->pins.empty() : reply.error().code == ErrorCode::kConflict;
  if (!reveals_pin) co_return reply;
  co_return (co_await context_.records.RollForward(request.dataset)).and_then([&] {
    return reply;
  });
}

Task<Status> NamedPinService::ReleasePin(wire::NamedReleaseRequestT request,
                                         const PeerIdentity& peer) {
  if (Status valid = ValidateId("request id", request.request_id); !valid) co_return valid;
  // Returns whether the release is this request's rather than a concurrent one's.
  const auto start_release = [&](DatasetTransaction& transaction) -> Result<bool> {
    const auto* pin = transaction.state().FindRecord<NamedPinRecord>(request.id);
    if (pin == nullptr) return false;
    if (const Status allowed = CheckPinOwner(peer, pin->owner, request.dataset, pin->name);
        !allowed)
      return std::unexpected(allowed.error());
    if (pin->state >= NamedPinState::kReleasing)
      return pin->release_request_id == request.request_id;
    NamedPinRecord released = *pin;
    released.release_request_id = request.request_id;
    transaction.SetRecordState(std::move(released), NamedPinState::kReleasing);
    return true;
  };
  const Result<bool> is_own =
      co_await context_.datasets.UpdateRecords(request.dataset, 1, start_release);
  if (!is_own) co_return std::unexpected(is_own.error());
  const Status status = co_await context_.records.RollForward(request.dataset);
  if (!status || *is_own) co_return status;
  co_return MakeMissingPinError(request.dataset, request.name);
}

Task<Result<wire::PinListT>> NamedPinService::ListPins(wire::PinQueryT query,
                                                       const PeerIdentity& peer) {
  const Permissions permissions(context_.config.grants, peer.name,
                                peer.roles.Contains(Role::kAdmin));
  const auto is_omitted = [&](const wire::PinT& pin) {
    return (!query.name.empty() && pin.name != query.name) ||
           (pin.holder != peer.name && !permissions.CheckRead(pin.dataset));
  };
  wire::PinListT list;
  if (!query.name.empty() && !ParseProcessPinName(query.name)) {
    const Result<DatasetStatePtr> state = co_await context_.datasets.ReadState(query.dataset);
    if (!state) co_return std::unexpected(state.error());
    if (const NamedPinRecord* pin = (*state)->FindNamedPin(query.name))
      list.pins = {EncodeNamedPin(**state, *pin)};
    std::erase_if(list.pins, is_omitted);
    co_return list;
  }
  const auto states = co_await ReadStates(query.dataset);
  if (!states) co_return std::unexpected(states.error());
  const PageQuery page{query.dataset, query.cursor, query.is_paginated ? kPinPageSize : SIZE_MAX,
                       is_omitted, query.omits_stale};
  Status status;
  if (!query.cursor.starts_with(kProcessCursorPrefix))
    status = co_await AppendNamedPins(*states, page, list);
  if (status && list.cursor.empty()) status = co_await AppendProcessPins(page, list);
  co_return status.transform([&] { return std::move(list); });
}

// The named pins of a dataset are on one page, so that they are a snapshot.
Task<Status> NamedPinService::AppendNamedPins(const std::vector<DatasetStatePtr>& states,
                                              const PageQuery& query, wire::PinListT& list) {
  const std::string_view start_after = GetCursorPosition(query.cursor, kNamedCursorPrefix);
  std::vector<Task<Result<std::vector<wire::PinT>>>> listings;
  size_t pin_count = 0;
  for (const DatasetStatePtr& state : states) {
    if (state->name <= start_after) continue;
    listings.push_back(ListDurablePins(state));
    for (const NamedPinRecord& pin : state->GetRecords<NamedPinRecord>()) {
      if (!pin.IsTombstone() && !query.is_omitted(EncodeNamedPin(*state, pin))) ++pin_count;
    }
    if (pin_count < query.page_size) continue;
    list.cursor = std::format("{}{}", kNamedCursorPrefix, state->name);
    break;
  }
  const auto results = co_await WhenAll(std::move(listings));
  for (const Result<std::vector<wire::PinT>>& pins : results) {
    if (!pins) co_return std::unexpected(pins.error());
    list.pins.append_range(*pins);
  }
  std::erase_if(list.pins, query.is_omitted);
  co_return {};
}

Task<Status> NamedPinService::AppendProcessPins(const PageQuery& query, wire::PinListT& list) {
  if (!query.cursor.starts_with(own_cursor_prefix_)) {
    if (Status status = co_await groups_.Refresh(); !status) co_return status;
  }
  const std::string_view position = GetCursorPosition(query.cursor, kProcessCursorPrefix);
  const std::string prefix =
      query.dataset.empty() ? kAllPinGroupsPrefix : GetPinGroupKey(query.dataset);
  const std::string start_after =
      std::format("{}{}", kAllPinGroupsPrefix, position.substr(position.find('/') + 1));
  for (auto entry = groups_.groups().upper_bound(std::max(prefix, start_after));
       entry != groups_.groups().end() && entry->first.starts_with(prefix) && list.cursor.empty();
       ++entry) {
    const wire::PinGroupT& group = entry->second;
    const bool is_stale = membership_.IsStale(group);
    if (is_stale && query.omits_stale) continue;
    const DatasetStatePtr state = context_.cache.GetState(group.dataset);
    for (const wire::HolderT& holder : group.holders) {
      list.pins.push_back({.dataset = group.dataset,
                           .version = group.version,
                           .name = FormatProcessPinName(group.id, holder.index),
                           .holder = std::format("{} pid {}", GetHolderName(group), holder.pid),
                           .is_stale = is_stale,
                           .held_bytes = GetVersionBytes(*state, group.version),
                           .created_at_ms = group.created_at_ms});
      if (query.is_omitted(list.pins.back())) list.pins.pop_back();
    }
    if (list.pins.size() >= query.page_size)
      list.cursor = std::format("{}{}/{}", own_cursor_prefix_, group.dataset, group.id);
  }
  co_return {};
}

Task<Result<std::vector<wire::PinT>>> NamedPinService::ListDurablePins(DatasetStatePtr state) {
  Status status;
  if (std::ranges::contains(state->GetRecords<NamedPinRecord>(), NamedPinState::kCreating,
                            &NamedPinRecord::state)) {
    status = co_await WithTimeout(context_.runtime.clock(), kPendingCreationTimeout,
                                  context_.records.RollForward(state->name));
  }
  std::vector<wire::PinT> pins;
  for (const NamedPinRecord& pin : state->GetRecords<NamedPinRecord>()) {
    if (status || pin.state != NamedPinState::kCreating) {
      if (!pin.IsTombstone()) pins.push_back(EncodeNamedPin(*state, pin));
    } else if (!CanTakeEffectLater(*state, pin)) {
      co_return AddContext(status.error(), std::format("pin {:?} of dataset '{}' awaits its record",
                                                       pin.name, state->name));
    }
  }
  co_return pins;
}

Task<Result<std::vector<DatasetStatePtr>>> NamedPinService::ReadStates(const std::string& dataset) {
  if (dataset.empty()) co_return co_await context_.datasets.ReadAllStates();
  co_return (co_await context_.datasets.ReadState(dataset)).transform([](DatasetStatePtr state) {
    return std::vector{std::move(state)};
  });
}

}  // namespace tidepool
