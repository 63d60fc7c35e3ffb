#include "read/routing/router.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "read/routing/relay_tree.h"

namespace tidepool {
namespace {

static_assert(kFirstTreeLevel + kMaxTreeDepth < kHostNodeLevel);

// Values of Hop::source_distance. Every requester ranks above the nodes that it can wait for.
constexpr double kTreeRootDistance = 0.15;
constexpr double kPeerDistance = 0.45;
constexpr double kRedirectDistance = 0.6;
constexpr double kGroupRedirectDistance = 0.7;
constexpr double kDistancePerRedirect = 0.025;
constexpr double kLeafDistance = 0.85;

// In a smaller cluster, owners share the uploads evenly enough.
constexpr size_t kMinTreeHostCount = 8;
// An owner serves fewer hosts without a redirect.
constexpr size_t kMinReaderCount = 3;
constexpr size_t kMinGroupSize = 32;
// With fewer rows, a host soon has a connection to every other one.
constexpr size_t kMinGridRowCount = 8;

// In a large cluster, a tracker has as many members as there are groups.
size_t GetGroupSize(size_t host_count) {
  return std::max(kMinGroupSize, static_cast<size_t>(std::sqrt(host_count)));
}

// Returns a chunk that every node assigns to the shard of `stripe_key`.
Chunk MakeShardSelector(const ChunkKey& stripe_key) {
  return {.kind = ChunkKind::kMetadata, .key = stripe_key};
}

// Returns `hop` with the name and address of `member`.
std::optional<Hop> ResolveHop(const Member* member, const Chunk& chunk, Hop hop) {
  if (member == nullptr || !member->is_available) return std::nullopt;
  hop.node_name = member->name;
  hop.address =
      member->addresses[GetShardIndex(chunk, member->GetStripeSize(), member->addresses.size())];
  return hop;
}

}  // namespace

Router::Router(RelayMode relay_mode, std::string node_name, std::optional<NodeRole> node_role)
    : relay_mode_(relay_mode), node_name_(std::move(node_name)), node_role_(node_role) {}

void Router::SetPlacement(PlacementPtr placement) {
  placement_ = std::move(placement);
  LocateHost();
}

void Router::SetHostNode(std::string name, std::vector<Address> addresses, uint32_t stripe_size) {
  if (!name.empty()) node_name_ = std::move(name);
  host_node_addresses_ = std::move(addresses);
  host_node_stripe_size_ = stripe_size;
  LocateHost();
}

void Router::LocateHost() {
  host_index_ = placement_->FindHostIndex(node_name_);
  if (!host_index_) return;
  rack_id_ = static_cast<uint32_t>(ComputeHash64(AsBytes(placement_->hosts()[*host_index_]->rack)));
}

std::vector<Hop> Router::PlanPeerHops(const Chunk& chunk, int max_level,
                                      const RelayPlan& plan) const {
  std::vector<Hop> route;
  if (node_role_ == NodeRole::kRegional) return route;
  const double node_distance = AppendCacheHops(route, chunk, max_level, plan);
  std::erase_if(route, [&](const Hop& hop) { return hop.level >= max_level; });
  for (Hop& hop : route) hop.source_distance = node_role_ ? node_distance : 1;
  return route;
}

RelayPlan Router::PlanGroup(std::span<const std::string> host_names) const {
  std::set<size_t> indices;
  for (const std::string& name : host_names) {
    if (const auto index = placement_->FindHostIndex(name)) indices.insert(*index);
  }
  if (relay_mode_ != RelayMode::kTree || host_count() < kMinTreeHostCount ||
      indices.size() < kMinReaderCount || !host_index_ || !indices.contains(*host_index_)) {
    return {};
  }
  // The other hosts then relay too, as do those that have yet to declare the group.
  if (indices.size() > host_count() * 3 / 4) return {.uses_tree = true};
  auto group = std::make_shared<ReaderGroup>(placement_);
  for (const size_t index : indices) {
    if (index == host_index_) group->own_index = group->hosts.size();
    group->hosts.push_back(placement_->hosts()[index]);
  }
  return {.uses_tree = true, .group = std::move(group)};
}

std::vector<Hop> Router::PlanRoute(const Chunk& chunk) const {
  std::vector<Hop> route = PlanPeerHops(chunk, kReaderLevel, {});
  if (auto hop = FindHostNodeHop(chunk)) route.insert(route.begin(), std::move(*hop));
  route.push_back({.kind = HopKind::kSource});
  return route;
}

double Router::AppendCacheHops(std::vector<Hop>& route, const Chunk& chunk, int max_level,
                               const RelayPlan& plan) const {
  const Member* regional = RankMembers(chunk, NodeRole::kRegional).owner;
  const auto [owner, alternate] =
      max_level > kOwnerLevel ? RankMembers(chunk, NodeRole::kHost) : RankedMembers{};
  if (owner == nullptr || (node_role_ && owner->name == node_name_)) {
    const std::optional<double> tree_depth = owner != nullptr && plan.IsClusterHerd()
                                                 ? AppendTreeHops(route, chunk, nullptr)
                                                 : std::nullopt;
    AppendHop(route, regional, chunk,
              {.kind = HopKind::kRegional,
               .level = kRegionalLevel,
               .accepts_bypass = node_role_.has_value()});
    return tree_depth ? std::lerp(kTreeRootDistance, kLeafDistance, *tree_depth) : 0;
  }

  const bool accepts_redirect = max_level >= kFirstTreeLevel;
  const std::optional<double> tree_depth =
      plan.uses_tree ? AppendTreeHops(route, chunk, plan.group.get()) : std::nullopt;
  if (plan.uses_tracker && accepts_redirect && host_count() > kMinGroupSize) {
    if (auto hop = FindGroupTrackerHop(GetHostStripeKey(chunk))) route.push_back(std::move(*hop));
  }
  AppendHop(route, owner, chunk,
            {.kind = HopKind::kOwner,
             .level = kOwnerLevel,
             .accepts_redirect = accepts_redirect,
             .is_tree_root = tree_depth == 0.0 && !plan.group});
  Hop fallback{
      .kind = HopKind::kRegional, .level = kRegionalLevel, .accepts_redirect = accepts_redirect};
  AppendHop(route, regional, chunk, fallback);
  fallback.kind = HopKind::kAlternate;
  AppendHop(route, alternate, chunk, fallback);
  return tree_depth ? std::lerp(kTreeRootDistance, kLeafDistance, *tree_depth) : kPeerDistance;
}

std::optional<double> Router::AppendTreeHops(std::vector<Hop>& route, const Chunk& chunk,
                                             const ReaderGroup* group) const {
  if (!host_index_) return std::nullopt;
  const auto hosts = group != nullptr ? std::span(group->hosts) : placement_->hosts();
  const size_t own_index = group != nullptr ? group->own_index : *host_index_;
  // A root that reads whole stripes makes large source requests. Hosts with small caches, and blobs
  // with one stripe, need shorter runs to keep both trees busy.
  const bool alternates_stripes =
      chunk.is_in_large_blob && placement_->GetStripeSize(NodeRole::kHost) == kMaxStripeSize;
  const std::vector<TreeParent> parents = GetBinaryTreeParents(
      chunk, own_index, hosts.size(), alternates_stripes ? kMaxStripeSize : kChunkSize);
  for (const TreeParent& parent : parents) {
    AppendHop(route, hosts[parent.host_index], chunk,
              {.kind = HopKind::kTreeParent, .level = kFirstTreeLevel + parent.depth});
  }
  return parents.empty() ? 0 : parents.front().child_depth_fraction;
}

void Router::AppendHop(std::vector<Hop>& route, const Member* member, const Chunk& chunk,
                       Hop hop) const {
  if (auto resolved = ResolvePeerHop(member, chunk, std::move(hop))) {
    route.push_back(std::move(*resolved));
  }
}

std::optional<Hop> Router::ResolvePeerHop(const Member* member, const Chunk& chunk, Hop hop) const {
  const bool has_own_node = node_role_ || !host_node_addresses_.empty();
  if (member != nullptr && has_own_node && member->name == node_name_) return std::nullopt;
  return ResolveHop(member, chunk, std::move(hop));
}

std::optional<Hop> Router::FindOwnerHop(const Chunk& chunk, NodeRole role) const {
  return ResolveHop(RankMembers(chunk, role).owner, chunk,
                    role == NodeRole::kHost
                        ? Hop{.kind = HopKind::kOwner, .level = kOwnerLevel}
                        : Hop{.kind = HopKind::kRegional, .level = kRegionalLevel});
}

std::optional<Hop> Router::FindRedirectHop(const Chunk& chunk, HopKind server_kind,
                                           std::string_view name, int depth) const {
  const bool is_in_group = server_kind == HopKind::kGroupTracker;
  const int first_level = is_in_group ? kFirstGroupRedirectLevel : kFirstRedirectLevel;
  const double distance = std::min(
      (is_in_group ? kGroupRedirectDistance : kRedirectDistance) + (depth * kDistancePerRedirect),
      is_in_group ? kLeafDistance : kGroupRedirectDistance - kDistancePerRedirect);
  return ResolveHop(placement_->FindMember(name), chunk,
                    {.kind = HopKind::kRedirectParent,
                     .level = first_level + std::min(depth, kMaxRedirectDepth),
                     .source_distance = distance});
}

std::optional<Hop> Router::FindAlternateHop(const Chunk& chunk) const {
  return ResolvePeerHop(RankMembers(chunk, NodeRole::kHost).alternate, chunk,
                        {.kind = HopKind::kAlternate, .level = kRegionalLevel});
}

// It is asked like a redirect parent, so it declines instead of fetching the chunk.
std::optional<Hop> Router::FindFormerOwnerHop(const Chunk& chunk) const {
  if (node_role_ != NodeRole::kHost || UsesGrid()) return std::nullopt;
  const auto [owner, alternate] = RankMembers(chunk, NodeRole::kHost);
  if (owner == nullptr || owner->name != node_name_) return std::nullopt;
  return ResolveHop(
      alternate, chunk,
      {.kind = HopKind::kRedirectParent, .level = kRegionalLevel, .is_former_owner = true});
}

// A tracker waits for no fetch, so it has the lowest level of a node.
std::optional<Hop> Router::FindGroupTrackerHop(const ChunkKey& stripe_key) const {
  if (!host_index_) return std::nullopt;
  const auto hosts =
      placement_->hosts().subspan(*host_index_ - (*host_index_ % GetGroupSize(host_count())));
  const auto host = std::ranges::find_if(hosts, &Member::is_available);
  return ResolvePeerHop(
      host == hosts.end() ? nullptr : *host, MakeShardSelector(stripe_key),
      {.kind = HopKind::kGroupTracker, .level = kRegionalLevel, .accepts_redirect = true});
}

std::vector<const Member*> Router::GetTreeNeighbors() const {
  std::vector<const Member*> hosts;
  if (!host_index_ || host_count() <= kMinGroupSize || relay_mode_ != RelayMode::kTree)
    return hosts;
  if (auto hop = FindGroupTrackerHop({})) hosts.push_back(placement_->FindMember(hop->node_name));
  for (const uint64_t offset : {0U, kChunkSize}) {
    const auto parents = GetBinaryTreeParents({.offset = offset}, *host_index_, host_count());
    if (!parents.empty()) hosts.push_back(placement_->hosts()[parents.front().host_index]);
  }
  return hosts;
}

bool Router::UsesGrid() const {
  return node_role_ && host_index_ && host_count() > kMinGridRowCount * kMinGroupSize;
}

std::vector<const Member*> Router::GetGridNeighbors() const {
  if (!host_index_) return {};
  const size_t width = UsesGrid() ? GetGroupSize(host_count()) : host_count();
  const size_t own_index = *host_index_;
  std::vector<const Member*> hosts;
  // Each host starts with its successor, so that none is probed by all of its neighbors at once.
  for (size_t distance = 1; distance < host_count(); ++distance) {
    const size_t index = (own_index + distance) % host_count();
    if (index / width == own_index / width || index % width == own_index % width) {
      hosts.push_back(placement_->hosts()[index]);
    }
  }
  for (const Member& member : placement_->member_list().members) {
    if (member.role == NodeRole::kRegional) hosts.push_back(&member);
  }
  return hosts;
}

std::vector<Hop> Router::FindForwardingHops(const Chunk& chunk, std::string_view owner_name) const {
  const size_t width = GetGroupSize(host_count());
  const size_t own_index = *host_index_;
  const size_t owner_index = placement_->FindHostIndex(owner_name).value_or(own_index);
  std::vector<Hop> hops;
  // The host in the own row comes first, because a row tends to be one rack.
  for (const auto& [row_host, column_host] :
       {std::pair(own_index, owner_index), std::pair(owner_index, own_index)}) {
    const size_t index = (row_host / width * width) + (column_host % width);
    if (index >= host_count() || index == owner_index) continue;
    AppendHop(hops, placement_->hosts()[index], chunk,
              {.kind = HopKind::kAlternate,
               .level = kFirstRedirectLevel,
               .source_distance = kRedirectDistance});
  }
  return hops;
}

std::optional<Hop> Router::FindHostNodeHop(const Chunk& chunk) const {
  if (host_node_addresses_.empty()) return std::nullopt;
  return Hop{.kind = HopKind::kHostNode,
             .level = kHostNodeLevel,
             .node_name = node_name_,
             .address = host_node_addresses_[GetShardIndex(chunk, host_node_stripe_size_,
                                                           host_node_addresses_.size())],
             .source_distance = 1};
}

bool Router::IsOwner(const Chunk& chunk) const {
  const Member* owner = RankMembers(chunk, NodeRole::kHost).owner;
  return owner == nullptr || owner->name == node_name_;
}

}  // namespace tidepool
