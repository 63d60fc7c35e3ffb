#include "read/read_engine.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "cache/chunk_cache.h"
#include "read/fetch/source_reader.h"
#include "read/serve/announcement_loader.h"
#include "read/serve/fetch_service.h"
#include "read/serve/local_reader.h"
#include "read/stall/stall_detector.h"

namespace tidepool {
namespace {

// For requests that have no failover: warming, filling and remote prefetches.
constexpr Duration kSilenceTimeout = 3s;

Tier GetHopTier(HopKind kind) {
  switch (kind) {
    case HopKind::kHostNode:
      return Tier::kMemory;
    case HopKind::kRegional:
      return Tier::kRegional;
    case HopKind::kSource:
      return Tier::kSource;
    default:
      return Tier::kPeer;
  }
}

}  // namespace

struct ReadEngine::Components {
  Components(Runtime& runtime, const ReadEngineConfig& config,
             const ReadEngineDependencies& dependencies)
      : clock(runtime.clock()),
        rpc(dependencies.rpc),
        hints(rpc),
        flow(clock, config,
             dependencies.cache != nullptr ? dependencies.cache->GetBufferLimit() : 0),
        routing(runtime, rpc, hints, dependencies.stats,
                {.relay_mode = config.relay,
                 .node_name = dependencies.node_name,
                 .node_role = dependencies.cache != nullptr ? std::optional(dependencies.role)
                                                            : std::nullopt,
                 .max_unread_relay_bytes = flow.max_job_bytes(),
                 .shard_index = dependencies.shard_index}),
        stalls(clock, rpc, dependencies.stats, dependencies.activity, config, flow.buffer_limit()),
        source(clock, dependencies.source, flow, dependencies.stats, dependencies.activity),
        fetcher({clock, rpc, dependencies.stats, hints, routing, stalls, source},
                dependencies.cache),
        loader(clock, dependencies.cache, fetcher, flow.max_job_bytes()),
        local_reader(clock, fetcher, loader, routing, flow, dependencies.cache, dependencies.stats,
                     dependencies.activity),
        peer_server(clock, fetcher, loader, routing, flow, local_reader, dependencies.stats,
                    config.peer_bandwidth) {
    if (dependencies.cache == nullptr) return;
    service.emplace(clock, *dependencies.cache, fetcher, source, local_reader, peer_server,
                    dependencies.stats, dependencies.activity);
  }

  Result<Hop> FindHealthyOwner(const Chunk& chunk, NodeRole role) {
    std::optional<Hop> hop = routing.router().FindOwnerHop(chunk, role);
    if (hop && !stalls.health().IsSuspected(hop->address)) return std::move(*hop);
    return MakeError(ErrorCode::kUnavailable,
                     "no cache node is available for blob '{}' at offset {}", chunk.blob.key,
                     chunk.offset);
  }

  // Sends each announcement one hop on: to the host's node, or else to the first healthy owner.
  void Announce(std::span<const Announcement> announcements) {
    const Router& router = routing.router();
    std::map<Address, wire::AnnouncementBatchT> batches;
    for (const Announcement& announcement : announcements) {
      const auto& [chunk, blocks, urgency] = announcement;
      if (service && router.IsOwner(*chunk)) {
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
          MakeFetchRequest(*chunk, blocks, urgency, clock.Now())));
    }
    for (const auto& [address, batch] : batches) {
      hints.SendHint(address, kAnnounceMethod, Serialize(batch));
    }
  }

  Task<Result<Message>> HandleAnnouncements(ServerCall& call) {
    auto batch = Deserialize<wire::AnnouncementBatchT>(call.request().header.span());
    if (!batch) co_return std::unexpected(batch.error());
    std::vector<Announcement> announcements;
    for (auto& fields : batch->reads) {
      const Result<FetchRequest> read = DecodeFetchRequest(std::move(*fields), clock.Now());
      if (!read) co_return std::unexpected(read.error());
      announcements.push_back({read->chunk, read->fields.blocks, read->urgency});
    }
    if (!batch->is_for_owner) {
      Announce(announcements);
    } else {
      for (const Announcement& announcement : announcements) loader.AddAnnouncement(announcement);
    }
    co_return Message();
  }

  Clock& clock;
  RpcClient& rpc;
  HintSender hints;
  FlowControl flow;
  Routing routing;
  StallDetector stalls;
  SourceReader source;
  Fetcher fetcher;
  AnnouncementLoader loader;
  LocalReader local_reader;
  PeerServer peer_server;
  std::optional<FetchService> service;  // Empty in a client.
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
  components_->local_reader.SetSharedMemoryReader(std::move(link.read_shared));
}

