#include "meta/recovery/recovery.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "base/checksum.h"
#include "base/serialization.h"
#include "control/protocol.h"
#include "meta/drafts/draft_service.h"
#include "meta/epoch/record_index.h"
#include "meta/epoch/takeover.h"
#include "meta/pins/session_deactivator.h"
#include "meta/records/record_verification.h"
#include "meta/recovery/catalog_builder.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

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
  const bool is_unused = stored.revision == 0 || IsCatalogUnused(*cluster);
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
                                    PinSessionTableStore& session_table) {
  const EpochRecord& epoch = takeover.epoch;
  if (const Status status = co_await takeover.ReadOrRepairPinSessionTable(session_table); !status)
    co_return std::unexpected(status.error());
  if (!IsInState(stored, ClusterState::kReady, epoch)) co_return false;
  // The original of a copy or of a restored snapshot may still be running.
  if (co_await takeover.HasEtcdMoved(session_table.current().header)) co_return false;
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

// The source may have lost a record together with its index entry.
Task<Status> IndexRecordsOfCatalog(CatalogBuilder& builder, const CatalogComparison& comparison) {
  // Another epoch's catalog says nothing about the source's, unless it proves a loss.
  if (!comparison.is_same_epoch) {
    const Result<std::optional<RecordPath>> missing = co_await comparison.FindMissingRecord();
    if (!missing || !*missing) co_return DiscardValue(missing);
  }
  co_return co_await builder.IndexLostRecords(comparison.ListMissingRecords());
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
  if (status && accepts_loss) status = co_await IndexRecordsOfCatalog(builder, comparison);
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
  const Result<std::string> watermark = co_await ReadCatalogWatermark(takeover.catalog);
  if (!watermark) co_return std::unexpected(watermark.error());
  if (watermark->empty()) co_return false;
  // A refused change leaves a later watermark on an old disk, so only this exact one counts.
  const Status found =
      co_await FindWatermarkOrSuccessor(takeover.source, kControlEndpointIndex, *watermark);
  if (GetErrorCode(found) == ErrorCode::kNotFound) co_return true;
  co_return found.transform([] { return false; });
}

// A restored pin session table lacks the holders of later pins. Those of an older catalog may have
// ended.
Task<Status> KeepPinHolders(const Takeover& takeover, const CatalogEntry& stored,
                            PinSessionTableStore& session_table) {
  const Result<bool> is_current = co_await IsCatalogCurrent(takeover, stored);
  if (is_current != true) co_return DiscardValue(is_current);
  const Status status = co_await AddMissingSessions(takeover.catalog, session_table);
  co_return GetErrorCode(status) == ErrorCode::kMalformedData ? Status() : status;
}

// Returns whether `session_table`, which was read after `epoch`, is of another history than that
// epoch. In a backup that continued after a restore, its higher number hides the pin session table
// of `epoch`.
Task<Result<bool>> IsPinSessionTableOfOtherHistory(SourceStore& source, const EpochRecord& epoch,
                                                   const wire::PinSessionTableT& session_table) {
  if (session_table.round_epoch_id.empty() || session_table.round_epoch_id == epoch.id)
    co_return false;
  // A recovery writes the number of its epoch to the pin session table before it creates that
  // epoch.
  if (session_table.epoch_number < epoch.number) co_return true;
  // `epoch` may have started no round, and a concurrent recovery may have created a later epoch.
  for (uint64_t number = session_table.epoch_number; number > 0; --number) {
    const auto record = co_await ReadSourceRecord<EpochRecord>(source, GetEpochPath(number));
    if (!record && record.error().IsRetryable()) co_return std::unexpected(record.error());
    if (record && record->id == session_table.round_epoch_id) co_return false;
  }
  co_return true;
}

// Writes the next epoch's number to the pin session table. `old_header` is from the start of the
// recovery. With `has_other_branch`, it lacks the pin holders of one history, whichever that is.
Task<Status> ClaimNextEpoch(const Takeover& takeover, PinSessionTableStore& session_table,
                            const wire::PinSessionTableT& old_header, bool has_other_branch) {
  const uint64_t epoch_number = takeover.epoch.number + 1;
  Result<bool> has_unknown_holders = true;
  if (!has_other_branch)
    has_unknown_holders =
        co_await IsPinSessionTableOfOtherHistory(takeover.source, takeover.epoch, old_header);
  if (!has_unknown_holders) co_return DiscardValue(has_unknown_holders);
  co_return co_await session_table.Update([&](PinSessionTable& next) {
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

std::unexpected<Error> MakeAbandonedPinSessionTableError(
    const PinSessionTableStore& session_table) {
  return MakeError(ErrorCode::kConflict,
                   "{:?} belongs to epoch {}, which the source lacks: finish the restore first. If "
                   "that epoch is abandoned, delete this object or run `tidepool recover "
                   "--accept-loss`",
                   session_table.GetPinSessionTablePath(session_table.current().number),
                   session_table.current().header.epoch_number);
}

// The id is hashed, because it is untrusted.
std::string GetReportPath(const EpochRecord& epoch, std::string_view request_id) {
  return std::format("control/{}/recovery-report-{:016x}", epoch.id,
                     ComputeHash64(AsBytes(request_id)));
}

// Precedes the activation, after which a repetition of the request must not recover again.
Task<Status> SaveReport(SourceStore& source, const CatalogBuilder& builder,
                        const std::string& request_id) {
  if (request_id.empty()) co_return {};
  const Status status = co_await source.Put(GetReportPath(builder.new_epoch(), request_id),
                                            std::vector(1, Serialize(builder.report())),
                                            {.scheduling = {.priority = Priority::kDemand}});
  co_return GetErrorCode(status) == ErrorCode::kStorageFull ? Status() : status;
}

// Returns the report if the request `request_id` has begun `epoch`, and otherwise its number.
Task<Result<wire::RecoverReplyT>> AnswerOutdatedRequest(SourceStore& source,
                                                        const EpochRecord& epoch,
                                                        const std::string& request_id) {
  const Result<Buffer> report = co_await source.Get(GetReportPath(epoch, request_id));
  if (GetErrorCode(report) == ErrorCode::kNotFound)
    co_return wire::RecoverReplyT{.epoch_number = epoch.number};
  co_return report.and_then(
      [](const Buffer& bytes) { return Deserialize<wire::RecoverReplyT>(bytes.span()); });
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
    co_return co_await AnswerOutdatedRequest(source, *old_epoch, request.request_id);
  Status status = co_await CheckEpochMatchesDisk(source, *stored, *old_epoch);
  if (!status) co_return co_await ExplainRefusal(catalog, *stored, status.error());
  const Takeover takeover{runtime, config, catalog, source, *old_epoch};
  PinSessionTableStore session_table(source);
  const Result<bool> is_serving = co_await IsServingCatalog(takeover, *stored, session_table);
  if (!is_serving) co_return std::unexpected(is_serving.error());
  status = co_await takeover.RequestEndpoints(*is_serving);
  if (status && !request.accepts_loss) status = co_await takeover.CheckEndpointsMatch();
  if (!status) co_return co_await ExplainRefusal(catalog, *stored, status.error());
  Result<EpochRecord> new_epoch = co_await MakeNextEpoch(catalog, *old_epoch, random);
  if (!new_epoch) co_return std::unexpected(new_epoch.error());
  new_epoch->has_accepted_loss = request.accepts_loss || old_epoch->has_accepted_loss;
  // A pin session table of a later epoch would outdate the new catalog at once.
  const wire::PinSessionTableT old_header = session_table.current().header;
  const bool is_session_table_abandoned = old_header.epoch_number > new_epoch->number;
  if (is_session_table_abandoned && !request.accepts_loss)
    co_return co_await ExplainRefusal(catalog, *stored,
                                      MakeAbandonedPinSessionTableError(session_table).error());
  CatalogBuilder builder(source, *old_epoch, *new_epoch, request.accepts_loss);
  status =
      co_await PrepareRecovery(catalog, source, builder, random, *stored, request.accepts_loss);
  if (status) status = co_await KeepPinHolders(takeover, *stored, session_table);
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
                  MakePrefixRange(GetReleasedGroupKey()), MakePrefixRange(GetSnapshotJobKey())}};
  Result<CatalogReply> reply = co_await catalog.Execute(fence);
  // Its transactions fail if a concurrent recovery has taken over.
  EpochCatalog new_catalog(catalog, source, session_table, cluster);
  if (reply) reply = co_await new_catalog.Execute({});
  if (!reply) co_return std::unexpected(reply.error());

  // No catalog acknowledges a change in the old epoch after this, so its records are complete.
  status = co_await ClaimNextEpoch(takeover, session_table, old_header,
                                   !*is_serving && builder.directories().front().is_branch);
  if (status) status = co_await builder.CompleteCopies();
  if (!status) co_return std::unexpected(status.error());
  TaskGroup heartbeats;
  co_await takeover.WaitForLeases(session_table.current().header, heartbeats);
  builder.BuildEntries();
  status = co_await SaveReport(source, builder, request.request_id);
  if (!status) co_return std::unexpected(status.error());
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
