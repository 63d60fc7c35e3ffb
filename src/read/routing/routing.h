#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <unordered_map>

#include "base/scoped_count.h"
#include "io/runtime.h"
#include "read/protocol.h"
#include "read/read_stats.h"
#include "read/routing/herd_monitor.h"
#include "read/routing/neighbor_grid.h"
#include "read/routing/redirector.h"
#include "read/routing/router.h"
#include "rpc/hint_sender.h"

namespace tidepool {

// What a node has of the blocks that a peer requests.
struct BlockAvailability {
  bool is_covered = false;   // Every block is cached or being fetched.
  bool is_retained = false;  // The cache keeps them afterwards.
};

struct Admission {
  std::optional<wire::FetchReplyT> refusal;  // The last reply, if the node sends no blocks.
  bool expects_local_read = false;           // This host reads the relayed blocks soon.
};

// Decides where an engine sends its fetches, and which requests of peers it serves. It owns the
// placement and all state about hosts that read the same bytes. Not thread-safe.
class Routing {
 public:
  Routing(Runtime& runtime, RpcClient& rpc, HintSender& hints, ReadStats& stats, Router router,
          uint64_t max_unread_relay_bytes, ShardPosition shard);

  Router& router() { return router_; }
  void JoinGroup(const wire::ReaderGroupT& group);

  // Returns whether `request` asks this node as the chunk's owner in its tier.
  [[nodiscard]] bool IsOwnerRequest(const FetchRequest& request) const;
  Admission AdmitRequest(const FetchRequest& request, BlockAvailability availability);

  [[nodiscard]] bool IsHerd(const Chunk& chunk) const {
    return herds_.GetGroupPlan(chunk).uses_tree;
  }

  // Returns the owner of `chunk` if it is another host, and a small fetch would ask it first.
  [[nodiscard]] const Member* FindFirstHopOwner(const Chunk& chunk) const;
  // Counts a fetch of a local reader that has no FetchRoute.
  [[nodiscard]] ScopedCount TrackLocalFetch() { return grid_.TrackFetch(); }

  // Counts the bytes of an admitted request, which make this node a costlier relay.
  [[nodiscard]] ScopedCount TrackUpload(uint64_t byte_count) {
    return {upload_backlog_, byte_count};
  }
  void RecordLocalRead(const ChunkKey& key) { herds_.RecordLocalRead(key); }

 private:
  friend class FetchRoute;

  struct FormerOwnerCounts {
    uint64_t request_count = 0;
    uint64_t hit_count = 0;
  };

  // Returns the former owner that should serve `request` instead of this new, busy one.
  [[nodiscard]] std::optional<Hop> FindSubstitute(const FetchRequest& request) const;
  // Asks an unconnected host in the background whether it retains `chunk`, which counts as a hit.
  // Only a host without reads of its own does, since those open connections anyway.
  bool TryProbeFormerOwner(const Chunk& chunk, const Address& address);
  // Returns whether the requester should read the source instead of this regional node.
  [[nodiscard]] bool ShouldBeBypassed(const FetchRequest& request,
                                      BlockAvailability availability) const;

  Clock& clock_;
  RpcClient& rpc_;
  ReadStats& stats_;
  Router router_;
  HerdMonitor herds_;
  Redirector owner_redirector_;
  Redirector tracker_redirector_;
  std::unordered_map<std::string, uint64_t> queued_bytes_by_parent_;
  uint64_t upload_backlog_ = 0;
  TimePoint bypass_resume_time_;  // Until then this host doubts that it can reach the source.
  boost::unordered_flat_map<uint64_t, FormerOwnerCounts> former_owner_counts_;  // By dataset tag.
  std::vector<Address> probed_former_owners_;
  bool has_local_reads_ = false;
  NeighborGrid grid_;
  TaskGroup probes_;
};

}  // namespace tidepool
