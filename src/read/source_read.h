#pragma once

#include "read/read_context.h"

namespace tidepool {

// Reads `blocks` from the source with one request, and adds them to `transfer` as they arrive and
// pass verification. It waits for as long as the source is saturated or unreachable. Setting
// `demanded` raises the read to Priority::kDemand. See SourceReadOptions for `silence_start`.
Task<Status> ReadFromSource(ReadContext& context, ChunkTransfer& transfer, BlockMask blocks,
                            Urgency urgency, Event& demanded, TimePoint& silence_start);

// Verifies the blocks that `handle` has in memory, and overwrites corrupt ones from the source.
Task<Status> RepairCachedBlocks(SourceStore& source, ChunkHandle handle);

}  // namespace tidepool
