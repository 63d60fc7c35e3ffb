#pragma once

#include <memory>
#include <unordered_map>

#include "base/task_group.h"
#include "read/chunk_transfer.h"
#include "source/fair_queue.h"

namespace tidepool {

// Keeps prefetched and relayed blocks in memory until a local process reads them.
class HoldTable {
 public:
  struct Hold {
    BlockMask unread_blocks = 0;
    TransferPtr transfer;
    FairQueue::Permit permit;
    Event released;
  };

  explicit HoldTable(Clock& clock) : clock_(clock) {}

  // Creates a hold, to which the caller attaches what it keeps alive.
  std::shared_ptr<Hold> AddHold(const ChunkKey& key, BlockMask blocks, TimePoint expiry_time);
  // Releases each hold that has no unread block left.
  void RecordRead(const ChunkKey& key, BlockMask blocks);

 private:
  Task<> KeepUntilReleased(ChunkKey key, std::shared_ptr<Hold> hold, TimePoint expiry_time);

  Clock& clock_;
  std::unordered_multimap<ChunkKey, Hold*> holds_;
  TaskGroup tasks_;
};

}  // namespace tidepool
