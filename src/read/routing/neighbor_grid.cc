#include "read/routing/neighbor_grid.h"

#include <algorithm>
#include <utility>

#include "read/protocol.h"

namespace tidepool {
namespace {

constexpr Duration kTreeProbeInterval = 3s;
// Handshakes are spaced, and wait until the node has no fetch and has started none for kIdleDelay.
constexpr Duration kConnectInterval = 25ms;
constexpr Duration kIdleDelay = 300ms;
// A host that fetches from each other one in this time connects to it, and forwards nothing.
constexpr Duration kCountInterval = 10s;

// Forwarding a larger fetch costs more than a first contact.
constexpr uint64_t kMaxSmallFetchBytes = kChunkSize / 4;

}  // namespace

NeighborGrid::NeighborGrid(Clock& clock, RpcClient& rpc, HintSender& hints, const Router& router,
                           ShardPosition shard)
    : clock_(clock), rpc_(rpc), hints_(hints), router_(router), shard_(shard) {
  if (router.node_role() != NodeRole::kHost) return;
  probes_.Spawn(ProbeTreeNeighbors());
}

ScopedCount NeighborGrid::TrackFetch() {
  idle_time_ = clock_.Now() + kIdleDelay;
  return {running_fetch_count_, 1};
}

void NeighborGrid::InsertForwardingHop(std::vector<Hop>& hops, const Chunk& chunk,
                                       uint64_t byte_count) {
  // Not for a restore through trees, whose slowest hosts would get the others' handshakes.
  if (chunk.kind == ChunkKind::kData && router_.node_role() == NodeRole::kHost &&
      connector_.empty()) {
    connector_.Spawn(ConnectToNeighbors());
  }
  if (!router_.UsesGrid()) return;
  const auto owner = std::ranges::find(hops, HopKind::kOwner, &Hop::kind);
  if (owner == hops.end()) return;
  const bool is_small = byte_count <= kMaxSmallFetchBytes;
  const bool is_frequent = is_small && CountSmallFetch();
  if (rpc_.GetProgress(owner->address).is_connected) return;
  for (Hop& hop : router_.FindForwardingHops(chunk, owner->node_name)) {
    if (!rpc_.GetProgress(hop.address).is_connected) continue;
    hops.insert(is_small && !is_frequent ? owner : owner + 1, std::move(hop));
    return;
  }
}

bool NeighborGrid::CountSmallFetch() {
  if (const TimePoint now = clock_.Now(); now >= interval_end_time_) {
    interval_end_time_ = now + kCountInterval;
    small_fetch_count_ = 0;
  }
  return ++small_fetch_count_ * shard_.count > router_.host_count();
}

Address NeighborGrid::GetAddress(const Member& host) const {
  return host.addresses[shard_.index % host.addresses.size()];
}

Task<> NeighborGrid::ProbeTreeNeighbors() {
  while (true) {
    co_await clock_.Sleep(kTreeProbeInterval);
    for (const Member* host : router_.GetTreeNeighbors()) {
      if (host->is_available) hints_.SendHint(GetAddress(*host), kProbeMethod, {});
    }
  }
}

// TCP keepalives then keep the paths in neighbor tables and tunnels.
Task<> NeighborGrid::ConnectToNeighbors() {
  const PlacementPtr placement = router_.placement();  // Owns the neighbors.
  std::vector<const Member*> neighbors = router_.GetGridNeighbors();
  // Each shard starts elsewhere, and then finds the connections of the others.
  const auto first_index = static_cast<ptrdiff_t>(neighbors.size() * shard_.index / shard_.count);
  std::ranges::rotate(neighbors, neighbors.begin() + first_index);
  for (const Member* host : neighbors) {
    while (clock_.Now() < idle_time_ || running_fetch_count_ > 0) {
      co_await clock_.SleepUntil(std::max(idle_time_, clock_.Now() + kConnectInterval));
    }
    if (!host->is_available || rpc_.GetProgress(GetAddress(*host)).is_connected) continue;
    hints_.SendHint(GetAddress(*host), kProbeMethod, {});
    co_await clock_.Sleep(kConnectInterval);
  }
  co_await clock_.Sleep(kCountInterval);
}

}  // namespace tidepool
