#include "meta/recovery.h"

#include <algorithm>
#include <format>
#include <map>
#include <ranges>
#include <set>
#include <utility>
#include <variant>

#include "control/protocol.h"
#include "http/syntax.h"
#include "meta/draft_service.h"
#include "meta/epoch_merge.h"
#include "meta/membership.h"
#include "meta/number_range.h"
#include "meta/record_index.h"
#include "meta/record_verification.h"
#include "meta/session_freezer.h"
#include "meta/takeover.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

// Copies the source records to the next epoch, and derives the catalog's entries from them.
class CatalogBuilder {
 public:
  CatalogBuilder(SourceStore& source, EpochRecord old_epoch, EpochRecord new_epoch,
                 bool accepts_loss)
      : source_(source),
        old_epoch_(std::move(old_epoch)),
        new_epoch_(std::move(new_epoch)),
        accepts_loss_(accepts_loss) {}

  // Precedes every read of a record. See GetRecoveryMarkerPath.
  Task<Status> MarkDisk() {
    const Status status = co_await source_.Put(GetRecoveryMarkerPath(new_epoch_), {},
                                               {.urgency = {.priority = Priority::kDemand}});
    if (!status) co_return AddContext(status.error(), "a recovery must write to the source");
    const Result<std::optional<EpochRecord>> epoch = co_await ReadCurrentEpoch(source_);
    if (!epoch || *epoch == old_epoch_) co_return DiscardValue(epoch);
    co_return MakeError(ErrorCode::kUnavailable, "the source's epoch changed during the recovery");
  }

  // Reads the index, which must precede the records, because the old epoch may still add to both.
  Task<Status> ListDirectories() {
    auto directories =
        co_await (accepts_loss_ ? ListEpochDirectories(source_, old_epoch_) : ListEpochs(source_));
    if (!directories) co_return DiscardValue(directories);
    directories_ = *std::move(directories);
    if (!directories_.empty() && directories_.front().epoch.id == old_epoch_.id) co_return {};
    const uint64_t number = directories_.empty() ? 0 : directories_.front().epoch.number;
    co_return MakeIncompleteSourceError(GetEpochPath(std::max(number, old_epoch_.number)));
  }

