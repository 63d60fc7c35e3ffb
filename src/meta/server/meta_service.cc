#include "meta/server/meta_service.h"

#include <algorithm>
#include <array>
#include <functional>
#include <type_traits>
#include <utility>

#include "base/log.h"
#include "control/cluster_identity.h"
#include "http/monitoring.h"
#include "io/event_loop.h"
#include "meta/epoch/epoch_directory.h"
#include "meta/epoch/recovery_heartbeat.h"
#include "meta/records/retention.h"
#include "meta/recovery/adoption.h"
#include "meta/recovery/recovery.h"
#include "meta/server/epoch_services.h"
#include "meta/server/request_guard.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Every writer process of a save connects to every metadata node.
constexpr size_t kMaxConnectionCount = 524288;

constexpr Duration kEpochRetryDelay = 200ms;
constexpr Duration kCatalogSilenceTimeout = 3s;
constexpr Duration kOptionalStepTimeout = 2s;

Result<wire::EmptyT> ToReply(const Status& status) {
  return status.transform([] { return wire::EmptyT{}; });
}

template <typename Reply>
Result<Reply> ToReply(Result<Reply> reply) {
  return reply;
}

Task<Status> RefreshDatasets(DatasetCache& cache) {
  co_return DiscardValue(co_await cache.ReadAllStates());
}

// Returns whether the reply says what is newest, or what exists. A change needs no lease, because
// it is acknowledged only after a read of the pin session table.
bool NeedsLease(Method method, const auto& /*request*/) { return method == kListDatasets.GetId(); }

// The counters alone are lower bounds, which only make a later change conditional.
bool NeedsLease(Method method, const wire::DatasetRequestT& request) {
  return method == kListVersions.GetId() &&
         (!request.omits_versions || request.lists_open_drafts || !request.draft.empty());
}

bool NeedsLease(Method /*method*/, const wire::PinGroupT& open) {
  return open.version == kLatestVersion && open.named_pin.empty();
}

// The reply has the manifest of the base version.
bool NeedsLease(Method /*method*/, const wire::DraftRequestT& request) {
  return request.base_version == kLatestVersion || !request.base_draft.empty();
}

// Only a process pin cannot be the work of another cluster.
bool NeedsLease(Method method, const wire::PinQueryT& query) {
  return method == kListPins.GetId() && !ParseProcessPinName(query.name);
}

// These look up a dataset, version, draft or named pin, which a cluster that has taken over may
// have created.
constexpr std::array kLookupMethods = {
    kOpenVersion.GetId(), kListVersions.GetId(), kCreateNamedPin.GetId(), kReleaseNamedPin.GetId(),
    kBeginDraft.GetId(),  kAbortDraft.GetId(),   kDeleteVersion.GetId(),  kSetRetention.GetId()};

Task<Status> RequireLeaseIfNotFound(SourceLease& lease, Method method, Status outcome) {
  if (GetErrorCode(outcome) != ErrorCode::kNotFound ||
      !std::ranges::contains(kLookupMethods, method))
    co_return {};
  co_return co_await lease.Require();
}

template <typename Reply>
Task<Result<Reply>> WaitForSourceOutage(ServiceContext& context) {
  // A request that is only slow sends no probes.
  co_await context.runtime.clock().Sleep(context.config.source.retry_timeout);
  co_return std::unexpected(co_await context.source_probe.WaitForOutage());
}

// In a large cluster, the caller of a bounded method waits while this node answers, and a source
// directory has no timeout of its own. Heartbeats and polls keep their callers' timeouts.
template <typename Request, typename Reply>
Task<Result<Reply>> CancelOnSourceOutage(EpochServices& services,
                                         ControlMethod<Request, Reply> method,
                                         Task<Result<Reply>> call) {
  if (services.membership.heartbeat_interval() <= kHeartbeatInterval ||
      method.duration != CallDuration::kBounded || method.GetId() == kHeartbeat.GetId() ||
      method.GetId() == kPollSnapshotJob.GetId()) {
    return call;
  }
  return WhenAny(std::move(call), WaitForSourceOutage<Reply>(services.context));
}

}  // namespace

