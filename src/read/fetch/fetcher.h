#pragma once

#include "read/fetch/fetch_dependencies.h"
#include "read/fetch/subscription.h"
#include "read/protocol.h"
#include "read/routing/router.h"

namespace tidepool {

// Gets verified blocks from flash, other nodes or the source. Concurrent requests share their
// fetches. Not thread-safe. It must outlive its subscriptions.
class Fetcher {
 public:
  // `cache` is null in a client.
  Fetcher(const FetchDependencies& dependencies, ChunkCache* cache)
      : dependencies_(dependencies), transfers_(cache) {}

  // The subscription waits only for fetches below `level`.
  Subscription Subscribe(ChunkPtr chunk, BlockMask blocks, int level, Urgency urgency,
                         SectorRange sectors = {});

  // Sets whether the host's node may leave blocks in its shared memory instead of sending them.
  void SetAcceptsSharedMemory(bool accepts) { transfers_.set_accepts_shared_memory(accepts); }

  // Runs a request that returns no blocks, and returns the tier of its last reply. Fails if the
  // node is silent for `reply_timeout`.
  Task<Result<Tier>> RunWithoutPayload(const Chunk& chunk, Hop hop, wire::FetchRequestT fields,
                                       Duration reply_timeout);

  bool HasUncachedBlocks(ChunkPtr chunk) {
    return transfers_.OpenTransfer(std::move(chunk), 0)->HasUncachedBlocks();
  }

 private:
  FetchDependencies dependencies_;
  TransferTable transfers_;
};

}  // namespace tidepool
