#include "meta/records/dataset_state.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "meta/records/number_range.h"
#include "meta/records/retention.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

template <typename Record>
Status DecodeInto(DatasetState& state, std::string_view text) {
  return DecodeRecord<Record>(text).transform([&](const Record& record) {
    state.SetRecord(record.GetId(), std::make_shared<const Record>(record));
  });
}

}  // namespace

Status DatasetState::LoadRecord(const CatalogEntry& entry) {
  const std::string path = entry.key.substr(GetRecordKey(name).size());
  if (path.starts_with(VersionRecord::kKind)) return DecodeInto<VersionRecord>(*this, entry.value);
  if (path.starts_with(DraftRecord::kKind)) return DecodeInto<DraftRecord>(*this, entry.value);
  return DecodeInto<NamedPinRecord>(*this, entry.value);
}

Status DatasetState::CheckExists() const {
  if (head.last_version != 0) return {};
  return MakeError(ErrorCode::kNotFound, "dataset '{}' does not exist", name);
}

bool DatasetState::HasPendingChanges() const {
  return head.retention.is_pending || head.unstamped_count != 0 ||
         std::ranges::any_of(GetRecords<VersionRecord>(), &VersionRecord::IsPending) ||
         std::ranges::any_of(GetRecords<NamedPinRecord>(), &NamedPinRecord::IsPending);
}

bool DatasetState::IsApplyingRetention() const {
  if (head.retention.is_pending) return true;
  RetentionCounter counter(*this, head.retention.retain_count);
  bool has_deletion = false;
  bool exceeds_retention = false;
  for (const VersionRecord& version : GetRecords<VersionRecord>() | std::views::reverse) {
    if (!version.IsVisible()) continue;
    exceeds_retention |= !counter.AddVersion(version);
    if (version.state != VersionState::kDeleting) continue;
    if (version.delete_request_id.empty()) return true;
    has_deletion = true;
  }
  return has_deletion && exceeds_retention;
}

const VersionRecord* DatasetState::FindVersion(uint64_t number) const {
  return FindRecord<VersionRecord>(FormatSequenceNumber(number));
}

Result<const VersionRecord*> DatasetState::ResolveVersion(uint64_t number,
                                                          std::string_view draft) const {
  if (const Status exists = CheckExists(); !exists) return std::unexpected(exists.error());
  if (!draft.empty()) {
    const auto* match = FindLastRecord<VersionRecord>([&](const VersionRecord& version) {
      return version.IsVisible() && version.draft == draft;
    });
    if (match != nullptr) return match;
    return MakeError(ErrorCode::kNotFound,
                     "dataset '{}' has no version {:?}: expected a positive number, \"latest\" or "
                     "the draft name of a visible version",
                     name, draft);
  }
  const VersionRecord* version = number == kLatestVersion
                                     ? FindLastRecord<VersionRecord>(&VersionRecord::IsVisible)
                                     : FindVersion(number);
  if (version != nullptr && version->IsVisible()) return version;
  if (number == kLatestVersion)
    return MakeError(ErrorCode::kNotFound, "dataset '{}' has no versions", name);
  if (number > head.last_version || (version != nullptr && version->IsPending())) {
    return MakeError(ErrorCode::kNotFound, "dataset '{}' has no version {}", name, number);
  }
  const bool may_be_skipped = version == nullptr && head.last_version >= kMinNumberGap;
  return MakeError(ErrorCode::kNotFound, "version {} of dataset '{}' was deleted{}", number, name,
                   may_be_skipped ? ", or a recovery has skipped its number" : "");
}

const NamedPinRecord* DatasetState::FindNamedPin(std::string_view pin_name) const {
  return FindLastRecord<NamedPinRecord>(
      [&](const NamedPinRecord& pin) { return pin.name == pin_name && !pin.IsTombstone(); });
}

DatasetTransaction::DatasetTransaction(DatasetStatePtr snapshot,
                                       std::map<std::string, CatalogEntry> entries, WallTime now)
    : snapshot_(std::move(snapshot)),
      entries_(std::move(entries)),
      now_ms_(ToUnixMilliseconds(now)) {}

DatasetState& DatasetTransaction::MutateState() {
  if (!changed_state_) changed_state_ = std::make_shared<DatasetState>(*snapshot_);
  return *changed_state_;
}

const std::string& DatasetTransaction::GetValue(const std::string& key) const {
  const auto write = writes_.find(key);
  return write != writes_.end() ? write->second : entries_.at(key).value;
}

CatalogTransaction DatasetTransaction::MakeCatalogTransaction() {
  const std::string head_key = GetDatasetHeadKey(snapshot_->name);
  CatalogTransaction transaction{.conditions = {{head_key, snapshot_->revision}},
                                 .deletes = deleted_ranges_};
  for (const auto& [key, entry] : entries_) transaction.conditions.push_back({key, entry.revision});
  if (snapshot_->revision != 0)
    transaction.conditions.push_back({.key = head_key, .value = snapshot_->encoded_head});
  if (changed_state_) {
    uint64_t& hash = changed_state_->head.history_hash;
    for (const auto& [key, value] : writes_) hash = ComputeHash64(AsBytes(key + value), hash);
    changed_state_->encoded_head = EncodeRecord(changed_state_->head);
    transaction.puts.push_back({head_key, changed_state_->encoded_head});
  }
  for (const auto& [key, value] : writes_) {
    if (value.empty()) {
      transaction.deletes.push_back({.begin = key});
    } else {
      transaction.puts.push_back({key, value});
    }
  }
  return transaction;
}

DatasetStatePtr DatasetTransaction::Finish(Revision revision) {
  if (!changed_state_) return snapshot_;
  changed_state_->revision = revision;
  return changed_state_;
}

}  // namespace tidepool
