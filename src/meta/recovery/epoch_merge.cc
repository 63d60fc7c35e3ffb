#include "meta/recovery/epoch_merge.h"

#include <algorithm>
#include <format>
#include <set>
#include <utility>
#include <vector>

#include "http/syntax.h"

namespace tidepool {
namespace {

constexpr int kCollectionStage = std::to_underlying(VersionState::kCollecting);

// Earlier releases stored a collected version without an attempt for the number of a lost one.
bool IsPlaceholder(const VersionRecord& version) { return version.attempt.empty(); }

std::string FormatRecoveredPinName(const std::string& id) { return "recovered-" + id; }

AddedRecord DescribeAddedRecord(const EpochDirectory& directory, const RecordPath& path) {
  return {path.Format(directory.epoch), directory.entries.Contains(path)};
}

// Returns the number below which the loss of the record at `path` makes deletions uncertain.
uint64_t GetHoldLimit(const RecordPath& path) {
  // The retention or a job may have deleted them only because this commit had replaced them.
  if (path.kind == VersionRecord::kKind && path.stage == std::to_underlying(VersionState::kLive))
    return ParseDecimal(path.id).value_or(0);
  // The index does not name the pin's version, so it may be any deleted one.
  const bool is_active_pin = path.kind == NamedPinRecord::kKind &&
                             path.stage != std::to_underlying(NamedPinState::kReleased);
  return is_active_pin ? UINT64_MAX : 0;
}

// The state of one merge. It does no I/O.
class MergeState {
 public:
  explicit MergeState(const EpochRecord& new_epoch)
      : epoch_number_(new_epoch.number), lowest_new_number_(new_epoch.first_version) {}

  [[nodiscard]] bool HasId(const RecordPath& path) const {
    return merged_.records.contains({path.dataset, path.kind, path.id});
  }

  // Returns whether the record at `path` of `directory` can change the result.
  [[nodiscard]] bool NeedsRecord(const EpochDirectory& directory, const RecordPath& path) const {
    if (!HasId(path)) return true;
    if (path.kind == VersionRecord::kKind) return path.stage < kCollectionStage;
    return path.kind == NamedPinRecord::kKind && directory.is_branch;
  }

  void AddResetRetention(const RecordPath& path) {
    merged_.reset_retentions.insert({path.dataset, path.kind, path.id});
  }

  // Follows the calls for all later epochs. `records` are the needed ones, by dataset.
  void AddDirectory(const EpochDirectory& directory,
                    const std::vector<std::pair<std::string, DatasetRecord>>& records) {
    std::map<std::pair<std::string, uint64_t>, uint64_t> new_numbers;
    for (const auto& [dataset, record] : records) {
      if (is_latest_) {
        PutRecord(dataset, record);
      } else if (const auto* version = std::get_if<VersionRecord>(&record)) {
        new_numbers[{dataset, version->number}] = AddVersion(directory, dataset, *version);
      } else if (const auto* retention = std::get_if<RetentionRecord>(&record)) {
        AddRetention(directory, dataset, *retention);
      }
      if (directory.is_branch) branched_datasets_.insert(dataset);
    }
    for (const auto& [dataset, record] : records) {
      if (is_latest_ || !std::holds_alternative<NamedPinRecord>(record)) continue;
      NamedPinRecord pin = std::get<NamedPinRecord>(record);
      const auto number = new_numbers.find({dataset, pin.version});
      if (number != new_numbers.end()) pin.version = number->second;
      AddPin(directory, dataset, pin);
    }
    for (const RecordPath& entry : directory.entries.ListPaths()) {
      if (directory.records.Contains(entry)) continue;
      missing_records_.Add(entry);
      // A complete index repeats the entries of the epochs before it.
      if (!has_complete_index_) lost_records_.Add(entry);
    }
    has_complete_index_ |= directory.is_indexed;
    is_latest_ = false;
  }

  MergedRecords Finish() && {
    for (const RecordPath& path : lost_records_.ListPaths()) {
      if (!merged_.Contains(path) || IsResetRetention(path)) ReplaceLostRecord(path);
    }
    std::map<std::string, uint64_t> hold_limits = FindUnindexedLostCommits();  // By dataset.
    for (const RecordPath& path : lost_records_.ListPaths()) {
      if (!HasId(path))
        hold_limits[path.dataset] = std::max(hold_limits[path.dataset], GetHoldLimit(path));
    }
    for (const auto& [dataset, limit] : hold_limits) {
      for (const VersionRecord& version : ListRecords<VersionRecord>(dataset)) {
        if (version.state == VersionState::kDeleted && version.number < limit)
          HoldVersion(dataset, version);
      }
    }
    for (const auto& [dataset, version] : uncertain_versions_) HoldVersion(dataset, version);
    for (const std::string& dataset : branched_datasets_) {
      HoldSupersededVersions(dataset);
      KeepAllVersions(dataset);
    }
    for (const RestoredPin& pin : restored_pins_) RestorePin(pin);
    for (const std::string& dataset : uncertain_datasets_) KeepAllVersions(dataset);
    return std::move(merged_);
  }

