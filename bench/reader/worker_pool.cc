#include "reader/worker_pool.h"

#include <algorithm>

namespace tidepool::bench {

void WorkerPool::SubmitTask(std::move_only_function<void()> task) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(task));
  ++unfinished_count_;
  if (threads_.size() < std::min(unfinished_count_, max_thread_count_)) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { RunTasks(stop_token); });
  }
  task_available_.notify_one();
}

void WorkerPool::RunTasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (task_available_.wait(lock, stop_token, [&] { return !queue_.empty(); })) {
    auto task = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    task();
    lock.lock();
    --unfinished_count_;
  }
}

}  // namespace tidepool::bench