  // `highest_number` is that of the replaced catalog.
  Task<Status> StartNumberRange(uint64_t highest_number, Random& random) {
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

  Task<Status> ListOldRecords() {
    const auto paths = co_await ListRecoveredPaths(source_, old_epoch_);
    if (!paths) co_return DiscardValue(paths);
    for (const RecordPath& path : *paths) directories_.front().records.Add(path);
    co_return {};
  }

  // Makes the new epoch's directory equal to the merge of the listed records. `old_datasets` has
  // the catalog of the old epoch, or is null.
  Task<Status> CopyRecords(const DatasetCache* old_datasets = nullptr) {
    Result<MergedRecords> merged = co_await merger_.Merge(
        std::span(directories_).first(accepts_loss_ ? directories_.size() : 1), new_epoch_,
        old_datasets);
    if (!merged) co_return DiscardValue(merged);
    std::vector<std::pair<std::string, const DatasetRecord*>> writes;
    std::vector<std::string> stale_keys;
    const auto get_key = [&](const RecordId& id, const DatasetRecord& record) {
      return GetPathOfRecord(id.front(), record).Format(new_epoch_);
    };
    const auto encode = [](const DatasetRecord& record) {
      return std::visit([](const auto& value) { return EncodeRecord(value); }, record);
    };
    for (const auto& [id, record] : merged->records) {
      const auto copy = copies_.records.find(id);
      if (copy == copies_.records.end() || encode(copy->second) != encode(record))
        writes.emplace_back(get_key(id, record), &record);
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

  Task<Status> DeleteCopies() {
    std::ignore = co_await source_.Delete(GetRecoveryMarkerPath(new_epoch_));
    const auto keys = co_await ListSourceKeys(source_, GetDatasetRecordsPrefix(new_epoch_));
    if (!keys) co_return std::unexpected(keys.error());
    co_return co_await DeleteKeys(*keys);
  }

  void BuildEntries() {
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

  [[nodiscard]] const EpochRecord& old_epoch() const { return old_epoch_; }
  [[nodiscard]] const EpochRecord& new_epoch() const { return new_epoch_; }
  [[nodiscard]] const std::vector<EpochDirectory>& directories() const { return directories_; }
  [[nodiscard]] const MergedRecords& copies() const { return copies_; }
  [[nodiscard]] const std::vector<CatalogEntry>& entries() const { return entries_; }
  [[nodiscard]] const wire::RecoverReplyT& report() const { return report_; }

 private:
  Task<Status> DeleteKeys(const std::vector<std::string>& keys) {
    co_return co_await ForEachConcurrently(
        keys.size(), kSourceRecordConcurrency, [&](size_t index) -> Task<Status> {
          co_return DiscardValue(co_await source_.Delete(keys[index]));
        });
  }

  void AddRecord(const std::string& dataset, VersionRecord version) {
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
  bool accepts_loss_;
  std::vector<EpochDirectory> directories_;  // That of `old_epoch_` is first.
  EpochMerger merger_{source_};
  MergedRecords copies_;
  std::map<std::string, DatasetHead> heads_;
  std::set<std::string> visible_datasets_;
  std::vector<CatalogEntry> entries_;
  wire::RecoverReplyT report_;
};

// `stored` is a cluster record of any format version.
bool IsInState(const CatalogEntry& stored, ClusterState state, const EpochRecord& epoch) {
  return DecodeRecord<ClusterRecord>(stored.value) == ClusterRecord{state, epoch};
}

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

// Fails if the next epoch would not accept the source, or `epoch` never had its records there.
Task<Status> CheckEpochMatchesDisk(SourceStore& source, const CatalogEntry& stored,
                                   const EpochRecord& epoch) {
  const auto identity = co_await ReadEndpointIdentity(source, kControlEndpointIndex);
  if (!identity) co_return DiscardValue(identity);
  if (*identity && (*identity)->cluster_id != epoch.cluster_id) {
    co_return MakeError(ErrorCode::kConflict,
                        "{} has cluster_id {}, and {} has {}: restore the former from a backup, or "
                        "correct its cluster_id",
                        GetEndpointKey(kControlEndpointIndex, "identity"), (*identity)->cluster_id,
                        GetEpochPath(epoch.number), epoch.cluster_id);
  }
  if (!IsInState(stored, ClusterState::kActivating, epoch)) co_return {};
  const Result<bool> is_prepared = co_await IsEpochPrepared(source, epoch);
  if (is_prepared != false) co_return DiscardValue(is_prepared);
  co_return MakeError(
      ErrorCode::kConflict,
      "an interrupted recovery has prepared {} on another disk: delete that object, "
      "and run `tidepool recover` again",
      GetEpochPath(epoch.number));
}

// Returns whether the catalog with the cluster record `stored` is the one that serves the epoch.
Task<Result<bool>> IsServingCatalog(const Takeover& takeover, const CatalogEntry& stored,
                                    RosterStore& roster) {
  const EpochRecord& epoch = takeover.epoch;
  if (const Status status = co_await takeover.ReadOrRepairRoster(roster); !status)
    co_return std::unexpected(status.error());
  if (!IsInState(stored, ClusterState::kReady, epoch)) co_return false;
  // The original of a copy or of a restored snapshot may still be running.
  if (co_await takeover.HasEtcdMoved(roster.current().header)) co_return false;
  co_return (co_await takeover.catalog.CountUnloggedRevisions())
      .transform(
          [&](Revision unlogged_count) { return unlogged_count <= epoch.unlogged_revision_count; });
}

// Returns `error`, or a retryable one if a concurrent recovery may have caused it.
Task<std::unexpected<Error>> ExplainRefusal(Catalog& catalog, const CatalogEntry& stored,
                                            Error error) {
  const Result<CatalogEntry> current = co_await catalog.ReadEntry(kClusterKey);
  if (current && current->value == stored.value) co_return std::unexpected(error);
  co_return MakeError(ErrorCode::kUnavailable, "the catalog changed during the recovery");
}

// Fails unless `directory` alone has every acknowledged record. `has_marker` is whether the source
// had the marker of a complete index before that index was read.
Task<Status> CheckNoRecordIsMissing(const EpochDirectory& directory, bool has_marker,
                                    const CatalogComparison& comparison) {
  if (directory.is_branch && !comparison.is_same_epoch) {
    co_return MakeError(ErrorCode::kConflict,
                        "the source has two epochs with one number, so it mixes backups from "
                        "before and after a restore: merge them with `tidepool recover "
                        "--accept-loss`");
  }
  if (has_marker && !directory.is_indexed)
    co_return MakeIncompleteSourceError(GetIndexCompletionPath(directory.epoch));
  for (const RecordPath& entry : directory.entries.ListPaths()) {
    if (!directory.records.Contains(entry))
      co_return MakeIncompleteSourceError(entry.Format(directory.epoch));
  }
  const Result<std::optional<RecordPath>> missing = co_await comparison.FindMissingRecord();
  co_return missing.and_then([&](const std::optional<RecordPath>& path) -> Status {
    if (path) return MakeIncompleteSourceError(path->Format(comparison.epoch));
    return {};
  });
}

// The recovery erases the drafts. A version that the source has lost may be published again.
Task<Status> SaveTokensOfCopiedVersions(SourceStore& source, const MergedRecords& copies,
                                        const DatasetState& state) {
  DatasetState copied = state;
  for (const VersionRecord& version : state.GetRecords<VersionRecord>()) {
    if (!copies.Contains(GetRecordPath(state.name, VersionRecord{.number = version.number})))
      copied.SetRecord<VersionRecord>(version.GetId(), nullptr);
  }
  co_return co_await SaveUsedTokens(source, copied);
}

// Returns the highest number of the catalog that the recovery replaces.
uint64_t FindHighestNumber(const CatalogEntry& stored, const std::vector<DatasetStatePtr>& states) {
  uint64_t number =
      DecodeRecord<ClusterRecord>(stored.value).value_or(ClusterRecord()).epoch.first_version;
  for (const DatasetStatePtr& state : states)
    number = std::max({number, state->head.last_version, state->head.retention.sequence});
  return number;
}

// Runs the steps that a damaged, incomplete or full source fails, while the catalog is still
// usable.
Task<Status> PrepareRecovery(CatalogClient& catalog, SourceStore& source, CatalogBuilder& builder,
                             Random& random, const CatalogEntry& stored, bool accepts_loss) {
  if (Status marked = co_await builder.MarkDisk(); !marked) co_return marked;
  const Result<bool> has_marker =
      co_await HasObject(source, GetIndexMarkerPath(builder.old_epoch()));
  if (!has_marker) co_return DiscardValue(has_marker);
  if (Status listed = co_await builder.ListDirectories(); !listed) co_return listed;
  DatasetCache old_datasets(catalog);
  const Result<std::vector<DatasetStatePtr>> old_states = co_await old_datasets.ReadAllStates();
  // A damaged catalog must not prevent its own replacement.
  if (!old_states && old_states.error().IsRetryable() && !accepts_loss)
    co_return std::unexpected(old_states.error());
  const auto states = old_states.value_or(std::vector<DatasetStatePtr>());
  const bool is_same_epoch =
      DecodeRecord<ClusterRecord>(stored.value).value_or(ClusterRecord()).epoch ==
      builder.old_epoch();
  Status status = co_await builder.StartNumberRange(FindHighestNumber(stored, states), random);
  const EpochDirectory& directory = builder.directories().front();
  const CatalogComparison comparison{
      .catalog = catalog,
      .states = states,
      .source = source,
      .epoch = builder.old_epoch(),
      .is_same_epoch = is_same_epoch,
      .has_record = std::bind_front(&RecordStages::Contains, &directory.records)};
  if (status && !accepts_loss)
    status = co_await CheckNoRecordIsMissing(directory, *has_marker, comparison);
  if (status) status = co_await builder.CopyRecords(is_same_epoch ? &old_datasets : nullptr);
  if (GetErrorCode(status) == ErrorCode::kStorageFull)
    co_return AddContext(status.error(),
                         "a recovery needs space for a copy of the source's records");
  for (const DatasetStatePtr& state : states) {
    if (status && is_same_epoch)
      status = co_await SaveTokensOfCopiedVersions(source, builder.copies(), *state);
  }
  co_return status;
}

// Returns whether nothing shows the catalog to be older than the source, wherever its etcd runs.
Task<Result<bool>> IsCatalogCurrent(const Takeover& takeover, const CatalogEntry& stored) {
  const EpochRecord& epoch = takeover.epoch;
  if (IsInState(stored, ClusterState::kReady, epoch)) {
    const Result<Revision> unlogged_count = co_await takeover.catalog.CountUnloggedRevisions();
    if (!unlogged_count) co_return std::unexpected(unlogged_count.error());
    if (*unlogged_count <= epoch.unlogged_revision_count) co_return true;
  }
  if (DecodeRecord<ClusterRecord>(stored.value).value_or(ClusterRecord{}).epoch.number >
      epoch.number)
    co_return true;
  const Result<std::string> stamp = co_await ReadCatalogStamp(takeover.catalog);
  if (!stamp) co_return std::unexpected(stamp.error());
  if (stamp->empty()) co_return false;
  // A refused change leaves a later stamp on an old disk, so only this exact one counts.
  const Status found =
      co_await FindStampOrSuccessor(takeover.source, kControlEndpointIndex, *stamp);
  if (GetErrorCode(found) == ErrorCode::kNotFound) co_return true;
  co_return found.transform([] { return false; });
}

// A restored roster lacks the holders of later pins. Those of an older catalog may have ended.
Task<Status> KeepPinHolders(const Takeover& takeover, const CatalogEntry& stored,
                            RosterStore& roster) {
  const Result<bool> is_current = co_await IsCatalogCurrent(takeover, stored);
  if (is_current != true) co_return DiscardValue(is_current);
  const Status status = co_await AddMissingSessions(takeover.catalog, roster);
  co_return GetErrorCode(status) == ErrorCode::kMalformedData ? Status() : status;
}

// Returns whether `roster`, which was read after `epoch`, is of another history than that epoch. In
// a backup that continued after a restore, its higher number hides the roster of `epoch`.
Task<Result<bool>> IsRosterOfOtherHistory(SourceStore& source, const EpochRecord& epoch,
                                          const wire::RosterT& roster) {
  if (roster.round_epoch_id.empty() || roster.round_epoch_id == epoch.id) co_return false;
  // A recovery writes the number of its epoch to the roster before it creates that epoch.
  if (roster.epoch_number < epoch.number) co_return true;
  // `epoch` may have started no round, and a concurrent recovery may have created a later epoch.
  for (uint64_t number = roster.epoch_number; number > 0; --number) {
    const auto record = co_await ReadSourceRecord<EpochRecord>(source, GetEpochPath(number));
    if (!record && record.error().IsRetryable()) co_return std::unexpected(record.error());
    if (record && record->id == roster.round_epoch_id) co_return false;
  }
  co_return true;
}

// Writes the next epoch's number to the roster. `old_header` is from the start of the recovery.
// With `has_other_branch`, it lacks the pin holders of one history, whichever that is.
Task<Status> ClaimNextEpoch(const Takeover& takeover, RosterStore& roster,
                            const wire::RosterT& old_header, bool has_other_branch) {
  const uint64_t epoch_number = takeover.epoch.number + 1;
  Result<bool> has_unknown_holders = true;
  if (!has_other_branch)
    has_unknown_holders =
        co_await IsRosterOfOtherHistory(takeover.source, takeover.epoch, old_header);
  if (!has_unknown_holders) co_return DiscardValue(has_unknown_holders);
  co_return co_await roster.Update([&](Roster& next) {
    const wire::SessionT* session = next.FindSession(kUnknownHoldersName);
    const bool needs_wait = *has_unknown_holders && next.header.round_id == old_header.round_id &&
                            (session == nullptr || session->state != wire::SessionState::Active);
    if (needs_wait) next.AwaitUnknownHolders();
    const bool is_abandoned = old_header.epoch_number > epoch_number &&
                              next.header.epoch_number == old_header.epoch_number &&
                              next.header.round_epoch_id == old_header.round_epoch_id;
    if (next.header.epoch_number >= epoch_number && !is_abandoned) return needs_wait;
    next.header.epoch_number = epoch_number;
    return true;
  });
}

std::unexpected<Error> MakeAbandonedRosterError(const RosterStore& roster) {
  return MakeError(ErrorCode::kConflict,
                   "{:?} belongs to epoch {}, which the source lacks: finish the restore first. If "
                   "that epoch is abandoned, delete this roster or run `tidepool recover "
                   "--accept-loss`",
                   roster.GetRosterPath(roster.current().number),
                   roster.current().header.epoch_number);
}

}  // namespace

Task<Result<wire::RecoverReplyT>> RecoverCatalog(Runtime& runtime, const MetaConfig& config,
                                                 CatalogClient& catalog, SourceStore& source,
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
  Status status = co_await CheckEpochMatchesDisk(source, *stored, *old_epoch);
  if (!status) co_return co_await ExplainRefusal(catalog, *stored, status.error());
  const Takeover takeover{runtime, config, catalog, source, *old_epoch};
  RosterStore roster(source);
  const Result<bool> is_serving = co_await IsServingCatalog(takeover, *stored, roster);
  if (!is_serving) co_return std::unexpected(is_serving.error());
  status = co_await takeover.RequestEndpoints(*is_serving);
  if (status && !request.accepts_loss) status = co_await takeover.CheckEndpointsMatch();
  if (!status) co_return co_await ExplainRefusal(catalog, *stored, status.error());
  Result<EpochRecord> new_epoch = co_await MakeNextEpoch(catalog, *old_epoch, random);
  if (!new_epoch) co_return std::unexpected(new_epoch.error());
  new_epoch->has_accepted_loss = request.accepts_loss || old_epoch->has_accepted_loss;
  // A roster of a later epoch would outdate the new catalog at once.
  const wire::RosterT old_header = roster.current().header;
  const bool is_roster_abandoned = old_header.epoch_number > new_epoch->number;
  if (is_roster_abandoned && !request.accepts_loss)
    co_return co_await ExplainRefusal(catalog, *stored, MakeAbandonedRosterError(roster).error());
  CatalogBuilder builder(source, *old_epoch, *new_epoch, request.accepts_loss);
  status =
      co_await PrepareRecovery(catalog, source, builder, random, *stored, request.accepts_loss);
  if (status) status = co_await KeepPinHolders(takeover, *stored, roster);
  if (!status) {
    std::ignore = co_await builder.DeleteCopies();
    co_return co_await ExplainRefusal(catalog, *stored, status.error());
  }

  // Old data may hold process pins that were released since, so the hosts register theirs again.
  const ClusterRecord cluster{ClusterState::kRecovering, builder.new_epoch()};
  const CatalogTransaction fence{
      .conditions = {{kClusterKey, stored->revision}},
      .puts = {{kClusterKey, EncodeRecord(cluster)}},
      .deletes = {MakePrefixRange(GetDatasetHeadKey()), MakePrefixRange(kAllRecordsPrefix),
                  MakePrefixRange(kAllPinGroupsPrefix), MakePrefixRange(kAllWritersPrefix),
                  MakePrefixRange(GetReleasedGroupKey())}};
  Result<CatalogReply> reply = co_await catalog.Execute(fence);
  // Its transactions fail if a concurrent recovery has taken over.
  EpochCatalog new_catalog(catalog, source, roster, cluster);
  if (reply) reply = co_await new_catalog.Execute({});
  if (!reply) co_return std::unexpected(reply.error());

  // No catalog acknowledges a change in the old epoch after this, so its records are complete.
  status = co_await ClaimNextEpoch(takeover, roster, old_header,
                                   !*is_serving && builder.directories().front().is_branch);
  if (status) status = co_await builder.ListOldRecords();
  if (status) status = co_await builder.CopyRecords();
  if (!status) co_return std::unexpected(status.error());
  TaskGroup heartbeats;
  co_await takeover.WaitForLeases(roster.current().header, heartbeats);
  builder.BuildEntries();
  for (const auto chunk : builder.entries() | std::views::chunk(kMaxKeysPerTransaction)) {
    reply = co_await new_catalog.Execute({.puts = std::ranges::to<std::vector>(chunk)});
    if (!reply) co_return std::unexpected(reply.error());
  }
  const Result<EpochRecord> epoch = co_await EstablishEpoch(catalog, source, random);
  if (!epoch) co_return std::unexpected(epoch.error());
  co_await EraseBranchMarks(source, builder.directories());
  co_return builder.report();
}

}  // namespace tidepool
