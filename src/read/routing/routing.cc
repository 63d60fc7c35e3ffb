#include "read/routing/routing.h"

#include <algorithm>

#include "base/serialization.h"
#include "cache/cache_extent.h"

namespace tidepool {
namespace {

// With a larger backlog, a regional node limits the rate of a cold restore and is bypassed. That
// leaves an owner with the only copy, so a herd of the whole cluster, which needs only one host's
// rate, may first queue most of a read window.
constexpr uint64_t kMaxRestoreBacklog = uint64_t{4} * kChunkSize;
constexpr uint64_t kMaxClusterHerdBacklog = uint64_t{10} * kChunkSize;
constexpr size_t kMaxProbedHostCount = 3;
constexpr Duration kProbeTimeout = 3s;

Admission Refuse(wire::ReplyKind kind) { return {.refusal = MakeReply(kind)}; }

}  // namespace

Routing::Routing(Runtime& runtime, RpcClient& rpc, HintSender& hints, ReadStats& stats,
                 Router router, uint64_t max_unread_relay_bytes, ShardPosition shard)
    : clock_(runtime.clock()),
      rpc_(rpc),
      stats_(stats),
      router_(std::move(router)),
      herds_(clock_, max_unread_relay_bytes),
      owner_redirector_(runtime.random()),
      tracker_redirector_(runtime.random()),
      grid_(clock_, rpc, hints, router_, shard) {}

void Routing::JoinGroup(const wire::ReaderGroupT& group) {
  herds_.JoinGroup({.dataset_id = group.dataset_id, .version = group.version},
                   router_.PlanGroup(group.host_names));
}

bool Routing::IsOwnerRequest(const FetchRequest& request) const {
  const wire::FetchRequestT& fields = request.fields;
  return (fields.mode == wire::FetchMode::Read || fields.mode == wire::FetchMode::Warm) &&
         (fields.level == kOwnerLevel || router_.node_role() == NodeRole::kRegional);
}

const Member* Routing::FindFirstHopOwner(const Chunk& chunk) const {
  const Placement& placement = *router_.placement();
  const Member* owner =
      placement.FindOwner(placement.GetPlacementKey(chunk, NodeRole::kHost), NodeRole::kHost);
  if (owner == nullptr || !owner->is_available || owner->name == router_.node_name() ||
      IsHerd(chunk) || (herds_.IsAmongFirstPages(chunk) && router_.FindGroupTracker() != nullptr)) {
    return nullptr;
  }
  return owner;
}

Admission Routing::AdmitRequest(const FetchRequest& request, BlockAvailability availability) {
  const Chunk& chunk = *request.chunk;
  const TimePoint now = clock_.Now();
  const wire::FetchMode mode = request.fields.mode;
  if (mode == wire::FetchMode::Join) {
    return availability.is_covered ? Admission{} : Refuse(wire::ReplyKind::Declined);
  }
  if (mode == wire::FetchMode::Locate) {
    return {tracker_redirector_.RouteRequest(request, router_.host_count(), now)
                .value_or(MakeReply(wire::ReplyKind::Declined))};
  }
  if (mode == wire::FetchMode::Relay) {
    const RelayDecision decision =
        availability.is_covered ? RelayDecision::kForward : herds_.DecideRelay(chunk);
    if (decision == RelayDecision::kDecline) return Refuse(wire::ReplyKind::Declined);
    herds_.RecordRelay(chunk, request.fields.is_cluster_herd);
    return {.expects_local_read = decision == RelayDecision::kForwardAndHold};
  }

  if (IsOwnerRequest(request)) {
    if (request.fields.is_hot) herds_.RecordHotRequest(chunk);
    if (ShouldBeBypassed(request, availability)) return Refuse(wire::ReplyKind::Declined);
    if (const auto hop = availability.is_covered ? std::nullopt : FindSubstitute(request)) {
      wire::FetchReplyT redirect = MakeReply(wire::ReplyKind::Redirect);
      AppendRelay(redirect, hop->node_name, 0);
      return {std::move(redirect)};
    }
  }
  // A cold range that this host would not keep takes one hop less, unless it is part of a restore.
  // The root of a tree also skips this host, which then receives its copy through the tree.
  const bool is_hot =
      request.fields.is_hot || herds_.IsHot(chunk) || herds_.IsServingRestore(chunk);
  OwnerState state = availability.is_covered ? OwnerState::kHasBlocks : OwnerState::kFetchesBlocks;
  if (request.fields.accepts_bypass && !availability.is_covered &&
      (request.fields.is_tree_root || (!availability.is_retained && !is_hot))) {
    state = OwnerState::kPrefersBypass;
  }
  auto refusal = owner_redirector_.RouteRequest(request, router_.host_count(), now, state);
  if (refusal && refusal->kind != wire::ReplyKind::Bypass) stats_.redirected_requests.Add();
  return {std::move(refusal)};
}

// A spare that restores its own slice would also receive its share of all others, over one link.
std::optional<Hop> Routing::FindSubstitute(const FetchRequest& request) const {
  const auto counts = former_owner_counts_.find(GetDatasetTag(*request.chunk));
  if (!request.fields.accepts_redirect || request.scheduling.priority != Priority::kDemand ||
      request.chunk->kind != ChunkKind::kData || counts == former_owner_counts_.end() ||
      counts->second.hit_count == 0 || grid_.running_fetch_count() <= kMaxStripeSize / kChunkSize) {
    return std::nullopt;
  }
  return router_.FindFormerOwnerHop(*request.chunk);
}

bool Routing::TryProbeFormerOwner(const Chunk& chunk, const Address& address) {
  if (has_local_reads_) return false;
  if (!std::ranges::contains(probed_former_owners_, address)) {
    if (probed_former_owners_.size() == kMaxProbedHostCount) return false;
    probed_former_owners_.push_back(address);
  }
  probes_.Spawn([this, address, tag = GetDatasetTag(chunk),
                 header = Serialize(EncodeChunk(chunk))]() -> Task<> {
    const auto reply =
        co_await rpc_.CallUnary(address, kGetResidencyMethod, {header}, kProbeTimeout);
    if (!reply) co_return;
    const auto fields = Deserialize<wire::ResidencyReplyT>(reply->header.span());
    if (fields && fields->blocks != 0) ++former_owner_counts_[tag].hit_count;
  });
  return true;
}

bool Routing::ShouldBeBypassed(const FetchRequest& request, BlockAvailability availability) const {
  if (router_.node_role() != NodeRole::kRegional || !request.fields.accepts_bypass ||
      availability.is_covered) {
    return false;
  }
  const uint64_t max_backlog =
      request.fields.is_cluster_herd ? kMaxClusterHerdBacklog : kMaxRestoreBacklog;
  return !availability.is_retained ||
         (upload_backlog_ >= max_backlog && herds_.IsServingRestore(*request.chunk));
}

}  // namespace tidepool
