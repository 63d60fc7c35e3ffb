#include "base/task_group.h"

#include <algorithm>

namespace tidepool {

// The outermost coroutine of a spawned task.
struct TaskGroup::Root {
  struct promise_type : internal::PooledFrame {
    Root get_return_object() {
      entry.root = std::coroutine_handle<promise_type>::from_promise(*this);
      return {this};
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {
      // The entry is unlinked if the task cancelled its own group, which may no longer exist.
      if (entry.is_linked()) group->RemoveEntry(entry);
    }
    void unhandled_exception() { std::terminate(); }

    TaskGroup* group = nullptr;
    Entry entry;
    Waiter start;
  };

  promise_type* promise;
};

TaskGroup::Root TaskGroup::RunRoot(Task<> task) { co_await task; }

void TaskGroup::Spawn(Task<> task) {
  Root::promise_type& promise = *RunRoot(std::move(task)).promise;
  promise.group = this;
  entries_.push_back(promise.entry);
  ++size_;
  promise.start.StartRoot(promise.entry.root);
}

Task<> TaskGroup::Join() {
  while (!empty()) co_await emptied_.Wait();
}

void TaskGroup::CancelAll() {
  while (!entries_.empty()) RemoveEntry(entries_.back());
}

void TaskGroup::RemoveEntry(Entry& entry) {
  entry.unlink();
  if (--size_ == 0) emptied_.NotifyAll();
  DestroyRoot(entry.root);
}

Task<Status> ForEachConcurrently(size_t count, size_t concurrency,
                                 std::function<Task<Status>(size_t)> function) {
  Status first_error;
  size_t next_index = 0;
  TaskGroup workers;
  for (size_t worker = 0; worker < std::min(count, concurrency); ++worker) {
    workers.Spawn([&]() -> Task<> {
      while (first_error && next_index < count) first_error = co_await function(next_index++);
      if (!first_error) workers.CancelAll();
    });
  }
  co_await workers.Join();
  co_return first_error;
}

}  // namespace tidepool
