#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "read/placement.h"
#include "read/read_config.h"

namespace tidepool {

// A level bounds a hop's distance from the source. A request carries the level of its hop, and the
// server waits only for fetches with a lower level. Waits therefore form no cycle, whatever member
// lists the nodes have.
inline constexpr int kSourceLevel = 0;  // Also local flash.
inline constexpr int kRegionalLevel = 1;
inline constexpr int kOwnerLevel = 2;
inline constexpr int kFirstRedirectLevel = 3;
inline constexpr int kFirstTreeLevel = 128;
inline constexpr int kHostNodeLevel = 255;
inline constexpr int kReaderLevel = 256;
inline constexpr int kMaxRedirectDepth = kFirstTreeLevel - kFirstRedirectLevel - 1;

enum class HopKind : uint8_t {
  kHostNode,
  kTreeParent,
  kRedirectParent,
  kOwner,
  kRegional,
  kAlternate,  // The second-ranked host, which coalesces if the owner and regional node fail.
  kSource,
};

struct Hop {
  HopKind kind = HopKind::kSource;
  int level = kSourceLevel;
  std::string node_name;
  Address address;
  bool accepts_redirect = false;
  bool accepts_bypass = false;  // Reading the source instead would lose no coalescing.
  bool is_tree_root = false;    // The requester is the root of the chunk's relay tree.
  // The time without progress after which a bulk transfer on this hop reads the source.
  Duration progress_timeout{};
};

// Chooses the hops of a fetch. It performs no I/O.
class Router {
 public:
  // `node_role` is empty in a client, where `node_name` names the node of the client's host.
  Router(RelayMode relay_mode, std::string node_name, std::optional<NodeRole> node_role);

  void SetPlacement(PlacementPtr placement) { placement_ = std::move(placement); }
  void SetHostNode(std::string name, std::vector<Address> addresses);

  // Returns the hops below `max_level` in the order in which to try them. The last is the source.
  [[nodiscard]] std::vector<Hop> PlanRoute(const Chunk& chunk, int max_level, bool is_herd) const;

  // Each returns nothing if the node does not exist or is unavailable.
  [[nodiscard]] std::optional<Hop> FindOwnerHop(const ChunkKey& key, NodeRole role) const;
  [[nodiscard]] std::optional<Hop> FindRedirectHop(const ChunkKey& key, std::string_view name,
                                                   int depth) const;
  [[nodiscard]] std::optional<Hop> FindAlternateHop(const ChunkKey& key) const;
  [[nodiscard]] std::optional<Hop> FindHostNodeHop(const ChunkKey& key) const;

  // Returns whether this host owns the chunk.
  [[nodiscard]] bool IsOwner(const ChunkKey& key) const;
  [[nodiscard]] const std::string& node_name() const { return node_name_; }
  [[nodiscard]] bool has_host_node() const { return !host_node_addresses_.empty(); }
  [[nodiscard]] size_t host_count() const { return placement_->hosts().size(); }

 private:
  // Both ignore a `member` that is null, unavailable or this host's node.
  std::optional<Hop> ResolvePeerHop(const Member* member, const ChunkKey& key, Hop hop) const;
  void AppendHop(std::vector<Hop>& route, const Member* member, const ChunkKey& key, Hop hop) const;
  // Returns this host's depth in the chunk's tree as a fraction of the height, if it is in the
  // tree.
  std::optional<double> AppendTreeHops(std::vector<Hop>& route, const Chunk& chunk) const;
  // Returns the progress timeout of a node with this route.
  Duration AppendCacheHops(std::vector<Hop>& route, const Chunk& chunk, int max_level,
                           bool is_herd) const;

  RelayMode relay_mode_;
  std::string node_name_;
  std::optional<NodeRole> node_role_;
  std::vector<Address> host_node_addresses_;
  PlacementPtr placement_ = std::make_shared<Placement>();
};

}  // namespace tidepool