Task<Result<std::unique_ptr<MetaService>>> MetaService::Start(Runtime& runtime, MetaConfig config,
                                                              MetaDependencies dependencies) {
  auto service = std::make_unique<MetaService>(runtime, std::move(config), std::move(dependencies));
  co_return service->OpenAndListen().transform([&] { return std::move(service); });
}

MetaService::MetaService(Runtime& runtime, MetaConfig config, MetaDependencies dependencies)
    : runtime_(runtime),
      config_(std::move(config)),
      catalog_(std::move(dependencies.catalog)),
      source_(std::move(dependencies.source)),
      boot_clock_(std::move(dependencies.boot_clock)),
      server_(runtime,
              {.max_connection_count = kMaxConnectionCount, .on_refusal = LogRoleRefusal}) {}

MetaService::~MetaService() = default;

Status MetaService::OpenAndListen() {
  const Result<Security> security = LoadSecurity(config_.security);
  if (!security) return std::unexpected(security.error());
  security_ = *security;
  auto catalog = catalog_ ? std::move(catalog_) : OpenEtcdCatalog(runtime_, config_.etcd);
  if (!catalog) return std::unexpected(catalog.error());
  catalog_ = std::move(*catalog);
  auto source = source_ ? std::move(source_) : OpenSourceStore(runtime_, config_.source, *security);
  if (!source) return std::unexpected(source.error());
  source_ = std::move(*source);

  RegisterMethods();
  const Result<Address> address = server_.Listen(config_.listen, {.security = *security});
  if (!address) return std::unexpected(address.error());
  address_ = *address;
  tasks_.Spawn(FollowEpochs());
  return StartMonitoring(runtime_, tasks_,
                         {.listen = config_.metrics_listen,
                          .security = *security,
                          .write_metrics = std::bind_front(&MetaService::WriteMetrics, this),
                          .check_readiness = std::bind_front(&MetaService::CheckReadiness, this)});
}

template <typename Request, typename Reply, typename Handler>
void MetaService::RegisterClusterMethod(ControlMethod<Request, Reply> method, Handler handler) {
  RegisterControlMethod(
      server_, method, std::move(handler), [this](const Message& request) -> Task<Status> {
        co_return services_ ? CheckRequestCluster(request, services_->context.epoch().cluster_id)
                            : Status();
      });
}

template <typename Request, typename Reply, typename Component, typename Function>
void MetaService::RegisterEpochMethod(ControlMethod<Request, Reply> method, Component component,
                                      Function function, Durability durability) {
  const auto invoke_once = [=](EpochServices& services, Request request, const PeerIdentity& peer) {
    auto& target = std::invoke(component, services);
    if constexpr (std::is_invocable_v<Function, decltype(target), Request>) {
      return std::invoke(function, target, std::move(request));
    } else {
      return std::invoke(function, target, std::move(request), peer);
    }
  };
  const auto invoke = [=](EpochServices& services, Request request,
                          const PeerIdentity& peer) -> Task<Result<Reply>> {
    if (durability == Durability::kCatalog)
      co_return ToReply(co_await invoke_once(services, std::move(request), peer));
    while (true) {
      const Generation generation = services.context.catalog.latest_generation();
      Result<Reply> reply = ToReply(co_await invoke_once(services, request, peer));
      if (services.context.catalog.latest_generation() == generation ||
          (!reply && reply.error().IsRetryable()))
        co_return reply;
    }
  };
  RegisterClusterMethod(
      method,
      [this, method, invoke](Request request, const PeerIdentity& peer) -> Task<Result<Reply>> {
        request_count_.Add();
        Result<Reply> reply;
        if (const std::shared_ptr<EpochServices> services = services_) {
          RequestGuard guard(config_.grants, method, request, peer);
          Status allowed = co_await guard.Authorize(services->context.datasets);
          if (allowed && NeedsLease(method.GetId(), request))
            allowed = co_await services->context.lease.Require();
          if (allowed) {
            reply = co_await CancelOnSourceOutage(*services, method,
                                                  invoke(*services, std::move(request), peer));
            allowed = co_await RequireLeaseIfNotFound(services->context.lease, method.GetId(),
                                                      DiscardValue(reply));
          }
          if (!allowed) reply = std::unexpected(allowed.error());
          guard.Finish(reply);
        } else {
          reply = MakeStartupError();
        }
        if (!reply && reply.error().IsRetryable()) failure_count_.Add();
        co_return reply;
      });
}

