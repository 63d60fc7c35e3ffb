#pragma once

#include "read/hold_table.h"
#include "read/read_context.h"
#include "read/read_window.h"
#include "read/subscription.h"

namespace tidepool {

// Runs the reads and prefetches that originate on this host, within a window of bytes. Requests of
// peers never enter it, so a full window cannot deadlock two hosts.
class LocalReader {
 public:
  explicit LocalReader(ReadContext& context);

  // Waits until the blocks of `subscription` are available, and counts their part of the chunk's
  // bytes [begin, end) as delivered.
  Task<Status> FetchBlocks(Subscription& subscription, uint32_t begin, uint32_t end);

  // See ReadEngine::Read and ReadEngine::Prefetch.
  Task<Status> Read(ChunkPtr chunk, uint32_t offset, MutableByteView destination, Urgency urgency);
  Task<Result<Tier>> Prefetch(ChunkPtr chunk, BlockMask blocks, Urgency urgency);

  // Keeps the blocks that `subscription` relays to a peer, because this host reads them soon.
  void HoldRelayedBlocks(const Subscription& subscription);
  void RecordRead(const ChunkKey& key, BlockMask blocks);

 private:
  Task<Result<Tier>> FillHold(HoldTable::Hold& hold, ChunkPtr chunk, Urgency urgency);
  Task<Status> FetchWithinWindow(Subscription& subscription);
  void RecordDelivery(const Subscription& subscription, uint32_t begin, uint32_t end,
                      TimePoint start_time);
  void RecordActivity(const Subscription& subscription, TimePoint start_time);
  // Returns false if a block is no longer in the shared memory of the host's node.
  bool CopyBlocks(const Subscription& subscription, uint32_t offset, MutableByteView destination);

  ReadContext& context_;
  ReadWindow window_;
  FairQueue prefetch_buffer_;
  HoldTable holds_;
};

}  // namespace tidepool
