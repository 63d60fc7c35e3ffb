#include "client/api/client_core.h"

#include <boost/scope/defer.hpp>
#include <utility>

#include "base/log.h"
#include "control/meta_channel.h"
#include "rpc/server_roles.h"

namespace tidepool {
namespace {

// The host's node routes most reads, so the client's own member list may lag.
constexpr Duration kMemberRefreshInterval = 5s;
constexpr Duration kLocationRefreshInterval = 10s;
constexpr Duration kConnectRetryInterval = 100ms;
// Longer than a failover between metadata nodes.
constexpr Duration kOpenWarningDelay = 5s;

// A node's name defaults to that of its host.
const std::string& GetHostName(const ClientConfig& config, const ClientEnvironment& environment) {
  return config.node_name.empty() ? environment.host : config.node_name;
}

Status CheckOpenedVersion(const OpenRequest& request, const VersionInfo& version) {
  if (!request.draft.empty() && request.draft != version.draft) {
    return MakeError(ErrorCode::kConflict,
                     "{}@{} has the draft name {:?}, expected {:?}: upgrade the metadata nodes and "
                     "the host's node before this client",
                     version.dataset, version.number, version.draft, request.draft);
  }
  if (request.content_id.empty() || request.content_id == version.content_id) return {};
  return MakeError(ErrorCode::kConflict,
                   "{}@{} has content_id {}, expected {:?}: it is another version, possibly of "
                   "another cluster or of a restored source tier",
                   version.dataset, version.number, version.content_id, request.content_id);
}

}  // namespace

ClientCore::ClientCore(Runtime& runtime, ClientConfig config, ClientEnvironment environment)
    : runtime_(runtime),
      config_(std::move(config)),
      environment_(std::move(environment)),
      manifest_cache_(config_.manifest_cache),
      connections_(runtime.clock(), environment_.host, /*thread_count=*/1,
                   config_.read.max_connections),
      rpc_(runtime, environment_.security,
           {.max_connection_count = config_.read.max_connections,
            .is_optional =
                [this](const Address& address) {
                  return !address.starts_with(kUnixAddressPrefix) &&
                         !std::ranges::contains(config_.metadata, address);
                },
            .check_server = MakeMetadataServerCheck(config_.metadata),
            .pool = &connections_}),
      meta_(runtime, rpc_,
            {.metadata = config_.metadata,
             .node = config_.GetNodeAddress(),
             .host = environment_.host,
             .process = environment_.process,
             .processes = environment_.processes,
             .retry_timeout = config_.metadata_timeout}),
      activity_(runtime, rpc_, config_, GetHostName(config_, environment_),
                stats_.source_received_bytes),
      host_cache_(runtime, rpc_, stats_, config_, environment_.post) {
  tasks_.Spawn(connections_.RunCleanup(runtime.clock()));
}

Task<Status> ClientCore::WaitUntilReachable(Duration timeout) {
  Result<PeerIdentity> server = MakeError(ErrorCode::kUnavailable, "no reply");
  std::vector<Error> refusals;
  Event answered;
  TaskGroup attempts;
  for (const Address& address : config_.metadata) {
    attempts.Spawn([&]() -> Task<> {
      while (!(server = co_await rpc_.Connect(address)) && server.error().IsRetryable()) {
        co_await runtime_.clock().Sleep(kConnectRetryInterval);
      }
      if (!server) refusals.push_back(server.error());
      if (!server && refusals.size() < config_.metadata.size()) co_return;
      answered.Set();
      attempts.CancelAll();
    });
  }
  co_await WaitUntil(runtime_.clock(), runtime_.clock().Now() + timeout, answered);
  if (server) co_return {};
  co_return AddContext(refusals.empty() ? server.error() : refusals.front(),
                       std::format("cannot reach the metadata service at {:n:}", config_.metadata));
}

Task<Result<std::shared_ptr<VersionReader>>> ClientCore::Open(OpenRequest request,
                                                              std::string job) {
  if (const Status status = ValidateDatasetName(request.dataset); !status) {
    co_return std::unexpected(status.error());
  }
  const Result<ReadPlan> plan = co_await PinVersion(request);
  if (!plan) co_return std::unexpected(plan.error());
  const Result<ClientContext> context = GetContext(plan->source);
  const Result<ManifestPagePtr> root = CheckOpenedVersion(request, plan->version).and_then([&] {
    return ManifestPage::ParseRoot(plan->manifest_root);
  });
  if (!context || !root) {
    std::ignore = co_await meta_.Close(request.dataset, plan->pin);
    co_return std::unexpected(context ? root.error() : context.error());
  }
  SetMembers(plan->members);
  // In a container, the host name is not that of the node.
  if (!plan->node_name.empty()) {
    host_cache_.SetNodeName(plan->node_name);
    activity_.set_host(plan->node_name);
  }
  if (job.empty()) job = request.named_pin;
  if (job.empty()) job = std::format("{}@{}", request.dataset, plan->version.number);
  co_return std::make_shared<VersionReader>(*context, *plan, *root, ComputeHash64(AsBytes(job)));
}

// The request outlives a cancelled caller, because only its reply names the pin to release.
Task<Result<ReadPlan>> ClientCore::PinVersion(OpenRequest request) {
  struct PendingOpen {
    Result<ReadPlan> plan;
    bool is_delivered = false;
    Event replied;
    Event caller_ended;
  };
  const DelayReporter::Wait wait(activity_.delays(), wire::DelayKind::Open, request.dataset);
  const auto open = std::make_shared<PendingOpen>();
  tasks_.Spawn([this, open, request]() -> Task<> {
    open->plan = co_await meta_.Open(request);
    open->replied.Set();
    co_await open->caller_ended.Wait();
    if (!open->is_delivered && open->plan) {
      std::ignore = co_await meta_.Close(request.dataset, open->plan->pin);
    }
  });
  const boost::scope::defer_guard on_exit([&] { open->caller_ended.Set(); });
  if (!co_await WaitUntil(clock(), clock().Now() + kOpenWarningDelay, open->replied)) {
    LogWarning(
        "waiting for the metadata service to pin a version",
        {{"dataset", request.dataset}, {"metadata", std::format("{:n:}", config_.metadata)}});
    co_await open->replied.Wait();
  }
  open->is_delivered = true;
  co_return std::move(open->plan);
}

Task<Result<std::shared_ptr<DraftWriter>>> ClientCore::Publish(std::string dataset,
                                                               PublishOptions options) {
  if (const Status status = ValidateDatasetName(dataset); !status) {
    co_return std::unexpected(status.error());
  }
  DraftRequest request;
  request.dataset = std::move(dataset);
  request.name = options.draft;
  request.token = options.attempt_token;
  if (options.base_draft.empty()) request.base_version = options.base_version;
  request.base_draft = options.base_draft;
  request.is_checkpoint = options.is_checkpoint;
  request.allows_collected_base = true;
  auto writer = co_await StartWriter(meta_.BeginDraft(request), options.writer);
  if (writer && !options.attempt_token.empty()) (*writer)->MarkShared();
  co_return writer;
}

Task<Result<std::shared_ptr<DraftWriter>>> ClientCore::JoinDraft(std::string dataset,
                                                                 std::string attempt,
                                                                 std::string writer) {
  auto joined = co_await StartWriter(meta_.JoinDraft(std::move(dataset), std::move(attempt)),
                                     std::move(writer));
  if (joined) (*joined)->MarkShared();
  co_return joined;
}

ReadCounters ClientCore::GetReadCounters() const {
  return {.memory_bytes = stats_.delivered_bytes(Tier::kMemory).value(),
          .flash_bytes = stats_.delivered_bytes(Tier::kFlash).value(),
          .peer_bytes = stats_.delivered_bytes(Tier::kPeer).value(),
          .regional_bytes = stats_.delivered_bytes(Tier::kRegional).value(),
          .source_bytes = stats_.delivered_bytes(Tier::kSource).value(),
          .hedged_bytes = stats_.hedged_bytes.value()};
}

Result<ClientContext> ClientCore::GetContext(const std::string& source_location) {
  const Result<SourceConfig> source_config = ApplySourceLocation(config_.source, source_location);
  if (!source_config) return std::unexpected(source_config.error());
  if (!engine_) {
    if (environment_.loop != nullptr) {
      transfer_threads_ =
          std::make_unique<TransferThreads>(*environment_.loop, config_.upload_threads);
    }
    auto source =
        OpenSourceStore(runtime_, *source_config, environment_.security, transfer_threads_.get());
    if (!source) return std::unexpected(source.error());
    source_ = *std::move(source);
    source_->SetUploadProgressFinder(
        std::bind_front(&MetaClient::FindDraftProgressAfter, &meta_, std::string(kAnyAttempt)));
    engine_ = std::make_unique<ReadEngine>(
        runtime_, config_.read,
        ReadEngineDependencies{.rpc = rpc_,
                               .source = *source_,
                               .stats = stats_,
                               .node_name = config_.node_socket.empty()
                                                ? config_.node_name
                                                : GetHostName(config_, environment_),
                               .activity = &activity_.recorder()});
    host_cache_.SetEngine(*engine_);
    if (!config_.source.has_location() && !source_config->endpoints.empty())
      tasks_.Spawn(FollowSourceMoves(source_config->identity.cluster_id));
    tasks_.Spawn([this]() -> Task<> {
      while (true) {
        co_await runtime_.clock().Sleep(kMemberRefreshInterval);
        std::ignore = co_await RefreshMembers();
      }
    });
  }
  source_->SetIdentity(source_config->identity);
  source_->MoveEndpoints(source_config->endpoints);
  return ClientContext{.runtime = runtime_,
                       .config = config_,
                       .post = environment_.post,
                       .meta = meta_,
                       .activity = activity_,
                       .source = *source_,
                       .engine = *engine_,
                       .host_cache = host_cache_,
                       .manifest_cache = manifest_cache_};
}

Task<Result<ClientContext>> ClientCore::OpenContext(std::string source_location) {
  const Result<ClientContext> context = GetContext(source_location);
  if (context && !members_ && !config_.bypasses_caches) std::ignore = co_await RefreshMembers();
  co_return context;
}

Task<Result<std::shared_ptr<DraftWriter>>> ClientCore::StartWriter(
    Task<Result<DraftInfo>> open_draft, std::string writer) {
  Result<DraftInfo> draft = co_await open_draft;
  if (!draft) co_return std::unexpected(draft.error());
  const Result<ClientContext> context = co_await OpenContext(draft->source);
  if (!context) co_return std::unexpected(context.error());
  Result<ManifestPagePtr> base_root;
  const bool is_base_collected = draft->committed_version != 0 && draft->base_manifest_root.empty();
  if (draft->base_version != 0 && !is_base_collected)
    base_root = ManifestPage::ParseRoot(draft->base_manifest_root);
  if (!base_root) co_return std::unexpected(base_root.error());
  if (environment_.loop != nullptr) environment_.loop->RaiseWorkerCount(config_.upload_threads);
  if (!filler_) {
    const RpcClientOptions options{.max_connection_count = config_.read.max_connections,
                                   .is_optional = [](const Address&) { return true; }};
    filler_ = std::make_unique<CacheFiller>(runtime_, *engine_, environment_.security, options,
                                            transfer_threads_.get());
  }
  co_return std::make_shared<DraftWriter>(*context, *filler_, *std::move(draft), std::move(writer),
                                          *std::move(base_root));
}

void ClientCore::SetMembers(MemberListPtr members) {
  if (members == members_ || config_.bypasses_caches) return;
  members_ = std::move(members);
  engine_->SetPlacement(std::make_shared<const Placement>(members_));
}

Task<> ClientCore::FollowSourceMoves(std::string cluster_id) {
  MetaChannel service(runtime_, rpc_, config_.metadata, kLocationRefreshInterval);
  service.set_cluster_id(std::move(cluster_id));
  const SourceStatistics& statistics = source_->statistics();
  // An endpoint that refuses requests has not moved.
  const auto count_failures = [&] {
    return statistics.retry_count.value() - statistics.refusal_retry_count.value();
  };
  while (true) {
    const uint64_t failure_count = count_failures();
    co_await clock().Sleep(kLocationRefreshInterval);
    if (count_failures() == failure_count) continue;
    const Result<SourceConfig> source_config =
        (co_await service.Call(kDescribeCluster, {})).and_then([&](const auto& cluster) {
          return ApplySourceLocation(config_.source, cluster.source);
        });
    if (source_config) source_->MoveEndpoints(source_config->endpoints);
  }
}

Task<Status> ClientCore::RefreshMembers() {
  co_return (co_await meta_.GetMembers()).transform(std::bind_front(&ClientCore::SetMembers, this));
}

}  // namespace tidepool
