#include "meta/records/pin_session_table.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/serialization.h"
#include "http/syntax.h"
#include "meta/records/source_records.h"
#include "source/control_scheduling.h"

namespace tidepool {
namespace {

// Earlier pin session tables remain for readers that have listed them.
constexpr size_t kRetainedPinSessionTableCount = 8;
constexpr size_t kTrailerSize = 16;

std::string MakeTrailer(ByteView content) { return std::format("{:016x}", ComputeHash64(content)); }

std::vector<Buffer> EncodePinSessionTable(const PinSessionTable& session_table) {
  wire::PinSessionTableT stored = session_table.header;
  stored.sessions.assign_range(session_table.sessions | std::views::values);
  const Buffer content = Serialize(stored);
  return {content, Buffer::FromString(MakeTrailer(content.span()))};
}

Result<PinSessionTable> DecodePinSessionTable(uint64_t number, const std::string& path,
                                              const Buffer& bytes) {
  const ByteView content = bytes.span().first(std::max(bytes.size(), kTrailerSize) - kTrailerSize);
  if (!AsString(bytes.span()).ends_with(MakeTrailer(content))) {
    return MakeError(ErrorCode::kMalformedData,
                     "{} is corrupt: restore that object, or replace it with `tidepool recover`",
                     path);
  }
  return Deserialize<wire::PinSessionTableT>(content).transform([&](wire::PinSessionTableT stored) {
    PinSessionTable session_table{.number = number};
    for (wire::SessionT& session : std::exchange(stored.sessions, {}))
      std::swap(session_table.sessions[session.id], session);
    session_table.header = std::move(stored);
    return session_table;
  });
}

}  // namespace

const wire::SessionT* PinSessionTable::FindSession(std::string_view id) const {
  const auto session = sessions.find(id);
  return session == sessions.end() ? nullptr : &session->second;
}

bool PinSessionTable::MayHoldLostPin(const wire::SessionT& session, std::string_view dataset,
                                     const VersionRecord& version) const {
  if (!IsAwaited(session) || version.round_id >= header.round_id) return false;
  if (session.state != wire::SessionState::Inactive) return true;
  return version.round_id < session.unknown_before_round_id ||
         std::ranges::any_of(
             session.groups,
             [&](const wire::PinGroupT& group) {
               return group.dataset == dataset && group.version == version.number;
             });
}

std::vector<std::string> PinSessionTable::ListAwaitedHosts() const {
  std::set<std::string> hosts;
  for (const wire::SessionT& session : sessions | std::views::values) {
    if (IsAwaited(session)) hosts.insert(GetHolderName(session));
  }
  return {std::from_range, hosts};
}

void PinSessionTable::SetSessionState(wire::SessionT& session, wire::SessionState state) const {
  session.state = state;
  session.change_number = number;
  session.unknown_before_round_id = 0;
  session.groups.clear();
}

void PinSessionTable::AwaitUnknownHolders() {
  sessions[kUnknownHoldersName] = {
      .id = kUnknownHoldersName, .host = kUnknownHoldersName, .change_number = number};
}

PinSessionTableStore::PinSessionTableStore(SourceStore& source,
                                           std::function<Task<Status>()> check_source,
                                           size_t endpoint_index)
    : source_(source),
      check_source_(std::move(check_source)),
      prefix_(endpoint_index == kControlEndpointIndex ? std::string(kPinSessionTablePrefix)
                                                      : GetEndpointKey(endpoint_index, "roster/")),
      reads_({}, [this](const auto&, const auto&) { return ReadLatest(); }),
      updates_({}, [this](const auto&, const auto& batch) { return ApplyChanges(batch); }) {}

std::span<const wire::SessionT* const> PinSessionTableStore::FindSessionsOfBoot(
    const std::string& boot_id) {
  if (std::exchange(indexed_number_, session_table_.number) != session_table_.number) {
    sessions_by_boot_id_.clear();
    for (const wire::SessionT& session : session_table_.sessions | std::views::values)
      sessions_by_boot_id_[session.boot_id].push_back(&session);
  }
  const auto entry = sessions_by_boot_id_.find(boot_id);
  if (entry == sessions_by_boot_id_.end()) return {};
  return entry->second;
}

std::string PinSessionTableStore::GetPinSessionTablePath(uint64_t number) const {
  return prefix_ + FormatSequenceNumber(number);
}

uint64_t PinSessionTableStore::ParseNumber(const std::string& path) const {
  return ParseDecimal(path.substr(prefix_.size())).value_or(0);
}

Task<Status> PinSessionTableStore::ReadLatest() {
  Result<std::vector<std::string>> paths = co_await ListSourceKeys(source_, prefix_, start_after_);
  if (!paths) co_return AddContext(paths.error(), prefix_);
  const uint64_t number = paths->empty() ? 0 : ParseNumber(paths->back());
  if (number >= session_table_.number && session_table_.number != 0)
    start_after_ = GetPinSessionTablePath(
        std::clamp<uint64_t>(ParseNumber(paths->front()), 1, session_table_.number) - 1);
  if (number < session_table_.number) {
    // A disk that lacks no commit can still lack a pin session table.
    const Status status = co_await WritePinSessionTable(session_table_);
    co_return MakeError(ErrorCode::kUnavailable, "the source lacked {}: {}",
                        GetPinSessionTablePath(session_table_.number),
                        status ? "it is written again" : status.error().message);
  }
  if (number == session_table_.number) co_return {};
  if (number == written_session_table_.number) {
    session_table_ = std::exchange(written_session_table_, {});
    paths->resize(std::max(paths->size(), kRetainedPinSessionTableCount) -
                  kRetainedPinSessionTableCount);
    obsolete_paths_ = std::move(*paths);
    if (cleanup_.empty()) cleanup_.Spawn(DeleteObsoleteObjects());
    co_return {};
  }
  Result<PinSessionTable> session_table = co_await ReadPinSessionTable(number);
  if (!session_table) co_return DiscardValue(session_table);
  // This process has read the corrupt pin session table before the damage, and nothing has changed
  // since.
  if (check_source_ && session_table_.number != 0 && number == session_table_.number + 1 &&
      session_table->header.repair_number == number) {
    PinSessionTable intact = session_table_;
    intact.number = number + 1;
    if (co_await WritePinSessionTable(std::move(intact))) co_return co_await ReadLatest();
  }
  // Another cluster, and also a copy of this one, writes only pin session tables of its own rounds.
  if (check_source_ && session_table_.number != 0 &&
      (session_table->header.round_id != session_table_.header.round_id ||
       session_table->header.round_epoch_id != session_table_.header.round_epoch_id ||
       session_table->header.epoch_number != session_table_.header.epoch_number)) {
    if (Status checked = co_await check_source_(); !checked) co_return checked;
    session_table = co_await ReadPinSessionTable(number);
    if (!session_table) co_return DiscardValue(session_table);
    if (Status checked = co_await check_source_(); !checked) co_return checked;
  }
  session_table_ = std::move(*session_table);
  co_return {};
}

Task<Status> PinSessionTableStore::RefreshOrRepair() {
  if (Status status = co_await Refresh(); GetErrorCode(status) != ErrorCode::kMalformedData)
    co_return status;
  const Result<std::vector<std::string>> paths = co_await ListSourceKeys(source_, prefix_);
  if (!paths) co_return DiscardValue(paths);
  PinSessionTable repaired;
  uint64_t number = 0;
  for (const std::string& path : *paths) {
    number = ParseNumber(path);
    Result<PinSessionTable> session_table = co_await ReadPinSessionTable(number);
    if (!session_table && session_table.error().code != ErrorCode::kMalformedData)
      co_return DiscardValue(session_table);
    if (session_table) repaired = *std::move(session_table);
  }
  repaired.number = number + 1;
  repaired.header.repair_number = repaired.number;
  if (prefix_ == kPinSessionTablePrefix) repaired.AwaitUnknownHolders();
  if (Status status = co_await WritePinSessionTable(std::move(repaired)); !status) co_return status;
  co_return co_await Refresh();
}

Task<Result<PinSessionTable>> PinSessionTableStore::ReadPinSessionTable(uint64_t number) {
  const std::string path = GetPinSessionTablePath(number);
  const Result<Buffer> bytes = co_await source_.Get(path);
  if (GetErrorCode(bytes) == ErrorCode::kNotFound)
    co_return MakeError(ErrorCode::kUnavailable, "{} was replaced", path);
  co_return bytes.and_then(std::bind_front(DecodePinSessionTable, number, path));
}

// A write is confirmed only by the next read, because a paused writer can create a number that was
// deleted meanwhile.
Task<Status> PinSessionTableStore::ApplyChanges(const ChangeBatcher::Batch& batch) {
  for (bool is_refreshed = false;; is_refreshed = true) {
    PinSessionTable next = session_table_;
    ++next.number;
    bool is_changed = false;
    for (const auto& entry : batch) is_changed |= !entry->is_cancelled && entry->request(next);
    if (!is_changed && is_refreshed) co_return {};
    Status status;
    if (is_changed && (is_refreshed || session_table_.number != 0))
      status = co_await WritePinSessionTable(std::move(next));
    if (status) status = co_await Refresh();
    if (!status) co_return status;
  }
}

Task<Status> PinSessionTableStore::WritePinSessionTable(PinSessionTable session_table) {
  if (check_source_) {
    if (Status checked = co_await check_source_(); !checked) co_return checked;
  }
  const Status status = co_await source_.Put(
      GetPinSessionTablePath(session_table.number), EncodePinSessionTable(session_table),
      {.if_absent = true, .scheduling = {.priority = Priority::kDemand}});
  if (status) written_session_table_ = std::move(session_table);
  if (status || status.error().code == ErrorCode::kAlreadyExists) co_return {};
  co_return AddContext(status.error(), "cannot write the pin session table to the source");
}

// The next write deletes what a failure leaves.
Task<> PinSessionTableStore::DeleteObsoleteObjects() {
  for (const std::string& path : std::exchange(obsolete_paths_, {})) {
    if (!co_await source_.Delete(path)) break;
  }
}

}  // namespace tidepool
