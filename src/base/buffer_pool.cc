#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <mutex>
#include <new>
#include <utility>
#include <vector>

namespace tidepool {
namespace {

constexpr size_t kHugePageSize = size_t{2} << 20;
// The first buffers have small pages, so that a pool that holds few bytes needs little memory.
constexpr size_t kSmallPageBufferCount = 4;

Buffer AllocateHugePage() {
  static constexpr std::align_val_t kAlignment{kHugePageSize};
  auto* memory = static_cast<std::byte*>(::operator new(kHugePageSize, kAlignment));
  madvise(memory, kHugePageSize, MADV_HUGEPAGE);
  const auto free_page = [](void* page) {
    madvise(page, kHugePageSize, MADV_DONTNEED);  // The heap may otherwise keep it.
    ::operator delete(page, kAlignment);
  };
  return {std::shared_ptr<void>(memory, free_page), {memory, kHugePageSize}};
}

}  // namespace

struct BufferPool::State {
  Buffer TakeBuffer() {
    const std::scoped_lock lock(mutex);
    if (idle_buffers.empty()) {
      const Buffer memory = allocation_count++ < kSmallPageBufferCount
                                ? Buffer::Allocate(kBufferSize)
                                : AllocateHugePage();
      for (size_t offset = 0; offset < memory.size(); offset += kBufferSize)
        idle_buffers.push_back(memory.Slice(offset, kBufferSize));
    }
    Buffer buffer = std::move(idle_buffers.back());
    idle_buffers.pop_back();
    return buffer;
  }

  std::mutex mutex;
  std::vector<Buffer> idle_buffers;
  size_t allocation_count = 0;
};

Buffer BufferPool::Allocate(size_t size) {
  if (!state_) state_ = std::make_shared<State>();
  Buffer buffer = state_->TakeBuffer();
  const MutableByteView bytes = buffer.span().first(size);
  auto release_buffer = [pool = std::weak_ptr(state_), buffer = std::move(buffer)](void*) mutable {
    if (const std::shared_ptr<State> state = pool.lock()) {
      const std::scoped_lock lock(state->mutex);
      state->idle_buffers.push_back(std::move(buffer));
    }
  };
  return {std::shared_ptr<void>(bytes.data(), std::move(release_buffer)), bytes};
}

}  // namespace tidepool
