#pragma once

#include "read/fetch/chunk_transfer.h"

namespace tidepool {

// Provides the payload memory for the replies to one request. The first reply of a run of requested
// blocks allocates the whole run: a waiting request holds no memory, and a chunk that arrives in
// pieces does not fragment the cache.
class ReceiveBuffer {
 public:
  ReceiveBuffer(const ChunkTransfer& transfer, BlockMask requested_blocks)
      : transfer_(&transfer), requested_blocks_(requested_blocks) {}

  // Never returns the same memory twice.
  Buffer TakeBlocks(BlockRange blocks) {
    if (blocks.begin != unused_blocks_.begin || blocks.end > unused_blocks_.end) {
      unused_blocks_ =
          GetFirstRun((requested_blocks_ | ToBlockMask(blocks)) & ~ToBlockMask({0, blocks.begin}));
      unused_bytes_ = transfer_->AllocateBlocks(unused_blocks_);
    }
    Buffer bytes = unused_bytes_.Slice(0, transfer_->chunk().GetByteCount(blocks));
    unused_bytes_ = unused_bytes_.Slice(bytes.size());
    unused_blocks_.begin = blocks.end;
    return bytes;
  }

 private:
  const ChunkTransfer* transfer_;
  BlockMask requested_blocks_;
  BlockRange unused_blocks_;
  Buffer unused_bytes_;
};

}  // namespace tidepool
