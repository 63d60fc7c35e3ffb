#include "read/read_engine.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "cache/chunk_cache.h"
#include "read/batch/batch_fetcher.h"
#include "read/batch/hit_server.h"
#include "read/batch/read_batcher.h"
#include "read/fetch/source_reader.h"
#include "read/flow/startup_queue.h"
#include "read/serve/announcement_loader.h"
#include "read/serve/fetch_service.h"
#include "read/serve/local_reader.h"
#include "read/stall/stall_detector.h"

namespace tidepool {
namespace {

// For requests that have no failover: warming, filling and remote prefetches.
constexpr Duration kSilenceTimeout = 3s;

}  // namespace

struct ReadEngine::Components {
  Components(Runtime& runtime, const ReadEngineConfig& config,
             const ReadEngineDependencies& dependencies)
      : clock(runtime.clock()),
        rpc(dependencies.rpc),
        flow(clock, config,
             dependencies.cache != nullptr ? dependencies.cache->GetBufferLimit() : 0),
        routing(
            runtime, rpc, hints, dependencies.stats,
            Router(config.relay, dependencies.node_name,
                   dependencies.cache != nullptr ? std::optional(dependencies.role) : std::nullopt),
            flow.max_job_bytes, {dependencies.shard_index, dependencies.shard_count}),
        stalls(clock, rpc, dependencies.stats, dependencies.activity, config, flow.buffer_limit),
        source(clock, dependencies.source, flow.source_reads, dependencies.stats,
               dependencies.activity,
               config.hedging == HedgingMode::kNone ? 0 : config.hedge_budget),
        transfers(dependencies.cache),
        modules{{clock, rpc, dependencies.stats, hints, routing, stalls, source, transfers},
                flow,
                dependencies.cache,
                dependencies.activity},
        peer_server(modules, loader, local_reader, config.peer_bandwidth) {
    if (dependencies.cache != nullptr) service.emplace(modules, local_reader, peer_server);
  }

  Result<Hop> FindHealthyOwner(const Chunk& chunk, NodeRole role) {
    std::optional<Hop> hop = routing.router().FindOwnerHop(chunk, role);
    if (hop && !stalls.health().IsSuspected(hop->address)) return std::move(*hop);
    return MakeError(ErrorCode::kUnavailable,
                     "no cache node is available for blob '{}' at offset {}", chunk.blob.key,
                     chunk.offset);
  }

  // Returns the last reply of the chunk's node with `role`, which is suspected if it is silent.
  Task<Result<Message>> CallOwner(const Chunk& chunk, NodeRole role, Method method,
                                  Message request) {
    const Result<Hop> owner = FindHealthyOwner(chunk, role);
    if (!owner) co_return std::unexpected(owner.error());
    ClientCall call = rpc.StartCall(owner->address, method, std::move(request));
    for (Message last_reply;;) {
      auto reply = co_await WithTimeout(clock, kSilenceTimeout, call.Receive());
      if (!reply && reply.error().IsRetryable()) stalls.health().Suspect(owner->address);
      if (!reply) co_return AddContext(reply.error(), owner->address);
      std::optional<Message>& message = *reply;
      if (!message) co_return last_reply;
      last_reply = std::move(*message);
    }
  }

  // Sends each announcement one hop on: to the host's node, or else to the first healthy owner.
  void Announce(std::span<const Announcement> announcements, bool is_owner = false) {
    const Router& router = routing.router();
    std::map<Address, wire::AnnouncementBatchT> batches;
    for (const Announcement& announcement : announcements) {
      const auto& [chunk, blocks, scheduling] = announcement;
      if (is_owner || (service && router.IsOwner(*chunk))) {
        loader.AddAnnouncement(announcement);
        continue;
      }
      std::optional<Hop> hop = router.FindHostNodeHop(*chunk);
      // Reads skip a failed owner for the regional node, which must then load the blocks.
      for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
        if (hop) break;
        if (Result<Hop> owner = FindHealthyOwner(*chunk, role)) hop = std::move(*owner);
      }
      if (!hop || stalls.health().IsSuspected(hop->address)) continue;
      wire::AnnouncementBatchT& batch = batches[hop->address];
      batch.is_for_owner = hop->kind == HopKind::kOwner || hop->kind == HopKind::kRegional;
      batch.reads.push_back(std::make_unique<wire::FetchRequestT>(
          MakeFetchRequest(*chunk, blocks, scheduling, clock.Now())));
    }
    for (const auto& [address, batch] : batches) {
      hints.SendHint(address, kAnnounceMethod, Serialize(batch));
    }
  }

  void ReceiveAnnouncements(const wire::AnnouncementBatchT& batch) {
    std::vector<Announcement> announcements;
    for (const auto& fields : batch.reads) {
      const Result<FetchRequest> read = DecodeFetchRequest(std::move(*fields), clock.Now());
      if (read) announcements.push_back({read->chunk, read->fields.blocks, read->scheduling});
    }
    Announce(announcements, batch.is_for_owner);
  }

