#pragma once

#include <concepts>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/scheduler.h"
#include "base/sync.h"
#include "base/task.h"

namespace tidepool {

// Owns concurrently running tasks, and cancels them on destruction. Declare it after everything
// that its tasks use. A task that cancels or destroys its own group runs until it next suspends.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(TaskGroup&&) = delete;
  ~TaskGroup() { CancelAll(); }

  // Schedules `task`. It starts after the caller suspends.
  void Spawn(Task<> task);

  // Schedules `function()` and keeps `function`, and so a lambda's captures, alive until it ends.
  template <std::invocable Function>
  void Spawn(Function function) {
    Spawn(InvokeFunction(std::move(function)));
  }

  // Waits until the group is empty.
  Task<> Join();
  void CancelAll();

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  struct Root;
  struct Entry : ListNode {
    std::coroutine_handle<> root;
  };

  template <typename Function>
  static Task<> InvokeFunction(Function function) {
    co_await function();
  }
  static Root RunRoot(Task<> task);
  void RemoveEntry(Entry& entry);

  IntrusiveList<Entry> entries_;
  size_t size_ = 0;
  Signal emptied_;
};

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> WhenAll(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskGroup group;
  for (size_t index = 0; index < tasks.size(); ++index) {
    group.Spawn([&, index]() -> Task<> { slots[index].emplace(co_await tasks[index]); });
  }
  co_await group.Join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Runs both tasks concurrently, returns the first result and cancels the other task.
template <typename T>
Task<T> WhenAny(Task<T> first, Task<T> second) {
  std::optional<T> result;
  Waiter finished;
  TaskGroup group;
  auto run_task = [&](Task<T> task) -> Task<> {
    result.emplace(co_await task);
    group.CancelAll();
    finished.Wake();
  };
  group.Spawn(run_task(std::move(first)));
  group.Spawn(run_task(std::move(second)));
  co_await finished;
  co_return std::move(*result);
}

// Calls `function` for each index in [0, count), with at most `concurrency` calls in progress. The
// first error cancels the other calls and is returned.
Task<Status> ForEachConcurrently(size_t count, size_t concurrency,
                                 std::function<Task<Status>(size_t)> function);

}  // namespace tidepool
