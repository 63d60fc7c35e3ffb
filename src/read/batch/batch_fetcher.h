#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "read/batch/batch_protocol.h"
#include "read/batch/batch_timer.h"
#include "read/serve/local_reader.h"
#include "rpc/rpc_server.h"

namespace tidepool {

// The side of the batch path in a client's own node. It loads the reads of a batch from flash, or
// with one call to each owner, and reports those whose blocks are then in shared memory. It repeats
// nothing, and ends each batch within kMaxBatchTime.
class BatchFetcher {
 public:
  BatchFetcher(const ServeDependencies& dependencies, LocalReader& local_reader)
      : dependencies_(dependencies), local_reader_(local_reader) {}

  Task<Status> Serve(ServerCall& call);

 private:
  struct Read;
  struct Fetch;
  struct OwnerCall;
  struct Batch;

  Task<> FetchBlocks(Batch& batch);
  // Starts the flash load of the blocks that `read` misses, or adds them to a call.
  void PlanRead(Batch& batch, Read& read);
  Task<> CallOwner(OwnerCall& owner);
  Task<Status> ReceiveBlocks(OwnerCall& owner);
  void CancelLateCalls(Batch& batch, const BatchTimer& timer);
  [[nodiscard]] BlockMask GetFetchingBlocks(const ChunkKey& key) const;
  void RecordHit(Read& read, Duration latency);

  const ServeDependencies& dependencies_;
  LocalReader& local_reader_;
  Clock& clock_ = dependencies_.clock;
  Semaphore buffer_bytes_{0};  // Of the demand reads in progress.
  boost::unordered_flat_map<ChunkKey, BlockMask, std::hash<ChunkKey>> fetching_blocks_;
  Signal fetch_ended_;
};

}  // namespace tidepool
