#include "meta/record_index.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/log.h"
#include "http/syntax.h"
#include "meta/record_verification.h"

namespace tidepool {
namespace {

constexpr std::string_view kIndexRoot = "control/index/";
constexpr const char* kCompletionName = "complete";

std::string GetIndexPrefix(uint64_t epoch_number) {
  return std::format("{}{}-", kIndexRoot, epoch_number);
}

uint64_t ParseEpochNumber(std::string_view index_key) {
  index_key.remove_prefix(kIndexRoot.size());
  return ParseDecimal(index_key.substr(0, index_key.find('-'))).value_or(0);
}

std::string GetIndexKey(const EpochRecord& epoch, std::string_view name) {
  return std::format("{}{}/{}", GetIndexPrefix(epoch.number), epoch.id, name);
}

std::string GetEntryKey(const EpochRecord& epoch, const RecordPath& path) {
  return GetIndexKey(epoch,
                     std::format("{}+{}+{}.{}", path.dataset, path.kind, path.id, path.stage));
}

std::vector<RecordPath> ParseEntryKeys(const std::vector<std::string>& keys) {
  std::vector<RecordPath> paths;
  for (const std::string& key : keys) {
    std::string name = key.substr(key.rfind('/') + 1);
    std::ranges::replace(name, '+', '/');
    if (std::optional<RecordPath> path = ParseRecordPath(name)) paths.push_back(*std::move(path));
  }
  return paths;
}

Task<Status> PutEmptyObject(SourceStore& source, std::string key) {
  return source.Put(std::move(key), {},
                    {.urgency = {.priority = Priority::kDemand}, .needs_identity = true});
}

Task<Status> AddMissingChecksum(SourceStore& source, const EpochRecord& epoch,
                                const RecordPath& path, const DatasetCache& cache) {
  const Result<VerifiedRecord> verified =
      co_await ReadVerifiedRecord(source, epoch, path, cache.GetState(path.dataset));
  if (GetErrorCode(verified) == ErrorCode::kMalformedData) {
    LogError("a record in the source is damaged", {{"error", verified.error().message}});
    co_return {};
  }
  if (!verified || verified->has_checksum) co_return DiscardValue(verified);
  co_return co_await WriteDatasetRecord(source, path.Format(epoch), verified->record);
}

Task<Status> CheckEpochIsLatest(SourceStore& source, const EpochRecord& epoch) {
  const auto ids = co_await ListIndexedEpochIds(source, epoch.number + 1);
  if (!ids || ids->empty()) co_return DiscardValue(ids);
  co_return MakeIncompleteSourceError(GetEpochPath(epoch.number + 1));
}

}  // namespace

Task<Status> AddIndexEntries(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths) {
  co_return co_await ForEachConcurrently(paths.size(), kSourceRecordConcurrency, [&](size_t index) {
    return PutEmptyObject(source, GetEntryKey(epoch, paths[index]));
  });
}

Task<Status> IndexUnlessFull(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths) {
  const Status status = co_await AddIndexEntries(source, epoch, paths);
  co_return GetErrorCode(status) == ErrorCode::kStorageFull ? Status() : status;
}

Task<Result<bool>> IsEpochIndexed(SourceStore& source, const EpochRecord& epoch) {
  const Result<bool> has_marker = co_await HasObject(source, GetIndexMarkerPath(epoch));
  if (!has_marker.value_or(false)) co_return has_marker;
  // The marker may be that of a discarded epoch with the same number.
  co_return co_await HasObject(source, GetIndexKey(epoch, kCompletionName));
}

Task<Status> IndexEpoch(SourceStore& source, const EpochRecord& epoch, const DatasetCache& cache) {
  auto paths = co_await ListRecoveredPaths(source, epoch);
  if (!paths) co_return DiscardValue(paths);
  const auto keys = co_await ListSourceKeys(source, GetIndexKey(epoch, ""));
  if (!keys) co_return DiscardValue(keys);
  std::erase_if(*paths, [&](const RecordPath& path) {
    return std::ranges::binary_search(*keys, GetEntryKey(epoch, path));
  });
  Status status = co_await ForEachConcurrently(
      paths->size(), kSourceRecordConcurrency, [&](size_t index) -> Task<Status> {
        const RecordPath& path = (*paths)[index];
        const Status added = co_await AddMissingChecksum(source, epoch, path, cache);
        if (!added) co_return added;
        co_return co_await PutEmptyObject(source, GetEntryKey(epoch, path));
      });
  if (status) status = co_await PutEmptyObject(source, GetIndexKey(epoch, kCompletionName));
  if (status) status = co_await PutEmptyObject(source, GetIndexMarkerPath(epoch));
  co_return status;
}

Task<Result<std::vector<RecordPath>>> ReadRecordIndex(SourceStore& source,
                                                      const EpochRecord& epoch) {
  if (const Status status = co_await CheckEpochIsLatest(source, epoch); !status)
    co_return std::unexpected(status.error());
  const Result<bool> is_indexed = co_await HasObject(source, GetIndexMarkerPath(epoch));
  if (!is_indexed) co_return std::unexpected(is_indexed.error());
  const std::string prefix = GetIndexKey(epoch, "");
  const auto keys = co_await ListSourceKeys(source, prefix);
  if (!keys) co_return std::unexpected(keys.error());
  if (*is_indexed && !std::ranges::contains(*keys, prefix + kCompletionName))
    co_return MakeIncompleteSourceError(prefix + kCompletionName);
  co_return ParseEntryKeys(*keys);
}

Task<Result<std::vector<RecordPath>>> ListIndexEntries(SourceStore& source,
                                                       const EpochRecord& epoch) {
  co_return (co_await ListSourceKeys(source, GetIndexKey(epoch, ""))).transform(ParseEntryKeys);
}

Task<Result<std::vector<RecordPath>>> ListIndexedPaths(SourceStore& source, uint64_t epoch_number) {
  co_return (co_await ListSourceKeys(source, GetIndexPrefix(epoch_number)))
      .transform(ParseEntryKeys);
}

Task<Result<std::vector<std::string>>> ListIndexedEpochIds(SourceStore& source,
                                                           uint64_t epoch_number) {
  const std::string prefix = GetIndexPrefix(epoch_number);
  const auto keys = co_await ListSourceKeys(source, prefix);
  if (!keys) co_return keys;
  std::vector<std::string> ids;
  for (const std::string& key : *keys) {
    if (key.ends_with(kCompletionName))
      ids.push_back(key.substr(prefix.size(), key.rfind('/') - prefix.size()));
  }
  co_return ids;
}

Task<Result<std::vector<std::string>>> ListForeignCompletions(SourceStore& source) {
  std::vector<std::string> keys;
  const auto select_keys = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& object : page) {
      if (!object.key.ends_with(kCompletionName)) continue;
      const Result<EpochRecord> epoch = co_await ReadSourceRecord<EpochRecord>(
          source, GetEpochPath(ParseEpochNumber(object.key)));
      // A recovery needs no record of an earlier epoch.
      if (!epoch && epoch.error().IsRetryable()) co_return DiscardValue(epoch);
      if (epoch && object.key != GetIndexKey(*epoch, kCompletionName)) keys.push_back(object.key);
    }
    co_return {};
  };
  const Status status = co_await ForEachSourcePage(source, std::string(kIndexRoot), select_keys);
  co_return status.transform([&] { return std::move(keys); });
}

Task<Status> CheckSourceHasOneHistory(SourceStore& source) {
  const Result<std::vector<std::string>> keys = co_await ListForeignCompletions(source);
  if (!keys || keys->empty()) co_return DiscardValue(keys);
  co_return MakeError(
      ErrorCode::kConflict,
      "the source has two epochs with the number {}, as {:?} shows, so it mixes backups from "
      "before and after a restore: delete the abandoned epochs from control/epochs and "
      "control/index, or use the highest one with `tidepool recover --accept-loss`",
      ParseEpochNumber(keys->front()), keys->front());
}

std::unexpected<Error> MakeIncompleteSourceError(const std::string& key) {
  return MakeError(ErrorCode::kConflict,
                   "the source lacks {:?} but has later objects: finish the restore first, or run "
                   "`tidepool recover --accept-loss` to continue without every missing record",
                   key);
}

}  // namespace tidepool
