#pragma once

#include "base/buffer.h"

namespace tidepool {

// Copies `source` to `destination` past the CPU's caches, which saves reading the destination from
// DRAM. It suits memory that this core does not read soon. Other threads see the bytes only after
// FinishStreamingCopies().
//
// `snapshot` receives the same bytes in the cache, even if `source` changes meanwhile, and as many
// bytes at `next_source` are prefetched. One loop overlaps the loads from DRAM with the stores.
void CopyStreaming(ByteView source, std::byte* destination, std::byte* snapshot,
                   const std::byte* next_source);

void FinishStreamingCopies();

}  // namespace tidepool
