#include "snapshot/node/replica_placement.h"

#include <algorithm>
#include <utility>

#include "snapshot/part/part_format.h"

namespace tidepool {
namespace {

// The later successors take the pieces that the first ones refuse.
constexpr size_t kMaxSuccessorCount = 32;

bool IsSameDomain(const Member& left, const Member& right) {
  return &left == &right || (!left.rack.empty() && left.rack == right.rack);
}

}  // namespace

ReplicaPlacement::ReplicaPlacement(MemberListPtr members, std::string_view own_name)
    : members_(std::move(members)), own_member_(FindMember(own_name)) {
  if (own_member_ == nullptr) return;
  const uint64_t own_position = ComputeHash64(AsBytes(own_name));
  std::vector<std::pair<uint64_t, const Member*>> ring;
  for (const Member& member : members_->members) {
    if (member.role == NodeRole::kHost && member.is_available && &member != own_member_)
      ring.emplace_back(ComputeHash64(AsBytes(member.name)) - own_position, &member);
  }
  std::ranges::sort(ring);
  host_count_ = ring.size() + 1;
  for (const auto& [distance, member] : ring) {
    auto& successors =
        IsSameDomain(*member, *own_member_) ? same_domain_successors_ : other_domain_successors_;
    if (successors.size() < kMaxSuccessorCount) successors.push_back(member);
  }
}

const Member* ReplicaPlacement::FindMember(std::string_view name) const {
  const auto member = std::ranges::lower_bound(members_->members, name, {}, &Member::name);
  return member != members_->members.end() && member->name == name ? &*member : nullptr;
}

std::vector<const Member*> ReplicaPlacement::RankCandidates(const std::vector<std::string>& holders,
                                                            size_t rotation) const {
  if (own_member_ == nullptr) return {};
  std::vector<const Member*> holder_members;
  for (const std::string& name : holders) {
    if (const Member* member = FindMember(name)) holder_members.push_back(member);
  }
  std::vector<const Member*> candidates = other_domain_successors_;
  const auto is_in_other_domain = [&](const Member* member) {
    return !IsSameDomain(*member, *own_member_);
  };
  if (candidates.empty() || std::ranges::any_of(holder_members, is_in_other_domain))
    candidates.append_range(same_domain_successors_);
  if (const size_t width = std::min<size_t>(candidates.size(), kMaxDataPieceCount); width > 0) {
    const std::span first = std::span(candidates).first(width);
    std::ranges::rotate(first, first.subspan(rotation % width).begin());
    // The nodes that have no share of this part are the least loaded by it.
    std::ranges::rotate(std::span(candidates).subspan(1),
                        std::span(candidates).subspan(width).begin());
  }
  std::erase_if(candidates, [&](const Member* member) {
    return std::ranges::contains(holder_members, member);
  });
  std::ranges::stable_partition(candidates, [&](const Member* member) {
    return std::ranges::none_of(
        holder_members, [&](const Member* holder) { return IsSameDomain(*holder, *member); });
  });
  return candidates;
}

}  // namespace tidepool
