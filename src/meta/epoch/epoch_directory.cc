#include "meta/epoch/epoch_directory.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/record_index.h"
#include "meta/records/ownership.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

// Returns whether `directory` has served, and has lost its number to another epoch.
bool IsReplaced(const EpochDirectory& directory, const std::vector<EpochDirectory>& directories) {
  const auto get_number = [](const EpochDirectory& other) { return other.epoch.number; };
  return directory.is_indexed && !directory.has_epoch_record &&
         std::ranges::count(directories, directory.epoch.number, get_number) > 1;
}

EpochDirectory& FindOrAddDirectory(std::vector<EpochDirectory>& directories, std::string_view id) {
  const auto found = std::ranges::find_if(
      directories, [&](const EpochDirectory& directory) { return directory.epoch.id == id; });
  if (found != directories.end()) return *found;
  return directories.emplace_back(EpochRecord{.id = std::string(id)});
}

}  // namespace

void RecordStages::Add(const RecordPath& path) {
  int& stage = stages_[{path.dataset, path.kind, path.id}];
  stage = std::max(stage, path.stage);
}

bool RecordStages::Contains(const RecordPath& path) const {
  const auto entry = stages_.find({path.dataset, path.kind, path.id});
  return entry != stages_.end() && entry->second >= path.stage;
}

std::vector<RecordPath> RecordStages::ListPaths() const {
  std::vector<RecordPath> paths;
  paths.reserve(stages_.size());
  for (const auto& [id, stage] : stages_) paths.push_back({id[0], id[1], id[2], stage});
  return paths;
}

Task<Result<std::vector<EpochDirectory>>> ListEpochs(SourceStore& source) {
  std::vector<EpochDirectory> directories;
  // The index is read first, because each of its objects follows those that it implies.
  const Status status = co_await ForEachIndexObject(
      source, [&](const EpochRecord& epoch, const std::optional<RecordPath>& entry) {
        EpochDirectory& directory = FindOrAddDirectory(directories, epoch.id);
        directory.epoch.number = epoch.number;
        directory.is_indexed |= !entry;
        if (entry) directory.entries.Add(*entry);
      });
  if (!status) co_return std::unexpected(status.error());
  const Result<std::vector<std::string>> keys = co_await ListEpochPaths(source);
  if (!keys) co_return std::unexpected(keys.error());
  for (const std::string& key : *keys) {
    const Result<EpochRecord> epoch = co_await ReadSourceRecord<EpochRecord>(source, key);
    if (!epoch && epoch.error().IsRetryable()) co_return std::unexpected(epoch.error());
    if (!epoch) continue;  // A damaged record counts as lost.
    EpochDirectory& directory = FindOrAddDirectory(directories, epoch->id);
    directory.epoch = *epoch;
    directory.has_epoch_record = true;
  }
  std::ranges::sort(directories, std::greater(), [](const EpochDirectory& directory) {
    return std::tie(directory.epoch.number, directory.has_epoch_record, directory.epoch.id);
  });
  uint64_t fork_number = UINT64_MAX;
  for (const EpochDirectory& directory : directories) {
    if (IsReplaced(directory, directories)) fork_number = directory.epoch.number;
  }
  for (EpochDirectory& directory : directories)
    directory.is_branch = directory.epoch.number >= fork_number;
  co_return directories;
}

Task<Result<std::vector<EpochDirectory>>> ListEpochDirectories(SourceStore& source,
                                                               const EpochRecord& current) {
  Result<std::vector<EpochDirectory>> directories = co_await ListEpochs(source);
  if (!directories) co_return directories;
  FindOrAddDirectory(*directories, current.id).epoch = current;
  const auto add_records = [&](std::vector<SourceObject> page) -> Task<Status> {
    for (const SourceObject& object : page) {
      const std::string_view key = object.key;
      const std::string_view name = key.substr(kControlPrefix.size());
      const EpochRecord epoch{.id = std::string(name.substr(0, name.find('/')))};
      const std::string prefix = GetDatasetRecordsPrefix(epoch);
      if (!key.starts_with(prefix)) continue;
      const std::optional<RecordPath> path = ParseRecordPath(key.substr(prefix.size()));
      if (path && path->kind != DraftRecord::kKind)
        FindOrAddDirectory(*directories, epoch.id).records.Add(*path);
    }
    co_return {};
  };
  const Status status =
      co_await ForEachSourcePage(source, std::string(kControlPrefix), add_records);
  if (!status) co_return std::unexpected(status.error());
  std::ranges::stable_partition(*directories, [&](const EpochDirectory& directory) {
    return directory.epoch.id == current.id;
  });
  co_return directories;
}

Task<Status> RestoreLatestEpochRecord(Catalog& catalog, SourceStore& source) {
  const Result<std::vector<EpochDirectory>> directories = co_await ListEpochs(source);
  if (!directories || directories->empty() || directories->front().has_epoch_record)
    co_return DiscardValue(directories);
  EpochRecord epoch = directories->front().epoch;
  const auto identity = co_await ReadEndpointIdentity(source, kControlEndpointIndex);
  if (!identity || !*identity) co_return DiscardValue(identity);
  epoch.cluster_id = (*identity)->cluster_id;
  const Result<CatalogEntry> stored = co_await catalog.ReadEntry(kClusterKey);
  if (!stored) co_return DiscardValue(stored);
  const ClusterRecord known = DecodeRecord<ClusterRecord>(stored->value).value_or(ClusterRecord{});
  if (known.epoch.id == epoch.id) {
    epoch = known.epoch;
  } else {
    epoch.attempt_suffix = epoch.id.substr(0, kAttemptSuffixLength);
  }
  co_return DiscardValue(co_await CreateSourceRecord(source, GetEpochPath(epoch.number), epoch));
}

Task<> EraseBranchMarks(SourceStore& source, const std::vector<EpochDirectory>& directories) {
  for (const EpochDirectory& directory : directories) {
    if (IsReplaced(directory, directories))
      std::ignore = co_await source.Delete(GetIndexCompletionPath(directory.epoch));
  }
}

}  // namespace tidepool