  Task<Status> ReadInBatch(BatchedRead read, uint32_t offset, MutableByteView destination) {
    const TimePoint start_time = clock.Now();
    std::optional<ReadBatcher::Hit> hit = co_await read_batcher.FetchBlocks(read);
    bool is_copied = false;
    if (hit && read_shared) is_copied = co_await read_shared(read.chunk, offset, destination);
    if (hit && is_copied) {
      if (read.chunk->kind == ChunkKind::kData) {
        modules.stats.delivered_bytes(hit->tier).Add(destination.size());
        modules.stats.demand_latency.Record(clock.Now() - start_time);
      }
      co_return Status{};
    }
    hit.reset();
    co_return co_await local_reader.Read(std::move(read.chunk), offset, destination,
                                         read.scheduling);
  }

  Clock& clock;
  RpcClient& rpc;
  HintSender hints{rpc};
  FlowControl flow;
  StartupQueue startup_queue{clock};
  Routing routing;
  StallDetector stalls;
  SourceReader source;
  TransferTable transfers;
  ServeDependencies modules;
  AnnouncementLoader loader{modules, modules.cache, flow.max_job_bytes};
  LocalReader local_reader{modules, loader};
  PeerServer peer_server;
  std::optional<FetchService> service;  // Empty in a client.
  SharedMemoryReader read_shared;
  ReadBatcher read_batcher{modules};
  ReadBatcher prefetch_batcher{modules};  // Separate, so that no read waits behind prefetches.
  BatchFetcher batch_fetcher{modules, local_reader};
  HitServer hit_server{modules, peer_server};
};

ReadEngine::ReadEngine(Runtime& runtime, const ReadEngineConfig& config,
                       const ReadEngineDependencies& dependencies)
    : components_(std::make_unique<Components>(runtime, config, dependencies)) {}

ReadEngine::~ReadEngine() = default;

void ReadEngine::SetPlacement(PlacementPtr placement) {
  components_->routing.router().SetPlacement(std::move(placement));
}

void ReadEngine::SetHostNode(HostNodeLink link) {
  components_->routing.router().SetHostNode(std::move(link.name), std::move(link.addresses),
                                            link.stripe_size);
  components_->read_shared = link.read_shared;
  components_->local_reader.SetSharedMemoryReader(std::move(link.read_shared));
}

void ReadEngine::SetSnapshotSource(SnapshotSource source) {
  components_->source.set_snapshot_source(std::move(source));
}

void ReadEngine::RegisterMethods(RpcServer& server) {
  components_->service.value().RegisterMethods(server);
  server.RegisterStream(kFetchBatchMethod, kAllRoles,
                        std::bind_front(&BatchFetcher::Serve, &components_->batch_fetcher));
  server.RegisterStream(kReadHitsMethod, kAllRoles,
                        std::bind_front(&HitServer::Serve, &components_->hit_server));
  RegisterHint(server, kAnnounceMethod, *components_, &Components::ReceiveAnnouncements);
}

StartupQueue& ReadEngine::startup_queue() { return components_->startup_queue; }

Task<Status> ReadEngine::Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                              SchedulingParameters scheduling) {
  const uint64_t end = offset + destination.size();
  const BlockRange blocks{offset / kBlockSize, static_cast<uint32_t>(CountBlocks(end))};
  if (components_->read_shared && !destination.empty() && chunk->HasBytes(offset, end) &&
      scheduling.priority == Priority::kDemand &&
      components_->read_batcher.ShouldBatch(*chunk, blocks)) {
    return components_->ReadInBatch({std::move(chunk), blocks, scheduling}, offset, destination);
  }
  return components_->local_reader.Read(std::move(chunk), offset, destination, scheduling);
}

Task<Result<Tier>> ReadEngine::Prefetch(ChunkPtr chunk, BlockRange blocks,
                                        SchedulingParameters scheduling, bool is_early) {
  const BlockMask mask = ToBlockMask({blocks.begin, std::min(blocks.end, chunk->block_count())});
  if (mask == 0) co_return Tier::kMemory;
  if (ReadBatcher& batcher = components_->prefetch_batcher;
      components_->read_shared && scheduling.priority == Priority::kPrefetch &&
      batcher.ShouldBatch(*chunk, GetFirstRun(mask))) {
    const BatchedRead read{chunk, GetFirstRun(mask), scheduling, is_early};
    if (const auto hit = co_await batcher.FetchBlocks(read)) co_return hit->tier;
  }
  const std::optional<Hop> host = components_->routing.router().FindHostNodeHop(*chunk);
  if (!host || components_->stalls.health().IsSuspected(host->address)) {
    co_return co_await components_->local_reader.Prefetch(std::move(chunk), mask, scheduling,
                                                          is_early);
  }
  wire::FetchRequestT request =
      MakeFetchRequest(*chunk, mask, scheduling, components_->clock.Now());
  request.mode = wire::FetchMode::Prefetch;
  request.level = kHostNodeLevel;
  request.is_early = is_early;
  const Duration timeout = (std::max(request.needed_in_ms, 0) * 1ms) + (2 * kSilenceTimeout);
  const Result<Message> reply = co_await components_->rpc.CallUnary(host->address, kFetchMethod,
                                                                    {Serialize(request)}, timeout);
  if (!reply) co_return std::unexpected(reply.error());
  const auto fields = ParseFetchReply(reply->header.span(), *chunk);
  if (!fields) co_return std::unexpected(fields.error());
  if (fields->is_uncached) components_->modules.stats.uncached_datasets.Insert(chunk->dataset_id);
  co_return static_cast<Tier>(fields->tier);
}