 private:
  struct RestoredPin {
    std::string dataset;
    NamedPinRecord record;
    std::optional<AddedRecord> origin;  // If an earlier epoch has it.
  };

  void ReportAddedRecord(const AddedRecord& record) {
    if (!merged_.added_record || record.is_indexed) merged_.added_record = record;
  }

  void PutRecord(const std::string& dataset, const DatasetRecord& record) {
    const RecordPath path = GetPathOfRecord(dataset, record);
    merged_.records.insert_or_assign({dataset, path.kind, path.id}, record);
    if (const auto* version = std::get_if<VersionRecord>(&record))
      numbers_by_attempt_[{dataset, version->attempt}] = version->number;
  }

  template <typename Record>
  [[nodiscard]] const Record* FindRecord(const std::string& dataset, const std::string& id) const {
    const auto entry = merged_.records.find({dataset, std::string(Record::kKind), id});
    return entry == merged_.records.end() ? nullptr : &std::get<Record>(entry->second);
  }

  // An interrupted recovery may have written it, and has reported nothing.
  [[nodiscard]] bool IsResetRetention(const RecordPath& path) const {
    if (path.kind != RetentionRecord::kKind) return false;
    const auto* retention = FindRecord<RetentionRecord>(path.dataset, path.id);
    return retention != nullptr && retention->retain_count == 0 && retention->request_id.empty();
  }

  // Returns them in the order of their ids.
  template <typename Record>
  [[nodiscard]] std::vector<Record> ListRecords(const std::string& dataset) const {
    std::vector<Record> records;
    for (auto entry = merged_.records.lower_bound({dataset, std::string(Record::kKind), ""});
         entry != merged_.records.end() && entry->first[0] == dataset &&
         entry->first[1] == Record::kKind;
         ++entry)
      records.push_back(std::get<Record>(entry->second));
    return records;
  }

  // Returns the number that the version has in the new epoch.
  uint64_t AddVersion(const EpochDirectory& directory, const std::string& dataset,
                      VersionRecord version) {
    const RecordPath path = GetRecordPath(dataset, version);
    if (const auto known = numbers_by_attempt_.find({dataset, version.attempt});
        known != numbers_by_attempt_.end() && !IsPlaceholder(version)) {
      version.number = known->second;
      // Of two histories, the one in which the version is at the earlier stage decides.
      const VersionState other_state = FindRecord<VersionRecord>(dataset, version.GetId())->state;
      if (directory.is_branch && version.state < other_state) {
        if (version.IsVisible()) uncertain_versions_.emplace_back(dataset, version);
        version.state = VersionState::kDeleted;
        PutRecord(dataset, version);
      }
      return version.number;
    }
    if (path.stage < kCollectionStage) {
      ReportAddedRecord(DescribeAddedRecord(directory, path));
      const auto* other = FindRecord<VersionRecord>(dataset, path.id);
      const bool is_reused = other != nullptr && !IsPlaceholder(*other);
      if (is_reused) version.number = --lowest_new_number_;
      const bool was_inherited = missing_records_.Contains(path);
      // An index entry follows the check of the epoch, so without one the change may be refused.
      const bool is_confirmed =
          version.is_indexed_after_epoch_check && directory.entries.Contains(path);
      if (is_reused || !(was_inherited || is_confirmed)) {
        version.state = VersionState::kDeleted;
        uncertain_versions_.emplace_back(dataset, version);
      }
      // The retention would delete other versions in favor of this one.
      if (version.IsVisible() && !was_inherited) uncertain_datasets_.insert(dataset);
    }
    PutRecord(dataset, version);
    return version.number;
  }

  void AddPin(const EpochDirectory& directory, const std::string& dataset,
              const NamedPinRecord& pin) {
    const auto* other = FindRecord<NamedPinRecord>(dataset, pin.id);
    if (!pin.IsTombstone() && (other == nullptr || other->IsTombstone()))
      restored_pins_.push_back(
          {dataset, pin, DescribeAddedRecord(directory, GetRecordPath(dataset, pin))});
    if (other == nullptr) PutRecord(dataset, pin);
  }

