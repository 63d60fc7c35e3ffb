#pragma once

#include <vector>

#include "read/batch/batch_protocol.h"
#include "read/serve/peer_server.h"

namespace tidepool {

// An owner's side of the batch path. It sends the reads that its memory or flash holds, and omits
// every read that needs a decision: a miss, a hot block, or any read while its uplink is limited.
class HitServer {
 public:
  HitServer(const ServeDependencies& dependencies, PeerServer& peer_server)
      : dependencies_(dependencies), peer_server_(peer_server) {}

  Task<Status> Serve(ServerCall& call);

 private:
  struct ReplyQueue;

  // How often a block has been sent in the current interval.
  struct SendCount {
    uint64_t block_id = 0;
    TimePoint expiry_time;
    uint32_t count = 0;
  };

  // Counts a reply with the first block of `read`, and returns false if the block is hot.
  bool CountSend(const BatchedRead& read, TimePoint now);
  // Adds `read` to `replies` if it is to be served.
  void AdmitRead(ReplyQueue& replies, uint64_t client_id, size_t index, const BatchedRead& read);
  Task<Status> SendHits(ServerCall& call, std::span<const BatchedRead> reads);

  const ServeDependencies& dependencies_;
  PeerServer& peer_server_;
  std::vector<SendCount> send_counts_;  // A direct-mapped cache, allocated on first use.
  uint64_t unsent_bytes_ = 0;
};

// Loads `blocks` of `handle` from flash, and returns whether they are then in memory.
Task<bool> LoadFlashHit(const ChunkHandle& handle, BlockRange blocks);

}  // namespace tidepool
