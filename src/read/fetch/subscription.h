#pragma once

#include <climits>
#include <memory>
#include <vector>

#include "read/fetch/chunk_transfer.h"
#include "read/fetch/fetch_dependencies.h"
#include "source/scheduling_parameters.h"

namespace tidepool {

// One request's need for some blocks of a chunk. It joins the running fetches that cover them and
// starts fetches for the rest.
class Subscription {
 public:
  // Waits only for fetches below `level`. Nothing is fetched before the first
  // StartMissingFetches().
  Subscription(const FetchDependencies& dependencies, const ChunkPtr& chunk, BlockMask blocks,
               int level, SchedulingParameters scheduling, SectorRange sectors = {});

  // Ensures that every missing block is being fetched, and returns the missing blocks. Call it
  // again after each notification of the transfer.
  Result<BlockMask> StartMissingFetches();
  Task<Status> WaitForBlocks();
  void RaiseToDemand(TimePoint deadline);
  // Calls UpstreamFetch::ShortenTimeout for the fetches that it is waiting for.
  void ShortenTimeouts();

  [[nodiscard]] const TransferPtr& transfer() const { return transfer_; }
  [[nodiscard]] const Chunk& chunk() const { return transfer_->chunk(); }
  [[nodiscard]] BlockMask blocks() const { return blocks_; }
  [[nodiscard]] const SchedulingParameters& scheduling() const { return scheduling_; }
  Demand& demanded() { return demanded_; }

  [[nodiscard]] BlockMask GetMissingBlocks() const;
  // Returns whether every block is available, on flash or being fetched below `level`.
  [[nodiscard]] bool IsCovered(int level = INT_MAX) const;
  // Like ChunkTransfer::GetRun, and removes the run from `blocks`. Blocks that were available at
  // the start count as memory hits.
  BlockRun PopRun(BlockMask& blocks, uint32_t max_block_count = kBlocksPerChunk) const;
  // Requires that no block is missing.
  [[nodiscard]] Tier GetSlowestTier() const;
  [[nodiscard]] bool has_fetches() const { return !fetches_.empty(); }
  // Returns the earliest progress time of its running fetches, or the present time if it has none.
  [[nodiscard]] TimePoint GetProgressTime() const;
  // See FetchReply::is_degraded. A request without fetches is queued behind reads of the source.
  [[nodiscard]] bool IsDegraded() const;

 private:
  [[nodiscard]] bool CanJoin(const UpstreamFetch& fetch, int level) const;

  const FetchDependencies& dependencies_;
  TransferPtr transfer_;
  BlockMask blocks_;
  SectorRange sectors_;  // The part of `blocks_` that it needs.
  BlockMask initial_blocks_;
  int level_;
  SchedulingParameters scheduling_;
  Demand demanded_;
  std::vector<std::shared_ptr<UpstreamFetch>> fetches_;
};

}  // namespace tidepool
