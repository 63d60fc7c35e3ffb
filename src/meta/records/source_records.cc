#include "meta/records/source_records.h"

#include <format>
#include <ranges>
#include <tuple>

#include "base/checksum.h"

namespace tidepool {
namespace {

constexpr const char* kEpochsPrefix = "control/epochs/";
// It sorts before every epoch record.
constexpr std::string_view kIndexMarkerPrefix = "control/epochs/0-indexed-";

constexpr std::string_view kChecksumField = R"(,"checksum":")";

std::string FormatChecksumField(std::string_view covered_text) {
  return std::format("{}{:016x}\"}}", kChecksumField, ComputeHash64(AsBytes(covered_text)));
}

// Returns whether the last dataset of `paths` follows one whose name starts with its own. MinIO
// ends a listing early if that skips keys there: see S3Backend::List.
bool FollowsLongerName(const std::vector<RecordPath>& paths) {
  const std::string& dataset = paths.back().dataset;
  for (const RecordPath& path : paths | std::views::reverse) {
    if (path.dataset != dataset) return path.dataset.starts_with(dataset);
  }
  return false;
}

}  // namespace

std::optional<RecordPath> ParseRecordPath(std::string_view text) {
  const auto parts = text | std::views::split('/') | std::ranges::to<std::vector<std::string>>();
  if (parts.size() != 3) return std::nullopt;
  const size_t separator = parts[2].find('.');
  if (separator == std::string::npos || separator + 2 != parts[2].size()) return std::nullopt;
  return RecordPath{parts[0], parts[1], parts[2].substr(0, separator), parts[2].back() - '0'};
}

std::string AppendRecordChecksum(std::string json) {
  json.pop_back();
  return json + FormatChecksumField(json);
}

bool HasRecordChecksum(std::string_view json) { return json.contains(kChecksumField); }

Status VerifyRecordChecksum(std::string_view json) {
  const size_t offset = json.rfind(kChecksumField);
  if (offset == std::string_view::npos ||
      json.substr(offset) == FormatChecksumField(json.substr(0, offset)))
    return {};
  return MakeError(ErrorCode::kMalformedData,
                   "the record does not match its checksum: restore it from a backup");
}

std::string GetEpochPath(uint64_t number) { return kEpochsPrefix + FormatSequenceNumber(number); }

std::string GetIndexMarkerPath(const EpochRecord& epoch) {
  return std::format("{}{}-{}", kIndexMarkerPrefix, epoch.cluster_id, epoch.number);
}

std::string GetDatasetRecordsPrefix(const EpochRecord& epoch, std::string_view dataset) {
  return std::format("control/{}/datasets/{}{}", epoch.id, dataset, dataset.empty() ? "" : "/");
}

std::string RecordPath::Format(const EpochRecord& epoch) const {
  return std::format("{}{}/{}.{}", GetDatasetRecordsPrefix(epoch, dataset), kind, id, stage);
}

Task<Result<std::vector<RecordPath>>> ListRecordPaths(SourceStore& source, const EpochRecord& epoch,
                                                      std::string dataset, RecordSkipper skip) {
  const size_t prefix_length = GetDatasetRecordsPrefix(epoch).size();
  const auto get_identity = [](const RecordPath& path) {
    return std::tie(path.dataset, path.kind, path.id);
  };
  std::vector<RecordPath> paths;
  for (SourceListing listing{.prefix = GetDatasetRecordsPrefix(epoch, dataset)};
       !listing.is_finished;) {
    const Result<std::vector<SourceObject>> page = co_await source.List(listing);
    if (!page) co_return std::unexpected(page.error());
    for (const SourceObject& object : *page) {
      std::optional<RecordPath> path =
          ParseRecordPath(std::string_view(object.key).substr(prefix_length));
      if (!path)
        co_return MakeError(ErrorCode::kMalformedData, "source object {:?} is not a record",
                            object.key);
      if (!paths.empty() && get_identity(paths.back()) == get_identity(*path)) paths.pop_back();
      paths.push_back(std::move(*path));
    }
    if (!skip || listing.is_finished || listing.cursor.is_unordered || page->empty() ||
        FollowsLongerName(paths))
      continue;
    RecordPath next{paths.back().dataset, paths.back().kind};
    next.id = co_await skip(paths.back());
    if (next.id > paths.back().id)
      listing = {.prefix = listing.prefix, .start_after = next.Format(epoch)};
  }
  co_return paths;
}

Task<Result<bool>> HasObject(SourceStore& source, std::string key) {
  const Result<SourceObject> object = co_await source.Stat({.key = key});
  if (GetErrorCode(object) == ErrorCode::kNotFound) co_return false;
  co_return object.transform([](const SourceObject&) { return true; });
}

Task<Status> ForEachSourcePage(SourceStore& source, std::string prefix,
                               std::function<Task<Status>(std::vector<SourceObject>)> visit,
                               std::string start_after) {
  for (SourceListing listing{.prefix = std::move(prefix), .start_after = std::move(start_after)};
       !listing.is_finished;) {
    Result<std::vector<SourceObject>> page = co_await source.List(listing);
    if (!page) co_return std::unexpected(page.error());
    if (Status status = co_await visit(std::move(*page)); !status) co_return status;
  }
  co_return {};
}

Task<Result<std::vector<std::string>>> ListSourceKeys(SourceStore& source, std::string prefix,
                                                      std::string start_after) {
  std::vector<std::string> keys;
  const auto append_keys = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (SourceObject& object : page) keys.push_back(std::move(object.key));
    co_return {};
  };
  const Status status =
      co_await ForEachSourcePage(source, std::move(prefix), append_keys, std::move(start_after));
  co_return status.transform([&] { return std::move(keys); });
}

Task<Result<std::vector<std::string>>> ListEpochPaths(SourceStore& source) {
  Result<std::vector<std::string>> keys = co_await ListSourceKeys(source, kEpochsPrefix);
  if (keys)
    std::erase_if(*keys,
                  [](const std::string& key) { return key.starts_with(kIndexMarkerPrefix); });
  co_return keys;
}

Task<Result<std::optional<EpochRecord>>> ReadCurrentEpoch(SourceStore& source) {
  const Result<std::vector<std::string>> keys = co_await ListEpochPaths(source);
  if (!keys) co_return std::unexpected(keys.error());
  if (keys->empty()) co_return std::nullopt;
  const Result<EpochRecord> epoch = co_await ReadSourceRecord<EpochRecord>(source, keys->back());
  if (epoch && (epoch->cluster_id.empty() || epoch->id.empty() ||
                GetEpochPath(epoch->number) != keys->back())) {
    co_return MakeError(ErrorCode::kMalformedData, "{} is damaged: restore it from a backup",
                        keys->back());
  }
  co_return epoch;
}

}  // namespace tidepool
