#pragma once

#include <cstddef>
#include <memory>

#include "base/buffer.h"

namespace tidepool {

// Reuses buffers of one size, since a page fault costs more than filling the page. Any thread may
// release a buffer, also after the pool's destruction. Otherwise it is not thread-safe.
class BufferPool {
 public:
  static constexpr size_t kBufferSize = size_t{1} << 20;

  // Returns uninitialized memory. `size` must not exceed kBufferSize.
  Buffer Allocate(size_t size = kBufferSize);
  // Frees the idle buffers at once, and the others when they are released.
  void Clear() { state_.reset(); }

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace tidepool
