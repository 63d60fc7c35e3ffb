#pragma once

#include <algorithm>
#include <boost/interprocess/sync/interprocess_semaphore.hpp>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/task.h"
#include "io/reactor.h"

namespace tidepool {

// Threads for the blocking calls of one event loop, started on demand. Destruction waits for the
// running functions and drops the queued ones. Not thread-safe. Internal to src/io.
class WorkerPool {
 public:
  WorkerPool(Reactor& reactor, size_t max_thread_count)
      : reactor_(reactor), max_thread_count_(max_thread_count) {}
  ~WorkerPool();

  // See Runtime::RunOnWorker.
  Task<> RunFunction(std::move_only_function<void()> function);
  void RaiseMaxThreadCount(size_t count) { max_thread_count_ = std::max(max_thread_count_, count); }

 private:
  using Function = std::move_only_function<void()>;

  void StartThread();
  // Blocks until a function is queued. Returns an empty one during the pool's destruction.
  Function TakeFunction();

  Reactor& reactor_;
  size_t max_thread_count_;
  size_t job_count_ = 0;
  std::mutex mutex_;  // Guards `queue_` and `is_stopping_`.
  std::deque<Function> queue_;
  bool is_stopping_ = false;
  // Not a condition variable: glibc's signal can wait until the threads that it woke earlier have
  // run, which blocks the event loop when no core is idle. See journal/design/worker-wake-ups.md.
  boost::interprocess::interprocess_semaphore semaphore_{0};
  std::vector<std::jthread> threads_;
};

}  // namespace tidepool