void MetaService::RegisterMethods() {
  using Services = EpochServices;
  RegisterControlPing(server_, [this] {
    return services_ ? services_->membership.heartbeat_interval() : kHeartbeatInterval;
  });
  RegisterControlMethod(server_, kConfirmCluster,
                        [this](wire::ClusterIdentityT request, const PeerIdentity&) {
                          return IdentifyCluster(std::move(request));
                        });
  client_activity_.RegisterMethods(server_);
  stalls_.RegisterMethods(server_);
  RegisterClusterMethod(
      kGetMembers,
      [this](wire::MemberRequestT request, const PeerIdentity&) -> Task<Result<Buffer>> {
        if (!services_) co_return MakeStartupError();
        co_return CheckMemberReplySize(services_->membership.GetSerializedUpdate(request),
                                       request.is_compact);
      });
  RegisterClusterMethod(
      kProbeSource, [this](wire::EmptyT, const PeerIdentity&) -> Task<Result<wire::EmptyT>> {
        const std::shared_ptr<EpochServices> services = services_;
        if (!services) co_return MakeStartupError();
        co_return ToReply(co_await services->context.source_probe.ProbeEndpoints());
      });
  RegisterEpochMethod(kHeartbeat, std::identity(), &Services::HandleHeartbeat);
  RegisterEpochMethod(kDescribeCluster, std::identity(), &Services::DescribeCluster);
  RegisterEpochMethod(kOpenVersion, &Services::process_pins, &ProcessPinService::OpenVersion);
  RegisterEpochMethod(kReleaseProcessPins, &Services::process_pins,
                      &ProcessPinService::ReleasePins);
  RegisterEpochMethod(kCheckPin, &Services::process_pins, &ProcessPinService::CheckPin);
  RegisterEpochMethod(kSynchronizePins, &Services::host_pins, &HostPinService::SynchronizePins);
  RegisterEpochMethod(kEndSession, &Services::deactivator, &SessionDeactivator::EndSession);
  RegisterEpochMethod(kPrepareHostRelease, &Services::host_pins,
                      &HostPinService::PrepareHostRelease);
  RegisterEpochMethod(kReleaseHost, &Services::host_pins, &HostPinService::ReleaseHost);
  RegisterEpochMethod(kCreateNamedPin, &Services::named_pins, &NamedPinService::CreatePin,
                      Durability::kSource);
  RegisterEpochMethod(kReleaseNamedPin, &Services::named_pins, &NamedPinService::ReleasePin,
                      Durability::kSource);
  RegisterEpochMethod(kListPins, &Services::named_pins, &NamedPinService::ListPins,
                      Durability::kSource);
  RegisterEpochMethod(kBeginDraft, &Services::drafts, &DraftService::BeginDraft,
                      Durability::kSource);
  RegisterEpochMethod(kJoinDraft, &Services::drafts, &DraftService::JoinDraft);
  RegisterEpochMethod(kExchangeDraftProgress, &Services::drafts, &DraftService::ExchangeProgress);
  RegisterEpochMethod(kFinishWriter, &Services::drafts, &DraftService::FinishWriter);
  RegisterEpochMethod(kCommitDraft, &Services::drafts, &DraftService::CommitDraft,
                      Durability::kSource);
  RegisterEpochMethod(
      kCommitDraftWithOptions, &Services::drafts,
      [](DraftService& drafts, wire::CommitRequestT request, const PeerIdentity& peer) {
        request.is_partial = request.is_partial.value_or(false);
        return drafts.CommitDraft(std::move(request), peer);
      },
      Durability::kSource);
  RegisterEpochMethod(kAbortDraft, &Services::drafts, &DraftService::AbortDraft,
                      Durability::kSource);
  RegisterEpochMethod(
      kListDatasets, &Services::versions,
      [](VersionService& versions, const wire::EmptyT&) { return versions.ListDatasets(); });
  RegisterEpochMethod(kListVersions, &Services::versions, &VersionService::ListVersions);
  RegisterEpochMethod(kDeleteVersion, &Services::versions, &VersionService::DeleteVersion,
                      Durability::kSource);
  RegisterEpochMethod(kSetRetention, &Services::versions, &VersionService::SetRetention,
                      Durability::kSource);
  RegisterEpochMethod(kJoinSnapshotJob, &Services::snapshots, &SnapshotService::JoinJob);
  RegisterEpochMethod(kLocateParts, &Services::snapshots, &SnapshotService::LocateParts);
  RegisterEpochMethod(kPollSnapshotJob, &Services::snapshots, &SnapshotService::PollJob);
  RegisterEpochMethod(
      kListSnapshots, &Services::snapshots,
      [](SnapshotService& snapshots, const wire::EmptyT&) { return snapshots.ListSnapshots(); });
  RegisterEpochMethod(kCollectGarbage, std::identity(), &Services::CollectGarbage);
  RegisterEpochMethod(kAdoptInheritedData, &Services::context, AdoptInheritedData);
  RegisterClusterMethod(
      kGetClusterStatus,
      [this](wire::StatusRequestT request, const PeerIdentity&) -> Task<Result<Buffer>> {
        co_return (co_await GetClusterStatus(request.is_compact)).and_then([&](const auto& status) {
          return CheckMemberReplySize(Serialize(status), request.is_compact);
        });
      });
  RegisterClusterMethod(kRecoverCatalog, std::bind_front(&MetaService::HandleRecover, this));
}

