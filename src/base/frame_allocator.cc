#include "base/frame_allocator.h"

#include <array>
#include <new>
#include <utility>

namespace tidepool::internal {
namespace {

constexpr size_t kSizeClassStep = 64;
constexpr size_t kSizeClassCount = 48;
#ifdef __SANITIZE_ADDRESS__
constexpr size_t kMaxPooledBytes = 0;  // Reuse would hide accesses to destroyed frames.
#else
constexpr size_t kMaxPooledBytes = 512 << 10;
#endif

struct FreeFrame {
  FreeFrame* next;
};

// It has no destructor, because the destructors of other objects free frames during thread exit.
struct FramePool {
  size_t free_capacity = kMaxPooledBytes;
  std::array<FreeFrame*, kSizeClassCount> free_lists{};
};

constinit thread_local FramePool pool;

// Empties and disables the pool when its thread exits.
struct PoolCleanup {
  ~PoolCleanup() {
    pool.free_capacity = 0;
    for (FreeFrame*& head : pool.free_lists) {
      while (head != nullptr) ::operator delete(std::exchange(head, head->next));
    }
  }
};

size_t GetSizeClass(size_t size) { return (size + kSizeClassStep - 1) / kSizeClassStep; }

}  // namespace

void* PooledFrame::operator new(size_t size) {
  const size_t size_class = GetSizeClass(size);
  if (size_class >= kSizeClassCount || pool.free_lists[size_class] == nullptr) {
    return ::operator new(size_class * kSizeClassStep);
  }
  pool.free_capacity += size_class * kSizeClassStep;
  FreeFrame*& head = pool.free_lists[size_class];
  return std::exchange(head, head->next);
}

void PooledFrame::operator delete(void* frame, size_t size) {
  const size_t size_class = GetSizeClass(size);
  if (size_class >= kSizeClassCount || pool.free_capacity < size_class * kSizeClassStep) {
    ::operator delete(frame);
    return;
  }
  thread_local const PoolCleanup kCleanup;
  pool.free_capacity -= size_class * kSizeClassStep;
  pool.free_lists[size_class] = new (frame) FreeFrame{pool.free_lists[size_class]};
}

}  // namespace tidepool::internal
