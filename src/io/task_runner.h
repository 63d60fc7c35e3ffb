#pragma once

#include <optional>
#include <type_traits>
#include <utility>

#include "base/task.h"
#include "base/task_group.h"

namespace tidepool {

// The entry point from blocking code into coroutines.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;

  // Runs all of this thread's tasks until `task` ends. Must not be called from a coroutine.
  void Run(Task<> task) {
    bool is_done = false;
    TaskGroup group;
    group.Spawn([&]() -> Task<> {
      co_await task;
      is_done = true;
    });
    RunUntil(is_done);
  }

  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    auto store_result = [&]() -> Task<> { result.emplace(co_await task); };
    Run(store_result());
    return std::move(*result);
  }

 private:
  virtual void RunUntil(const bool& is_done) = 0;
};

}  // namespace tidepool
