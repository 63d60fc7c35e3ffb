#include "meta/recovery.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>
#include <utility>
#include <variant>

#include "control/protocol.h"
#include "meta/membership.h"
#include "meta/source_records.h"
#include "meta/takeover.h"

namespace tidepool {
namespace {

// Copies the source records of one epoch to the next, and derives the catalog's entries from them.
class CatalogBuilder {
 public:
  CatalogBuilder(SourceStore& source, EpochRecord old_epoch, EpochRecord new_epoch)
      : source_(source), old_epoch_(std::move(old_epoch)), new_epoch_(std::move(new_epoch)) {}

  // Copies the records that no earlier call has copied.
  Task<Status> CopyRecords() {
    auto paths = co_await ListRecordPaths(source_, old_epoch_, {});
    if (!paths) co_return std::unexpected(paths.error());
    std::erase_if(*paths, [](const RecordPath& path) { return path.kind == DraftRecord::kKind; });
    co_return co_await ForEachConcurrently(paths->size(), kSourceRecordConcurrency,
                                           [&](size_t index) {
                                             const RecordPath& path = (*paths)[index];
                                             if (path.kind == VersionRecord::kKind)
                                               return CopyRecord<VersionRecord>(path);
                                             if (path.kind == NamedPinRecord::kKind)
                                               return CopyRecord<NamedPinRecord>(path);
                                             return CopyRecord<RetentionRecord>(path);
                                           });
  }

  Task<Status> DeleteCopies() {
    const auto keys = co_await ListSourceKeys(source_, GetDatasetRecordsPrefix(new_epoch_));
    if (!keys) co_return std::unexpected(keys.error());
    co_return co_await ForEachConcurrently(
        keys->size(), kSourceRecordConcurrency, [&](size_t index) -> Task<Status> {
          co_return DiscardValue(co_await source_.Delete((*keys)[index]));
        });
  }

  [[nodiscard]] bool HasCopied(const RecordPath& path) const {
    return records_.contains({path.dataset, path.kind, path.id});
  }

  void BuildEntries() {
    for (const auto& [key, copied] : records_)
      std::visit([&](const auto& record) { AddRecord(key.front(), record); }, copied.record);
    for (const auto& [dataset, head] : heads_)
      entries_.push_back({GetDatasetHeadKey(dataset), EncodeRecord(head)});
    entries_.push_back({kMemberHeadKey, EncodeRecord(MakeInitialMemberHead(new_epoch_.number))});
    // Written last, because it declares the catalog complete.
    entries_.push_back(
        {kClusterKey, EncodeRecord(ClusterRecord{ClusterState::kActivating, new_epoch_})});
    report_.dataset_count = visible_datasets_.size();
  }

  [[nodiscard]] const EpochRecord& old_epoch() const { return old_epoch_; }
  [[nodiscard]] const std::vector<CatalogEntry>& entries() const { return entries_; }
  [[nodiscard]] const wire::RecoverReplyT& report() const { return report_; }

 private:
  struct CopiedRecord {
    int stage = 0;
    std::variant<VersionRecord, NamedPinRecord, RetentionRecord> record;
  };

  template <typename Record>
  Task<Status> CopyRecord(const RecordPath& path) {
    const std::array key = {path.dataset, path.kind, path.id};
    if (HasCopied(path) && records_.at(key).stage >= path.stage) co_return {};
    const Result<Record> record =
        co_await ReadSourceRecord<Record>(source_, path.Format(old_epoch_));
    if (!record) co_return std::unexpected(record.error());
    records_[key] = {path.stage, *record};
    co_return co_await WriteSourceRecord(source_, path.Format(new_epoch_), *record);
  }

