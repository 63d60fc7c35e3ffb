#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>

#include "base/scoped_count.h"
#include "read/batch/batch_protocol.h"
#include "read/fetch/fetch_dependencies.h"
#include "rpc/rpc_client.h"

namespace tidepool {

// A client's side of the batch path. It collects small reads of one priority, and asks the host's
// node to bring their blocks into shared memory if that takes no more than one hit. The caller
// passes every other read to the engine, which alone hedges, redirects and fails over.
// See journal/design/batched-hits.md. Not thread-safe.
class ReadBatcher {
 public:
  struct Hit {
    Tier tier = Tier::kMemory;
    std::shared_ptr<const ClientCall> pin;  // Keeps the blocks in shared memory for a moment.
  };

  explicit ReadBatcher(const FetchDependencies& dependencies) : dependencies_(dependencies) {}

  // Returns whether the read is small, and likely enough to be a hit.
  bool ShouldBatch(const Chunk& chunk, BlockRange blocks);
  // Returns nothing if the node has not served the read. `read` must outlive the task.
  Task<std::optional<Hit>> FetchBlocks(const BatchedRead& read);

 private:
  struct WaitingRead : ListNode {
    explicit WaitingRead(const BatchedRead& read) : read(read) {}

    const BatchedRead& read;
    std::optional<ScopedCount> queued_size;
    size_t index = 0;  // In its batch.
    std::optional<Hit> hit;
    Waiter waiter;
  };

  // The reads for one shard of the node. Sizes are in blocks.
  struct ShardQueue {
    Address address;
    IntrusiveList<WaitingRead> reads;
    uint64_t queued_size = 0;
    uint64_t sent_size = 0;
    uint64_t window_size = 0;
    bool is_send_scheduled = false;
  };

  // Of the recent batched reads of one dataset and kind of chunk.
  struct HitRatio {
    float value = 1;
    uint32_t skip_count = 0;
    float small_share = 1;  // Of the recent reads, those that fit in a batch.
  };

  HitRatio& GetHitRatio(const Chunk& chunk);
  void ScheduleSend(ShardQueue& queue);
  Task<> SendBatch(ShardQueue& queue);
  // Returns nothing if the node fails or is silent.
  Task<std::optional<wire::BatchReplyT>> ReceiveResult(const Address& address, ClientCall& call,
                                                       size_t read_count);

  const FetchDependencies& dependencies_;
  boost::unordered_flat_map<uint64_t, HitRatio> hit_ratios_;
  std::map<Address, ShardQueue> queues_;
  TaskGroup batches_;
};

}  // namespace tidepool