Task<Result<wire::RecoverReplyT>> MetaService::HandleRecover(wire::RecoverRequestT request,
                                                             const PeerIdentity& peer) {
  // A call's first request only asks for the epoch.
  if (request.epoch_number == 0) {
    // Otherwise it would abort the running recovery, and restart its wait.
    co_await WaitForRecoveryInProgress(runtime_.clock(), *catalog_);
    const auto epoch = (co_await ReadCurrentEpoch(*source_)).value_or(std::nullopt);
    if (epoch) {
      PinSessionTableStore session_table(*source_);
      std::ignore = co_await session_table.Refresh();
      const Duration wait =
          co_await ComputeLeaseWait(config_, *catalog_, session_table.current().header);
      co_return wire::RecoverReplyT{.epoch_number = epoch->number,
                                    .lease_wait_ms = static_cast<uint64_t>(wait / 1ms)};
    }
  }
  const AuditEvent event = MakeAuditEvent(kRecoverCatalog.GetId(), peer);
  LogAuditStart(event);
  const Result<wire::RecoverReplyT> report = co_await Recover(request);
  Status outcome = DiscardValue(report);
  if (report && report->epoch_number)
    outcome = MakeError(ErrorCode::kConflict, "the epoch has changed");
  LogAuditOutcome(event, outcome);
  co_return report;
}

Task<Result<wire::ClusterIdentityT>> MetaService::IdentifyCluster(wire::ClusterIdentityT request) {
  const std::shared_ptr<EpochServices> services = services_;
  if (!services) co_return wire::ClusterIdentityT{.needs_recovery = needs_recovery_};
  const EpochRecord& epoch = services->context.epoch();
  if (request.epoch_id == epoch.id) {
    EpochCatalog& catalog = services->context.catalog;
    Task<Status> step = request.metadata.empty()
                            ? catalog.ExcludeStaleReads()
                            : known_addresses_.AddAddresses(catalog, std::move(request.metadata));
    const Status status =
        co_await WithTimeout(runtime_.clock(), kCatalogSilenceTimeout, std::move(step));
    if (!status) co_return std::unexpected(status.error());
  }
  co_return wire::ClusterIdentityT{
      .cluster_id = epoch.cluster_id, .metadata = known_addresses_.list(), .epoch_id = epoch.id};
}

