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

// Returns `hop` with the name and address of `member`.
std::optional<Hop> ResolveHop(const Member* member, const Chunk& chunk, Hop hop) {
  if (member == nullptr || !member->is_available) return std::nullopt;
  hop.node_name = member->name;
  hop.address = member->addresses[GetShardIndex(chunk, *member)];
  return hop;
}

}  // namespace

void Router::SetPlacement(PlacementPtr placement) {
  placement_ = std::move(placement);
  host_index_ = placement_->FindHostIndex(node_name_);
  if (!host_index_) return;
  rack_id_ = static_cast<uint32_t>(ComputeHash64(AsBytes(placement_->hosts()[*host_index_]->rack)));
}

void Router::SetHostNode(std::string name, std::vector<Address> addresses, uint32_t stripe_size) {
  if (!name.empty()) node_name_ = std::move(name);
  host_node_addresses_ = std::move(addresses);
  host_node_stripe_size_ = stripe_size;
  SetPlacement(placement_);
}

std::vector<Hop> Router::PlanPeerHops(const Chunk& chunk, int max_level,
                                      const RelayPlan& plan) const {
  std::vector<Hop> route;
  if (node_role_ == NodeRole::kRegional) return route;
  const Member* regional = RankMembers(chunk, NodeRole::kRegional).owner;
  const auto [owner, alternate] =
      max_level > kOwnerLevel ? RankMembers(chunk, NodeRole::kHost) : RankedMembers{};
  const bool is_owner = owner == nullptr || (node_role_ && owner->name == node_name_);
  const bool uses_tree = owner != nullptr && (is_owner ? plan.IsClusterHerd() : plan.uses_tree);
  const auto tree_depth = uses_tree ? AppendTreeHops(route, chunk, plan.group.get()) : std::nullopt;
  const bool accepts_redirect = !is_owner && max_level >= kFirstTreeLevel;
  const auto append = [&](const Member* member, Hop hop) {
    hop.accepts_redirect = accepts_redirect;
    AppendHop(route, member, chunk, std::move(hop));
  };
  if (plan.uses_tracker && accepts_redirect) {
    // A tracker waits for no fetch, so it has the lowest level of a node.
    append(FindGroupTracker(), {HopKind::kGroupTracker, kRegionalLevel});
  }
  if (!is_owner) {
    const bool is_root = tree_depth == 0.0 && !plan.group;
    append(owner, {.kind = HopKind::kOwner, .level = kOwnerLevel, .is_tree_root = is_root});
  }
  append(regional, {.kind = HopKind::kRegional,
                    .level = kRegionalLevel,
                    .accepts_bypass = is_owner && node_role_});
  if (!is_owner) append(alternate, {HopKind::kAlternate, kRegionalLevel});
  double node_distance = is_owner ? 0 : kPeerDistance;
  if (tree_depth) node_distance = std::lerp(kTreeRootDistance, kLeafDistance, *tree_depth);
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
  auto resolved = ResolveHop(ExcludeOwnNode(member), chunk, std::move(hop));
  if (resolved) route.push_back(std::move(*resolved));
}

const Member* Router::ExcludeOwnNode(const Member* member) const {
  const bool has_own_node = node_role_ || has_host_node();
  return member != nullptr && has_own_node && member->name == node_name_ ? nullptr : member;
}

std::optional<Hop> Router::FindOwnerHop(const Chunk& chunk, NodeRole role) const {
  return ResolveHop(RankMembers(chunk, role).owner, chunk,
                    role == NodeRole::kHost ? Hop{HopKind::kOwner, kOwnerLevel}
                                            : Hop{HopKind::kRegional, kRegionalLevel});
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
  return ResolveHop(ExcludeOwnNode(RankMembers(chunk, NodeRole::kHost).alternate), chunk,
                    {.kind = HopKind::kAlternate, .level = kRegionalLevel});
}

// It is asked like a redirect parent, so it declines instead of fetching the chunk.
std::optional<Hop> Router::FindFormerOwnerHop(const Chunk& chunk) const {
  if (node_role_ != NodeRole::kHost) return std::nullopt;
  const auto [owner, alternate] = RankMembers(chunk, NodeRole::kHost);
  if (owner == nullptr || owner->name != node_name_) return std::nullopt;
  return ResolveHop(
      alternate, chunk,
      {.kind = HopKind::kRedirectParent, .level = kRegionalLevel, .is_former_owner = true});
}

const Member* Router::FindGroupTracker() const {
  if (!host_index_ || host_count() <= kMinGroupSize) return nullptr;
  const auto hosts =
      placement_->hosts().subspan(*host_index_ - (*host_index_ % GetGroupSize(host_count())));
  const auto host = std::ranges::find_if(hosts, &Member::is_available);
  return host == hosts.end() ? nullptr : ExcludeOwnNode(*host);
}

std::vector<const Member*> Router::GetTreeNeighbors() const {
  if (!host_index_ || host_count() <= kMinGroupSize || relay_mode_ != RelayMode::kTree) return {};
  std::vector<const Member*> hosts;
  if (const Member* tracker = FindGroupTracker()) hosts.push_back(tracker);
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

const Address* Router::FindHostNodeAddress(const Chunk& chunk) const {
  if (host_node_addresses_.empty()) return nullptr;
  return &host_node_addresses_[GetShardIndex(chunk, host_node_stripe_size_,
                                             host_node_addresses_.size())];
}

std::optional<Hop> Router::FindHostNodeHop(const Chunk& chunk) const {
  const Address* address = FindHostNodeAddress(chunk);
  if (address == nullptr) return std::nullopt;
  return Hop{.kind = HopKind::kHostNode,
             .level = kHostNodeLevel,
             .node_name = node_name_,
             .address = *address,
             .source_distance = 1};
}

bool Router::IsOwner(const Chunk& chunk) const {
  const Member* owner = RankMembers(chunk, NodeRole::kHost).owner;
  return owner == nullptr || owner->name == node_name_;
}

}  // namespace tidepool
