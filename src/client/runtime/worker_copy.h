#pragma once

#include <functional>

#include "cache/arena_view.h"
#include "io/runtime.h"

namespace tidepool {

// Returns `copy(output, mode)`, which runs on a worker thread if `output` is large, and so must own
// its source. Cancellation waits for a running copy, so nothing writes to `output` afterwards.
Task<size_t> RunCopy(Runtime& runtime, MutableByteView output,
                     std::function<size_t(MutableByteView, CopyMode)> copy);

// Returns whether RunCopy uses a worker for `size` bytes.
bool IsWorkerCopy(size_t size);

}  // namespace tidepool
