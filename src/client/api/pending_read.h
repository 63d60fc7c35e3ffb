#pragma once

#include <functional>

#include "client/api/io_thread.h"
#include "tidepool/version.h"

namespace tidepool {

// Calls `callback`, if any, and returns a read that has ended with `result`.
PendingRead MakeCompletedRead(Result<size_t> result, ReadCallback callback);

// Returns whether so many callbacks of MakeCompletedRead are on this thread's stack that another
// must not be nested in them.
bool IsCallbackDepthExhausted();

// Runs the task of `make_task` and then `callback` on `thread`, which `version` keeps alive.
PendingRead StartPendingRead(Version version, IoThread& thread,
                             std::move_only_function<Task<Result<size_t>>()> make_task,
                             ReadCallback callback);

}  // namespace tidepool
