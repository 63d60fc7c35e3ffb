#include "meta/epoch/record_writer.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/audit_log.h"
#include "control/protocol.h"
#include "meta/epoch/record_index.h"
#include "meta/records/retention.h"
#include "meta/records/source_records.h"

namespace tidepool {

// Records in the final states that follow their pending states.
struct RecordWriter::Changes {
  std::vector<VersionRecord> versions;
  std::vector<NamedPinRecord> pins;
  std::optional<RetentionRecord> retention;

  explicit Changes(const DatasetState& state);
};

namespace {

// One transaction finalizes versions and pins, and starts deletions for retention.
constexpr size_t kMaxChangeCount = kMaxKeysPerTransaction / 3;

// Commits are taken in ascending order, so they become visible in that order. They precede the
// deletions, so no version is deleted before a numbered commit that builds on it is visible.
template <typename Record>
std::vector<Record> GetFinalRecords(const DatasetState& state) {
  auto records = state.GetRecords<Record>() | std::views::filter(&Record::IsPending) |
                 std::ranges::to<std::vector>();
  std::ranges::stable_sort(records, {}, &Record::state);
  records.resize(std::min(records.size(), kMaxChangeCount));
  for (Record& record : records) {
    record.state = static_cast<decltype(record.state)>(std::to_underlying(record.state) + 1);
  }
  return records;
}

// After a rollback of the catalog, another request can get the id and the state of a lost change.
bool IsSameChange(const VersionRecord& first, const VersionRecord& second) {
  return first.attempt == second.attempt && first.delete_request_id == second.delete_request_id;
}

bool IsSameChange(const NamedPinRecord& first, const NamedPinRecord& second) {
  return first.version == second.version && first.release_request_id == second.release_request_id;
}

bool IsSameChange(const RetentionRecord& first, const RetentionRecord& second) {
  return first.sequence == second.sequence && first.request_id == second.request_id;
}

template <typename Record>
bool FinalizeRecord(DatasetTransaction& transaction, const Record& record,
                    const std::string& watermark = {}) {
  const auto* current = transaction.state().FindRecord<Record>(record.GetId());
  if (current == nullptr ||
      std::to_underlying(current->state) + 1 != std::to_underlying(record.state) ||
      !IsSameChange(*current, record))
    return false;
  Record finalized = *current;
  if constexpr (requires { finalized.stamp; }) finalized.stamp = watermark;
  transaction.SetRecordState(std::move(finalized), record.state);
  return true;
}

// Marks the catalog as outdated if `stored`, the record at `path`, is another change than `record`.
template <typename Record>
Task<Status> CompareStoredRecord(EpochCatalog& catalog, const std::string& path,
                                 const Result<Record>& stored, const Record& record) {
  if (!stored || IsSameChange(*stored, record)) co_return DiscardValue(stored);
  co_return co_await catalog.MarkOutdated(std::format("{} is from another request", path));
}

template <typename Record>
Task<Status> CheckDatasetRecord(SourceStore& source, EpochCatalog& catalog, std::string dataset,
                                Record record) {
  const std::string path = GetRecordPath(dataset, record).Format(catalog.epoch());
  const Result<Record> stored = co_await ReadSourceRecord<Record>(source, path);
  co_return co_await CompareStoredRecord(catalog, path, stored, record);
}

template <typename Record>
Task<Status> CreateDatasetRecord(SourceStore& source, EpochCatalog& catalog, std::string dataset,
                                 Record record) {
  const std::string path = GetRecordPath(dataset, record).Format(catalog.epoch());
  const Result<Record> stored =
      co_await CreateSourceRecord(source, path, record, /*needs_identity=*/true);
  co_return co_await CompareStoredRecord(catalog, path, stored, record);
}

}  // namespace

void ApplyRetention(DatasetTransaction& transaction, bool counts_pending_commits) {
  const RetentionRecord& retention = transaction.state().head.retention;
  if (retention.is_pending || retention.retain_count == 0) return;
  const size_t max_count =
      std::min(kMaxChangeCount, kMaxKeysPerTransaction - transaction.GetWriteCount());
  std::vector<VersionRecord> expired;
  RetentionCounter counter(transaction.state(), retention.retain_count);
  for (const auto& version :
       transaction.state().GetRecords<VersionRecord>() | std::views::reverse) {
    if (expired.size() == max_count) break;
    if (version.state == VersionState::kCommitting && counts_pending_commits)
      counter.AddVersion(version);
    if (version.state == VersionState::kLive && !counter.AddVersion(version))
      expired.push_back(version);
  }
  for (VersionRecord& version : expired) {
    version.is_expired = true;
    transaction.SetRecordState(std::move(version), VersionState::kDeleting);
  }
}

RecordWriter::Changes::Changes(const DatasetState& state)
    : versions(GetFinalRecords<VersionRecord>(state)),
      pins(GetFinalRecords<NamedPinRecord>(state)) {
  if (state.head.retention.is_pending) retention.emplace(state.head.retention).is_pending = false;
}

RecordWriter::RecordWriter(EpochCatalog& catalog, DatasetStore& datasets, SourceStore& source,
                           SourceWatermarks& watermarks)
    : catalog_(catalog),
      datasets_(datasets),
      source_(source),
      watermarks_(watermarks),
      batcher_({}, [this](const std::string& dataset, const auto&) -> Task<Status> {
        Status status = co_await CompleteAllChanges(dataset);
        if (!status && !status.error().IsRetryable()) status.error().code = ErrorCode::kUnavailable;
        co_return status;
      }) {}

Task<Status> RecordWriter::CompleteAllChanges(const std::string& dataset) {
  while (true) {
    const Result<DatasetStatePtr> state = co_await datasets_.ReadState(dataset);
    if (!state) co_return std::unexpected(state.error());
    if (!(*state)->HasPendingChanges()) co_return {};
    const Changes changes(**state);
    if (Status status = co_await WriteChanges(dataset, changes); !status) co_return status;

    const auto finalize_changes = [&](DatasetTransaction& transaction) -> Result<bool> {
      FinalizeChanges(transaction, changes);
      const uint64_t unstamped_count = transaction.state().head.unstamped_count;
      if (unstamped_count != 0 && unstamped_count == (*state)->head.unstamped_count)
        transaction.MutateHead().unstamped_count = 0;
      // Another node may have finalized the changes first, and started the deletions.
      return transaction.state().IsApplyingRetention();
    };
    const Result<bool> has_new_changes =
        co_await datasets_.UpdateRecords(dataset, kMaxKeysPerTransaction, finalize_changes);
    if (!has_new_changes) co_return std::unexpected(has_new_changes.error());
    if (!*has_new_changes &&
        std::max(changes.versions.size(), changes.pins.size()) < kMaxChangeCount)
      co_return {};
  }
}

void RecordWriter::FinalizeChanges(DatasetTransaction& transaction, const Changes& changes) const {
  for (const VersionRecord& version : changes.versions)
    FinalizeRecord(transaction, version, watermarks_.identity().stamp);
  for (const NamedPinRecord& pin : changes.pins) {
    if (FinalizeRecord(transaction, pin) && pin.IsTombstone())
      ++transaction.MutateHead().release_count;
  }
  if (changes.retention && IsSameChange(*changes.retention, transaction.state().head.retention)) {
    transaction.MutateHead().retention = *changes.retention;
  }
  ApplyRetention(transaction, /*counts_pending_commits=*/false);
}

Task<Status> RecordWriter::FinalizeListedChanges(std::string dataset,
                                                 std::vector<RecordPath> paths) {
  while (true) {
    const Result<DatasetStatePtr> state = co_await datasets_.ReadState(dataset);
    if (!state) co_return std::unexpected(state.error());
    const auto is_unlisted = [&](const auto& record) {
      const RecordPath expected = GetRecordPath(dataset, record);
      return std::ranges::none_of(paths, [&](const RecordPath& path) {
        return path.id == expected.id && path.kind == expected.kind && path.stage == expected.stage;
      });
    };
    Changes changes(**state);
    // A listing can miss a commit record that was written during it, and show a later one.
    const auto is_unlisted_commit = [&](const VersionRecord& version) {
      return version.state == VersionState::kLive && is_unlisted(version);
    };
    const auto gap = std::ranges::find_if(changes.versions, is_unlisted_commit);
    const uint64_t end_number = gap == changes.versions.end() ? UINT64_MAX : gap->number;
    std::erase_if(changes.versions, [&](const VersionRecord& version) {
      return version.number >= end_number || is_unlisted(version);
    });
    std::erase_if(changes.pins, is_unlisted);
    if (changes.retention && is_unlisted(*changes.retention)) changes.retention.reset();
    if (changes.versions.empty() && changes.pins.empty() && !changes.retention) co_return {};
    const auto finalize_changes = [&](DatasetTransaction& transaction) -> Status {
      FinalizeChanges(transaction, changes);
      ++transaction.MutateHead().unstamped_count;
      return {};
    };
    Status status = co_await CheckStoredChanges(dataset, changes);
    if (status) status = co_await watermarks_.CheckControlEndpoint();
    if (status) status = co_await catalog_.VerifyEpochIsCurrent();
    if (status)
      status = co_await datasets_.UpdateRecords(dataset, kMaxKeysPerTransaction, finalize_changes);
    if (!status) co_return status;
  }
}

Task<Status> RecordWriter::CheckStoredChanges(const std::string& dataset, const Changes& changes) {
  std::vector<Task<Status>> checks;
  const auto add_record = [&](const auto& record) {
    checks.push_back(CheckDatasetRecord(source_, catalog_, dataset, record));
  };
  std::ranges::for_each(changes.versions, add_record);
  std::ranges::for_each(changes.pins, add_record);
  if (changes.retention) add_record(*changes.retention);
  co_return co_await ForEachConcurrently(checks.size(), kSourceRecordConcurrency,
                                         [&](size_t index) { return std::move(checks[index]); });
}

Task<Status> RecordWriter::WriteChanges(const std::string& dataset, const Changes& changes) {
  // A recovery trusts every record, so none may reach a restored backup. This also loads the newest
  // watermark, which each write then requires.
  if (Status checked = co_await watermarks_.CheckControlEndpoint(); !checked) co_return checked;
  std::vector<Task<Status>> writes;
  writes.reserve(changes.versions.size() + changes.pins.size() + 1);
  std::vector<RecordPath> paths;
  for (const VersionRecord& version : changes.versions) {
    // A commit record precedes those of later commits and of deletions, so a recovery finds no gap.
    if (version.state != VersionState::kLive) {
      writes.push_back(WriteVersion(dataset, version));
    } else if (Status written = co_await WriteVersion(dataset, version); !written) {
      co_return written;
    }
    paths.push_back(GetRecordPath(dataset, version));
  }
  const auto add_record = [&](const auto& record) {
    writes.push_back(CreateDatasetRecord(source_, catalog_, dataset, record));
    paths.push_back(GetRecordPath(dataset, record));
  };
  std::ranges::for_each(changes.pins, add_record);
  if (changes.retention) add_record(*changes.retention);
  const Status status =
      co_await ForEachConcurrently(writes.size(), kSourceRecordConcurrency,
                                   [&](size_t index) { return std::move(writes[index]); });
  if (!status) co_return status;
  if (Status watermarked = co_await watermarks_.AdvanceWatermark(); !watermarked)
    co_return watermarked;
  const auto check_write = [&](size_t index) -> Task<Status> {
    // The catalog cannot show this, because it may have been rolled back to before a recovery.
    if (index == paths.size()) co_return co_await catalog_.VerifyEpochIsCurrent();
    // The records may have been written to another disk than the watermark.
    co_return DiscardValue(co_await source_.Stat({.key = paths[index].Format(catalog_.epoch())}));
  };
  const Status confirmed =
      co_await ForEachConcurrently(paths.size() + 1, kSourceRecordConcurrency, check_write);
  if (!confirmed) co_return confirmed;
  co_return co_await IndexUnlessFull(source_, catalog_.epoch(), paths);
}

Task<Status> RecordWriter::WriteVersion(std::string dataset, VersionRecord version) {
  const Status stored = co_await CreateDatasetRecord(source_, catalog_, dataset, version);
  if (stored && version.state == VersionState::kDeleted && version.delete_request_id.empty()) {
    LogAuditOutcome({.action = "apply_retention",
                     .dataset = std::move(dataset),
                     .target = std::format("version {}", version.number)},
                    {});
  }
  co_return stored;
}

Task<Status> RecordWriter::WriteDraft(std::string dataset, DraftRecord draft, bool uses_reserve) {
  // The record is empty, so it takes no block of a full disk. Earlier releases decode the record of
  // the stage kAborted, and DirectoryStore keeps a reserve from the other stage.
  draft.state = uses_reserve ? DraftState::kAborted : DraftState::kCollected;
  const std::string path = GetRecordPath(std::move(dataset), draft).Format(catalog_.epoch());
  const Status status = co_await source_.Put(path, {},
                                             {.scheduling = {.priority = Priority::kDemand},
                                              .needs_identity = true,
                                              .waits_for_space = false});
  if (GetErrorCode(status) != ErrorCode::kStorageFull) co_return status;
  const Result<SourceObject> existing = co_await source_.Stat({.key = path});
  co_return existing ? Status() : status;
}

}  // namespace tidepool
