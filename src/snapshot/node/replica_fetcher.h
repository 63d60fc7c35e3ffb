#pragma once

#include <memory>

#include "io/transfer_threads.h"
#include "snapshot/node/snapshot_memory.h"
#include "snapshot/part/part_format.h"
#include "snapshot/part/piece_fetcher.h"

namespace tidepool {

// Copies whole pieces from other nodes into this one's memory, on as many threads as the rate
// needs. Not thread-safe.
class ReplicaFetcher {
 public:
  // `memory` and `fetcher` must outlive it. `loop` is their runtime, or null in a simulation.
  ReplicaFetcher(SnapshotMemory& memory, PieceFetcher& fetcher, Security security, EventLoop* loop);

  // `request` has an address with a location. Every byte of the result is verified. See
  // SnapshotMemory::AllocateReplica for `staging_reserve`.
  Task<Result<Piece>> FetchPiece(const wire::StorePieceRequestT& request, MemberListPtr members,
                                 uint64_t staging_reserve);

 private:
  SnapshotMemory& memory_;
  PieceFetcher& fetcher_;
  Security security_;
  std::unique_ptr<TransferThreads> threads_;  // Null in a simulation.
};

}  // namespace tidepool
