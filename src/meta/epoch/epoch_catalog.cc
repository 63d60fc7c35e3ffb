#include "meta/epoch/epoch_catalog.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "format/blob_name.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/epoch/record_index.h"
#include "meta/epoch/record_migration.h"
#include "meta/records/ownership.h"
#include "meta/records/source_records.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

// Starts the message of each kConflict whose remedy is EpochRemedy::kCorrectSource.
constexpr std::string_view kWrongSourcePrefix = "the source's first endpoint ";

std::unexpected<Error> MakeWrongSourceError(std::string_view cause) {
  return MakeError(ErrorCode::kConflict, "{}{}", kWrongSourcePrefix, cause);
}

std::unexpected<Error> MakeOldSourceError() {
  return MakeWrongSourceError(
      "is an old disk or a copy that lacks acknowledged changes: attach the current disk. Only if "
      "that is lost, `tidepool recover` accepts the loss of those changes");
}

// Only a cluster's first endpoint has epochs, so the others are recognized by their content.
Task<Status> CheckSourceIsUnused(SourceStore& source) {
  for (const std::string_view prefix : {kEndpointsPrefix, kDatasetsPrefix}) {
    SourceListing listing{.prefix = std::string(prefix)};
    const Result<std::vector<SourceObject>> page = co_await source.List(listing);
    if (!page) co_return AddContext(page.error(), "cannot read the source");
    for (const SourceObject& object : *page) {
      if (prefix == kDatasetsPrefix && !IsBlobName(object.key)) continue;
      co_return MakeError(ErrorCode::kUnavailable,
                          "a new cluster needs an empty source, and {:?} belongs to another "
                          "cluster: correct the [source] table",
                          object.key);
    }
  }
  co_return {};
}

// Returns the source's epoch, after an activation of `cluster` if that is its next one.
Task<Result<EpochRecord>> ActivateAndReadEpoch(SourceStore& source, const ClusterRecord& cluster) {
  Result<std::optional<EpochRecord>> current = co_await ReadCurrentEpoch(source);
  if (!current) co_return AddContext(current.error(), "cannot read the source");
  const EpochRecord previous = current->value_or(EpochRecord{cluster.epoch.cluster_id});
  if (cluster.state == ClusterState::kActivating &&
      previous.cluster_id == cluster.epoch.cluster_id &&
      previous.number + 1 == cluster.epoch.number) {
    const Result<bool> is_prepared = co_await IsEpochPrepared(source, cluster.epoch);
    if (!is_prepared) co_return std::unexpected(is_prepared.error());
    if (!*is_prepared) co_return previous;
    const auto created =
        co_await CreateSourceRecord(source, GetEpochPath(cluster.epoch.number), cluster.epoch);
    if (!created) co_return created;
    current = co_await ReadCurrentEpoch(source);
    if (!current) co_return AddContext(current.error(), "cannot read the source");
  }
  co_return current->value_or(EpochRecord{});
}

// Fails if a recovery from `source` would lose a change that `catalog` has acknowledged.
Task<Status> CheckSourceHasWatermark(Catalog& catalog, SourceStore& source) {
  const Result<CatalogEntry> entry = co_await catalog.ReadEntry(kSourceIdentityKey);
  if (!entry) co_return DiscardValue(entry);
  const Result<SourceIdentity> identity = ParseSourceIdentity(entry->value);
  if (!identity) co_return {};
  const SourceConfig config{.endpoints = std::vector<Address>(identity->endpoint_count)};
  const Status status =
      co_await CheckEndpointIdentity(source, config, *identity, kControlEndpointIndex);
  if (GetErrorCode(status) != ErrorCode::kConflict) co_return status;
  co_return MakeOldSourceError();
}

