#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/buffer_pool.h"
#include "base/result.h"
#include "base/task.h"

namespace tidepool {

// Fills the buffers with the consecutive bytes of an object from an offset.
using RangeReader = std::function<Task<Status>(uint64_t offset, std::vector<Buffer>)>;
// Receives the next chunks of an object, and may keep them.
using WindowConsumer = std::function<Task<Status>(std::vector<Buffer>)>;

// Reads an object of `size` bytes in windows of `window_size` bytes, each with concurrent requests
// of 4 MiB. A window is consumed before the next one is read.
Task<Status> ReadWindows(BufferPool& pool, uint64_t size, size_t window_size, RangeReader read,
                         WindowConsumer consume);

}  // namespace tidepool