  // Without `retention`, the later epochs have applied the setting that it had superseded.
  void AddRetention(const EpochDirectory& directory, const std::string& dataset,
                    const RetentionRecord& retention) {
    const RecordPath path = GetRecordPath(dataset, retention);
    PutRecord(dataset, retention);
    const auto is_successor = [&](const RetentionRecord& other) {
      return other.sequence > retention.sequence &&
             directory.records.Contains(GetRecordPath(dataset, other));
    };
    const std::vector<RetentionRecord> settings = ListRecords<RetentionRecord>(dataset);
    if (missing_records_.Contains(path) || std::ranges::any_of(settings, is_successor)) return;
    ReportAddedRecord(DescribeAddedRecord(directory, path));
    if (settings.back().sequence == retention.sequence) uncertain_datasets_.insert(dataset);
    for (const VersionRecord& version : ListRecords<VersionRecord>(dataset)) {
      if (version.state == VersionState::kDeleted && version.delete_request_id.empty() &&
          !directory.records.Contains(GetRecordPath(dataset, version)))
        uncertain_versions_.emplace_back(dataset, version);
    }
  }

  // The retention deletes a version only after a later commit. Returns the lowest possible number
  // of that commit for each dataset that lacks its record, unless a recovery has pinned the
  // version.
  [[nodiscard]] std::map<std::string, uint64_t> FindUnindexedLostCommits() const {
    std::map<std::string, const VersionRecord*> last_versions;
    for (const auto& [id, record] : merged_.records) {
      if (const auto* version = std::get_if<VersionRecord>(&record))
        last_versions[id.front()] = version;
    }
    std::map<std::string, uint64_t> numbers;
    for (const auto& [dataset, version] : last_versions) {
      const auto is_hold = [&](const NamedPinRecord& pin) {
        return pin.version == version->number && pin.name == FormatRecoveredPinName(pin.id);
      };
      if (version->state == VersionState::kDeleted && version->delete_request_id.empty() &&
          std::ranges::none_of(ListRecords<NamedPinRecord>(dataset), is_hold))
        numbers[dataset] = version->number + 1;
    }
    return numbers;
  }

  // The ranges of two histories are in random order, and `latest` must be the last commit.
  void HoldSupersededVersions(const std::string& dataset) {
    int64_t last_published_at_ms = 0;
    for (const VersionRecord& version : ListRecords<VersionRecord>(dataset)) {
      if (!version.IsVisible()) continue;
      if (version.published_at_ms < last_published_at_ms) HoldVersion(dataset, version);
      last_published_at_ms = std::max(last_published_at_ms, version.published_at_ms);
    }
  }

  // A lost deletion or release does not apply, because the pin or commit that preceded it may be
  // lost too. The superseded state must not delete a version or hide a later pin.
  void ReplaceLostRecord(const RecordPath& path) {
    if (path.kind == RetentionRecord::kKind) {
      // Only the setting that keeps all versions cannot delete more than the lost one.
      ResetRetention(path.dataset, ParseDecimal(path.id).value_or(0));
    } else if (path.kind == NamedPinRecord::kKind) {
      if (const auto* pin = FindRecord<NamedPinRecord>(path.dataset, path.id))
        restored_pins_.push_back({path.dataset, *pin});
    } else if (const auto* version = FindRecord<VersionRecord>(path.dataset, path.id)) {
      if (path.stage < kCollectionStage) {
        uncertain_datasets_.insert(path.dataset);  // The version is visible again.
        return;
      }
      VersionRecord collected = *version;  // Its blobs may be deleted.
      collected.state = VersionState::kCollecting;
      PutRecord(path.dataset, collected);
    }
  }

  void HoldVersion(const std::string& dataset, VersionRecord version) {
    version.state = VersionState::kDeleted;
    PutRecord(dataset, version);
    const std::string id = std::format("{:016}{:016}", epoch_number_, version.number);
    PutRecord(dataset, NamedPinRecord{.id = id,
                                      .state = NamedPinState::kActive,
                                      .name = FormatRecoveredPinName(id),
                                      .version = version.number,
                                      .created_at_ms = version.published_at_ms});
  }

  void RestorePin(RestoredPin restored) {
    NamedPinRecord& pin = restored.record;
    const auto has_same_name = [&](const NamedPinRecord& other) {
      return other.id != pin.id && other.name == pin.name && !other.IsTombstone();
    };
    const auto* version =
        FindRecord<VersionRecord>(restored.dataset, FormatSequenceNumber(pin.version));
    if (version != nullptr && version->state >= VersionState::kCollecting) {
      pin.state = NamedPinState::kReleased;
    } else if (std::ranges::any_of(ListRecords<NamedPinRecord>(restored.dataset), has_same_name)) {
      pin.name = FormatRecoveredPinName(pin.id);
    }
    if (restored.origin && !pin.IsTombstone()) ReportAddedRecord(*restored.origin);
    PutRecord(restored.dataset, pin);
  }

