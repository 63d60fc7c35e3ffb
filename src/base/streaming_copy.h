#pragma once

#include "base/buffer.h"

namespace tidepool {

// Copies `source` to `destination` past the CPU's caches, which saves reading the destination from
// DRAM. It suits memory that this core does not read soon. Other threads see the bytes only after
// FinishStreamingCopies().
void CopyStreaming(ByteView source, std::byte* destination);

void FinishStreamingCopies();

}  // namespace tidepool
