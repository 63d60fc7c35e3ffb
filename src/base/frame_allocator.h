#pragma once

#include <cstddef>

namespace tidepool::internal {

// A base of promise types that allocates their coroutine frames from per-thread free lists. A frame
// may be freed on any thread. See journal/design/async-runtime.md.
struct PooledFrame {
  static void* operator new(size_t size);
  static void operator delete(void* frame, size_t size);
};

}  // namespace tidepool::internal