Task<Result<wire::ClusterStatusT>> MetaService::GetClusterStatus(bool is_compact) {
  wire::ClusterStatusT status{.source = DescribeSource(config_.source)};
  const std::shared_ptr<EpochServices> services = services_;
  const Result<CatalogReply> probe =
      co_await (services ? services->context.catalog.Execute({}) : catalog_->Execute({}));
  if (!probe && probe.error().code != ErrorCode::kStorageFull)
    co_return std::unexpected(probe.error());
  if (!probe) {
    status.problems.push_back(probe.error().message);
    co_return status;
  }
  if (!services) {
    const Result<EpochRecord> epoch = co_await MigrateAndEstablishEpoch();
    if (epoch) co_return MakeStartupError();
    if (epoch.error().code != ErrorCode::kConflict) co_return std::unexpected(epoch.error());
    status.needs_recovery = GetEpochRemedy(epoch.error()) == EpochRemedy::kRecoverCatalog;
    if (!status.needs_recovery) status.problems.push_back(epoch.error().message);
    if (co_await IsRecoveryInProgress(runtime_.clock(), *catalog_))
      status.problems.emplace_back(kRecoveryInProgressMessage);
    co_return status;
  }
  // The status is needed most while etcd members or the source are down, which fails these steps.
  std::vector<Task<Status>> steps;
  steps.push_back(services->context.verifier.VerifyAll());
  steps.push_back(services->rounds.CheckNewGeneration());
  steps.push_back(services->context.session_table.Refresh());
  steps.push_back(services->context.space.MeasureUsage());
  steps.push_back(services->context.watermarks.CheckSource());
  steps.push_back(RefreshDatasets(services->context.cache));
  std::vector<std::string> handshake_problems;
  if (security_.tls)
    steps.push_back(
        FindHandshakeProblems(runtime_.network(), config_.source, security_, handshake_problems));
  for (Task<Status>& step : steps)
    step = WithTimeout(runtime_.clock(), kOptionalStepTimeout, std::move(step));
  std::ignore = co_await WhenAll(std::move(steps));
  // Another metadata node may have listed a node, which then reports that it is ready.
  if (Status refreshed = co_await services->membership.Refresh(); !refreshed)
    co_return std::unexpected(refreshed.error());
  const Result<Ownership> ownership =
      co_await ReadOwnership(services->context.catalog, services->context.epoch());
  if (!ownership) co_return std::unexpected(ownership.error());
  status.needs_adoption = ownership->NeedsAdoption();
  status.epoch_id = services->context.epoch().id;
  status.cluster_id = services->context.epoch().cluster_id;
  status.awaited_hosts = services->context.session_table.current().ListAwaitedHosts();
  if (const Status space = services->context.space.CheckSpaceForDraft(); !space)
    status.problems.push_back(space.error().message);
  if (const Status& source = services->context.watermarks.last_check(); !source) {
    status.problems.push_back(source.error().message +
                              ". Publishes are refused until that is corrected");
  }
  if (const Status& source = services->context.watermarks.availability(); !source)
    status.problems.push_back("the source is unavailable: " + source.error().message);
  status.problems.insert(status.problems.end(), handshake_problems.begin(),
                         handshake_problems.end());
  status.nodes = services->membership.GetNodeStatuses(is_compact);
  status.unsupported_etcd_version = services->context.space.usage().unsupported_version;
  status.clients = client_activity_.GetReports();
  const RetentionBacklog backlog = FindRetentionBacklog(services->context.cache.states());
  status.waiting_dataset_count = backlog.dataset_count;
  for (const auto& [name, retain_count, held_version_count] : backlog.datasets) {
    status.waiting_datasets.push_back(
        {.name = name, .retain_count = retain_count, .held_version_count = held_version_count});
  }
  co_return status;
}

