#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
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
  ~WorkerPool() { queue_.stop(); }

  // See Runtime::RunOnWorker.
  Task<> RunFunction(std::move_only_function<void()> function);

 private:
  void StartThread();

  Reactor& reactor_;
  size_t max_thread_count_;
  size_t job_count_ = 0;
  boost::asio::io_context queue_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidepool
