#pragma once

#include "io/runtime.h"
#include "read/chunk_transfer.h"
#include "read/hedge_policy.h"
#include "read/herd_tracker.h"
#include "read/peer_health.h"
#include "read/read_engine.h"
#include "read/router.h"
#include "source/fair_queue.h"

namespace tidepool {

// The state that the parts of one ReadEngine share.
struct ReadContext : ReadEngineDependencies {
  ReadContext(Runtime& runtime, const ReadEngineConfig& config,
              ReadEngineDependencies dependencies);

  Clock& clock;
  Random& random;
  const ReadEngineConfig config;
  // The memory for bytes in transit, from which the size of each queue's window is derived.
  const uint64_t buffer_limit;
  SharedMemoryReader read_shared;
  uint64_t upload_backlog = 0;  // Bytes that peers have requested and not yet been sent.

  Router router;
  HedgePolicy hedge_policy;
  HerdTracker herd_tracker;
  PeerHealth peer_health;
  FairQueue source_window;  // In bytes.
  TransferTable transfers;
};

}  // namespace tidepool
