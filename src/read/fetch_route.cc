#include "read/fetch_route.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidepool {
namespace {

constexpr size_t kMaxRedirectHopCount = 2;

wire::FetchMode GetFetchMode(HopKind kind) {
  switch (kind) {
    case HopKind::kTreeParent:
      return wire::FetchMode::Relay;
    case HopKind::kDirectory:
      return wire::FetchMode::Locate;
    case HopKind::kRedirectParent:
      return wire::FetchMode::Join;
    default:
      return wire::FetchMode::Read;
  }
}

}  // namespace

std::optional<Hop> FetchRoute::PopHop() {
  if (stage_ == Stage::kBeforeHostNode) {
    stage_ = Stage::kUnplanned;
    std::optional<Hop> hop = context_.router.FindHostNodeHop(chunk_.key);
    if (hop && !context_.peer_health.IsSuspected(hop->address)) return hop;
  }
  if (stage_ == Stage::kUnplanned) PlanHops();
  while (!hops_.empty()) {
    Hop hop = std::move(hops_.back());
    hops_.pop_back();
    if (!context_.peer_health.IsSuspected(hop.address)) return hop;
  }
  return std::nullopt;
}

void FetchRoute::PlanHops() {
  if (!relay_plan_.uses_tree && max_level_ >= kFirstTreeLevel) {
    relay_plan_ = context_.herd_tracker.PlanFetch(chunk_, byte_count_, context_.clock.Now());
    context_.herd_census.SampleChunk(chunk_, byte_count_, /*is_shared=*/false);
  }
  hops_ = context_.router.PlanPeerHops(chunk_, max_level_, relay_plan_);
  std::ranges::reverse(hops_);
  AvoidCongestedEdge();
  stage_ = Stage::kPlanned;
}

// The substitute is asked like a redirect parent, so it declines instead of fetching the chunk.
void FetchRoute::AvoidCongestedEdge() {
  if (hops_.size() < 2 || hops_.back().kind != HopKind::kTreeParent ||
      !context_.tree_edges.IsCongested(hops_.back().node_name, context_.download_backlog)) {
    return;
  }
  Hop substitute = hops_[hops_.size() - 2];
  if (substitute.level < kOwnerLevel) return;
  substitute.kind = HopKind::kRedirectParent;
  substitute.accepts_redirect = false;
  hops_.push_back(std::move(substitute));
}

void FetchRoute::SkipToSource() {
  hops_.clear();
  stage_ = Stage::kPlanned;
}

void FetchRoute::Restart() { stage_ = Stage::kBeforeHostNode; }

void FetchRoute::FollowRedirect(Hop server, const wire::FetchReplyT& reply) {
  if (max_level_ < kFirstTreeLevel) return;
  const TimePoint now = context_.clock.Now();
  if (reply.kind == wire::ReplyKind::Herd) {
    context_.herd_tracker.RecordHerd(chunk_, nullptr, now);
    if (!std::exchange(relay_plan_, {.uses_tree = true}).uses_tree) PlanHops();
    return;
  }
  if (!std::exchange(server.accepts_redirect, false)) return;
  const HopKind server_kind = server.kind;
  if (server_kind != HopKind::kDirectory) hops_.push_back(std::move(server));
  for (const auto& relay :
       reply.relays | std::views::take(kMaxRedirectHopCount) | std::views::reverse) {
    auto hop = context_.router.FindRedirectHop(chunk_.key, server_kind, relay->name, relay->depth);
    if (!hop) continue;
    hops_.push_back(std::move(*hop));
    context_.herd_tracker.RecordRedirect(chunk_, relay->name, now);
  }
  context_.herd_census.SampleChunk(chunk_, byte_count_, /*is_shared=*/true);
}

void FetchRoute::SetRoutingFields(const Hop& hop, wire::FetchRequestT& request) const {
  const HerdTracker& tracker = context_.herd_tracker;
  const TimePoint now = context_.clock.Now();
  request.level = static_cast<uint8_t>(hop.level);
  request.mode = GetFetchMode(hop.kind);
  request.knows_herd = relay_plan_.uses_tree;
  request.is_cohort = relay_plan_.cohort != nullptr;
  request.is_hot = tracker.IsHot(chunk_, now);
  if (hop.accepts_bypass) {
    request.accepts_bypass = true;
    request.is_hot |= tracker.IsServingRestore(chunk_, now);
    request.knows_herd = tracker.IsClusterHerd(chunk_, now);
  }
  if (hop.accepts_redirect) {
    request.accepts_redirect = true;
    if (context_.cache != nullptr) request.relay_name = context_.node_name;
    request.preferred_relay = tracker.latest_relay();
    request.upload_backlog = context_.upload_backlog;
    request.rack_id = context_.router.rack_id();
    request.is_tree_root = hop.is_tree_root;
  }
}

}  // namespace tidepool