void ReadEngine::Announce(std::span<const Announcement> announcements) {
  components_->Announce(announcements);
}

void ReadEngine::DeclareReaderGroup(const wire::ReaderGroupT& group) {
  components_->routing.JoinGroup(group);  // If its node fails, the client takes its tree parents.
  const Buffer header = Serialize(group);
  for (const Address& address : components_->routing.router().host_node_addresses()) {
    components_->hints.SendHint(address, kDeclareReaderGroupMethod, header);
  }
}

void ReadEngine::ReportLocalHits(std::span<const std::pair<ChunkPtr, BlockMask>> hits,
                                 uint64_t byte_count) {
  const Router& router = components_->routing.router();
  std::map<Address, std::vector<LocalHit>> hits_by_shard;
  for (const auto& [chunk, blocks] : hits) {
    const auto host = router.FindHostNodeHop(*chunk);
    if (host) hits_by_shard[host->address].push_back({chunk->key, blocks});
  }
  if (hits.empty() && router.has_host_node()) hits_by_shard[router.host_node_addresses()[0]] = {};
  for (const auto& [address, shard_hits] : hits_by_shard) {
    const wire::LocalHitReportT report{.hits = PackValues(std::span(shard_hits)),
                                       .byte_count = std::exchange(byte_count, 0)};
    components_->hints.SendHint(address, kReportLocalHitsMethod, Serialize(report));
  }
}

Task<Status> ReadEngine::Warm(ChunkPtr chunk) {
  wire::FetchRequestT request =
      MakeFetchRequest(*chunk, ToBlockMask(chunk->all_blocks()), {.priority = Priority::kPrefetch},
                       components_->clock.Now());
  request.mode = wire::FetchMode::Warm;
  Result<Message> reply;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
    request.level = role == NodeRole::kHost ? kOwnerLevel : kRegionalLevel;
    reply = co_await components_->CallOwner(*chunk, role, kFetchMethod, {Serialize(request)});
    if (reply || !reply.error().IsRetryable()) break;
  }
  co_return reply.transform([](const Message&) {});
}

Task<BlockMask> ReadEngine::GetResidentBlocks(ChunkPtr chunk) {
  const Message request{Serialize(EncodeChunk(*chunk))};
  BlockMask blocks = 0;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
    const auto reply = co_await components_->CallOwner(*chunk, role, kGetResidencyMethod, request);
    if (!reply) continue;
    if (auto fields = Deserialize<wire::ResidencyReplyT>(reply->header.span())) {
      blocks |= fields->blocks;
    }
    if (blocks == ToBlockMask(chunk->all_blocks())) break;
  }
  co_return blocks;
}

Task<Status> ReadEngine::Fill(ChunkPtr chunk, Buffer bytes,
                              std::function<Task<Status>(Address, Message)> send) {
  const Message request{Serialize(EncodeChunk(*chunk)), std::move(bytes)};
  if (!send) {
    co_return DiscardValue(
        co_await components_->CallOwner(*chunk, NodeRole::kHost, kFillMethod, request));
  }
  const Result<Hop> owner = components_->FindHealthyOwner(*chunk, NodeRole::kHost);
  if (!owner) co_return DiscardValue(owner);
  // The Unix socket of the host's own node needs no encryption.
  const std::optional<Hop> local = components_->routing.router().FindHostNodeHop(*chunk);
  const bool is_local = local && local->node_name == owner->node_name;
  Status status = co_await send(is_local ? local->address : owner->address, request);
  if (!status && status.error().IsRetryable()) components_->stalls.health().Suspect(owner->address);
  co_return status;
}

std::vector<RouteHop> ReadEngine::GetRoute(const Chunk& chunk) const {
  std::vector<RouteHop> route;
  const Router& router = components_->routing.router();
  if (const auto hop = router.FindHostNodeHop(chunk)) {
    route.push_back({Tier::kMemory, hop->node_name, hop->address});
  }
  for (const Hop& hop : router.PlanPeerHops(chunk, kReaderLevel, {})) {
    const Tier tier = hop.kind == HopKind::kRegional ? Tier::kRegional : Tier::kPeer;
    route.push_back({tier, hop.node_name, hop.address});
  }
  route.push_back({Tier::kSource});
  return route;
}

}  // namespace tidepool
