#pragma once

#include <functional>

#include "base/buffer.h"

namespace tidepool {

// Copies `source` past the CPU's caches, and shares a large copy with up to `max_helper_count`
// other threads, because one core reaches only a fraction of the memory's bandwidth. `start_helper`
// runs its argument on another thread, at any later time or never: the copy does not wait for a
// helper's start.
void CopyInParallel(ByteView source, std::byte* destination, size_t max_helper_count,
                    const std::function<void(std::function<void()>)>& start_helper);

}  // namespace tidepool
