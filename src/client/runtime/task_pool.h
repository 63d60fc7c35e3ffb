#pragma once

#include <utility>

#include "base/task_group.h"

namespace tidepool {

// Runs a stream of tasks with bounded concurrency and keeps the first error. Destruction cancels
// the tasks that still run.
class TaskPool {
 public:
  explicit TaskPool(size_t concurrency) : concurrency_(concurrency) {}

  // Waits for a free slot and starts `task`, unless an earlier task has failed.
  Task<Status> Submit(Task<Status> task) {
    while (status_ && tasks_.size() >= concurrency_) co_await task_ended_.Wait();
    if (status_) tasks_.Spawn(RunTask(std::move(task)));
    co_return status_;
  }

  // Waits until every task has succeeded or one has failed.
  Task<Status> Join() {
    while (status_ && !tasks_.empty()) co_await task_ended_.Wait();
    co_return status_;
  }

 private:
  Task<> RunTask(Task<Status> task) {
    Status status = co_await task;
    if (status_) status_ = std::move(status);
    task_ended_.NotifyAll();
  }

  size_t concurrency_;
  Status status_;
  Signal task_ended_;
  TaskGroup tasks_;
};

}  // namespace tidepool