  void AddRecord(const std::string& dataset, VersionRecord version) {
    DatasetHead& head = heads_[dataset];
    head.has_only_reserved_numbers =
        version.attempt.empty() && (head.last_version == 0 || head.has_only_reserved_numbers);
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

  void AddRecord(const std::string& dataset, const NamedPinRecord& pin) {
    if (pin.IsTombstone()) {
      ++heads_[dataset].release_count;
    } else {
      ++report_.named_pin_count;
    }
    entries_.push_back({GetKeyOfRecord(dataset, pin), EncodeRecord(pin)});
  }

  void AddRecord(const std::string& dataset, RetentionRecord retention) {
    // Its roll-forward starts the deletions that an interrupted commit still required.
    retention.is_pending = true;
    if (retention.sequence > heads_[dataset].retention.sequence)
      heads_[dataset].retention = retention;
  }

  SourceStore& source_;
  EpochRecord old_epoch_;
  EpochRecord new_epoch_;
  std::map<std::array<std::string, 3>, CopiedRecord> records_;  // By dataset, kind and id.
  std::map<std::string, DatasetHead> heads_;
  std::set<std::string> visible_datasets_;
  std::vector<CatalogEntry> entries_;
  wire::RecoverReplyT report_;
};

Result<EpochRecord> CheckRecoverable(const CatalogEntry& stored,
                                     const std::optional<EpochRecord>& source_epoch) {
  if (!source_epoch) {
    return MakeError(ErrorCode::kConflict,
                     "the source has no Tidepool records: check the [source] table");
  }
  const Result<ClusterRecord> cluster = DecodeRecord<ClusterRecord>(stored.value);
  if (!cluster) return std::unexpected(cluster.error());
  // A catalog whose first epoch never became active has served nothing, whatever its cluster id.
  const bool is_unused = stored.revision == 0 || (cluster->state == ClusterState::kActivating &&
                                                  cluster->epoch.number == 1);
  if (!is_unused && cluster->epoch.cluster_id != source_epoch->cluster_id) {
    return MakeError(ErrorCode::kConflict,
                     "the catalog belongs to cluster {} and the source to cluster {}: recover into "
                     "an empty etcd cluster",
                     cluster->epoch.cluster_id, source_epoch->cluster_id);
  }
  return *source_epoch;
}

// Returns whether the catalog with the cluster record `stored` is the one that serves the epoch.
Task<Result<bool>> IsServingCatalog(const Takeover& takeover, const CatalogEntry& stored,
                                    RosterStore& roster) {
  const EpochRecord& epoch = takeover.epoch;
  if (const Status status = co_await roster.Refresh(); !status)
    co_return std::unexpected(status.error());
  if (stored.value != EncodeRecord(ClusterRecord{ClusterState::kReady, epoch})) co_return false;
  // The original of a copy or of a restored snapshot may still be running.
  if (co_await takeover.HasEtcdMoved(roster.current().header)) co_return false;
  co_return (co_await takeover.catalog.CountUnloggedRevisions())
      .transform(
          [&](Revision unlogged_count) { return unlogged_count <= epoch.unlogged_revision_count; });
}

// A version's stamp follows its record, so a complete backup that has the stamp has the record.
Task<Status> CheckNoRecordIsMissing(SourceStore& source, const CatalogBuilder& builder,
                                    const DatasetState& state) {
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (!version.IsVisible() || ParseStamp(version.stamp).epoch_id != builder.old_epoch().id ||
        builder.HasCopied(GetRecordPath(state.name, version))) {
      continue;
    }
    const auto stamp =
        co_await source.Stat({.key = GetEndpointKey(kControlEndpointIndex, version.stamp)});
    if (GetErrorCode(stamp) == ErrorCode::kNotFound) continue;
    if (!stamp) co_return DiscardValue(stamp);
    co_return MakeError(ErrorCode::kConflict,
                        "the source lacks the commit record of {}@{} but has later objects: finish "
                        "the restore first, or recover into an empty etcd to accept the loss",
                        state.name, version.number);
  }
  co_return {};
}

// Runs the steps that a damaged, incomplete or full source fails, while the catalog is still
// usable.
Task<Status> PrepareRecovery(CatalogClient& catalog, SourceStore& source, CatalogBuilder& builder,
                             UsedNumbers& used_numbers) {
  // A catalog that cannot be read must not prevent its own replacement.
  DatasetCache old_datasets(catalog);
  const auto states =
      (co_await old_datasets.ReadAllStates()).value_or(std::vector<DatasetStatePtr>());
  Status status = co_await builder.CopyRecords();
  if (GetErrorCode(status) == ErrorCode::kStorageFull)
    co_return AddContext(status.error(),
                         "a recovery needs space for a copy of the source's records");
  for (const DatasetStatePtr& state : states) {
    if (status) status = co_await CheckNoRecordIsMissing(source, builder, *state);
  }
  if (status) status = co_await LoadUsedNumbers(catalog, used_numbers);
  if (!status) co_return status;
  CollectUsedNumbers(old_datasets, used_numbers);
  UsedNumbers lost_numbers = used_numbers;
  std::erase_if(lost_numbers, [&](const auto& entry) {
    return builder.HasCopied(GetRecordPath(entry.first, VersionRecord{.number = entry.second}));
  });
  co_return co_await SaveUsedNumbers(catalog, std::move(lost_numbers));
}

}  // namespace

Task<Result<wire::RecoverReplyT>> RecoverCatalog(Runtime& runtime, const MetaConfig& config,
                                                 CatalogClient& catalog, SourceStore& source,
                                                 UsedNumbers& used_numbers,
                                                 wire::RecoverRequestT request) {
  Random& random = runtime.random();
  const Result<CatalogEntry> stored = co_await catalog.ReadEntry(kClusterKey);
  if (!stored) co_return std::unexpected(stored.error());
  const Result<std::optional<EpochRecord>> source_epoch = co_await ReadCurrentEpoch(source);
  if (!source_epoch) co_return std::unexpected(source_epoch.error());
  const Result<EpochRecord> old_epoch = CheckRecoverable(*stored, *source_epoch);
  if (!old_epoch) co_return std::unexpected(old_epoch.error());
  if (request.epoch_number.value_or(old_epoch->number) != old_epoch->number)
    co_return wire::RecoverReplyT{.epoch_number = old_epoch->number};
  const Takeover takeover{runtime, config, catalog, source, *old_epoch};
  RosterStore roster(source);
  const Result<bool> is_serving = co_await IsServingCatalog(takeover, *stored, roster);
  if (!is_serving) co_return std::unexpected(is_serving.error());
  Status status = co_await takeover.RequestEndpoints(*is_serving);
  if (status && !*is_serving)
    status = co_await takeover.CheckOwnerReachesSource(roster.current().header);
  if (!status) {
    const Result<CatalogEntry> current = co_await catalog.ReadEntry(kClusterKey);
    if (current && current->value == stored->value) co_return std::unexpected(status.error());
    co_return MakeError(ErrorCode::kUnavailable, "the catalog changed during the recovery");
  }
  const Result<EpochRecord> new_epoch = co_await MakeNextEpoch(catalog, *old_epoch, random);
  if (!new_epoch) co_return std::unexpected(new_epoch.error());
  CatalogBuilder builder(source, *old_epoch, *new_epoch);
  status = co_await PrepareRecovery(catalog, source, builder, used_numbers);
  if (!status) {
    std::ignore = co_await builder.DeleteCopies();
    co_return std::unexpected(status.error());
  }

  // Old data may hold process pins that were released since, so the hosts register theirs again.
  const ClusterRecord cluster{ClusterState::kRecovering, *new_epoch};
  const CatalogTransaction fence{
      .conditions = {{kClusterKey, stored->revision}},
      .puts = {{kClusterKey, EncodeRecord(cluster)}},
      .deletes = {MakePrefixRange(GetDatasetHeadKey()), MakePrefixRange(kAllRecordsPrefix),
                  MakePrefixRange(kAllPinGroupsPrefix), MakePrefixRange(kAllWritersPrefix)}};
  Result<CatalogReply> reply = co_await catalog.Execute(fence);
  // Its transactions fail if a concurrent recovery has taken over.
  EpochCatalog new_catalog(catalog, source, roster, cluster);
  if (reply) reply = co_await new_catalog.Execute({});
  if (!reply) co_return std::unexpected(reply.error());

  // No catalog acknowledges a change in the old epoch after this, so its records are complete.
  status = co_await roster.Update([&](Roster& next) {
    if (next.header.epoch_number >= cluster.epoch.number) return false;
    next.header.epoch_number = cluster.epoch.number;
    return true;
  });
  if (status) status = co_await builder.CopyRecords();
  if (!status) co_return std::unexpected(status.error());
  builder.BuildEntries();
  for (const auto chunk : builder.entries() | std::views::chunk(kMaxKeysPerTransaction)) {
    reply = co_await new_catalog.Execute({.puts = std::ranges::to<std::vector>(chunk)});
    if (!reply) co_return std::unexpected(reply.error());
  }
  const Result<EpochRecord> epoch = co_await EstablishEpoch(catalog, source, random);
  if (!epoch) co_return std::unexpected(epoch.error());
  co_return builder.report();
}

}  // namespace tidepool
