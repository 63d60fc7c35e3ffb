#pragma once

#include <memory>
#include <unordered_map>

#include "base/task_group.h"
#include "cache/block_mask.h"
#include "source/fair_queue.h"

namespace tidepool {

// Keeps prefetched or relayed blocks in memory until a local process reads them.
struct BufferReservation {
  BlockMask unread_blocks = 0;
  std::shared_ptr<const void> pin;  // The owner of the blocks.
  FairQueue::Permit permit;
  FairQueue::Permit early_permit;
  Event released;
};

class ReservationTable {
 public:
  explicit ReservationTable(Clock& clock) : clock_(clock) {}

  // Creates a reservation for a read that is expected at `needed_at`. The caller attaches what it
  // keeps alive. It expires some seconds later, and the later the further ahead it was made.
  std::shared_ptr<BufferReservation> AddReservation(const ChunkKey& key, BlockMask blocks,
                                                    TimePoint needed_at);

  // Releases each reservation that has no unread block left.
  void RecordRead(const ChunkKey& key, BlockMask blocks);

 private:
  Clock& clock_;
  std::unordered_multimap<ChunkKey, BufferReservation*> reservations_;
  TaskGroup tasks_;
};

}  // namespace tidepool
