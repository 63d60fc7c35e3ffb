#include "meta/recovery.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "control/protocol.h"
#include "format/blob_name.h"
#include "meta/host_registry.h"
#include "meta/membership.h"
#include "meta/restart_monitor.h"
#include "meta/source_records.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Copies the source records of one epoch to the next, and derives the catalog's entries from them.
class CatalogBuilder {
 public:
  CatalogBuilder(SourceStore& source, EpochRecord old_epoch, EpochRecord new_epoch)
      : source_(source), old_epoch_(std::move(old_epoch)), new_epoch_(std::move(new_epoch)) {}

  Task<Status> Build(const PinRoundRecord& pin_round) {
    auto paths = co_await ListRecordPaths(source_, old_epoch_, {});
    if (!paths) co_return std::unexpected(paths.error());
    std::erase_if(*paths, [](const RecordPath& path) { return path.kind == DraftRecord::kKind; });
    Status status =
        co_await ForEachConcurrently(paths->size(), kSourceRecordConcurrency, [&](size_t index) {
          const RecordPath& path = (*paths)[index];
          if (path.kind == VersionRecord::kKind) return CopyRecord<VersionRecord>(path);
          if (path.kind == NamedPinRecord::kKind) return CopyRecord<NamedPinRecord>(path);
          return CopyRecord<RetentionRecord>(path);
        });
    if (status) status = co_await CopyHosts();
    if (status) status = co_await AddDatasetsWithBlobs();
    for (const auto& [dataset, head] : heads_)
      entries_.push_back({GetDatasetHeadKey(dataset), EncodeRecord(head)});
    entries_.push_back({kMemberHeadKey, EncodeRecord(MakeInitialMemberHead(new_epoch_.number))});
    entries_.push_back({kPinRoundKey, EncodeRecord(pin_round)});
    // Written last, because it declares the catalog complete.
    entries_.push_back(
        {kClusterKey, EncodeRecord(ClusterRecord{ClusterState::kActivating, new_epoch_})});
    report_.dataset_count = visible_datasets_.size();
    co_return status;
  }

  [[nodiscard]] const std::vector<CatalogEntry>& entries() const { return entries_; }
  [[nodiscard]] const wire::RecoverReplyT& report() const { return report_; }

 private:
  template <typename Record>
  Task<Status> CopyRecord(const RecordPath& path) {
    const Result<Record> record =
        co_await ReadSourceRecord<Record>(source_, path.Format(old_epoch_));
    if (!record) co_return std::unexpected(record.error());
    AddRecord(path.dataset, *record);
    co_return co_await WriteSourceRecord(source_, path.Format(new_epoch_), *record);
  }

  void AddRecord(const std::string& dataset, VersionRecord version) {
    heads_[dataset].last_version = std::max(heads_[dataset].last_version, version.number);
    if (version.IsVisible()) {
      visible_datasets_.insert(dataset);
      ++report_.version_count;
    }
    // Tombstones are restored too, for the retries of requests that the loss interrupted.
    if (version.state >= VersionState::kCollecting) {
      version.state = VersionState::kCollected;
      version.manifest_root_base64.clear();
    }
    version.is_recovered = true;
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

  Task<Status> CopyHosts() {
    const Result<std::set<std::string>> hosts = co_await ReadKnownHosts(source_, old_epoch_);
    if (!hosts) co_return std::unexpected(hosts.error());
    for (const std::string& host : *hosts) entries_.push_back({GetAwaitedHostKey(host), host});
    co_return co_await WriteSourceRecord(source_, GetHostListPath(new_epoch_, kAwaitedHostsBatch),
                                         HostListRecord{std::ranges::to<std::vector>(*hosts)});
  }

  // A dataset whose first draft never committed has no record, but its blobs must be collected.
  Task<Status> AddDatasetsWithBlobs() {
    SourceListing listing{.prefix = std::string(kDatasetsPrefix), .page_size = 1};
    while (!listing.is_finished) {
      const Result<std::vector<SourceObject>> page = co_await source_.List(listing);
      if (!page) co_return std::unexpected(page.error());
      if (page->empty()) continue;
      const std::string path = page->front().key.substr(kDatasetsPrefix.size());
      const std::string dataset = path.substr(0, path.find('/'));
      if (ValidateDatasetName(dataset)) heads_.try_emplace(dataset);
      // Attempt ids are hexadecimal, so "z" follows all of the dataset's blobs.
      listing = {.prefix = listing.prefix,
                 .start_after = std::max(page->front().key, GetDatasetPrefix(dataset) + "z"),
                 .page_size = 1};
    }
    co_return {};
  }

  SourceStore& source_;
  EpochRecord old_epoch_;
  EpochRecord new_epoch_;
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

}  // namespace

Task<Result<wire::RecoverReplyT>> RecoverCatalog(CatalogClient& catalog, SourceStore& source,
                                                 Random& random) {
  const Result<CatalogEntry> stored = co_await catalog.ReadEntry(kClusterKey);
  if (!stored) co_return std::unexpected(stored.error());
  const Result<std::optional<EpochRecord>> source_epoch = co_await ReadCurrentEpoch(source);
  if (!source_epoch) co_return std::unexpected(source_epoch.error());
  const Result<EpochRecord> old_epoch = CheckRecoverable(*stored, *source_epoch);
  if (!old_epoch) co_return std::unexpected(old_epoch.error());
  const Result<EpochRecord> new_epoch = co_await MakeNextEpoch(catalog, *old_epoch, random);
  if (!new_epoch) co_return std::unexpected(new_epoch.error());

  // Nothing is acknowledged in the old epoch after this transaction, so its records are complete.
  // Old data may hold process pins that were released since, so the hosts register theirs again.
  const ClusterRecord cluster{ClusterState::kRecovering, *new_epoch};
  const CatalogTransaction fence{.conditions = {{kClusterKey, stored->revision}},
                                 .puts = {{kClusterKey, EncodeRecord(cluster)}},
                                 .deletes = {{.begin = kWatermarkKey},
                                             MakePrefixRange(GetDatasetHeadKey()),
                                             MakePrefixRange(GetAwaitedHostKey()),
                                             MakePrefixRange(kRecordedHostsPrefix),
                                             MakePrefixRange(kAllRecordsPrefix),
                                             MakePrefixRange(kAllPinGroupsPrefix),
                                             MakePrefixRange(kAllWritersPrefix)}};
  Result<CatalogReply> reply = co_await catalog.Execute(fence);
  // Its transactions fail if a concurrent recovery has taken over.
  EpochCatalog new_catalog(catalog, source, cluster);
  if (reply) reply = co_await new_catalog.Execute({});
  if (!reply) co_return std::unexpected(reply.error());

  const Result<PinRoundRecord> pin_round = co_await MakePinRound(catalog, random);
  if (!pin_round) co_return std::unexpected(pin_round.error());
  CatalogBuilder builder(source, *old_epoch, cluster.epoch);
  if (const Status status = co_await builder.Build(*pin_round); !status)
    co_return std::unexpected(status.error());
  for (const auto chunk : builder.entries() | std::views::chunk(kMaxKeysPerTransaction)) {
    reply = co_await new_catalog.Execute({.puts = std::ranges::to<std::vector>(chunk)});
    if (!reply) co_return std::unexpected(reply.error());
  }
  const Result<EpochRecord> epoch = co_await EstablishEpoch(catalog, source, random);
  if (!epoch) co_return std::unexpected(epoch.error());
  co_return builder.report();
}

}  // namespace tidepool
