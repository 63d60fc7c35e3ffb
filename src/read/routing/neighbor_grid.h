#pragma once

#include <vector>

#include "base/scoped_count.h"
#include "read/routing/router.h"
#include "rpc/hint_sender.h"

namespace tidepool {

// One of the shards of a node, which share their connections.
struct ShardPosition {
  size_t index = 0;
  size_t count = 1;
};

// Keeps a node's connections to its neighbors open, and reaches the other hosts through them.
//
// Hosts form a grid whose rows are the Router's groups. A host's row and column have about
// 2 * sqrt(N) hosts, and one of them is a neighbor of any other host. A small cluster is one row.
// Two requests on open connections take less time than a first contact with its handshake. See
// journal/design/neighbor-grid.md.
class NeighborGrid {
 public:
  NeighborGrid(Clock& clock, RpcClient& rpc, HintSender& hints, const Router& router,
               ShardPosition shard);

  // No connection to a neighbor is opened until the result is destroyed.
  [[nodiscard]] ScopedCount TrackFetch();
  [[nodiscard]] uint64_t running_fetch_count() const { return running_fetch_count_; }

  // Adds a hop through a connected neighbor to `hops`, unless their owner is connected itself. A
  // small fetch tries it first, and a large one if the owner does not answer. A node that
  // fetches data from owners also connects to its neighbors, in the pauses of its job.
  void InsertForwardingHop(std::vector<Hop>& hops, const Chunk& chunk, uint64_t byte_count);

 private:
  // Returns whether small fetches are so frequent that a connection to every host would be in use.
  bool CountSmallFetch();

  [[nodiscard]] Address GetAddress(const Member& host) const;

  // They are the first contacts of a herd.
  Task<> ProbeTreeNeighbors();
  Task<> ConnectToNeighbors();

  Clock& clock_;
  RpcClient& rpc_;
  HintSender& hints_;
  const Router& router_;
  ShardPosition shard_;
  TimePoint interval_end_time_;
  size_t small_fetch_count_ = 0;
  TimePoint idle_time_;
  uint64_t running_fetch_count_ = 0;
  TaskGroup probes_;
  TaskGroup connector_;
};

}  // namespace tidepool
