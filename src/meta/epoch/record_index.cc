#include "meta/epoch/record_index.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/log.h"
#include "http/syntax.h"
#include "meta/records/record_verification.h"

namespace tidepool {
namespace {

constexpr std::string_view kIndexRoot = "control/index/";
constexpr const char* kCompletionName = "complete";

std::string GetIndexKey(const EpochRecord& epoch, std::string_view name) {
  return std::format("{}{}-{}/{}", kIndexRoot, epoch.number, epoch.id, name);
}

std::string GetEntryKey(const EpochRecord& epoch, const RecordPath& path) {
  return GetIndexKey(epoch,
                     std::format("{}+{}+{}.{}", path.dataset, path.kind, path.id, path.stage));
}

Task<Status> PutEmptyObject(SourceStore& source, std::string key, bool needs_identity = true) {
  return source.Put(
      std::move(key), {},
      {.scheduling = {.priority = Priority::kDemand}, .needs_identity = needs_identity});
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

}  // namespace

Task<Status> AddIndexEntries(SourceStore& source, const EpochRecord& epoch,
                             std::span<const RecordPath> paths, bool needs_identity) {
  co_return co_await ForEachConcurrently(paths.size(), kSourceRecordConcurrency, [&](size_t index) {
    return PutEmptyObject(source, GetEntryKey(epoch, paths[index]), needs_identity);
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
  co_return co_await HasObject(source, GetIndexCompletionPath(epoch));
}

Task<Status> IndexEpoch(SourceStore& source, EpochCatalog& catalog, const DatasetCache& cache) {
  const EpochRecord& epoch = catalog.epoch();
  auto paths = co_await ListRecoveredPaths(source, epoch);
  if (!paths) co_return DiscardValue(paths);
  if (Status current = co_await catalog.VerifyEpochIsCurrent(); !current) co_return current;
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
  if (status) status = co_await PutEmptyObject(source, GetIndexCompletionPath(epoch));
  if (status) status = co_await PutEmptyObject(source, GetIndexMarkerPath(epoch));
  co_return status;
}

std::string GetIndexCompletionPath(const EpochRecord& epoch) {
  return GetIndexKey(epoch, kCompletionName);
}

Task<Status> ForEachIndexObject(
    SourceStore& source,
    std::function<void(const EpochRecord&, const std::optional<RecordPath>&)> visit) {
  const auto visit_page = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& object : page) {
      std::string key = object.key.substr(kIndexRoot.size());
      const size_t id_offset = key.find('-') + 1;
      const size_t name_offset = key.find('/') + 1;
      if (id_offset == 0 || name_offset <= id_offset) continue;
      const EpochRecord epoch{.number = ParseDecimal(key.substr(0, id_offset - 1)).value_or(0),
                              .id = key.substr(id_offset, name_offset - id_offset - 1)};
      key.erase(0, name_offset);
      std::ranges::replace(key, '+', '/');
      const std::optional<RecordPath> path = ParseRecordPath(key);
      if (path || key == kCompletionName) visit(epoch, path);
    }
    co_return {};
  };
  co_return co_await ForEachSourcePage(source, std::string(kIndexRoot), visit_page);
}

std::unexpected<Error> MakeIncompleteSourceError(const std::string& key) {
  return MakeError(ErrorCode::kConflict,
                   "the source lacks {:?} but has later objects: finish the restore first, or run "
                   "`tidepool recover --accept-loss` to continue without every missing record",
                   key);
}

}  // namespace tidepool