Task<Result<wire::RecoverReplyT>> MetaService::Recover(wire::RecoverRequestT request) {
  Clock& clock = runtime_.clock();
  if (const Status status = co_await CheckSourceIsComplete(*source_, config_.source); !status)
    co_return std::unexpected(status.error());
  if (const Status status = co_await MakeMigration().RunForRecovery(); !status)
    co_return std::unexpected(status.error());
  if (request.accepts_loss) {
    if (const Status status = co_await RestoreLatestEpochRecord(*catalog_, *source_); !status)
      co_return std::unexpected(status.error());
  }
  const Result<std::optional<EpochRecord>> previous = co_await ReadCurrentEpoch(*source_);
  if (!previous) co_return std::unexpected(previous.error());
  const uint64_t old_epoch_number =
      request.epoch_number.value_or(previous->value_or(EpochRecord{}).number);
  const Result<wire::RecoverReplyT> report =
      co_await RecoverCatalog(runtime_, config_, *catalog_, *source_, request);
  if (!report || report->epoch_number) co_return report;
  const TimePoint deadline = clock.Now() + config_.source.retry_timeout;
  while (!services_ || services_->context.epoch().number <= old_epoch_number) {
    if (clock.Now() >= deadline) co_return report;
    co_await clock.Sleep(kEpochRetryDelay / 4);
  }
  const std::shared_ptr<EpochServices> services = services_;
  if (co_await services->rounds.CheckNewGeneration())
    std::ignore = co_await services->rounds.WaitForReports();
  std::ignore =
      co_await services->deactivator.SaveAwaitedSessions();  // It is repeated periodically.
  co_return report;
}

Task<> MetaService::PrepareToStop() {
  const std::shared_ptr<EpochServices> services = services_;
  if (!services) co_return;
  std::ignore =
      co_await WithTimeout(runtime_.clock(), kOptionalStepTimeout,
                           services->deactivator.DeactivateIdleSessions(/*is_stopping=*/true));
}

std::unexpected<Error> MetaService::MakeStartupError() const {
  return MakeError(ErrorCode::kUnavailable, "{}", startup_error_.message);
}

RecordMigration MetaService::MakeMigration() const {
  return {runtime_, config_.source, security_, *catalog_, *source_};
}

Task<Result<EpochRecord>> MetaService::MigrateAndEstablishEpoch() {
  if (const Status status = co_await MakeMigration().Run(); !status)
    co_return std::unexpected(status.error());
  co_return co_await EstablishEpoch(*catalog_, *source_, runtime_.random());
}

Task<> MetaService::FollowEpochs() {
  CatalogSpace space(runtime_.clock(), *catalog_);
  while (true) {
    Error error = (co_await RunEpoch()).error();
    if (error.code == ErrorCode::kStorageFull) {
      const Status measured = co_await space.MeasureUsage();
      if (measured && space.usage().has_alarm) std::ignore = co_await space.MaintainSpace();
    }
    bool needs_recovery = GetEpochRemedy(error) == EpochRemedy::kRecoverCatalog;
    if (needs_recovery) {
      needs_recovery = !co_await IsRecoveryInProgress(runtime_.clock(), *catalog_);
      // A client of 1f1213b ends its retries at this suffix.
      error.message += "; run `tidepool recover`";
      if (!needs_recovery) error.message = kRecoveryInProgressMessage;
    }
    needs_recovery_ = needs_recovery;
    if (error.message != startup_error_.message)
      LogWarning("not serving", {{"reason", error.message}});
    startup_error_ = std::move(error);
    co_await runtime_.clock().Sleep(kEpochRetryDelay);
  }
}

Task<std::unexpected<Error>> MetaService::RunEpoch() {
  const Result<EpochRecord> epoch = co_await MigrateAndEstablishEpoch();
  if (!epoch) co_return std::unexpected(epoch.error());
  const auto services =
      std::make_shared<EpochServices>(runtime_, config_, *catalog_, *source_, *epoch, boot_clock_);
  if (const Status status = co_await services->Start(); !status)
    co_return std::unexpected(status.error());
  if (const Status status = co_await known_addresses_.LoadAddresses(services->context.catalog);
      !status)
    co_return std::unexpected(status.error());
  // The catalog has a watermark now, so this completes the migration. The next start repeats a
  // failure.
  std::ignore = co_await MakeMigration().Run();
  LogInfo("serving",
          {{"address", address_}, {"cluster", epoch->cluster_id}, {"epoch", epoch->number}});
  services_ = services;
  TaskGroup address_task;
  address_task.Spawn(known_addresses_.RetrySaves(runtime_.clock(), services->context.catalog));
  co_await services->context.catalog.ended().Wait();
  services_.reset();
  co_return MakeError(ErrorCode::kUnavailable, "the catalog was emptied, restored or recovered");
}

