#include "meta/epoch_repair.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "meta/catalog_keys.h"
#include "meta/ownership.h"
#include "meta/record_index.h"
#include "meta/record_verification.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

using RecordStages = std::map<std::array<std::string, 3>, int>;  // By dataset, kind and id.

RecordStages GetStages(const std::vector<RecordPath>& paths) {
  RecordStages stages;
  for (const RecordPath& path : paths) stages[{path.dataset, path.kind, path.id}] = path.stage;
  return stages;
}

// A backup that overlapped a recovery can have the index of an epoch without its records.
bool ContainsRecords(const std::vector<RecordPath>& paths,
                     const std::vector<RecordPath>& earlier_paths) {
  const RecordStages stages = GetStages(paths);
  return std::ranges::all_of(earlier_paths, [&](const RecordPath& path) {
    const auto entry = stages.find({path.dataset, path.kind, path.id});
    return entry != stages.end() && entry->second >= path.stage;
  });
}

constexpr int kCollectionStage = std::to_underlying(VersionState::kCollecting);

// Returns whether `epoch` has reserved the number of a version that its predecessor has.
Task<Result<bool>> HasLostVersion(SourceStore& source, const EpochRecord& epoch,
                                  const std::vector<RecordPath>& paths,
                                  const std::vector<RecordPath>& earlier_paths) {
  const RecordStages earlier_stages = GetStages(earlier_paths);
  for (const RecordPath& path : paths) {
    if (path.kind != VersionRecord::kKind || path.stage < kCollectionStage) continue;
    const auto earlier = earlier_stages.find({path.dataset, path.kind, path.id});
    if (earlier == earlier_stages.end() || earlier->second >= kCollectionStage) continue;
    const auto version = co_await ReadSourceRecord<VersionRecord>(source, path.Format(epoch));
    if (!version) co_return std::unexpected(version.error());
    if (version->attempt.empty()) co_return true;
  }
  co_return false;
}

// Fails if a recovery from `previous` would discard an uncollected version, a pin or a retention
// setting that only `epoch` has.
Status CheckHasNoNewRecord(const EpochRecord& epoch, const std::vector<RecordPath>& paths,
                           const EpochRecord& previous,
                           const std::vector<RecordPath>& earlier_paths) {
  const RecordStages earlier_stages = GetStages(earlier_paths);
  for (const RecordPath& path : paths) {
    if (path.kind == VersionRecord::kKind && path.stage >= kCollectionStage) continue;
    if (earlier_stages.contains({path.dataset, path.kind, path.id})) continue;
    return MakeError(ErrorCode::kConflict,
                     "{} is missing, and epochs {} and {} each have records that the other lacks, "
                     "such as {}: move {:?} out of the source to continue from epoch {}, or {:?} "
                     "to continue from epoch {}, and run `tidepool recover --accept-loss` again",
                     GetEpochPath(epoch.number), previous.number, epoch.number, path.Format(epoch),
                     GetDatasetRecordsPrefix(previous), epoch.number,
                     GetDatasetRecordsPrefix(epoch), previous.number);
  }
  return {};
}

// Returns the cluster id, number and id of the epoch after `previous`, if the index names only one.
Task<Result<std::optional<EpochRecord>>> FindSuccessor(SourceStore& source,
                                                       const EpochRecord& previous) {
  const auto ids = co_await ListIndexedEpochIds(source, previous.number + 1);
  if (!ids) co_return std::unexpected(ids.error());
  if (ids->size() != 1) co_return std::nullopt;
  // In a source with two histories, the operator has deleted the record of an abandoned epoch.
  const Result<std::vector<std::string>> foreign_keys = co_await ListForeignCompletions(source);
  if (!foreign_keys) co_return std::unexpected(foreign_keys.error());
  const auto identity = co_await ReadEndpointIdentity(source, kControlEndpointIndex);
  if (!identity) co_return std::unexpected(identity.error());
  if (!foreign_keys->empty() || !*identity) co_return std::nullopt;
  co_return EpochRecord{(*identity)->cluster_id, previous.number + 1, ids->front()};
}

}  // namespace

Task<Status> RestoreLostEpochRecord(Catalog& catalog, SourceStore& source) {
  const Result<std::optional<EpochRecord>> previous = co_await ReadCurrentEpoch(source);
  if (!previous) co_return DiscardValue(previous);
  const auto successor = co_await FindSuccessor(source, previous->value_or(EpochRecord{}));
  if (!successor || !*successor) co_return DiscardValue(successor);
  EpochRecord epoch = **successor;
  const Result<std::vector<RecordPath>> paths = co_await ListRecoveredPaths(source, epoch);
  if (!paths) co_return DiscardValue(paths);
  if (*previous) {
    const auto earlier_paths = co_await ListRecoveredPaths(source, **previous);
    if (!earlier_paths) co_return DiscardValue(earlier_paths);
    Result<bool> lacks_records = true;
    if (ContainsRecords(*paths, *earlier_paths))
      lacks_records = co_await HasLostVersion(source, epoch, *paths, *earlier_paths);
    if (!lacks_records) co_return DiscardValue(lacks_records);
    if (*lacks_records) co_return CheckHasNoNewRecord(epoch, *paths, **previous, *earlier_paths);
  }
  const Result<CatalogEntry> stored = co_await catalog.ReadEntry(kClusterKey);
  if (!stored) co_return DiscardValue(stored);
  const EpochRecord known =
      DecodeRecord<ClusterRecord>(stored->value).value_or(ClusterRecord{}).epoch;
  if (known.id == epoch.id) {
    epoch = known;
  } else {
    epoch.attempt_suffix = epoch.id.substr(0, kAttemptSuffixLength);
  }
  co_return DiscardValue(co_await CreateSourceRecord(source, GetEpochPath(epoch.number), epoch));
}

}  // namespace tidepool
