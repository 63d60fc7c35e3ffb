#pragma once

#include "io/runtime.h"
#include "read/chunk_transfer.h"
#include "read/hedge_policy.h"
#include "read/herd_census.h"
#include "read/herd_tracker.h"
#include "read/peer_health.h"
#include "read/read_engine.h"
#include "read/router.h"
#include "read/tree_edges.h"
#include "source/fair_queue.h"

namespace tidepool {

// The state that the parts of one ReadEngine share.
struct ReadContext : ReadEngineDependencies {
  ReadContext(Runtime& runtime, const ReadEngineConfig& config,
              ReadEngineDependencies dependencies);

  // Sends a request whose loss is harmless, without waiting for it.
  void SendHint(const Address& address, Method method, Buffer header);

  // Records that a request to `hop` lost to another attempt after `stall`, and skips that node.
  // `hedged_bytes` return to the budget if the node stays silent.
  void RecordLostAttempt(LatencyClass latency_class, const Hop& hop, Duration stall,
                         uint64_t hedged_bytes);

  Clock& clock;
  Random& random;
  const ReadEngineConfig config;
  // The memory for bytes in transit, from which the size of each queue's window is derived.
  const uint64_t buffer_limit;
  SharedMemoryReader read_shared;
  // The bytes of unfinished requests from peers, and to other nodes.
  uint64_t upload_backlog = 0;
  uint64_t download_backlog = 0;
  uint64_t fetch_backlog = 0;  // The bytes of unfinished fetches, however many attempts each has.

  Router router;
  HedgePolicy hedge_policy;
  HerdTracker herd_tracker;
  HerdCensus herd_census{*this};
  TreeEdges tree_edges;
  PeerHealth peer_health;
  FairQueue source_window;  // In bytes.
  TransferTable transfers;
  TaskGroup pending_hints;
  TaskGroup silence_checks;
};

}  // namespace tidepool
