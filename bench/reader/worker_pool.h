#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tidepool::bench {

// Runs blocking tasks, adding a thread whenever all are busy, up to a limit. Thread-safe. The
// destructor waits for every submitted task.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  void SubmitTask(std::move_only_function<void()> task);

 private:
  void RunTasks(const std::stop_token& stop_token);

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any task_available_;
  std::deque<std::move_only_function<void()>> queue_;
  size_t unfinished_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace tidepool::bench
