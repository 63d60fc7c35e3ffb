#include "read/routing/fetch_route.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cache/cache_extent.h"
#include "read/routing/routing.h"

namespace tidepool {
namespace {

constexpr size_t kMaxRedirectHopCount = 2;
constexpr uint64_t kMinCongestedBytes = 6 << 20;
// After the source was silent, a host lets the owners read it for this long.
constexpr Duration kBypassSuspensionTime = 30s;
// Bounds the memory of Routing::former_owner_counts_.
constexpr size_t kMaxVersionCount = 1024;

wire::FetchMode GetFetchMode(HopKind kind) {
  if (kind == HopKind::kTreeParent) return wire::FetchMode::Relay;
  if (kind == HopKind::kGroupTracker) return wire::FetchMode::Locate;
  return kind == HopKind::kRedirectParent ? wire::FetchMode::Join : wire::FetchMode::Read;
}

}  // namespace

FetchRoute::FetchRoute(Routing& routing, const Chunk& chunk, BlockMask blocks, int max_level)
    : routing_(routing),
      chunk_(chunk),
      blocks_(blocks),
      max_level_(max_level),
      running_fetch_(routing.grid_.TrackFetch()) {}

std::optional<Hop> FetchRoute::PopHop(uint64_t download_backlog) {
  if (stage_ == Stage::kBeforeHostNode) {
    stage_ = Stage::kUnplanned;
    if (std::optional<Hop> hop = routing_.router_.FindHostNodeHop(chunk_)) return hop;
  }
  if (stage_ == Stage::kUnplanned) PlanHops(download_backlog);
  if (hops_.empty()) return std::nullopt;
  Hop hop = std::move(hops_.back());
  hops_.pop_back();
  return hop;
}

void FetchRoute::PlanHops(uint64_t download_backlog) {
  if (max_level_ >= kFirstTreeLevel) {
    routing_.has_local_reads_ |= chunk_.kind == ChunkKind::kData;
    relay_plan_ = routing_.herds_.PlanFetch(chunk_, CountMaskBytes(blocks_));
  }
  hops_ = routing_.router_.PlanPeerHops(chunk_, max_level_, relay_plan_);
  if (max_level_ >= kFirstTreeLevel && !relay_plan_.uses_tree) {
    routing_.grid_.InsertForwardingHop(hops_, chunk_, CountMaskBytes(blocks_));
  }
  std::ranges::reverse(hops_);
  PrependFormerOwner();
  // An owner asks the host that it sent to the source before it reads another copy.
  const std::string* name =
      routing_.owner_redirector_.FindBypassingHost(chunk_.key, blocks_, routing_.clock_.Now());
  if (name != nullptr && max_level_ >= kOwnerLevel) {
    if (auto hop = routing_.router_.FindRedirectHop(chunk_, HopKind::kOwner, *name, 0)) {
      if (hop->level >= max_level_) {
        hop->level = kRegionalLevel;
        hop->source_distance = 0;
      }
      hops_.insert(std::ranges::find(hops_, HopKind::kTreeParent, &Hop::kind), std::move(*hop));
    }
  }
  AvoidCongestedEdge(download_backlog);
  stage_ = Stage::kPlanned;
}

// A node does not know which versions are older than itself. It asks for two stripes of each, and
// for more while half of its requests are hits. Before the first hit, no fetch waits for a
// handshake.
void FetchRoute::PrependFormerOwner() {
  if (chunk_.kind != ChunkKind::kData || max_level_ <= kRegionalLevel ||
      relay_plan_.IsClusterHerd()) {
    return;
  }
  std::optional<Hop> hop = routing_.router_.FindFormerOwnerHop(chunk_);
  if (!hop) return;
  auto& counts = routing_.former_owner_counts_;
  if (counts.size() >= kMaxVersionCount) counts.clear();
  auto& [request_count, hit_count] = counts[GetDatasetTag(chunk_)];
  if (request_count >= 2 * (hit_count + (kMaxStripeSize / kChunkSize))) return;
  if (hit_count == 0 && !routing_.rpc_.GetProgress(hop->address).is_connected) {
    if (!IsHot() && routing_.TryProbeFormerOwner(chunk_, hop->address)) ++request_count;
    return;
  }
  ++request_count;
  hops_.push_back(std::move(*hop));
}

// The reads need both trees equally, so the read window collects on the slower edge. The substitute
// is asked like a redirect parent, so it declines instead of fetching the chunk.
void FetchRoute::AvoidCongestedEdge(uint64_t download_backlog) {
  if (hops_.size() < 2 || hops_.back().kind != HopKind::kTreeParent) return;
  const uint64_t queued_bytes = routing_.queued_bytes_by_parent_[hops_.back().node_name];
  if (queued_bytes < kMinCongestedBytes || queued_bytes <= download_backlog * 2 / 3) return;
  Hop substitute = hops_[hops_.size() - 2];
  if (substitute.level < kOwnerLevel) return;
  substitute.kind = HopKind::kRedirectParent;
  substitute.accepts_redirect = false;
  hops_.push_back(std::move(substitute));
}

void FetchRoute::SetQueued(const Hop& server, bool is_queued) {
  queued_bytes_.reset();
  if (!is_queued || server.kind != HopKind::kTreeParent) return;
  queued_bytes_.emplace(routing_.queued_bytes_by_parent_[server.node_name],
                        CountMaskBytes(blocks_));
}

void FetchRoute::SkipToSource() {
  hops_.clear();
  stage_ = Stage::kPlanned;
}

void FetchRoute::Restart() {
  stage_ = Stage::kBeforeHostNode;
  routing_.bypass_resume_time_ = routing_.clock_.Now() + kBypassSuspensionTime;
}

bool FetchRoute::IsHot() const {
  return routing_.herds_.IsHot(chunk_) || routing_.herds_.IsServingRestore(chunk_);
}

std::optional<Hop> FetchRoute::FindAlternateHop() const {
  if (max_level_ <= kRegionalLevel) return std::nullopt;
  return routing_.router_.FindAlternateHop(chunk_);
}

bool FetchRoute::HandleReply(const Hop& server, const wire::FetchReplyT& reply) {
  SetQueued(server,
            reply.kind == wire::ReplyKind::Blocks || reply.kind == wire::ReplyKind::Sending);
  if (reply.kind == wire::ReplyKind::Redirect) {
    FollowRedirect(server, reply);
    return true;
  }
  if (reply.kind == wire::ReplyKind::Bypass) {
    SkipToSource();
    auto regional = routing_.router_.FindOwnerHop(chunk_, NodeRole::kRegional);
    if (!regional) return true;
    regional->accepts_bypass = true;
    hops_.push_back(std::move(*regional));
    return true;
  }
  if (reply.kind != wire::ReplyKind::Declined) return false;
  if (server.kind == HopKind::kTreeParent) routing_.herds_.RecordDecline(chunk_);
  return true;
}

void FetchRoute::RecordCompletion(const Hop& server) {
  queued_bytes_.reset();
  if (server.is_former_owner) ++routing_.former_owner_counts_[GetDatasetTag(chunk_)].hit_count;
  if (server.kind == HopKind::kTreeParent || server.kind == HopKind::kHostNode) {
    routing_.herds_.RenewGroup(chunk_);
  }
}

void FetchRoute::FollowRedirect(Hop server, const wire::FetchReplyT& reply) {
  if (max_level_ < kFirstTreeLevel || !std::exchange(server.accepts_redirect, false)) return;
  const HopKind server_kind = server.kind;
  if (server_kind != HopKind::kGroupTracker) hops_.push_back(std::move(server));
  for (const auto& relay :
       reply.relays | std::views::take(kMaxRedirectHopCount) | std::views::reverse) {
    auto hop = routing_.router_.FindRedirectHop(chunk_, server_kind, relay->name, relay->depth);
    if (!hop) continue;
    hops_.push_back(std::move(*hop));
    routing_.herds_.RecordRedirect(chunk_, relay->name);
  }
}

void FetchRoute::PrepareRequest(const Hop& hop, wire::FetchRequestT& request) {
  SetQueued(hop, true);
  const HerdMonitor& herds = routing_.herds_;
  request.level = static_cast<uint8_t>(hop.level);
  request.mode = GetFetchMode(hop.kind);
  request.is_cluster_herd =
      (hop.accepts_bypass ? herds.GetGroupPlan(chunk_) : relay_plan_).IsClusterHerd();
  request.is_hot = herds.IsHot(chunk_);
  if (hop.accepts_bypass) {
    request.accepts_bypass = true;
    request.is_hot |= herds.IsServingRestore(chunk_);
  }
  if (hop.accepts_redirect) {
    request.accepts_redirect = true;
    if (routing_.router_.node_role()) request.relay_name = routing_.router_.node_name();
    request.preferred_relay = herds.latest_relay();
    request.upload_backlog = routing_.upload_backlog_;
    request.rack_id = routing_.router_.rack_id();
    request.is_tree_root = hop.is_tree_root;
    request.accepts_bypass = hop.kind == HopKind::kOwner && !request.relay_name.empty() &&
                             routing_.clock_.Now() >= routing_.bypass_resume_time_;
  }
}

}  // namespace tidepool
