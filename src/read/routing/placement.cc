#include "read/routing/placement.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>
#include <tuple>
#include <utility>

namespace tidepool {
namespace {

constexpr double kHashRange = 0x1p64;

double GetWeight(const Member& member) {
  return static_cast<double>(std::max<uint64_t>(member.capacity, 1));
}

auto GetTreeOrder(const Member* member) { return std::tie(member->rack, member->name); }

}  // namespace

Placement::Placement(MemberListPtr members)
    : members_(std::move(members)),
      hosts_(BuildGroup(NodeRole::kHost)),
      regional_nodes_(BuildGroup(NodeRole::kRegional)) {}

Placement::RoleGroup Placement::BuildGroup(NodeRole role) const {
  RoleGroup group;
  for (const Member& member : members_->members) {
    if (member.role == role) group.members.push_back(&member);
  }
  std::ranges::sort(group.members, {}, GetTreeOrder);
  for (const Member* member : group.members) {
    group.seeds.push_back(ComputeHash64(AsBytes(member->name)) | 1);
    group.max_weight = std::max(group.max_weight, GetWeight(*member));
  }
  group.has_equal_weights = std::ranges::all_of(
      group.members, [&](const Member* member) { return GetWeight(*member) == group.max_weight; });
  auto stripe_sizes = group.members | std::views::transform(&Member::GetStripeSize) |
                      std::ranges::to<std::vector>();
  std::ranges::sort(stripe_sizes);
  if (!stripe_sizes.empty()) group.stripe_size = stripe_sizes[stripe_sizes.size() / 2];
  return group;
}

// The lowest score -ln(1 - u) / weight wins, where u is the member's hash as a fraction. A score is
// at least u / max_weight, so all but a few members cost one multiplication and one comparison.
RankedMembers Placement::RankMembers(const ChunkKey& key, NodeRole role) const {
  const RoleGroup& group = role == NodeRole::kHost ? hosts_ : regional_nodes_;
  const uint64_t multiplier = MixBits(key.high + MixBits(key.low)) | 1;
  RankedMembers ranked;
  double owner_score = std::numeric_limits<double>::infinity();
  double alternate_score = owner_score;
  uint64_t max_hash = UINT64_MAX;
  for (const uint64_t& seed : group.seeds) {
    const uint64_t hash = seed * multiplier;
    if (hash > max_hash) [[likely]]
      continue;
    const Member* member = group.members[&seed - group.seeds.data()];
    const double fraction = static_cast<double>(hash >> 11) * 0x1p-53;
    // With equal weights, the logarithm does not change the order.
    const double score = group.has_equal_weights ? fraction / group.max_weight
                                                 : -std::log1p(-fraction) / GetWeight(*member);
    if (score >= alternate_score) continue;
    ranked.alternate = member;
    alternate_score = score;
    if (alternate_score < owner_score) {
      std::swap(ranked.owner, ranked.alternate);
      std::swap(owner_score, alternate_score);
    }
    const double max_fraction = alternate_score * group.max_weight;
    if (max_fraction < 1) max_hash = static_cast<uint64_t>(max_fraction * kHashRange);
  }
  return ranked;
}

const Member* Placement::FindMember(std::string_view name) const {
  const auto found = std::ranges::lower_bound(members_->members, name, {}, &Member::name);
  return found != members_->members.end() && found->name == name ? &*found : nullptr;
}

std::optional<size_t> Placement::FindHostIndex(std::string_view name) const {
  const Member* member = FindMember(name);
  if (member == nullptr || member->role != NodeRole::kHost) return std::nullopt;
  return std::ranges::lower_bound(hosts_.members, GetTreeOrder(member), {}, GetTreeOrder) -
         hosts_.members.begin();
}

}  // namespace tidepool
