#include "meta/recovery/catalog_builder.h"

#include <algorithm>
#include <variant>

#include "http/syntax.h"
#include "meta/epoch/record_index.h"
#include "meta/membership/membership.h"
#include "meta/records/number_range.h"
#include "meta/records/record_verification.h"

namespace tidepool {

Task<Status> CatalogBuilder::MarkDisk() {
  const Status status = co_await WriteMarker(RecoveryMarker::kStarted);
  if (!status) co_return AddContext(status.error(), "a recovery must write to the source");
  const Result<std::optional<EpochRecord>> epoch = co_await ReadCurrentEpoch(source_);
  if (!epoch || *epoch == old_epoch_) co_return DiscardValue(epoch);
  co_return MakeError(ErrorCode::kUnavailable, "the source's epoch changed during the recovery");
}

Task<Status> CatalogBuilder::ListDirectories() {
  auto directories =
      co_await (accepts_loss_ ? ListEpochDirectories(source_, old_epoch_) : ListEpochs(source_));
  if (!directories) co_return DiscardValue(directories);
  directories_ = *std::move(directories);
  if (!directories_.empty() && directories_.front().epoch.id == old_epoch_.id) co_return {};
  const uint64_t number = directories_.empty() ? 0 : directories_.front().epoch.number;
  co_return MakeIncompleteSourceError(GetEpochPath(std::max(number, old_epoch_.number)));
}

Task<Status> CatalogBuilder::StartNumberRange(uint64_t highest_number, Random& random) {
  if (Status status = co_await ListOldRecords(); !status) co_return status;
  for (const EpochDirectory& directory : directories_) {
    highest_number = std::max(highest_number, directory.epoch.first_version);
    for (const RecordStages* stages : {&directory.records, &directory.entries}) {
      for (const RecordPath& path : stages->ListPaths()) {
        if (path.kind != NamedPinRecord::kKind)
          highest_number = std::max(highest_number, ParseDecimal(path.id).value_or(0));
      }
    }
  }
  new_epoch_.first_version = DrawFirstVersion(highest_number, random);
  co_return {};
}

Task<Status> CatalogBuilder::ListOldRecords() {
  const auto paths = co_await ListRecoveredPaths(source_, old_epoch_);
  if (!paths) co_return DiscardValue(paths);
  for (const RecordPath& path : *paths) directories_.front().records.Add(path);
  co_return {};
}

Task<Status> CatalogBuilder::IndexLostRecords(std::vector<RecordPath> paths) {
  RecordStages& entries = directories_.front().entries;
  std::erase_if(paths, std::bind_front(&RecordStages::Contains, &entries));
  for (const RecordPath& path : paths) entries.Add(path);
  // A restored disk lacks the catalog's watermark.
  co_return co_await AddIndexEntries(source_, old_epoch_, paths, /*needs_identity=*/false);
}

Task<Status> CatalogBuilder::CopyRecords(const DatasetCache* old_datasets) {
  Result<MergedRecords> merged =
      co_await merger_.Merge(std::span(directories_).first(accepts_loss_ ? directories_.size() : 1),
                             new_epoch_, old_datasets);
  if (!merged) co_return DiscardValue(merged);
  std::vector<std::pair<std::string, const DatasetRecord*>> writes;
  std::vector<std::string> stale_keys;
  const auto get_key = [&](const RecordId& id, const DatasetRecord& record) {
    return GetPathOfRecord(id.front(), record).Format(new_epoch_);
  };
  for (const auto& [id, record] : merged->records) {
    const auto copy = copies_.records.find(id);
    if (copy != copies_.records.end() && EncodeCopy(copy->second) == EncodeCopy(record)) continue;
    writes.emplace_back(get_key(id, record), &record);
    if (copy != copies_.records.end())
      overwritten_copies_.emplace_back(writes.back().first, record);
  }
  for (const auto& [id, record] : copies_.records) {
    if (!merged->Contains(GetPathOfRecord(id.front(), record)))
      stale_keys.push_back(get_key(id, record));
  }
  Status status =
      co_await ForEachConcurrently(writes.size(), kSourceRecordConcurrency, [&](size_t index) {
        return WriteDatasetRecord(source_, writes[index].first, *writes[index].second);
      });
  if (status) status = co_await DeleteKeys(stale_keys);
  copies_ = *std::move(merged);
  co_return status;
}

Task<Status> CatalogBuilder::CompleteCopies() {
  Status status = co_await WriteMarker(RecoveryMarker::kFenced);
  if (status) status = co_await ListOldRecords();
  if (status) status = co_await CheckMarker(RecoveryMarker::kFenced);
  if (status) status = co_await ListOldRecords();
  if (status) status = co_await CopyRecords();
  if (status) status = co_await WriteMarker(RecoveryMarker::kPrepared);
  if (status) status = co_await VerifyOriginals();
  if (status) status = co_await VerifyCopies();
  for (const RecoveryMarker marker : kRecoveryMarkers) {
    if (status) status = co_await CheckMarker(marker);
  }
  co_return status;
}

Task<Status> CatalogBuilder::DeleteCopies() {
  std::ignore =
      co_await source_.Delete(GetRecoveryMarkerPath(new_epoch_, RecoveryMarker::kStarted));
  const auto keys = co_await ListSourceKeys(source_, GetDatasetRecordsPrefix(new_epoch_));
  if (!keys) co_return std::unexpected(keys.error());
  co_return co_await DeleteKeys(*keys);
}

void CatalogBuilder::BuildEntries() {
  for (const auto& [id, copy] : copies_.records)
    std::visit([&](const auto& record) { AddRecord(id.front(), record); }, copy);
  for (const auto& [dataset, head] : heads_) {
    entries_.push_back({GetDatasetHeadKey(dataset), EncodeRecord(head)});
    if (copies_.reset_retentions.contains(
            {dataset, std::string(RetentionRecord::kKind), head.retention.GetId()}))
      report_.reset_retention_datasets.push_back(dataset);
  }
  entries_.push_back({kMemberHeadKey, EncodeRecord(MakeInitialMemberHead(new_epoch_.number))});
  // Written last, because it declares the catalog complete.
  entries_.push_back(
      {kClusterKey, EncodeRecord(ClusterRecord{ClusterState::kActivating, new_epoch_})});
  report_.dataset_count = visible_datasets_.size();
}

std::string CatalogBuilder::EncodeCopy(const DatasetRecord& record) {
  return std::visit([](const auto& value) { return EncodeRecord(value); }, record);
}

Status CatalogBuilder::ExpectSameDisk(bool is_same_disk) {
  if (is_same_disk) return {};
  return MakeError(ErrorCode::kUnavailable, "the source's disk changed during the recovery");
}

Task<Status> CatalogBuilder::WriteMarker(RecoveryMarker marker) {
  return source_.Put(GetRecoveryMarkerPath(new_epoch_, marker), {},
                     {.scheduling = {.priority = Priority::kDemand}});
}

Task<Status> CatalogBuilder::CheckMarker(RecoveryMarker marker) {
  co_return (co_await HasObject(source_, GetRecoveryMarkerPath(new_epoch_, marker)))
      .and_then(ExpectSameDisk);
}

Task<Status> CatalogBuilder::VerifyOriginals() {
  const auto paths = co_await ListRecoveredPaths(source_, old_epoch_);
  if (!paths) co_return DiscardValue(paths);
  RecordStages stored;
  for (const RecordPath& path : *paths) stored.Add(path);
  const auto is_stored_or_ended = [&](const RecordPath& path) {
    if (stored.Contains(path)) return true;
    if (path.kind == VersionRecord::kKind)
      return path.stage >= std::to_underlying(VersionState::kCollecting);
    return path.kind != NamedPinRecord::kKind ||
           path.stage == std::to_underlying(NamedPinState::kReleased);
  };
  co_return ExpectSameDisk(
      std::ranges::all_of(directories_.front().records.ListPaths(), is_stored_or_ended));
}

Task<Status> CatalogBuilder::VerifyCopies() {
  const auto paths = co_await ListRecordPaths(source_, new_epoch_, {});
  if (!paths) co_return DiscardValue(paths);
  const auto is_expected = [&](const RecordPath& path) {
    const auto copy = copies_.records.find({path.dataset, path.kind, path.id});
    return copy != copies_.records.end() && GetPathOfRecord(path.dataset, copy->second) == path;
  };
  Status status = ExpectSameDisk(paths->size() == copies_.records.size() &&
                                 std::ranges::all_of(*paths, is_expected));
  for (const auto& [key, record] : overwritten_copies_) {
    if (!status) break;
    const Result<Buffer> bytes = co_await source_.Get(key);
    if (!bytes && bytes.error().code != ErrorCode::kNotFound) co_return DiscardValue(bytes);
    status = ExpectSameDisk(bytes &&
                            AsString(bytes->span()) == AppendRecordChecksum(EncodeCopy(record)));
  }
  co_return status;
}

Task<Status> CatalogBuilder::DeleteKeys(const std::vector<std::string>& keys) {
  co_return co_await ForEachConcurrently(
      keys.size(), kSourceRecordConcurrency, [&](size_t index) -> Task<Status> {
        co_return DiscardValue(co_await source_.Delete(keys[index]));
      });
}

void CatalogBuilder::AddRecord(const std::string& dataset, VersionRecord version) {
  DatasetHead& head = heads_[dataset];
  head.last_version = std::max(head.last_version, version.number);
  head.last_published_at_ms = std::max(head.last_published_at_ms, version.published_at_ms);
  if (!version.creator.empty()) heads_[dataset].creator = version.creator;
  if (version.IsVisible()) {
    visible_datasets_.insert(dataset);
    ++report_.version_count;
  }
  // Tombstones are restored too, for the retries of requests that the loss interrupted.
  if (version.state >= VersionState::kCollecting) {
    version.state = VersionState::kCollected;
    version.manifest_root_base64.clear();
  }
  entries_.push_back({GetKeyOfRecord(dataset, version), EncodeRecord(version)});
}

void CatalogBuilder::AddRecord(const std::string& dataset, const NamedPinRecord& pin) {
  if (pin.IsTombstone()) {
    ++heads_[dataset].release_count;
  } else {
    ++report_.named_pin_count;
  }
  entries_.push_back({GetKeyOfRecord(dataset, pin), EncodeRecord(pin)});
}

void CatalogBuilder::AddRecord(const std::string& dataset, RetentionRecord retention) {
  // Its roll-forward starts the deletions that an interrupted commit still required.
  retention.is_pending = true;
  if (retention.sequence > heads_[dataset].retention.sequence)
    heads_[dataset].retention = retention;
}

}  // namespace tidepool
