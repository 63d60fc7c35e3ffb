#include "read/read_engine.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "read/fetch_service.h"
#include "read/local_reader.h"
#include "read/node_request.h"
#include "read/read_context.h"

namespace tidepool {
namespace {

// For requests that have no failover: warming, filling and remote prefetches.
constexpr Duration kSilenceTimeout = 3s;

// Runs a request that returns no blocks, and returns the tier of its last reply. Fails if the node
// is silent for `reply_timeout`.
Task<Result<Tier>> RunWithoutPayload(ReadContext& context, const Chunk& chunk, Hop hop,
                                     wire::FetchRequestT fields, Duration reply_timeout) {
  fields.level = static_cast<uint8_t>(hop.level);
  NodeRequest request(context, chunk, hop, fields);
  for (Tier tier = Tier::kMemory;;) {
    const auto reply = co_await WithTimeout(context.clock, reply_timeout, request.ReceiveReply());
    if (!reply) co_return std::unexpected(reply.error());
    const std::optional<NodeReply>& received = *reply;
    if (!received) co_return tier;
    tier = static_cast<Tier>(received->fields.tier);
  }
}

Result<Hop> FindHealthyOwner(const ReadContext& context, const Chunk& chunk, NodeRole role) {
  std::optional<Hop> hop = context.router.FindOwnerHop(chunk.key, role);
  if (hop && !context.peer_health.IsSuspected(hop->address)) return std::move(*hop);
  return MakeError(ErrorCode::kUnavailable, "no cache node is available for blob '{}' at offset {}",
                   chunk.blob.key, chunk.offset);
}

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
  Components(Runtime& runtime, const ReadEngineConfig& config, ReadEngineDependencies dependencies)
      : context(runtime, config, std::move(dependencies)) {}

  ReadContext context;
  LocalReader local_reader{context};
  FetchService service{context, local_reader};
};

ReadEngine::ReadEngine(Runtime& runtime, const ReadEngineConfig& config,
                       ReadEngineDependencies dependencies)
    : components_(std::make_unique<Components>(runtime, config, std::move(dependencies))) {}

ReadEngine::~ReadEngine() = default;

void ReadEngine::SetPlacement(PlacementPtr placement) {
  components_->context.router.SetPlacement(std::move(placement));
}

void ReadEngine::SetHostNode(HostNodeLink link) {
  components_->context.router.SetHostNode(std::move(link.name), std::move(link.addresses));
  components_->context.read_shared = std::move(link.read_shared);
}

void ReadEngine::RegisterMethods(RpcServer& server) {
  components_->service.RegisterMethods(server);
}

Task<Status> ReadEngine::Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination,
                              Urgency urgency) {
  return components_->local_reader.Read(std::move(chunk), offset, destination, urgency);
}

Task<Result<Tier>> ReadEngine::Prefetch(ChunkPtr chunk, BlockRange blocks, Urgency urgency) {
  ReadContext& context = components_->context;
  const BlockMask mask = ToBlockMask({blocks.begin, std::min(blocks.end, chunk->block_count())});
  if (mask == 0) co_return Tier::kMemory;
  const std::optional<Hop> host = context.router.FindHostNodeHop(chunk->key);
  if (!host || context.peer_health.IsSuspected(host->address)) {
    co_return co_await components_->local_reader.Prefetch(std::move(chunk), mask, urgency);
  }
  wire::FetchRequestT request = MakeFetchRequest(*chunk, mask, urgency, context.clock.Now());
  request.mode = wire::FetchMode::Prefetch;
  const Duration timeout = (request.needed_in_ms * 1ms) + (2 * kSilenceTimeout);
  co_return co_await RunWithoutPayload(context, *chunk, *host, std::move(request), timeout);
}

void ReadEngine::ReportLocalHits(std::span<const ChunkKey> keys, uint64_t byte_count) {
  ReadContext& context = components_->context;
  std::map<Address, LocalHitReport> reports;
  for (const ChunkKey& key : keys) {
    if (const auto host = context.router.FindHostNodeHop(key)) {
      reports[host->address].keys.push_back(key);
    }
  }
  if (const auto host = context.router.FindHostNodeHop(keys.empty() ? ChunkKey() : keys.front())) {
    reports[host->address].byte_count = byte_count;
  }
  for (const auto& [address, report] : reports) {
    context.SendHint(address, kReportLocalHitsMethod, SerializeHitReport(report));
  }
}

Task<Status> ReadEngine::Warm(ChunkPtr chunk) {
  ReadContext& context = components_->context;
  Status status;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
    const Result<Hop> owner = FindHealthyOwner(context, *chunk, role);
    if (!owner) {
      if (status) status = std::unexpected(owner.error());
      continue;
    }
    wire::FetchRequestT request =
        MakeFetchRequest(*chunk, ToBlockMask(chunk->all_blocks()),
                         {.priority = Priority::kPrefetch}, context.clock.Now());
    request.mode = wire::FetchMode::Warm;
    const Result<Tier> tier =
        co_await RunWithoutPayload(context, *chunk, *owner, std::move(request), kSilenceTimeout);
    if (tier) co_return Status{};
    status = std::unexpected(tier.error());
    if (!tier.error().IsRetryable()) break;
    context.peer_health.Suspect(owner->address);
  }
  co_return status;
}

Task<BlockMask> ReadEngine::GetResidentBlocks(ChunkPtr chunk) {
  ReadContext& context = components_->context;
  BlockMask blocks = 0;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kRegional}) {
    const Result<Hop> owner = FindHealthyOwner(context, *chunk, role);
    if (!owner || blocks == ToBlockMask(chunk->all_blocks())) continue;
    const Result<Message> reply = co_await context.rpc.CallUnary(
        owner->address, kGetResidencyMethod, {Serialize(EncodeChunk(*chunk))}, kSilenceTimeout);
    if (!reply) {
      if (reply.error().IsRetryable()) context.peer_health.Suspect(owner->address);
    } else if (const auto fields = Deserialize<wire::ResidencyReplyT>(reply->header.span())) {
      blocks |= fields->blocks;
    }
  }
  co_return blocks;
}

Task<Status> ReadEngine::Fill(ChunkPtr chunk, Buffer bytes) {
  ReadContext& context = components_->context;
  const Result<Hop> owner = FindHealthyOwner(context, *chunk, NodeRole::kHost);
  if (!owner) co_return std::unexpected(owner.error());
  const Result<Message> reply = co_await context.rpc.CallUnary(
      owner->address, kFillMethod, {Serialize(EncodeChunk(*chunk)), std::move(bytes)},
      kSilenceTimeout);
  if (reply) co_return Status{};
  if (reply.error().IsRetryable()) context.peer_health.Suspect(owner->address);
  co_return std::unexpected(reply.error());
}

std::vector<RouteHop> ReadEngine::GetRoute(const Chunk& chunk) const {
  std::vector<RouteHop> route;
  for (Hop& hop : components_->context.router.PlanRoute(chunk)) {
    route.push_back({GetHopTier(hop.kind), std::move(hop.node_name), std::move(hop.address)});
  }
  return route;
}

}  // namespace tidepool
