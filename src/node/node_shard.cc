#include "node/node_shard.h"

#include <atomic>
#include <string>
#include <utility>

#include "base/log.h"
#include "base/resource_limits.h"
#include "io/local_address.h"
#include "node/node_address.h"
#include "snapshot/part/piece_fetcher.h"

namespace tidepool {
namespace {

// On a host with one core, allocating the arena beside a restore slows it by a quarter. A node with
// few cores therefore waits for its memory, but not for as long as a large one takes. With more
// cores, the wait would only delay the first step of a job on a spare host.
constexpr Duration kMaxPopulationWait = 5s;
constexpr size_t kMinCoresForBackgroundPopulation = 8;

// Peers that stop reading can keep at most an eighth of a shard's pages from being reused.
ZeroCopyMemory GetZeroCopyMemory(const Arena& arena) {
  const ByteView mapping = arena.GetMapping();
  return {arena.descriptor(), mapping, mapping.size() / arena.shard_count() / 8};
}

}  // namespace

NodeShard::NodeShard(Runtime& runtime, NodeContext& context, uint32_t index)
    : runtime_(runtime),
      context_(context),
      index_(index),
      cache_(runtime, context.config.cache,
             {.arena = context.arena,
              .index = index,
              .role = context.config.role,
              .flash_device = context.flash_device}),
      rpc_(runtime, context.security,
           {.max_connection_count = context.config.read.max_connections,
            .is_optional = [](const Address&) { return true; },
            .pool = context.peer_connections.get()}),
      peer_server_(runtime, {.zero_copy_memory = GetZeroCopyMemory(*context.arena),
                             .group = &context.peer_servers}),
      local_server_(runtime) {}

Task<Status> NodeShard::Start() {
  auto source = OpenSourceStore(runtime_, context_.config.source, context_.security);
  if (!source) co_return std::unexpected(source.error());
  source_ = std::move(*source);

  if (Status status = co_await cache_.OpenFlash(); !status) {
    // A failing disk is bypassed, but a wrong path or a second node is a configuration error.
    const ErrorCode code = status.error().code;
    if (code != ErrorCode::kIoError && code != ErrorCode::kStorageFull) co_return status;
    LogError("continuing without flash", {{"error", status.error().message}});
  }
  if (context_.arena->descriptor()) {  // Simulated nodes have private arenas, which stay sparse.
    const auto is_populated = std::make_shared<std::atomic<bool>>();
    populating_thread_ = std::jthread([this, is_populated](const std::stop_token& stop) {
      context_.arena->PopulateShard(index_, stop);
      *is_populated = true;
    });
    Clock& clock = runtime_.clock();
    const TimePoint deadline = clock.Now() + kMaxPopulationWait;
    const bool should_wait = ReadResourceLimits().core_count < kMinCoresForBackgroundPopulation;
    while (should_wait && !*is_populated && clock.Now() < deadline) co_await clock.Sleep(10ms);
  }
  CreateEngine();
  co_return ListenForPeers();
}

void NodeShard::CreateEngine() {
  ReadEngineConfig config = context_.config.read;
  config.peer_bandwidth /= context_.arena->shard_count();
  engine_ = std::make_unique<ReadEngine>(
      runtime_, config,
      ReadEngineDependencies{.rpc = rpc_,
                             .source = *source_,
                             .stats = context_.read_stats,
                             .cache = &cache_,
                             .node_name = context_.config.name,
                             .role = context_.config.role,
                             .activity = &context_.activity,
                             .shard_index = index_,
                             .shard_count = context_.arena->shard_count()});
  engine_->SetSnapshotSource(PieceFetcher::MakeEngineSource(std::make_shared<PieceFetcher>(
      runtime_.clock(), rpc_,
      PieceFetcher::Options{.get_members = [this] { return &placement_->member_list(); }})));
  engine_->RegisterMethods(peer_server_);
  engine_->RegisterMethods(local_server_);
}

Status NodeShard::ListenForPeers() {
  return GetListenAddress(context_.config, index_)
      .and_then([&](const Address& address) {
        return peer_server_.Listen(address, {.security = context_.security});
      })
      .and_then([&](const Address& bound) { return GetAdvertisedAddress(context_.config, bound); })
      .transform([&](const Address& advertised) { advertised_address_ = advertised; });
}

Status NodeShard::ListenLocally() {
  const NodeConfig& config = context_.config;
  if (config.socket.empty()) return {};
  const auto bound = local_server_.Listen(GetShardSocketAddress(config.socket, index_),
                                          {.security = context_.security,
                                           .socket_mode = config.socket_mode,
                                           .shared_descriptor = context_.arena->descriptor()});
  if (!bound) return std::unexpected(bound.error());
  return {};
}

void NodeShard::SetPlacement(PlacementPtr placement, TierShare share) {
  placement_ = placement;
  engine_->SetPlacement(std::move(placement));
  share.owned_fraction /= context_.arena->shard_count();
  cache_.SetTierShare(share);
}

Task<Status> NodeShard::Drain() {
  const Duration timeout = context_.config.drain_timeout;
  const TimePoint deadline = runtime_.clock().Now() + timeout;
  TaskGroup drains;
  drains.Spawn(peer_server_.Drain(deadline));
  drains.Spawn(local_server_.Drain(deadline));
  co_await drains.Join();
  co_return co_await WithTimeout(runtime_.clock(), timeout, cache_.FlushFlash());
}

void NodeShard::WriteMetrics(MetricsWriter& writer) const {
  const MetricLabels labels = {{"shard", std::to_string(index_)}};
  WriteCacheMetrics(cache_.stats(), labels, writer);
  const SourceStatistics& source = source_->statistics();
  writer.AddCounter("tidepool_node_source_requests_total", "Requests sent to the source.",
                    source.request_count.value(), labels);
  writer.AddCounter("tidepool_node_source_retries_total", "Source requests that were retried.",
                    source.retry_count.value(), labels);
  writer.AddGauge("tidepool_node_source_pending_requests", "Source requests queued or in flight.",
                  source.pending_count.value(), labels);
}

}  // namespace tidepool