  void KeepAllVersions(const std::string& dataset) {
    const std::vector<RetentionRecord> settings = ListRecords<RetentionRecord>(dataset);
    if (!settings.empty() && settings.back().retain_count != 0)
      ResetRetention(dataset, settings.back().sequence);
  }

  void ResetRetention(const std::string& dataset, uint64_t sequence) {
    const RetentionRecord retention{.sequence = sequence};
    PutRecord(dataset, retention);
    AddResetRetention(GetRecordPath(dataset, retention));
  }

  uint64_t epoch_number_;
  // A version whose number a later epoch has reused gets one from the end of the skipped range.
  uint64_t lowest_new_number_;
  MergedRecords merged_;
  std::map<std::pair<std::string, std::string>, uint64_t> numbers_by_attempt_;  // And by dataset.
  bool is_latest_ = true;
  bool has_complete_index_ = false;
  RecordStages missing_records_;  // The index of an added directory names them, and it lacks them.
  RecordStages lost_records_;     // Those of them that no earlier recovery has accounted for.
  std::vector<std::pair<std::string, VersionRecord>> uncertain_versions_;  // With their datasets.
  std::vector<RestoredPin> restored_pins_;
  std::set<std::string> uncertain_datasets_;
  std::set<std::string> branched_datasets_;
};

}  // namespace

RecordPath GetPathOfRecord(const std::string& dataset, const DatasetRecord& record) {
  return std::visit([&](const auto& value) { return GetRecordPath(dataset, value); }, record);
}

bool MergedRecords::Contains(const RecordPath& path) const {
  const auto entry = records.find({path.dataset, path.kind, path.id});
  return entry != records.end() && GetPathOfRecord(path.dataset, entry->second).stage >= path.stage;
}

Task<Result<MergedRecords>> EpochMerger::Merge(std::span<const EpochDirectory> directories,
                                               const EpochRecord& new_epoch,
                                               const DatasetCache* catalog) {
  MergeState state(new_epoch);
  for (const EpochDirectory& directory : directories) {
    const bool is_latest = &directory == &directories.front();
    std::vector<RecordPath> paths = directory.records.ListPaths();
    std::erase_if(paths,
                  [&](const RecordPath& path) { return !state.NeedsRecord(directory, path); });
    const auto read_record = [&](size_t index) -> Task<Status> {
      const RecordPath& path = paths[index];
      const std::string key = path.Format(directory.epoch);
      if (records_by_key_.contains(key)) co_return {};
      const Result<VerifiedRecord> verified = co_await ReadVerifiedRecord(
          source_, directory.epoch, path,
          is_latest && catalog != nullptr ? catalog->GetState(path.dataset) : nullptr);
      if (verified) records_by_key_.emplace(key, *verified);
      // A failed recovery deletes its copies, and a later epoch's copy replaces a damaged record.
      const bool is_dispensable =
          (GetErrorCode(verified) == ErrorCode::kNotFound && directory.epoch.number == 0) ||
          (GetErrorCode(verified) == ErrorCode::kMalformedData && state.HasId(path));
      co_return is_dispensable ? Status() : DiscardValue(verified);
    };
    const Status status =
        co_await ForEachConcurrently(paths.size(), kSourceRecordConcurrency, read_record);
    if (!status) co_return std::unexpected(status.error());
    std::vector<std::pair<std::string, DatasetRecord>> records;
    for (const RecordPath& path : paths) {
      const auto entry = records_by_key_.find(path.Format(directory.epoch));
      if (entry == records_by_key_.end()) continue;
      records.emplace_back(path.dataset, entry->second.record);
      if (entry->second.is_reset) state.AddResetRetention(path);
    }
    state.AddDirectory(directory, records);
  }
  co_return std::move(state).Finish();
}

Task<Result<std::optional<AddedRecord>>> FindUnmergedRecord(SourceStore& source,
                                                            const EpochRecord& epoch) {
  const auto directories = co_await ListEpochDirectories(source, epoch);
  if (!directories) co_return std::unexpected(directories.error());
  const EpochRecord next_epoch{.number = epoch.number + 1, .first_version = kMaxSequenceNumber};
  EpochMerger merger(source);
  co_return (co_await merger.Merge(*directories, next_epoch, nullptr))
      .transform([](const MergedRecords& merged) { return merged.added_record; });
}

}  // namespace tidepool
