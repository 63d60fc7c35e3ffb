#pragma once

#include <optional>
#include <vector>

#include "read/protocol.h"
#include "read/read_context.h"

namespace tidepool {

// The nodes that one fetch has yet to try, as planned by the Router and changed by redirects.
class FetchRoute {
 public:
  // Uses only hops below `max_level`. `chunk` must outlive the route.
  FetchRoute(ReadContext& context, const Chunk& chunk, uint64_t byte_count, int max_level)
      : context_(context), chunk_(chunk), byte_count_(byte_count), max_level_(max_level) {}

  // Removes and returns the next node that is not suspected, or nothing if only the source remains.
  std::optional<Hop> PopHop();
  void SkipToSource();
  void Restart();
  // Applies a Redirect or Herd `reply` of `server`.
  void FollowRedirect(Hop server, const wire::FetchReplyT& reply);

  // Sets the fields of `request` that depend on its hop.
  void SetRoutingFields(const Hop& hop, wire::FetchRequestT& request) const;

 private:
  // The host's node serves almost every fetch of a client, so later hops are planned on demand.
  enum class Stage : uint8_t { kBeforeHostNode, kUnplanned, kPlanned };

  void PlanHops();
  // If the next hop is a congested tree edge, first asks the backup, or the owner if there is none.
  void AvoidCongestedEdge();

  ReadContext& context_;
  const Chunk& chunk_;
  uint64_t byte_count_;
  int max_level_;
  Stage stage_ = Stage::kBeforeHostNode;
  RelayPlan relay_plan_;
  std::vector<Hop> hops_;  // The next one is last.
};

}  // namespace tidepool
