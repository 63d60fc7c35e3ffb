#include "meta/server/epoch_services.h"

#include <algorithm>
#include <type_traits>
#include <utility>

#include "base/log.h"
#include "control/protocol.h"
#include "meta/epoch/record_index.h"
#include "meta/epoch/takeover.h"
#include "meta/records/retention.h"

namespace tidepool {
namespace {

constexpr Duration kGenerationPollInterval = 200ms;
constexpr Duration kSourceCheckInterval = 5s;
constexpr Duration kRoundCheckInterval = 5s;
constexpr Duration kDeactivateInterval = 1s;
constexpr Duration kRollForwardInterval = 5s;
constexpr Duration kAuditRetryInterval = 5s;
constexpr Duration kSpaceCheckInterval = 1s;
// A longer backfill continues in the background.
constexpr Duration kStartupBackfillTimeout = 2s;
constexpr Duration kBackfillRetryInterval = 5s;
// On a full source, each attempt delays the deletions that free space.
constexpr Duration kLeaseRecordRetryInterval = 1min;
// The minimum covers the nodes that a restored pin session table omits.
constexpr Duration kMinReportWait = 3 * kHeartbeatInterval;
constexpr Duration kMaxReportWait = 10s;

template <typename Record>
Task<Status> EraseTombstones(DatasetStore& datasets, const DatasetState& state) {
  auto ids = state.GetRecords<Record>() | std::views::filter(&Record::IsTombstone) |
             std::views::transform(&Record::GetId) | std::ranges::to<std::vector>();
  if constexpr (std::is_same_v<Record, VersionRecord>) {
    const std::set<std::string> protecting_ids = FindProtectingRecords(state);
    std::erase_if(ids, [&](const std::string& id) { return protecting_ids.contains(id); });
  }
  return datasets.UpdateEachRecord<Record>(
      state.name, std::move(ids), [](DatasetTransaction& transaction, const Record& record) {
        if constexpr (std::is_same_v<Record, DraftRecord>)
          transaction.DeletePrefix(GetWriterKey(record.attempt));
        transaction.EraseRecord(record);
      });
}

}  // namespace

EpochServices::EpochServices(Runtime& runtime, const MetaConfig& config, CatalogClient& etcd,
                             SourceStore& source, EpochRecord epoch, BootClock boot_clock)
    : context{.runtime = runtime,
              .config = config,
              .source = source,
              .etcd = etcd,
              .initial_epoch = std::move(epoch),
              .boot_clock = std::move(boot_clock)} {}

Task<Status> EpochServices::Start() {
  Status status = co_await context.catalog.VerifyEpochIsCurrent();
  if (status) status = co_await context.catalog.VerifyEpoch();
  if (status) status = co_await context.watermarks.Start();
  if (status) status = co_await CheckCatalogIsNotACopy();
  // Later rounds start in the background, so that a node can start while the source is full.
  if (status && context.session_table.current().header.round_epoch_id != context.epoch().id)
    status = DiscardValue(co_await rounds.CheckRound());
  if (!status) co_return status;
  std::ignore =
      co_await WithTimeout(context.runtime.clock(), kStartupBackfillTimeout, BackfillSource());
  status = co_await context.lease.Renew();
  if (status) status = co_await membership.Refresh();
  if (!status) co_return status;
  start_time_ = context.runtime.clock().Now();
  tasks_.Spawn(membership.MaintainList());
  snapshots.Start();
  tasks_.Spawn([this]() -> Task<> {
    while (!co_await context.lease.RecordDuration())
      co_await context.runtime.clock().Sleep(kLeaseRecordRetryInterval);
  });
  if (!is_backfilled_) {
    tasks_.Spawn(
        RunPeriodically("backfill", kBackfillRetryInterval, [this] { return BackfillSource(); }));
  }
  tasks_.Spawn(
      RunPeriodically("source check", kSourceCheckInterval, [this] { return CheckSource(); }));
  tasks_.Spawn(RunPeriodically("verification", kGenerationPollInterval,
                               [this] { return context.verifier.VerifyAll(); }));
  tasks_.Spawn(RunPeriodically("pin round", kGenerationPollInterval,
                               [this] { return rounds.CheckNewGeneration(); }));
  tasks_.Spawn(RunPeriodically("etcd process check", kRoundCheckInterval, [this]() -> Task<Status> {
    co_return DiscardValue(co_await rounds.CheckRound());
  }));
  tasks_.Spawn(RunPeriodically("pin session table poll", kPinSessionTablePollInterval,
                               [this] { return sessions.PollPinSessionTable(); }));
  for (size_t index = kControlEndpointIndex + 1; index < context.config.source.CountEndpoints();
       ++index) {
    tasks_.Spawn(RunPeriodically("endpoint poll", kPinSessionTablePollInterval, [this, index] {
      return context.watermarks.PollEndpointPinSessionTable(index, context.config.etcd);
    }));
  }
  tasks_.Spawn(
      RunPeriodically("session deactivation", kDeactivateInterval, [this]() -> Task<Status> {
        // A pass visits every session, so a large cluster makes one for each heartbeat interval.
        if (const Duration delay = membership.heartbeat_interval() - kHeartbeatInterval; delay > 0s)
          co_await context.runtime.clock().Sleep(delay);
        co_return co_await deactivator.DeactivateIdleSessions();
      }));
  tasks_.Spawn(
      RunPeriodically("roll-forward", kRollForwardInterval, [this] { return RollForwardAll(); }));
  tasks_.Spawn(RunPeriodically("tombstone expiry", kTombstoneLifetime,
                               [this] { return EraseOldTombstones(); }));
  tasks_.Spawn(RunPeriodically("etcd maintenance", kSpaceCheckInterval,
                               [this] { return context.space.MaintainSpace(); }));
  if (context.epoch().IsRecovered()) {
    tasks_.Spawn(RunPeriodically("version audit", kAuditRetryInterval,
                                 [this] { return context.auditor.AuditAllDatasets(); }));
  }
  if (context.config.gc_interval > 0s) {
    tasks_.Spawn(RunPeriodically("collection", context.config.gc_interval,
                                 [this] { return StartCollection(); }));
  }
  co_return {};
}

Task<Status> EpochServices::CheckCatalogIsNotACopy() {
  const Takeover takeover{context.runtime, context.config, context.etcd, context.source,
                          context.epoch()};
  const bool has_moved = co_await takeover.HasEtcdMoved(context.session_table.current().header);
  if (!has_moved) co_return {};
  // A copy must not vouch for the metadata nodes of its original.
  const auto erased =
      co_await context.catalog.Execute({.deletes = {{.begin = kMetadataAddressesKey}}});
  if (!erased || !context.watermarks.last_check()) co_return DiscardValue(erased);
  const std::vector<Address> endpoints = context.session_table.current().header.round_endpoints;
  if (!endpoints.empty() && AreDisjoint(endpoints, context.config.etcd.endpoints))
    co_return co_await context.catalog.MarkOutdated(
        std::format("etcd has moved from {::s}", endpoints));
  LogInfo("etcd.endpoints has changed, so this node asks whether another cluster uses the source");
  const Status status = co_await takeover.RequestEndpoints(/*is_serving=*/false);
  // Only a refusal prevents the start: a node must also start while the source is full.
  if (GetErrorCode(status) != ErrorCode::kConflict) co_return {};
  co_return co_await context.catalog.MarkOutdated("it is a copy: " + status.error().message);
}

Task<Status> EpochServices::CheckSource() {
  SourceComparison next{context.catalog.latest_generation(), context.watermarks.mismatch_count()};
  if (Status status = co_await context.watermarks.CheckSource(); !status) co_return status;
  const bool is_same_period = next.generation == last_comparison_.generation &&
                              next.mismatch_count == last_comparison_.mismatch_count &&
                              !last_comparison_.watermark_keys.empty();
  if (is_same_period && last_comparison_.is_final) co_return {};
  Result<std::vector<std::string>> watermark_keys =
      co_await context.watermarks.ListNewestWatermarks();
  if (!watermark_keys) co_return DiscardValue(watermark_keys);
  if (is_same_period && *watermark_keys == last_comparison_.watermark_keys) co_return {};
  next.is_final =
      is_same_period && watermark_keys->front() != last_comparison_.watermark_keys.front();
  next.watermark_keys = *std::move(watermark_keys);
  const Status status = co_await context.verifier.CompareAllDatasets();
  if (status) last_comparison_ = std::move(next);
  co_return status;
}

Task<Status> EpochServices::BackfillSource() {
  if (is_backfilled_) co_return {};
  const Result<bool> is_indexed = co_await IsEpochIndexed(context.source, context.epoch());
  is_backfilled_ = is_indexed.value_or(false);
  if (!is_indexed || is_backfilled_) co_return DiscardValue(is_indexed);
  const auto states = co_await context.cache.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  Status status = co_await context.watermarks.CheckControlEndpoint();
  for (const DatasetStatePtr& state : *states) {
    if (status) status = co_await SaveUsedTokens(context.source, *state);
  }
  if (status) status = co_await IndexEpoch(context.source, context.catalog, context.cache);
  is_backfilled_ = status.has_value();
  co_return status;
}

Task<Result<wire::HeartbeatReplyT>> EpochServices::HandleHeartbeat(wire::HeartbeatT heartbeat) {
  const Result<Member> member =
      Deserialize<wire::MemberT>(AsBytes(heartbeat.member)).and_then(DecodeMember);
  if (!member) co_return std::unexpected(member.error());
  wire::SessionT session{
      .id = heartbeat.session_id, .host = member->name, .boot_id = heartbeat.boot_id};
  const bool sends_identity = heartbeat.needs_source_identity && context.watermarks.last_check();
  const uint64_t known_number = heartbeat.member_list_number;
  const Duration max_interval = heartbeat.interval_ms * 1ms;
  const Result<bool> has_name = membership.RecordHeartbeat(*member, std::move(heartbeat));
  if (!has_name) co_return std::unexpected(has_name.error());
  const std::string name_conflict = membership.DescribeNameConflict(member->name);
  if (*has_name && member->role == NodeRole::kHost && ValidateLabel("session id", session.id))
    sessions.ActivateInBackground(std::move(session));
  const uint64_t list_number =
      co_await membership.DelayHeartbeatReply(member->name, known_number, max_interval);
  co_return wire::HeartbeatReplyT{
      .round_id = context.round_id(),
      .member_list_number = list_number,
      .name_conflict = *has_name ? "" : name_conflict,
      .source_identity =
          sends_identity ? SerializeSourceIdentity(context.watermarks.identity()) : "",
      .grants_hash = grants_hash,
      .is_name_shared = !name_conflict.empty(),
      .interval_ms = static_cast<uint32_t>(membership.heartbeat_interval() / 1ms)};
}

Task<Result<wire::ClusterDescriptionT>> EpochServices::DescribeCluster(
    wire::DescribeRequestT request) {
  if (const Status status = co_await membership.Refresh(); !status)
    co_return std::unexpected(status.error());
  wire::ClusterDescriptionT description = membership.DescribeNode(request.node_name);
  description.cluster_id = context.epoch().cluster_id;
  description.source = context.SerializeLocation();
  description.time_ms = ToUnixMilliseconds(context.runtime.clock().GetWallTime());
  description.grants_hash = grants_hash;
  description.unsupported_etcd_version = context.space.usage().unsupported_version;
  co_return description;
}

Task<> EpochServices::RunPeriodically(std::string_view name, Duration interval,
                                      std::function<Task<Status>()> run) {
  // Jitter keeps the metadata nodes from doing the same work at the same time.
  std::uniform_int_distribution<Duration::rep> jitter(0, interval.count() / 4);
  for (bool was_failing = false;;) {
    co_await context.runtime.clock().Sleep(interval + Duration(jitter(context.runtime.random())));
    const Status status = co_await run();
    if (!status && !was_failing)
      LogWarning("background task failed", {{"task", name}, {"error", status.error().message}});
    was_failing = !status;
  }
}

Task<Result<wire::CollectReplyT>> EpochServices::CollectGarbage(wire::CollectRequestT request) {
  co_await WaitForReports();
  const CollectionMode mode = request.is_dry_run ? CollectionMode::kDryRun : CollectionMode::kFull;
  co_return co_await collector.Collect(mode);
}

Task<> EpochServices::WaitForReports() const {
  while (IsAwaitingReports()) co_await context.runtime.clock().Sleep(kGenerationPollInterval);
}

bool EpochServices::IsAwaitingReports() const {
  const Duration elapsed = context.runtime.clock().Now() - start_time_;
  if (context.epoch().number == 1 || elapsed >= kMaxReportWait) return false;
  const PinSessionTable& session_table = context.session_table.current();
  const auto is_reporting = [&](const wire::SessionT& session) {
    return session_table.IsAwaited(session) && !session.is_direct &&
           !membership.HasLostSession(session.host, session.id);
  };
  return elapsed < kMinReportWait ||
         std::ranges::any_of(session_table.sessions | std::views::values, is_reporting);
}

Task<Status> EpochServices::RollForwardAll() {
  const auto states = co_await context.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  Status result;
  for (const DatasetStatePtr& state : *states) {
    if (!state->HasPendingChanges()) continue;
    if (const Status status = co_await context.records.RollForward(state->name); !status)
      result = status;
  }
  co_return result;
}

Task<Status> EpochServices::EraseOldTombstones() {
  Status status;
  for (const DatasetStatePtr& state : std::exchange(previous_states_, {})) {
    const auto versions = state->GetRecords<VersionRecord>();
    const bool has_draft_token =
        std::ranges::any_of(versions, std::bind_front(IsTokenOnlyInDraft, std::cref(*state)));
    // A full source must not stop the other erasures. The next pass repeats the save.
    Status saved;
    if (has_draft_token || std::ranges::any_of(versions, &VersionRecord::IsTombstone))
      saved = co_await SaveAndWatermarkUsedTokens(context, state->name);
    if (status && saved) status = co_await EraseTombstones<VersionRecord>(context.datasets, *state);
    if (status && (saved || !has_draft_token))
      status = co_await EraseTombstones<DraftRecord>(context.datasets, *state);
    if (status) status = co_await EraseTombstones<NamedPinRecord>(context.datasets, *state);
  }
  Result<std::vector<DatasetStatePtr>> states = co_await context.datasets.ReadAllStates();
  if (!states) co_return std::unexpected(states.error());
  previous_states_ = std::move(*states);
  if (status) status = co_await EraseReleasedGroups(context.catalog, context.cache);
  co_return status;
}

Task<Status> EpochServices::StartCollection() {
  tasks_.Spawn([this]() -> Task<> { last_collection_status_ = co_await CollectInBackground(); });
  co_return last_collection_status_;
}

Task<Status> EpochServices::CollectInBackground() {
  co_await WaitForReports();
  const Result<wire::CollectReplyT> report =
      co_await collector.Collect(CollectionMode::kBackground);
  if (report && report->blob_count != 0) {
    LogInfo("collected garbage",
            {{"blob_count", report->blob_count}, {"freed_bytes", report->freed_bytes}});
  }
  co_return DiscardValue(report);
}

}  // namespace tidepool
