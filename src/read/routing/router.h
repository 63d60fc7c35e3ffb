#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "read/read_config.h"
#include "read/routing/placement.h"

namespace tidepool {

// A level bounds a hop's distance from the source. A request carries the level of its hop, and the
// server waits only for fetches with a lower level. Waits therefore form no cycle, whatever member
// lists the nodes have.
inline constexpr int kSourceLevel = 0;  // Also local flash.
inline constexpr int kRegionalLevel = 1;
inline constexpr int kOwnerLevel = 2;
inline constexpr int kFirstRedirectLevel = 3;
// Above the owner's redirects, because the first requester of a group may follow one of those.
inline constexpr int kFirstGroupRedirectLevel = 66;
inline constexpr int kFirstTreeLevel = 128;
inline constexpr int kHostNodeLevel = 255;
inline constexpr int kReaderLevel = 256;
inline constexpr int kMaxRedirectDepth = kFirstTreeLevel - kFirstGroupRedirectLevel - 1;

enum class HopKind : uint8_t {
  kHostNode,
  kTreeParent,
  kGroupTracker,  // Sends no blocks: it names a host of the same group that requested them earlier.
  kRedirectParent,
  kOwner,
  kRegional,
  kAlternate,  // A host that fetches in the owner's place: the second-ranked one, or a neighbor.
};

struct Hop {
  HopKind kind = HopKind::kOwner;
  int level = kOwnerLevel;
  std::string node_name;
  Address address;
  bool accepts_redirect = false;
  bool accepts_bypass = false;  // Reading the source instead would lose no coalescing.
  bool is_tree_root = false;    // The requester is the root of the cluster's relay tree.
  bool is_former_owner = false;
  // The requester's rank among those that wait for a chunk, from 0 at the owner to 1 at a client.
  double source_distance = 0;
};

// Hosts that read the same bytes at the same time, and have relay trees of their own.
struct ReaderGroup {
  PlacementPtr placement;            // Owns the members.
  std::vector<const Member*> hosts;  // In tree order.
  size_t own_index = 0;
};

using ReaderGroupPtr = std::shared_ptr<const ReaderGroup>;

// The hops that precede the owner.
struct RelayPlan {
  [[nodiscard]] bool IsClusterHerd() const { return uses_tree && !group; }

  bool uses_tracker = false;
  bool uses_tree = false;
  ReaderGroupPtr group;  // The hosts of the tree; null for the whole cluster.
};

// Returns which shard of `member` holds `chunk`.
inline size_t GetShardIndex(const Chunk& chunk, const Member& member) {
  return GetShardIndex(chunk, member.GetStripeSize(), member.addresses.size());
}

// Chooses the hops of a fetch. It performs no I/O.
//
// Consecutive hosts form groups. The first available host of a group is its tracker, which
// redirects the members of a herd that has declared no ReaderGroup to each other.
class Router {
 public:
  // `node_role` is empty in a client, where `node_name` names the node of the client's host.
  Router(RelayMode relay_mode, std::string node_name, std::optional<NodeRole> node_role)
      : relay_mode_(relay_mode), node_name_(std::move(node_name)), node_role_(node_role) {}

  void SetPlacement(PlacementPtr placement);
  void SetHostNode(std::string name, std::vector<Address> addresses, uint32_t stripe_size);

  // Returns the hops to other machines' nodes below `max_level`, in the order in which to try them.
  [[nodiscard]] std::vector<Hop> PlanPeerHops(const Chunk& chunk, int max_level,
                                              const RelayPlan& plan) const;
  // Returns how this host reads together with `host_names`. Names without a node are ignored.
  [[nodiscard]] RelayPlan PlanGroup(std::span<const std::string> host_names) const;

  // Each returns nothing if the node does not exist or is unavailable.
  [[nodiscard]] std::optional<Hop> FindOwnerHop(const Chunk& chunk, NodeRole role) const;
  [[nodiscard]] std::optional<Hop> FindRedirectHop(const Chunk& chunk, HopKind server_kind,
                                                   std::string_view name, int depth) const;
  [[nodiscard]] std::optional<Hop> FindHostNodeHop(const Chunk& chunk) const;
  [[nodiscard]] const Address* FindHostNodeAddress(const Chunk& chunk) const;
  // It also returns nothing if the node is this host's.
  [[nodiscard]] std::optional<Hop> FindAlternateHop(const Chunk& chunk) const;

  // If this host's node owns `chunk`, returns the host that owned it before this one joined. It
  // returns nothing with a grid, where a new host takes over a negligible share.
  [[nodiscard]] std::optional<Hop> FindFormerOwnerHop(const Chunk& chunk) const;

  // Returns the few hosts that this one contacts first in a herd of a cluster with several groups.
  [[nodiscard]] std::vector<const Member*> GetTreeNeighbors() const;

  // Returns whether this is a host node of a cluster that is large enough for a NeighborGrid.
  [[nodiscard]] bool UsesGrid() const;

  // Returns the other hosts of this host's row and column, or all of them without a grid, and the
  // regional nodes.
  [[nodiscard]] std::vector<const Member*> GetGridNeighbors() const;

  // Returns the neighbors that share a row or column with `owner_name`. Requires UsesGrid().
  [[nodiscard]] std::vector<Hop> FindForwardingHops(const Chunk& chunk,
                                                    std::string_view owner_name) const;

  // Returns SchedulingParameters::batch_id for the requests of `chunk`.
  [[nodiscard]] uint64_t GetBatchId(const Chunk& chunk) const {
    const ChunkKey key = placement_->GetPlacementKey(chunk, NodeRole::kHost);
    return key == chunk.key ? 0 : key.low;
  }

  // Returns whether this host owns the chunk.
  [[nodiscard]] bool IsOwner(const Chunk& chunk) const;
  [[nodiscard]] const std::string& node_name() const { return node_name_; }
  [[nodiscard]] std::optional<NodeRole> node_role() const { return node_role_; }
  [[nodiscard]] bool has_host_node() const { return !host_node_addresses_.empty(); }
  [[nodiscard]] const auto& host_node_addresses() const { return host_node_addresses_; }
  [[nodiscard]] size_t host_count() const { return placement_->hosts().size(); }
  [[nodiscard]] uint32_t rack_id() const { return rack_id_; }
  [[nodiscard]] const PlacementPtr& placement() const { return placement_; }

  // Returns null in a cluster of one group, and if this host is the tracker.
  [[nodiscard]] const Member* FindGroupTracker() const;

 private:
  [[nodiscard]] RankedMembers RankMembers(const Chunk& chunk, NodeRole role) const {
    return placement_->RankMembers(placement_->GetPlacementKey(chunk, role), role);
  }
  const Member* ExcludeOwnNode(const Member* member) const;
  // Ignores a `member` that is null, unavailable or this host's node.
  void AppendHop(std::vector<Hop>& route, const Member* member, const Chunk& chunk, Hop hop) const;
  // Returns this host's depth in the chunk's tree as a fraction of the height, if it has one.
  std::optional<double> AppendTreeHops(std::vector<Hop>& route, const Chunk& chunk,
                                       const ReaderGroup* group) const;

  RelayMode relay_mode_;
  std::string node_name_;
  std::optional<NodeRole> node_role_;
  std::vector<Address> host_node_addresses_;
  uint32_t host_node_stripe_size_ = kChunkSize;
  PlacementPtr placement_ = std::make_shared<Placement>();
  std::optional<size_t> host_index_;  // In Placement::hosts().
  uint32_t rack_id_ = 0;
};

}  // namespace tidepool
