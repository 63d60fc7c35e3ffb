#include "meta/records/record_verification.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/log.h"
#include "meta/records/ownership.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

// Returns the catalog's record as it was at the stage of `path`, if it has reached that stage.
template <typename Record>
std::optional<Record> FindCatalogCopy(const DatasetState& state, const RecordPath& path) {
  const auto* current = state.FindRecord<Record>(path.id);
  if (current == nullptr || std::to_underlying(current->state) < path.stage) return std::nullopt;
  Record record = *current;
  record.state = static_cast<decltype(record.state)>(path.stage);
  if constexpr (std::is_same_v<Record, VersionRecord>) {
    if (current->IsTombstone()) return std::nullopt;  // It has no manifest.
    if (record.IsVisible()) record.delete_request_id.clear();
  } else if (!record.IsTombstone()) {
    record.release_request_id.clear();
  }
  return record;
}

template <>
std::optional<RetentionRecord> FindCatalogCopy(const DatasetState& state, const RecordPath& path) {
  const RetentionRecord& retention = state.head.retention;
  if (retention.is_pending || retention.GetId() != path.id) return std::nullopt;
  return retention;
}

// Returns whether it has changed the record. A damaged version or pin is inherited, so it frees
// nothing.
bool MakeHarmless(const auto& /*record*/, const RecordPath& /*path*/) { return false; }

// A damaged count would also delete the versions that follow the recovery.
bool MakeHarmless(RetentionRecord& retention, const RecordPath& path) {
  LogWarning(
      "a retention record has no checksum and no copy in the catalog, so it becomes "
      "`--keep all`; if it is the dataset's newest, run `tidepool retention` again",
      {{"dataset", path.dataset}, {"retain_count", retention.retain_count}});
  retention.retain_count = 0;
  return true;
}

template <typename Record>
Result<VerifiedRecord> VerifyRecord(std::string_view json, const RecordPath& path,
                                    const DatasetState* state) {
  Result<Record> record = DecodeSourceRecord<Record>(json);
  if (!record) return std::unexpected(record.error());
  const bool has_checksum = HasRecordChecksum(json);
  bool is_reset = false;
  if (!has_checksum) {
    const std::optional<Record> copy =
        state == nullptr ? std::nullopt : FindCatalogCopy<Record>(*state, path);
    if (copy) {
      record = *copy;
    } else {
      is_reset = MakeHarmless(*record, path);
    }
  }
  if (GetRecordPath(path.dataset, *record) == path)
    return VerifiedRecord{*record, has_checksum, is_reset};
  return MakeError(ErrorCode::kMalformedData,
                   "the record does not match its path: restore it from a backup");
}

// Returns the path of the commit or of the deletion, whichever became final last.
RecordPath GetFinalPath(const DatasetState& state, const VersionRecord& version) {
  const VersionState stage = version.IsVisible() ? VersionState::kLive : VersionState::kDeleted;
  return GetRecordPath(state.name, VersionRecord{.number = version.number, .state = stage});
}

// The placeholder of an earlier release has no attempt, and may have no record yet.
bool HasFinalRecord(const VersionRecord& version) {
  return version.state != VersionState::kCommitting && !version.attempt.empty();
}

void AppendFinalPaths(const DatasetState& state, std::vector<RecordPath>& paths) {
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (HasFinalRecord(version)) paths.push_back(GetFinalPath(state, version));
  }
  for (NamedPinRecord pin : state.GetRecords<NamedPinRecord>()) {
    if (pin.state == NamedPinState::kReleasing) pin.state = NamedPinState::kActive;
    if (!pin.IsPending()) paths.push_back(GetRecordPath(state.name, pin));
  }
  const RetentionRecord& retention = state.head.retention;
  if (retention.sequence != 0 && !retention.is_pending)
    paths.push_back(GetRecordPath(state.name, retention));
}

Task<Result<bool>> HasWatermark(SourceStore& source, const std::string& watermark) {
  if (watermark.empty()) co_return false;
  const Status found = co_await FindWatermarkOrSuccessor(source, kControlEndpointIndex, watermark);
  if (GetErrorCode(found) == ErrorCode::kNotFound) co_return false;
  co_return found.transform([] { return true; });
}

}  // namespace

Task<Result<std::vector<RecordPath>>> ListRecoveredPaths(SourceStore& source,
                                                         const EpochRecord& epoch) {
  auto paths = co_await ListRecordPaths(source, epoch, {});
  if (paths)
    std::erase_if(*paths, [](const RecordPath& path) { return path.kind == DraftRecord::kKind; });
  co_return paths;
}