Status MetaService::CheckReadiness() const {
  // A node that waits for `tidepool recover` must be reachable.
  if (!services_ && startup_error_.code != ErrorCode::kConflict) return MakeStartupError();
  if (services_ && services_->context.space.usage().has_alarm)
    return services_->context.space.CheckAlarm();
  if (services_ &&
      runtime_.clock().Now() - services_->membership.last_refresh_time() > kCatalogSilenceTimeout) {
    return MakeError(ErrorCode::kUnavailable, "the catalog in etcd does not answer");
  }
  return {};
}

void MetaService::WriteMetrics(MetricsWriter& writer) const {
  writer.AddGauge("tidepool_meta_catalog_available", "1 if the catalog answers this node.",
                  CheckReadiness().has_value());
  writer.AddCounter("tidepool_meta_requests_total", "Requests received.", request_count_.value());
  writer.AddCounter("tidepool_meta_failures_total", "Requests that failed with a retryable error.",
                    failure_count_.value());
  writer.AddGauge("tidepool_meta_connections", "Open client connections.",
                  server_.connection_count());
  writer.AddGauge("tidepool_meta_needs_recovery", "1 if the catalog needs 'tidepool recover'.",
                  !services_ && needs_recovery_);
  writer.AddGauge("tidepool_meta_source_mismatch", "1 if a source disk is empty, old or foreign.",
                  services_ ? !services_->context.watermarks.last_check()
                            : GetEpochRemedy(startup_error_) == EpochRemedy::kCorrectSource);
  stalls_.WriteMetrics(writer);
  if (!services_) return;
  for (const bool is_available : {true, false}) {
    writer.AddGauge("tidepool_meta_members", "Nodes in the member list.",
                    services_->membership.CountMembers(is_available),
                    {{"state", is_available ? "available" : "unavailable"}});
  }
  writer.AddGauge("tidepool_meta_awaited_hosts", "Hosts whose pins collection waits for.",
                  services_->context.session_table.current().ListAwaitedHosts().size());
  writer.AddGauge("tidepool_meta_catalog_revision", "Increases with each write to the catalog.",
                  services_->context.catalog.latest_revision());
  const CatalogUsage& usage = services_->context.space.usage();
  writer.AddGauge("tidepool_meta_catalog_used_bytes", "Bytes in use in etcd's database.",
                  usage.used_bytes);
  writer.AddGauge("tidepool_meta_catalog_quota_bytes", "etcd's quota, or 0.", usage.quota_bytes);
  const RetentionBacklog backlog = FindRetentionBacklog(services_->context.cache.states());
  writer.AddGauge("tidepool_meta_retention_waiting_datasets",
                  "Datasets whose retention waits for 'tidepool mark-complete' or a checkpoint.",
                  backlog.dataset_count);
  for (const WaitingDataset& dataset : backlog.datasets) {
    writer.AddGauge("tidepool_meta_retention_held_versions",
                    "Versions that wait for a complete one, in the datasets that have the most.",
                    dataset.held_version_count, {{"dataset", dataset.name}});
  }
  services_->snapshots.WriteMetrics(writer);
  writer.AddCounter("tidepool_meta_collected_bytes_total", "Bytes freed by garbage collection.",
                    services_->collector.freed_bytes());
}

Status RunMeta(const MetaConfig& config) {
  const std::unique_ptr<EventLoop> loop =
      EventLoop::Create({.prioritizes_outgoing_connections = true});
  Task<> shutdown = loop->WaitForShutdownSignal();
  const Result<std::unique_ptr<MetaService>> service =
      loop->Run(MetaService::Start(*loop, config, {.boot_clock = ReadSystemBootClock}));
  if (!service) return std::unexpected(service.error());
  loop->Run(std::move(shutdown));
  loop->Run((*service)->PrepareToStop());
  return {};
}

}  // namespace tidepool
