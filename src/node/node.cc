#include "node/node.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/log.h"
#include "control/host_agent.h"
#include "http/monitoring.h"
#include "io/certificate_summary.h"
#include "io/local_address.h"
#include "node/node_address.h"
#include "node/shard_runner.h"
#include "node/source_monitor.h"
#include "rpc/server_roles.h"
#include "snapshot/node/snapshot_agent.h"

namespace tidepool {
namespace {

// Calls `function` on all `shards` concurrently, and returns the first error once all have
// finished.
Task<Status> CallShards(std::span<const std::unique_ptr<ShardRunner>> shards,
                        ShardRunner::Function function) {
  std::vector<Task<Status>> calls;
  for (const auto& shard : shards) calls.push_back(shard->Call(function));
  for (const Status& status : co_await WhenAll(std::move(calls))) {
    if (!status) co_return status;
  }
  co_return {};
}

// `list` may lack `member` so far.
TierShare ComputeTierShare(const Member& member, const MemberList& list) {
  uint64_t tier_capacity = member.capacity;
  uint64_t downstream_capacity = 0;
  for (const Member& other : list.members) {
    if (other.name == member.name) continue;
    if (other.role == member.role) {
      tier_capacity += other.capacity;
    } else if (other.role == NodeRole::kHost) {
      downstream_capacity += other.capacity;
    }
  }
  return {
      .owned_fraction = static_cast<double>(member.capacity) / static_cast<double>(tier_capacity),
      .downstream_capacity = downstream_capacity};
}

Task<Status> ServeUntilShutdown(EventLoop& loop, NodeConfig config) {
  Task<> shutdown = loop.WaitForShutdownSignal();
  const auto node = co_await Node::Start(loop, std::move(config), {.event_loop = &loop});
  if (!node) co_return std::unexpected(node.error());
  const Member& member = (*node)->member();
  LogInfo("node started", {{"name", member.name},
                           {"address", member.addresses.front()},
                           {"shard_count", member.addresses.size()}});
  co_await shutdown;
  LogInfo("draining");
  co_await (*node)->Drain();
  co_return {};
}

}  // namespace

Node::Node(Runtime& runtime) : runtime_(runtime), context_(std::make_unique<NodeContext>()) {}

Node::~Node() = default;

Task<Result<std::unique_ptr<Node>>> Node::Start(Runtime& runtime, NodeConfig config,
                                                NodeEnvironment environment) {
  std::unique_ptr<Node> node(new Node(runtime));
  Status status = node->CreateContext(std::move(config), environment.event_loop != nullptr);
  if (status) status = co_await node->StartShards(environment.event_loop);
  if (status) node->StartSnapshotAgent(environment.event_loop);
  if (status) status = co_await node->StartAgent(environment.processes);
  if (status) status = co_await node->ListenLocally();
  if (status) status = node->ServeMetrics();
  co_return status.transform([&] { return std::move(node); });
}

Status Node::CreateContext(NodeConfig config, bool is_threaded) {
  auto security = LoadSecurity(config.security);
  if (!security) return std::unexpected(security.error());
  context_->security = std::move(*security);

  const uint32_t shard_count =
      GetShardCount(config, is_threaded ? ReadResourceLimits() : ResourceLimits());
  const uint64_t capacity = config.cache.memory_size + config.cache.flash_size;
  const uint32_t stripe_size = ComputeStripeSize(capacity / shard_count);
  auto arena = is_threaded
                   ? Arena::CreateShared(config.cache.memory_size, shard_count, stripe_size)
                   : Arena::CreatePrivate(config.cache.memory_size, shard_count, stripe_size);
  if (!arena) return std::unexpected(arena.error());
  context_->arena = std::move(*arena);

  if (config.name.empty()) config.name = GetHostName();
  context_->peer_connections = std::make_unique<RpcConnectionPool>(
      runtime_.clock(), config.name, shard_count, config.read.max_connections);
  tasks_.Spawn(context_->peer_connections->RunCleanup(runtime_.clock()));

  member_ = {.name = config.name, .role = config.role, .rack = config.rack, .capacity = capacity};
  context_->config = std::move(config);
  return {};
}

Task<Status> Node::StartShards(EventLoop* event_loop) {
  for (uint32_t index = 0; index < context_->arena->shard_count(); ++index) {
    shards_.push_back(index == 0 || event_loop == nullptr
                          ? ShardRunner::CreateInline(runtime_, *context_, index)
                          : ShardRunner::CreateThreaded(*event_loop, *context_, index));
  }
  const Status status = co_await CallShards(shards_, &NodeShard::Start);
  for (const auto& runner : shards_) member_.addresses.Append(runner->shard().advertised_address());
  co_return status;
}

// The first shard runs on this thread.
void Node::StartSnapshotAgent(EventLoop* event_loop) {
  const NodeConfig& config = context_->config;
  snapshots_ = std::make_unique<SnapshotAgent>(
      runtime_, SnapshotAgentOptions{.node_name = config.name,
                                     .metadata = config.metadata,
                                     .socket = config.socket,
                                     .socket_mode = config.socket_mode,
                                     .memory_limit = config.snapshot_memory,
                                     .source = config.source,
                                     .security = context_->security,
                                     .loop = event_loop});
  shards_.front()->Post([this](NodeShard& shard) {
    snapshots_->RegisterMethods(shard.peer_server(), shard.local_server());
  });
  for (const auto& runner : shards_) {
    runner->Post([&pieces = snapshots_->pieces()](NodeShard& shard) {
      pieces.RegisterMethods(shard.peer_server());
      pieces.RegisterMethods(shard.local_server());
    });
  }
}

Task<Status> Node::StartAgent(const ProcessTable* processes) {
  const NodeConfig& config = context_->config;
  auto source = OpenSourceStore(runtime_, config.source, context_->security);
  if (!source) co_return std::unexpected(source.error());
  source_monitor_ = std::make_unique<SourceMonitor>(runtime_, config.source, std::move(*source));
  HostAgentOptions options = {
      .metadata = config.metadata,
      .member = member_,
      .metrics_address = GetAdvertisedAddress(config, config.metrics_listen).value_or(""),
      .state_directory = config.state_directory,
      .processes = processes,
      .get_activity = [this] { return context_->activity.Serialize(runtime_.clock().Now()); },
      .get_source_error =
          [this] { return source_monitor_->last_check().error_or(Error()).message; },
      .certificate_expiration_time =
          context_->security.tls ? GetOwnExpirationTime(context_->security) : WallTime::max(),
      .needs_source_identity = [this] { return source_monitor_->needs_identity(); },
      .on_source_identity =
          [this](const std::string& identity) {
            source_monitor_->SetIdentity(ParseSourceIdentity(identity).value_or(SourceIdentity()));
          },
      .on_members_changed = [this](const MemberListPtr& members) { ApplyMembers(members); }};
  control_rpc_ = std::make_unique<RpcClient>(
      runtime_, context_->security,
      RpcClientOptions{.check_server = MakeMetadataServerCheck(context_->config.metadata)});
  auto agent = co_await HostAgent::Start(runtime_, *control_rpc_, std::move(options));
  if (!agent) co_return std::unexpected(agent.error());
  agent_ = std::move(*agent);
  delay_reporter_ = std::make_unique<DelayReporter>(
      runtime_.clock(), *control_rpc_, context_->activity.delays(),
      DelayReporter::Options{.metadata = config.metadata, .host = member_.name});
  ApplyMembers(agent_->GetMembers());
  co_return {};
}

// The first shard listens last, so a client that reaches it finds all the others.
Task<Status> Node::ListenLocally() {
  shards_.front()->Post([this](NodeShard& shard) {
    agent_->RegisterMethods(shard.local_server());
    delay_reporter_->ServeClients(shard.local_server());
  });
  for (const auto& runner : shards_ | std::views::reverse) {
    const Status status = co_await runner->Call(
        [](NodeShard& shard) -> Task<Status> { co_return shard.ListenLocally(); });
    if (!status) co_return AddContext(status.error(), "socket");
  }
  co_return {};
}

Status Node::ServeMetrics() {
  return StartMonitoring(runtime_, tasks_,
                         {.listen = context_->config.metrics_listen,
                          .security = context_->security,
                          .write_metrics = [this](MetricsWriter& writer) { WriteMetrics(writer); },
                          .check_readiness = [this] { return CheckReadiness(); }});
}

Status Node::CheckReadiness() const {
  if (is_draining_) return MakeError(ErrorCode::kUnavailable, "the node is draining");
  // An outage of the source affects every node, and must not take their caches out of service.
  if (const Status& source = source_monitor_->last_check();
      !source && !source.error().IsRetryable()) {
    return AddContext(source.error(), "the node cannot use the source");
  }
  return agent_->CheckJoined();
}

void Node::ApplyMembers(const MemberListPtr& members) {
  snapshots_->SetMembers(members);
  source_monitor_->SetNodeCount(members->members.size());
  placement_ = std::make_shared<const Placement>(members);
  const TierShare share = ComputeTierShare(member_, *members);
  for (const auto& runner : shards_) {
    runner->Post([placement = placement_, share](NodeShard& shard) {
      shard.SetPlacement(placement, share);
    });
  }
}

Task<> Node::WaitUntilJoined() { return agent_->WaitUntilJoined(); }

Task<> Node::Drain() {
  is_draining_ = true;
  snapshots_->DetachRanks();
  co_await agent_->Leave();
  const Status status = co_await CallShards(shards_, &NodeShard::Drain);
  if (!status) LogWarning("cannot save the flash index", {{"error", status.error().message}});
}

const ReadStats& Node::read_stats() const { return context_->read_stats; }

void Node::WriteMetrics(MetricsWriter& writer) const {
  WriteReadMetrics(writer, context_->read_stats);
  writer.AddGauge("tidepool_node_members", "Available members in this node's list.",
                  std::ranges::count_if(placement_->member_list().members, &Member::is_available));
  writer.AddGauge("tidepool_node_peer_connections",
                  "Connections that this node has opened to others.",
                  context_->peer_connections->GetConnectionCount());
  const CacheConfig& cache = context_->config.cache;
  for (const auto& [tier, size] :
       {std::pair("memory", cache.memory_size), {"flash", cache.flash_size}}) {
    writer.AddGauge("tidepool_cache_capacity_bytes", "Configured cache size.", size,
                    {{"tier", tier}});
  }
  snapshots_->WriteMetrics(writer);
  for (const auto& runner : shards_) runner->shard().WriteMetrics(writer);
}

Status RunNode(const NodeConfig& config) {
  const std::unique_ptr<EventLoop> loop = CreateShardEventLoop();
  return loop->Run(ServeUntilShutdown(*loop, config));
}

}  // namespace tidepool
