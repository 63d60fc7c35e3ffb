#pragma once

#include <vector>

#include "read/batch_generated.h"
#include "read/protocol.h"
#include "read/tier.h"

namespace tidepool {

// A BatchRequest from a client to its host's node, answered by status replies and one BatchReply.
// The listed blocks stay pinned until the client ends the call.
inline constexpr Method kFetchBatchMethod{kReadMethodBase + 20};
// A BatchRequest to an owner, answered by a stream of BatchReply with the reads that are hits.
inline constexpr Method kReadHitsMethod{kReadMethodBase + 21};

// The bytes of a larger read cost more CPU time than its state in the engine.
inline constexpr uint32_t kMaxBatchedBlockCount = 5;
inline constexpr size_t kMaxBatchReadCount = 1024;
// A node ends every batch within this time, not counting its own pauses.
inline constexpr Duration kMaxBatchTime = 100ms;
// A node sends a status reply for an unfinished batch at this interval.
inline constexpr Duration kBatchStatusInterval = 10ms;

// Serializes a BatchRequest one read at a time.
class BatchRequestBuilder {
 public:
  explicit BatchRequestBuilder(size_t expected_read_count);

  void AddRead(const Chunk& chunk, BlockRange blocks, const SchedulingParameters& scheduling,
               TimePoint now, bool is_early = false);
  Buffer Finish();

 private:
  std::vector<uint8_t> reads_;
};

// A validated read of a batch.
struct BatchedRead {
  ChunkPtr chunk;
  BlockRange blocks;
  SchedulingParameters scheduling;
  bool is_early = false;
};

Result<std::vector<BatchedRead>> ParseBatchRequest(ByteView header, TimePoint now);
// Validates the indexes and tiers of the reply to a request of `read_count` reads.
Result<wire::BatchReplyT> ParseBatchReply(ByteView header, size_t read_count);

inline void AppendRead(wire::BatchReplyT& reply, size_t index, Tier tier) {
  reply.indexes.push_back(static_cast<uint16_t>(index));
  reply.tiers.push_back(std::to_underlying(tier));
}

}  // namespace tidepool
