#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "format/chunk.h"
#include "format/members.h"

namespace tidepool {

// The two best-ranked members for a stripe. Each is null if there are too few members.
struct RankedMembers {
  const Member* owner = nullptr;
  const Member* alternate = nullptr;
};

// Maps stripes to members by weighted rendezvous hashing. Immutable, so threads may share it.
// Returned members live as long as the Placement.
class Placement {
 public:
  explicit Placement(MemberListPtr members = std::make_shared<MemberList>());

  // Ranks the members with `role`. Unavailable members keep their rank.
  [[nodiscard]] RankedMembers RankMembers(const ChunkKey& key, NodeRole role) const;
  [[nodiscard]] const Member* FindOwner(const ChunkKey& key, NodeRole role) const {
    return RankMembers(key, role).owner;
  }
  // Returns the key by which the members with `role` are ranked for `chunk`.
  [[nodiscard]] ChunkKey GetPlacementKey(const Chunk& chunk, NodeRole role) const {
    return GetStripeKey(chunk, GetStripeSize(role));
  }
  [[nodiscard]] uint32_t GetStripeSize(NodeRole role) const {
    return (role == NodeRole::kHost ? hosts_ : regional_nodes_).stripe_size;
  }

  [[nodiscard]] const Member* FindMember(std::string_view name) const;

  // The hosts ordered by rack and name, which is their order in relay trees.
  [[nodiscard]] std::span<const Member* const> hosts() const { return hosts_.members; }
  [[nodiscard]] std::optional<size_t> FindHostIndex(std::string_view name) const;

  [[nodiscard]] const MemberList& member_list() const { return *members_; }

 private:
  struct RoleGroup {
    std::vector<const Member*> members;
    std::vector<uint64_t> seeds;  // A hash of each member's name.
    double max_weight = 0;
    bool has_equal_weights = false;
    uint32_t stripe_size = kChunkSize;  // The median of the members.
  };

  [[nodiscard]] RoleGroup BuildGroup(NodeRole role) const;

  MemberListPtr members_;
  RoleGroup hosts_;
  RoleGroup regional_nodes_;
};

using PlacementPtr = std::shared_ptr<const Placement>;

}  // namespace tidepool
