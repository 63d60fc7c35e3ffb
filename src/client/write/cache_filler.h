#pragma once

#include "format/blob_uploader.h"
#include "io/transfer_threads.h"
#include "read/read_engine.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// Sends the chunks of checkpoints to their owners, over connections that no read shares. A failure
// only makes a restart read that chunk from the source.
class CacheFiller {
 public:
  // `threads` is optional.
  CacheFiller(Runtime& runtime, ReadEngine& engine, Security security, RpcClientOptions options,
              TransferThreads* threads);

  // `prototype` has the eviction inputs of the chunks of the data blob `blob`.
  Task<> FillBlob(const Blob& blob, Chunk prototype);
  Task<> FillChunk(ChunkPtr chunk, Buffer bytes);

 private:
  Task<Status> SendOnAnyThread(Address address, Message request);

  ReadEngine& engine_;
  Security security_;
  RpcClientOptions options_;
  TransferThreads* threads_;
  RpcClient rpc_;
};

}  // namespace tidepool
