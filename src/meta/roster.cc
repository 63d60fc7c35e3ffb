#include "meta/roster.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/serialization.h"
#include "http/syntax.h"
#include "meta/source_records.h"
#include "source/roster_urgency.h"

namespace tidepool {
namespace {

// Earlier rosters remain for readers that have listed them.
constexpr size_t kRetainedRosterCount = 8;
constexpr size_t kTrailerSize = 16;

std::string MakeTrailer(ByteView content) { return std::format("{:016x}", ComputeHash64(content)); }

std::vector<Buffer> EncodeRoster(const Roster& roster) {
  wire::RosterT stored = roster.header;
  stored.sessions.assign_range(roster.sessions | std::views::values);
  const Buffer content = Serialize(stored);
  return {content, Buffer::FromString(MakeTrailer(content.span()))};
}

Result<Roster> DecodeRoster(uint64_t number, const std::string& path, const Buffer& bytes) {
  const ByteView content = bytes.span().first(std::max(bytes.size(), kTrailerSize) - kTrailerSize);
  if (!AsString(bytes.span()).ends_with(MakeTrailer(content))) {
    return MakeError(ErrorCode::kMalformedData,
                     "{} is corrupt: restore that object, or replace it with `tidepool recover`",
                     path);
  }
  return Deserialize<wire::RosterT>(content).transform([&](wire::RosterT stored) {
    Roster roster{.number = number};
    for (wire::SessionT& session : std::exchange(stored.sessions, {}))
      std::swap(roster.sessions[session.id], session);
    roster.header = std::move(stored);
    return roster;
  });
}

}  // namespace

const wire::SessionT* Roster::FindSession(std::string_view id) const {
  const auto session = sessions.find(id);
  return session == sessions.end() ? nullptr : &session->second;
}

bool Roster::MayHoldLostPin(const wire::SessionT& session, std::string_view dataset,
                            const VersionRecord& version) const {
  if (!IsAwaited(session) || version.round_id >= header.round_id) return false;
  if (session.state != wire::SessionState::Frozen) return true;
  return version.round_id < session.unknown_before_round_id ||
         std::ranges::any_of(
             session.groups,
             [&](const wire::PinGroupT& group) {
               return group.dataset == dataset && group.version == version.number;
             });
}

std::vector<std::string> Roster::ListAwaitedHosts() const {
  std::set<std::string> hosts;
  for (const wire::SessionT& session : sessions | std::views::values) {
    if (IsAwaited(session)) hosts.insert(GetHolderName(session));
  }
  return {std::from_range, hosts};
}

void Roster::SetSessionState(wire::SessionT& session, wire::SessionState state) const {
  session.state = state;
  session.change_number = number;
  session.unknown_before_round_id = 0;
  session.groups.clear();
}

void Roster::AwaitUnknownHolders() {
  sessions[kUnknownHoldersName] = {
      .id = kUnknownHoldersName, .host = kUnknownHoldersName, .change_number = number};
}

RosterStore::RosterStore(SourceStore& source, std::function<Task<Status>()> check_source,
                         size_t endpoint_index)
    : source_(source),
      check_source_(std::move(check_source)),
      prefix_(endpoint_index == kControlEndpointIndex ? std::string(kRosterPrefix)
                                                      : GetEndpointKey(endpoint_index, "roster/")),
      reads_({}, [this](const auto&, const auto&) { return ReadLatest(); }),
      updates_({}, [this](const auto&, const auto& batch) { return ApplyChanges(batch); }) {}

std::span<const wire::SessionT* const> RosterStore::FindSessionsOfBoot(const std::string& boot_id) {
  if (std::exchange(indexed_number_, roster_.number) != roster_.number) {
    sessions_by_boot_id_.clear();
    for (const wire::SessionT& session : roster_.sessions | std::views::values)
      sessions_by_boot_id_[session.boot_id].push_back(&session);
  }
  const auto entry = sessions_by_boot_id_.find(boot_id);
  if (entry == sessions_by_boot_id_.end()) return {};
  return entry->second;
}

std::string RosterStore::GetRosterPath(uint64_t number) const {
  return prefix_ + FormatSequenceNumber(number);
}

uint64_t RosterStore::ParseNumber(const std::string& path) const {
  return ParseDecimal(path.substr(prefix_.size())).value_or(0);
}

Task<Status> RosterStore::ReadLatest() {
  Result<std::vector<std::string>> paths = co_await ListSourceKeys(source_, prefix_, start_after_);
  if (!paths) co_return AddContext(paths.error(), prefix_);
  const uint64_t number = paths->empty() ? 0 : ParseNumber(paths->back());
  if (number >= roster_.number && roster_.number != 0)
    start_after_ =
        GetRosterPath(std::clamp<uint64_t>(ParseNumber(paths->front()), 1, roster_.number) - 1);
  if (number < roster_.number) {
    // A disk that lacks no commit can still lack a roster.
    const Status status = co_await WriteRoster(roster_);
    co_return MakeError(ErrorCode::kUnavailable, "the source lacked {}: {}",
                        GetRosterPath(roster_.number),
                        status ? "it is written again" : status.error().message);
  }
  if (number == roster_.number) co_return {};
  if (number == written_roster_.number) {
    roster_ = std::exchange(written_roster_, {});
    paths->resize(std::max(paths->size(), kRetainedRosterCount) - kRetainedRosterCount);
    obsolete_paths_ = std::move(*paths);
    if (cleanup_.empty()) cleanup_.Spawn(DeleteObsoleteObjects());
    co_return {};
  }
  Result<Roster> roster = co_await ReadRoster(number);
  if (!roster) co_return DiscardValue(roster);
  // This process has read the corrupt roster before the damage, and nothing has changed since.
  if (check_source_ && roster_.number != 0 && number == roster_.number + 1 &&
      roster->header.repair_number == number) {
    Roster intact = roster_;
    intact.number = number + 1;
    if (co_await WriteRoster(std::move(intact))) co_return co_await ReadLatest();
  }
  // Another cluster, and also a copy of this one, writes only rosters of its own rounds.
  if (check_source_ && roster_.number != 0 &&
      (roster->header.round_id != roster_.header.round_id ||
       roster->header.round_epoch_id != roster_.header.round_epoch_id ||
       roster->header.epoch_number != roster_.header.epoch_number)) {
    if (Status checked = co_await check_source_(); !checked) co_return checked;
    roster = co_await ReadRoster(number);
    if (!roster) co_return DiscardValue(roster);
    if (Status checked = co_await check_source_(); !checked) co_return checked;
  }
  roster_ = std::move(*roster);
  co_return {};
}

Task<Status> RosterStore::RefreshOrRepair() {
  if (Status status = co_await Refresh(); GetErrorCode(status) != ErrorCode::kMalformedData)
    co_return status;
  const Result<std::vector<std::string>> paths = co_await ListSourceKeys(source_, prefix_);
  if (!paths) co_return DiscardValue(paths);
  Roster repaired;
  uint64_t number = 0;
  for (const std::string& path : *paths) {
    number = ParseNumber(path);
    Result<Roster> roster = co_await ReadRoster(number);
    if (!roster && roster.error().code != ErrorCode::kMalformedData) co_return DiscardValue(roster);
    if (roster) repaired = *std::move(roster);
  }
  repaired.number = number + 1;
  repaired.header.repair_number = repaired.number;
  if (prefix_ == kRosterPrefix) repaired.AwaitUnknownHolders();
  if (Status status = co_await WriteRoster(std::move(repaired)); !status) co_return status;
  co_return co_await Refresh();
}

Task<Result<Roster>> RosterStore::ReadRoster(uint64_t number) {
  const std::string path = GetRosterPath(number);
  const Result<Buffer> bytes = co_await source_.Get(path);
  if (GetErrorCode(bytes) == ErrorCode::kNotFound)
    co_return MakeError(ErrorCode::kUnavailable, "{} was replaced", path);
  co_return bytes.and_then(std::bind_front(DecodeRoster, number, path));
}

// A write is confirmed only by the next read, because a paused writer can create a number that was
// deleted meanwhile.
Task<Status> RosterStore::ApplyChanges(const ChangeBatcher::Batch& batch) {
  for (bool is_refreshed = false;; is_refreshed = true) {
    Roster next = roster_;
    ++next.number;
    bool is_changed = false;
    for (const auto& entry : batch) is_changed |= !entry->is_cancelled && entry->request(next);
    if (!is_changed && is_refreshed) co_return {};
    Status status;
    if (is_changed && (is_refreshed || roster_.number != 0))
      status = co_await WriteRoster(std::move(next));
    if (status) status = co_await Refresh();
    if (!status) co_return status;
  }
}

Task<Status> RosterStore::WriteRoster(Roster roster) {
  if (check_source_) {
    if (Status checked = co_await check_source_(); !checked) co_return checked;
  }
  const Status status =
      co_await source_.Put(GetRosterPath(roster.number), EncodeRoster(roster),
                           {.if_absent = true, .urgency = {.priority = Priority::kDemand}});
  if (status) written_roster_ = std::move(roster);
  if (status || status.error().code == ErrorCode::kAlreadyExists) co_return {};
  co_return AddContext(status.error(), "cannot write the roster of pin holders to the source");
}

// The next write deletes what a failure leaves.
Task<> RosterStore::DeleteObsoleteObjects() {
  for (const std::string& path : std::exchange(obsolete_paths_, {})) {
    if (!co_await source_.Delete(path)) break;
  }
}

}  // namespace tidepool
