#pragma once

#include <optional>
#include <vector>

#include "base/scoped_count.h"
#include "read/protocol.h"
#include "read/routing/router.h"

namespace tidepool {

class Routing;

// The nodes that one fetch has yet to try, as planned by the Router and changed by redirects.
class FetchRoute {
 public:
  // Uses only hops below `max_level`. `chunk` must outlive the route.
  FetchRoute(Routing& routing, const Chunk& chunk, BlockMask blocks, int max_level);

  // Removes and returns the next node, or nothing if only the source remains. `download_backlog`
  // is the size of the engine's unfinished requests to nodes.
  std::optional<Hop> PopHop(uint64_t download_backlog);
  void SkipToSource();

  // Called when the source is silent: tries the nodes again.
  void Restart();

  // Returns whether many hosts are reading the version of the chunk.
  [[nodiscard]] bool IsHot() const;
  [[nodiscard]] bool uses_tree() const { return relay_plan_.uses_tree; }

  // Returns the second-ranked host, unless waiting for it could form a cycle.
  [[nodiscard]] std::optional<Hop> FindAlternateHop() const;

  // Sets the fields of `request` that depend on `hop`.
  void PrepareRequest(const Hop& hop, wire::FetchRequestT& request);

  // Applies a `reply` of `server`, and returns whether it is a refusal, which ends the request.
  bool HandleReply(const Hop& server, const wire::FetchReplyT& reply);

  // Records that `server` delivered the last block.
  void RecordCompletion(const Hop& server);

 private:
  // The host's node serves almost every fetch of a client, so later hops are planned on demand.
  enum class Stage : uint8_t { kBeforeHostNode, kUnplanned, kPlanned };

  void PlanHops(uint64_t download_backlog);

  // A host that has joined owns chunks that are cached on their former owners.
  void PrependFormerOwner();

  // If the next hop is a congested tree edge, first asks the backup, or the owner if there is none.
  void AvoidCongestedEdge(uint64_t download_backlog);
  // Counts the fetch as ready at `server` but not yet sent, if that is a tree parent.
  void SetQueued(const Hop& server, bool is_queued);
  void FollowRedirect(Hop server, const wire::FetchReplyT& reply);

  Routing& routing_;
  const Chunk& chunk_;
  BlockMask blocks_;
  int max_level_;
  ScopedCount running_fetch_;
  std::optional<ScopedCount> queued_bytes_;
  Stage stage_ = Stage::kBeforeHostNode;
  RelayPlan relay_plan_;
  std::vector<Hop> hops_;  // The next one is last.
};

}  // namespace tidepool