// Returns the cluster record that follows `stored`, which is `stored` itself once it is ready.
Task<Result<ClusterRecord>> GetNextClusterRecord(const CatalogEntry& stored, CatalogClient& catalog,
                                                 SourceStore& source, Random& random) {
  const Result<ClusterRecord> cluster = DecodeRecord<ClusterRecord>(stored.value);
  if (!cluster) co_return cluster;
  const Result<EpochRecord> current = co_await ActivateAndReadEpoch(source, *cluster);
  if (!current) co_return std::unexpected(current.error());
  const EpochRecord& source_epoch = *current;

  if (stored.revision == 0) {
    if (source_epoch.number != 0)
      co_return MakeError(ErrorCode::kConflict, "the catalog is empty and the source is not");
    if (const Status status = co_await CheckSourceIsUnused(source); !status)
      co_return std::unexpected(status.error());
    const EpochRecord initial{.cluster_id = GenerateId(random)};
    const Result<EpochRecord> epoch = co_await MakeNextEpoch(catalog, initial, random);
    if (!epoch) co_return std::unexpected(epoch.error());
    co_return ClusterRecord{ClusterState::kActivating, *epoch};
  }
  if (source_epoch.cluster_id != cluster->epoch.cluster_id) {
    if (source_epoch.number == 0) {
      co_return MakeWrongSourceError(std::format(
          "has no epoch record of cluster {}: its disk is empty or not mounted, its restore is "
          "unfinished, or the [source] table is wrong. Keep etcd's data",
          cluster->epoch.cluster_id));
    }
    if (IsCatalogUnused(*cluster))
      co_return MakeError(ErrorCode::kConflict, "the catalog is unused and the source is not");
    co_return MakeWrongSourceError(
        std::format("belongs to cluster {}, and the catalog to cluster {}: attach the right disk, "
                    "or correct the [source] or [etcd] table",
                    source_epoch.cluster_id, cluster->epoch.cluster_id));
  }
  const uint64_t pending_count = cluster->state < ClusterState::kReady ? 1 : 0;
  if (source_epoch.number + pending_count < cluster->epoch.number) co_return MakeOldSourceError();
  Result<bool> is_prepared = true;
  if (cluster->state == ClusterState::kActivating && source_epoch == cluster->epoch)
    is_prepared = co_await IsEpochPrepared(source, source_epoch);
  if (!is_prepared) co_return std::unexpected(is_prepared.error());
  if (cluster->state == ClusterState::kRecovering || !*is_prepared) {
    co_return MakeError(ErrorCode::kConflict, "a recovery of the catalog has not finished");
  }
  if (cluster->state == ClusterState::kOutdated || source_epoch != cluster->epoch) {
    if (const Status status = co_await CheckSourceHasWatermark(catalog, source); !status)
      co_return std::unexpected(status.error());
    co_return MakeError(ErrorCode::kConflict, "the catalog is older than the source");
  }
  co_return ClusterRecord{ClusterState::kReady, cluster->epoch};
}

}  // namespace

EpochRemedy GetEpochRemedy(const Error& error) {
  if (error.code != ErrorCode::kConflict) return EpochRemedy::kNone;
  return error.message.starts_with(kWrongSourcePrefix) ? EpochRemedy::kCorrectSource
                                                       : EpochRemedy::kRecoverCatalog;
}

bool IsCatalogUnused(const ClusterRecord& cluster) {
  return cluster.state == ClusterState::kActivating && cluster.epoch.number == 1;
}

Task<Result<EpochRecord>> MakeNextEpoch(CatalogClient& catalog, EpochRecord previous,
                                        Random& random) {
  const Result<Revision> unlogged_count = co_await catalog.CountUnloggedRevisions();
  if (!unlogged_count) co_return std::unexpected(unlogged_count.error());
  // Writes in progress lower the count, which must not make an earlier restore look like a new one.
  const Revision baseline =
      *unlogged_count == 0 ? 0 : std::max(*unlogged_count, previous.unlogged_revision_count);
  const std::string id = GenerateId(random);
  co_return EpochRecord{previous.cluster_id, previous.number + 1, id, baseline,
                        id.substr(0, kAttemptSuffixLength)};
}

std::string GetRecoveryMarkerPath(const EpochRecord& epoch, RecoveryMarker marker) {
  constexpr std::array kNames{"recovery", "recovery-fenced", "recovery-prepared"};
  return std::format("control/{}/{}", epoch.id, kNames.at(std::to_underlying(marker)));
}

Task<Result<bool>> IsEpochPrepared(SourceStore& source, const EpochRecord& epoch) {
  if (epoch.number == 1) co_return true;
  const Result<bool> has_marker =
      co_await HasObject(source, GetRecoveryMarkerPath(epoch, RecoveryMarker::kPrepared));
  if (has_marker != false) co_return has_marker;
  // The epoch record follows all copies, so a disk that has both has not changed between them.
  const Result<bool> has_epoch = co_await HasObject(source, GetEpochPath(epoch.number));
  if (has_epoch != true) co_return has_epoch;
  const Result<std::vector<RecordPath>> paths = co_await ListRecordPaths(source, epoch, {});
  if (!paths) co_return std::unexpected(paths.error());
  if (!paths->empty()) co_return true;
  co_return co_await IsEpochIndexed(source, epoch);
}

Task<Result<EpochRecord>> EstablishEpoch(CatalogClient& catalog, SourceStore& source,
                                         Random& random) {
  while (true) {
    const Result<CatalogEntry> stored = co_await catalog.ReadEntry(kClusterKey);
    if (!stored) co_return std::unexpected(stored.error());
    const Result<ClusterRecord> next =
        co_await GetNextClusterRecord(*stored, catalog, source, random);
    if (next && stored->revision != 0 &&
        EncodeRecord(DecodeRecord<ClusterRecord>(stored->value).value()) != stored->value) {
      if (const Status status = co_await MigrateCatalog(catalog, *stored); !status)
        co_return std::unexpected(status.error());
      continue;
    }
    // A mismatch counts only if no other node changed the catalog while the source was read.
    CatalogTransaction transaction{.conditions = {{kClusterKey, stored->revision}}};
    if (next && EncodeRecord(*next) != stored->value)
      transaction.puts = {{kClusterKey, EncodeRecord(*next)}};
    const Result<CatalogReply> reply = co_await catalog.Execute(std::move(transaction));
    if (!reply) co_return std::unexpected(reply.error());
    if (!reply->succeeded) continue;
    if (!next) co_return std::unexpected(next.error());
    if (next->state == ClusterState::kReady) co_return next->epoch;
  }
}