void ReadEngine::RegisterMethods(RpcServer& server) {
  components_->service.value().RegisterMethods(server);
  components_->routing.RegisterMethods(server);
  server.RegisterUnary(kAnnounceMethod, kAllRoles,
                       std::bind_front(&Components::HandleAnnouncements, components_.get()));
}

Task<Status> ReadEngine::Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                              Urgency urgency) {
  return components_->local_reader.Read(std::move(chunk), offset, destination, urgency);
}

Task<Result<Tier>> ReadEngine::Prefetch(ChunkPtr chunk, BlockRange blocks, Urgency urgency,
                                        bool is_early) {
  const BlockMask mask = ToBlockMask({blocks.begin, std::min(blocks.end, chunk->block_count())});
  if (mask == 0) co_return Tier::kMemory;
  const std::optional<Hop> host = components_->routing.router().FindHostNodeHop(*chunk);
  if (!host || components_->stalls.health().IsSuspected(host->address)) {
    co_return co_await components_->local_reader.Prefetch(std::move(chunk), mask, urgency,
                                                          is_early);
  }
  wire::FetchRequestT request = MakeFetchRequest(*chunk, mask, urgency, components_->clock.Now());
  request.mode = wire::FetchMode::Prefetch;
  request.is_early = is_early;
  const Duration timeout = (std::max(request.needed_in_ms, 0) * 1ms) + (2 * kSilenceTimeout);
  co_return co_await components_->fetcher.RunWithoutPayload(*chunk, *host, std::move(request),
                                                            timeout);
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
  std::map<Address, LocalHitReport> reports;
  for (const auto& [chunk, blocks] : hits) {
    if (const auto host = router.FindHostNodeHop(*chunk)) {
      reports[host->address].hits.push_back({chunk->key, blocks});
    }
  }
  if (!reports.empty()) {
    reports.begin()->second.byte_count = byte_count;
  } else if (const auto host = router.FindHostNodeHop({})) {
    reports[host->address].byte_count = byte_count;
  }
  for (const auto& [address, report] : reports) {
    components_->hints.SendHint(address, kReportLocalHitsMethod, SerializeHitReport(report));
  }
}

Task<Status> ReadEngine::Warm(ChunkPtr chunk) {
  Status status;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
    const Result<Hop> owner = components_->FindHealthyOwner(*chunk, role);
    if (!owner) {
      if (status) status = std::unexpected(owner.error());
      continue;
    }
    wire::FetchRequestT request =
        MakeFetchRequest(*chunk, ToBlockMask(chunk->all_blocks()),
                         {.priority = Priority::kPrefetch}, components_->clock.Now());
    request.mode = wire::FetchMode::Warm;
    const Result<Tier> tier = co_await components_->fetcher.RunWithoutPayload(
        *chunk, *owner, std::move(request), kSilenceTimeout);
    if (tier) co_return Status{};
    status = std::unexpected(tier.error());
    if (!tier.error().IsRetryable()) break;
    components_->stalls.health().Suspect(owner->address);
  }
  co_return status;
}

Task<BlockMask> ReadEngine::GetResidentBlocks(ChunkPtr chunk) {
  BlockMask blocks = 0;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
    const Result<Hop> owner = components_->FindHealthyOwner(*chunk, role);
    if (!owner || blocks == ToBlockMask(chunk->all_blocks())) continue;
    const Result<Message> reply = co_await components_->rpc.CallUnary(
        owner->address, kGetResidencyMethod, {Serialize(EncodeChunk(*chunk))}, kSilenceTimeout);
    if (!reply) {
      if (reply.error().IsRetryable()) components_->stalls.health().Suspect(owner->address);
    } else if (const auto fields = Deserialize<wire::ResidencyReplyT>(reply->header.span())) {
      blocks |= fields->blocks;
    }
  }
  co_return blocks;
}

Task<Status> ReadEngine::Fill(ChunkPtr chunk, Buffer bytes) {
  const Result<Hop> owner = components_->FindHealthyOwner(*chunk, NodeRole::kHost);
  if (!owner) co_return std::unexpected(owner.error());
  const Result<Message> reply = co_await components_->rpc.CallUnary(
      owner->address, kFillMethod, {Serialize(EncodeChunk(*chunk)), std::move(bytes)},
      kSilenceTimeout);
  if (reply) co_return Status{};
  if (reply.error().IsRetryable()) components_->stalls.health().Suspect(owner->address);
  co_return std::unexpected(reply.error());
}

std::vector<RouteHop> ReadEngine::GetRoute(const Chunk& chunk) const {
  std::vector<RouteHop> route;
  for (Hop& hop : components_->routing.router().PlanRoute(chunk)) {
    route.push_back({GetHopTier(hop.kind), std::move(hop.node_name), std::move(hop.address)});
  }
  return route;
}

}  // namespace tidepool
