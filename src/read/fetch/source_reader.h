#pragma once

#include "read/activity.h"
#include "read/fetch/chunk_transfer.h"
#include "read/flow/flow_control.h"
#include "read/read_stats.h"
#include "source/source_store.h"

namespace tidepool {

// Reads and verifies an engine's blocks from the source tier.
class SourceReader {
 public:
  // `activity` is optional.
  SourceReader(Clock& clock, SourceStore& store, FlowControl& flow, ReadStats& stats,
               ActivityRecorder* activity)
      : clock_(clock), store_(store), flow_(flow), stats_(stats), activity_(activity) {}

  // Adds `blocks` to `transfer` as they arrive and pass verification. It waits for as long as the
  // source is saturated or unreachable. Setting `demanded` raises the read to Priority::kDemand.
  // See SourceReadOptions for `silence_start`.
  Task<Status> ReadBlocks(ChunkTransfer& transfer, BlockMask blocks, Urgency urgency,
                          Event& demanded, TimePoint& silence_start);

  [[nodiscard]] TimePoint GetLastResponseTime(const Chunk& chunk) const {
    return store_.GetLastResponseTime(chunk.blob);
  }

  // Verifies the blocks that `handle` has in memory, and overwrites corrupt ones from the source.
  Task<Status> RepairCachedBlocks(ChunkHandle handle);

 private:
  Clock& clock_;
  SourceStore& store_;
  FlowControl& flow_;
  ReadStats& stats_;
  ActivityRecorder* activity_;
};

}  // namespace tidepool
