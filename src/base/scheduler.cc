#include "base/scheduler.h"

#include <cassert>
#include <utility>

namespace tidepool {
namespace {

struct Scheduler {
  IntrusiveList<Waiter> ready_queue;
  std::coroutine_handle<> running_root;
  bool should_destroy_running_root = false;
};

thread_local Scheduler scheduler;

}  // namespace

Waiter::Waiter(IntrusiveList<Waiter>& list) { list.push_back(*this); }

void Waiter::Wake() {
  unlink();
  if (handle_) scheduler.ready_queue.push_back(*this);
}

void Waiter::StartRoot(std::coroutine_handle<> root) {
  handle_ = root_ = root;
  Wake();
}

void Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  root_ = scheduler.running_root;
}

bool RunReadyTasks(size_t max_count) {
  Scheduler& state = scheduler;
  assert(!state.running_root && "an event loop must not run inside a coroutine");
  for (; max_count > 0 && !state.ready_queue.empty(); --max_count) {
    Waiter& waiter = state.ready_queue.front();
    waiter.unlink();
    state.running_root = waiter.root_;
    std::exchange(waiter.handle_, nullptr).resume();
    const auto root = std::exchange(state.running_root, nullptr);
    if (std::exchange(state.should_destroy_running_root, false)) root.destroy();
  }
  return !state.ready_queue.empty();
}

void DestroyRoot(std::coroutine_handle<> root) {
  if (root == scheduler.running_root) {
    scheduler.should_destroy_running_root = true;
  } else {
    root.destroy();
  }
}

}  // namespace tidepool
