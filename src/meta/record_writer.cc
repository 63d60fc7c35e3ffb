#include "meta/record_writer.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/audit_log.h"
#include "control/protocol.h"
#include "meta/source_records.h"

namespace tidepool {

// Records in the final states that follow their pending states.
struct RecordWriter::Changes {
  std::vector<VersionRecord> versions;
  std::vector<NamedPinRecord> pins;
  std::optional<RetentionRecord> retention;
};

namespace {

// One transaction finalizes versions and pins, and starts deletions for retention.
constexpr size_t kMaxChangeCount = kMaxKeysPerTransaction / 3;

// Versions are taken in ascending order, so they become visible in that order.
template <typename Record>
std::vector<Record> GetFinalRecords(const DatasetState& state) {
  auto records = state.GetRecords<Record>() | std::views::filter(&Record::IsPending) |
                 std::views::take(kMaxChangeCount) | std::ranges::to<std::vector>();
  for (Record& record : records) {
    record.state = static_cast<decltype(record.state)>(std::to_underlying(record.state) + 1);
  }
  return records;
}

template <typename Record>
bool FinalizeRecord(DatasetTransaction& transaction, const Record& record,
                    const std::string& stamp = {}) {
  const auto* current = transaction.state().FindRecord<Record>(record.GetId());
  if (current == nullptr || current->state >= record.state) return false;
  Record finalized = *current;
  if constexpr (requires { finalized.stamp; }) finalized.stamp = stamp;
  transaction.SetRecordState(std::move(finalized), record.state);
  return true;
}

void ApplyRetention(DatasetTransaction& transaction) {
  const RetentionRecord& retention = transaction.state().head.retention;
  if (retention.is_pending || retention.retain_count == 0) return;
  std::vector<VersionRecord> expired;
  uint64_t live_count = 0;
  uint64_t complete_count = 0;
  for (const auto& version :
       transaction.state().GetRecords<VersionRecord>() | std::views::reverse) {
    if (version.state != VersionState::kLive) continue;
    const bool is_recent = ++live_count <= retention.retain_count;
    const bool is_recent_and_complete =
        !version.is_partial && ++complete_count <= retention.retain_count;
    if (is_recent || is_recent_and_complete) continue;
    expired.push_back(version);
    if (expired.size() == kMaxChangeCount) break;
  }
  for (const VersionRecord& version : expired)
    transaction.SetRecordState(version, VersionState::kDeleting);
}

template <typename Record>
Task<Status> CreateDatasetRecord(SourceStore& source, const EpochRecord& epoch, std::string dataset,
                                 Record record) {
  co_return DiscardValue(
      co_await CreateSourceRecord(source, GetRecordPath(dataset, record).Format(epoch), record));
}

}  // namespace

RecordWriter::RecordWriter(EpochCatalog& catalog, DatasetStore& datasets, SourceStore& source,
                           SourceStamps& stamps)
    : catalog_(catalog),
      datasets_(datasets),
      source_(source),
      stamps_(stamps),
      batcher_({}, [this](const std::string& dataset, const auto&) -> Task<Status> {
        Status status = co_await CompleteAllChanges(dataset);
        if (!status && !status.error().IsRetryable()) status.error().code = ErrorCode::kUnavailable;
        co_return status;
      }) {}

Task<Status> RecordWriter::CompleteAllChanges(const std::string& dataset) {
  while (true) {
    const Result<DatasetStatePtr> state = co_await datasets_.ReadState(dataset);
    if (!state) co_return std::unexpected(state.error());
    Changes changes{GetFinalRecords<VersionRecord>(**state),
                    GetFinalRecords<NamedPinRecord>(**state)};
    if ((*state)->head.retention.is_pending) {
      changes.retention = (*state)->head.retention;
      changes.retention->is_pending = false;
    }
    if (changes.versions.empty() && changes.pins.empty() && !changes.retention) co_return {};
    if (Status status = co_await WriteChanges(dataset, changes); !status) co_return status;

    const auto finalize_changes = [&](DatasetTransaction& transaction) -> Result<bool> {
      for (const VersionRecord& version : changes.versions)
        FinalizeRecord(transaction, version, stamps_.identity().stamp);
      for (const NamedPinRecord& pin : changes.pins) {
        if (FinalizeRecord(transaction, pin) && pin.IsTombstone())
          ++transaction.MutateHead().release_count;
      }
      if (changes.retention &&
          changes.retention->sequence == transaction.state().head.retention.sequence) {
        transaction.MutateHead().retention = *changes.retention;
      }
      ApplyRetention(transaction);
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

Task<Status> RecordWriter::WriteChanges(const std::string& dataset, const Changes& changes) {
  std::vector<Task<Status>> writes;
  writes.reserve(changes.versions.size() + changes.pins.size() + 1);
  std::vector<RecordPath> paths;
  for (const VersionRecord& version : changes.versions) {
    writes.push_back(WriteVersion(dataset, version));
    paths.push_back(GetRecordPath(dataset, version));
  }
  const auto add_record = [&](const auto& record) {
    writes.push_back(CreateDatasetRecord(source_, catalog_.epoch(), dataset, record));
    paths.push_back(GetRecordPath(dataset, record));
  };
  std::ranges::for_each(changes.pins, add_record);
  if (changes.retention) add_record(*changes.retention);
  const Status status =
      co_await ForEachConcurrently(writes.size(), kSourceRecordConcurrency,
                                   [&](size_t index) { return std::move(writes[index]); });
  if (!status) co_return status;
  if (Status stamped = co_await stamps_.AdvanceStamp(); !stamped) co_return stamped;
  // The records may have been written to another disk than the stamp.
  const Status found = co_await ForEachConcurrently(
      paths.size(), kSourceRecordConcurrency, [&](size_t index) -> Task<Status> {
        co_return DiscardValue(
            co_await source_.Stat({.key = paths[index].Format(catalog_.epoch())}));
      });
  if (!found) co_return found;
  // The catalog cannot show this, because it may have been rolled back to before a recovery.
  co_return co_await catalog_.VerifyEpochIsCurrent();
}

Task<Status> RecordWriter::WriteVersion(std::string dataset, VersionRecord version) {
  const std::string path = GetRecordPath(dataset, version).Format(catalog_.epoch());
  const Result<VersionRecord> stored = co_await CreateSourceRecord(source_, path, version);
  if (stored && (stored->attempt != version.attempt ||
                 stored->delete_request_id != version.delete_request_id)) {
    co_return co_await catalog_.MarkOutdated(std::format("{} is from another request", path));
  }
  if (stored && version.state == VersionState::kDeleted && version.delete_request_id.empty()) {
    LogAuditOutcome({.action = "apply_retention",
                     .dataset = std::move(dataset),
                     .target = std::format("version {}", version.number)},
                    {});
  }
  co_return DiscardValue(stored);
}

Task<Status> RecordWriter::WriteDraft(std::string dataset, DraftRecord draft) {
  return CreateDatasetRecord(source_, catalog_.epoch(), std::move(dataset), std::move(draft));
}

}  // namespace tidepool