EpochCatalog::EpochCatalog(CatalogClient& catalog, SourceStore& source,
                           PinSessionTableStore& session_table, ClusterRecord cluster)
    : catalog_(catalog),
      source_(source),
      session_table_(session_table),
      cluster_(std::move(cluster)),
      cluster_condition_{.key = kClusterKey, .value = EncodeRecord(cluster_)} {}

Task<Result<CatalogReply>> EpochCatalog::Execute(CatalogTransaction transaction) {
  if (ended_.is_set()) co_return EndEpoch();
  if (!outdated_evidence_.empty()) co_return co_await MarkOutdated(outdated_evidence_);
  const bool is_unconditional = transaction.conditions.empty();
  transaction.conditions.push_back(cluster_condition_);
  transaction.reads.push_back(MakePrefixRange(kFencesPrefix));
  Result<CatalogReply> reply = co_await ExecuteInOrder(std::move(transaction));
  if (!reply) co_return reply;
  if (!reply->succeeded && is_unconditional) co_return EndEpoch();
  latest_revision_ = std::max(latest_revision_, reply->revision);
  latest_generation_ = std::max(latest_generation_, reply->generation);
  if (reply->succeeded) {
    FencePositions fences{{reply->generation, 0}, {reply->generation, 0}};
    for (const CatalogEntry& fence : reply->reads.back()) {
      if (fence.key == kNodeFenceKey) fences.node.second = fence.revision;
      if (fence.key == kDirectFenceKey) fences.direct.second = fence.revision;
    }
    latest_fences_.AdvanceTo(fences);
    reply->reads.pop_back();
  }
  co_return reply;
}

Task<Result<CatalogReply>> EpochCatalog::ExecuteInOrder(CatalogTransaction transaction) {
  const Revision min_revision = latest_revision_;
  Result<CatalogReply> reply = co_await catalog_.Execute(transaction);
  if (reply && reply->revision < min_revision && transaction.IsReadOnly()) {
    // With a write, the transaction passes through the Raft log.
    transaction.deletes.push_back({.begin = kAbsentKey});
    reply = co_await catalog_.Execute(std::move(transaction));
  }
  if (!reply || reply->revision >= min_revision) co_return reply;
  co_return co_await MarkOutdated(
      std::format("its revision decreased from {} to {}", min_revision, reply->revision));
}

Task<Status> EpochCatalog::ExcludeStaleReads() {
  co_return DiscardValue(co_await Execute({.deletes = {{.begin = kAbsentKey}}}));
}

Task<Status> EpochCatalog::RaiseFence(bool is_direct) {
  // Only its revision counts.
  const CatalogEntry fence{is_direct ? kDirectFenceKey : kNodeFenceKey, "1"};
  co_return DiscardValue(co_await Execute({.puts = {fence}}));
}

Task<Status> EpochCatalog::VerifyEpochIsCurrent() {
  if (Status status = co_await session_table_.Refresh(); !status) co_return status;
  co_return co_await CheckPinSessionTableEpoch();
}

Task<Status> EpochCatalog::CheckPinSessionTableEpoch() {
  if (session_table_.current().header.epoch_number <= epoch().number) co_return {};
  co_return co_await MarkOutdated("a recovery has started a later epoch");
}

Task<Status> EpochCatalog::VerifyEpoch() {
  const Result<Revision> unlogged_count = co_await catalog_.CountUnloggedRevisions();
  if (!unlogged_count) co_return std::unexpected(unlogged_count.error());
  if (*unlogged_count > epoch().unlogged_revision_count)
    co_return co_await MarkOutdated("etcd was restored from a snapshot");
  const Result<std::optional<EpochRecord>> current = co_await ReadCurrentEpoch(source_);
  if (!current) co_return std::unexpected(current.error());
  if (*current != epoch()) co_return EndEpoch();
  co_return {};
}

Task<std::unexpected<Error>> EpochCatalog::MarkOutdated(std::string evidence) {
  outdated_evidence_ = evidence;
  const Result<CatalogReply> reply = co_await catalog_.Execute(
      {.conditions = {cluster_condition_},
       .puts = {{kClusterKey, EncodeRecord(ClusterRecord{ClusterState::kOutdated, epoch()})}}});
  if (reply && reply->succeeded)
    LogError("the catalog is older than the source; run `tidepool recover`",
             {{"evidence", evidence}});
  co_return reply ? EndEpoch() : std::unexpected(reply.error());
}

std::unexpected<Error> EpochCatalog::EndEpoch() {
  ended_.Set();
  return MakeError(ErrorCode::kUnavailable, "catalog epoch {} has ended", epoch().number);
}

}  // namespace tidepool
