#include "read/router.h"

#include <algorithm>
#include <utility>

#include "read/relay_tree.h"

namespace tidepool {
namespace {

static_assert(kFirstTreeLevel + kMaxTreeDepth < kHostNodeLevel);

// Timeouts grow with the distance from the source. The first waiter to reach the source reports
// progress to those behind it before they time out, and the last one still meets the 1 s bound.
constexpr Duration kOwnerTimeout = 560ms;
constexpr Duration kTreeRootTimeout = 620ms;
constexpr Duration kPeerTimeout = 820ms;
constexpr Duration kRedirectTimeoutStep = 10ms;
constexpr Duration kLeafTimeout = 900ms;
constexpr Duration kClientTimeout = 960ms;

Duration GetTreeTimeout(double depth_fraction) {
  return kTreeRootTimeout +
         FromSeconds(depth_fraction * ToSeconds(kLeafTimeout - kTreeRootTimeout));
}

const Address& SelectShardAddress(const std::vector<Address>& addresses, const ChunkKey& key) {
  return addresses[GetShardIndex(key, addresses.size())];
}

// Returns `hop` with the name and address of `member`.
std::optional<Hop> ResolveHop(const Member* member, const ChunkKey& key, Hop hop) {
  if (member == nullptr || !member->is_available) return std::nullopt;
  hop.node_name = member->name;
  hop.address = SelectShardAddress(member->addresses, key);
  return hop;
}

}  // namespace

Router::Router(RelayMode relay_mode, std::string node_name, std::optional<NodeRole> node_role)
    : relay_mode_(relay_mode), node_name_(std::move(node_name)), node_role_(node_role) {}

void Router::SetHostNode(std::string name, std::vector<Address> addresses) {
  if (!name.empty()) node_name_ = std::move(name);
  host_node_addresses_ = std::move(addresses);
}

std::vector<Hop> Router::PlanRoute(const Chunk& chunk, int max_level, bool is_herd) const {
  std::vector<Hop> route;
  if (auto hop = FindHostNodeHop(chunk.key)) route.push_back(std::move(*hop));
  if (node_role_ != NodeRole::kRegional) {
    const Duration node_timeout = AppendCacheHops(route, chunk, max_level, is_herd);
    for (Hop& hop : route) hop.progress_timeout = node_role_ ? node_timeout : kClientTimeout;
  }
  std::erase_if(route, [&](const Hop& hop) { return hop.level >= max_level; });
  route.push_back({.kind = HopKind::kSource});
  return route;
}

Duration Router::AppendCacheHops(std::vector<Hop>& route, const Chunk& chunk, int max_level,
                                 bool is_herd) const {
  const ChunkKey& key = chunk.key;
  const Member* regional = placement_->FindOwner(key, NodeRole::kRegional);
  const Member* owner =
      max_level > kOwnerLevel ? placement_->FindOwner(key, NodeRole::kHost) : nullptr;
  if (owner == nullptr || (node_role_ && owner->name == node_name_)) {
    AppendHop(route, regional, key,
              {.kind = HopKind::kRegional,
               .level = kRegionalLevel,
               .accepts_bypass = node_role_.has_value()});
    return kOwnerTimeout;
  }

  const bool accepts_redirect = relay_mode_ != RelayMode::kNone && max_level >= kFirstTreeLevel;
  const std::optional<double> tree_depth = is_herd ? AppendTreeHops(route, chunk) : std::nullopt;
  AppendHop(route, owner, key,
            {.kind = HopKind::kOwner,
             .level = kOwnerLevel,
             .accepts_redirect = accepts_redirect,
             .is_tree_root = tree_depth == 0.0});
  Hop fallback{
      .kind = HopKind::kRegional, .level = kRegionalLevel, .accepts_redirect = accepts_redirect};
  AppendHop(route, regional, key, fallback);
  fallback.kind = HopKind::kAlternate;
  AppendHop(route, placement_->FindOwner(key, NodeRole::kHost, owner), key, fallback);
  return tree_depth.transform(GetTreeTimeout).value_or(kPeerTimeout);
}

std::optional<double> Router::AppendTreeHops(std::vector<Hop>& route, const Chunk& chunk) const {
  const std::optional<size_t> host_index = placement_->FindHostIndex(node_name_);
  if (!host_index) return std::nullopt;
  const auto get_parents =
      relay_mode_ == RelayMode::kRadix ? GetRadixTreeParents : GetBinaryTreeParents;
  const std::vector<TreeParent> parents = get_parents(chunk, *host_index, host_count());
  for (const TreeParent& parent : parents) {
    AppendHop(route, placement_->hosts()[parent.host_index], chunk.key,
              {.kind = HopKind::kTreeParent, .level = kFirstTreeLevel + parent.depth});
  }
  return parents.empty() ? 0 : parents.front().child_depth_fraction;
}

void Router::AppendHop(std::vector<Hop>& route, const Member* member, const ChunkKey& key,
                       Hop hop) const {
  if (auto resolved = ResolvePeerHop(member, key, std::move(hop))) {
    route.push_back(std::move(*resolved));
  }
}

std::optional<Hop> Router::ResolvePeerHop(const Member* member, const ChunkKey& key,
                                          Hop hop) const {
  const bool has_own_node = node_role_ || !host_node_addresses_.empty();
  if (member != nullptr && has_own_node && member->name == node_name_) return std::nullopt;
  return ResolveHop(member, key, std::move(hop));
}

std::optional<Hop> Router::FindOwnerHop(const ChunkKey& key, NodeRole role) const {
  return ResolveHop(placement_->FindOwner(key, role), key,
                    role == NodeRole::kHost
                        ? Hop{.kind = HopKind::kOwner, .level = kOwnerLevel}
                        : Hop{.kind = HopKind::kRegional, .level = kRegionalLevel});
}

std::optional<Hop> Router::FindRedirectHop(const ChunkKey& key, std::string_view name,
                                           int depth) const {
  return ResolveHop(placement_->FindMember(name), key,
                    {.kind = HopKind::kRedirectParent,
                     .level = kFirstRedirectLevel + std::min(depth, kMaxRedirectDepth),
                     .progress_timeout = std::min(
                         kPeerTimeout + ((depth + 1) * kRedirectTimeoutStep), kLeafTimeout)});
}

std::optional<Hop> Router::FindAlternateHop(const ChunkKey& key) const {
  const Member* owner = placement_->FindOwner(key, NodeRole::kHost);
  return ResolvePeerHop(
      placement_->FindOwner(key, NodeRole::kHost, owner), key,
      {.kind = HopKind::kAlternate, .level = kRegionalLevel, .progress_timeout = kOwnerTimeout});
}

std::optional<Hop> Router::FindHostNodeHop(const ChunkKey& key) const {
  if (host_node_addresses_.empty()) return std::nullopt;
  return Hop{.kind = HopKind::kHostNode,
             .level = kHostNodeLevel,
             .node_name = node_name_,
             .address = SelectShardAddress(host_node_addresses_, key)};
}

bool Router::IsOwner(const ChunkKey& key) const {
  const Member* owner = placement_->FindOwner(key, NodeRole::kHost);
  return owner == nullptr || owner->name == node_name_;
}

}  // namespace tidepool