Task<Result<VerifiedRecord>> ReadVerifiedRecord(SourceStore& source, const EpochRecord& epoch,
                                                const RecordPath& path, DatasetStatePtr state) {
  const auto verify_record = [&](const Buffer& bytes) {
    const std::string_view json = AsString(bytes.span());
    if (path.kind == VersionRecord::kKind)
      return VerifyRecord<VersionRecord>(json, path, state.get());
    if (path.kind == NamedPinRecord::kKind)
      return VerifyRecord<NamedPinRecord>(json, path, state.get());
    return VerifyRecord<RetentionRecord>(json, path, state.get());
  };
  const std::string key = path.Format(epoch);
  const Result<VerifiedRecord> record = (co_await source.Get(key)).and_then(verify_record);
  if (!record) co_return AddContext(record.error(), key);
  co_return record;
}

Task<Status> WriteDatasetRecord(SourceStore& source, std::string path,
                                const DatasetRecord& record) {
  return std::visit(
      [&](const auto& value) { return WriteSourceRecord(source, std::move(path), value); }, record);
}

Task<Result<std::optional<RecordPath>>> CatalogComparison::FindMissingRecord() const {
  // The watermark is read after `states`, so it follows all of their final records.
  const SourceIdentity identity =
      (co_await catalog.ReadEntry(kSourceIdentityKey))
          .and_then([](const CatalogEntry& entry) { return ParseSourceIdentity(entry.value); })
          .value_or(SourceIdentity());
  const Result<bool> is_source_current = co_await HasWatermark(source, identity.stamp);
  if (!is_source_current) co_return std::unexpected(is_source_current.error());
  for (const DatasetStatePtr& state : states) {
    std::vector<RecordPath> paths;
    if (*is_source_current && state->head.unstamped_count == 0) AppendFinalPaths(*state, paths);
    if (const auto path = std::ranges::find_if_not(paths, has_record); path != paths.end())
      co_return *path;
    const auto version_path = co_await FindMissingVersion(*state);
    if (!version_path || *version_path) co_return version_path;
    if (auto pin_path = FindMissingPin(*state)) co_return pin_path;
  }
  co_return std::nullopt;
}

std::vector<RecordPath> CatalogComparison::ListMissingRecords() const {
  std::vector<RecordPath> paths;
  for (const DatasetStatePtr& state : states) AppendFinalPaths(*state, paths);
  std::erase_if(paths, has_record);
  return paths;
}

std::optional<RecordPath> CatalogComparison::FindMissingPin(const DatasetState& state) const {
  for (const NamedPinRecord& pin : state.GetRecords<NamedPinRecord>()) {
    if (pin.state != NamedPinState::kActive) continue;
    const VersionRecord deletion{.number = pin.version, .state = VersionState::kDeleted};
    RecordPath path = GetRecordPath(state.name, pin);
    if (has_record(path) || !has_record(GetRecordPath(state.name, deletion))) continue;
    // Only an inherited version can get a named pin after its deletion.
    const VersionRecord* version = state.FindVersion(pin.version);
    const bool may_follow_deletion =
        !is_same_epoch ||
        (version != nullptr && IsInherited(epoch, *version) && version->late_pin_count != 0);
    const auto is_later_commit = [&](const VersionRecord& other) {
      const VersionRecord commit{.number = other.number, .state = VersionState::kLive};
      return other.published_at_ms > pin.created_at_ms &&
             has_record(GetRecordPath(state.name, commit));
    };
    if (!may_follow_deletion || state.FindLastRecord<VersionRecord>(is_later_commit) != nullptr)
      return path;
  }
  return std::nullopt;
}

Task<Result<std::optional<RecordPath>>> CatalogComparison::FindMissingVersion(
    const DatasetState& state) const {
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    RecordPath path = GetFinalPath(state, version);
    // A recovery gives a deleted version the watermark of its commit.
    if (!is_same_epoch) path.stage = std::to_underlying(VersionState::kLive);
    if (!HasFinalRecord(version) || has_record(path)) continue;
    // The recovery that began the epoch has copied it before it wrote the epoch record.
    if (is_same_epoch && version.IsVisible() &&
        version.attempt < FormatAttemptPrefix(epoch.number, 0))
      co_return path;
    if (ParseWatermark(version.stamp).epoch_id != epoch.id) continue;
    const Result<bool> has_watermark = co_await HasWatermark(source, version.stamp);
    if (!has_watermark) co_return std::unexpected(has_watermark.error());
    if (*has_watermark) co_return path;
  }
  co_return std::nullopt;
}

}  // namespace tidepool
