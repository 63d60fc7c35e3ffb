#include "io/worker_pool.h"

#include <atomic>
#include <boost/scope/defer.hpp>
#include <csignal>
#include <utility>

namespace tidepool {

WorkerPool::~WorkerPool() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  for (size_t index = 0; index < threads_.size(); ++index) semaphore_.post();
}

Task<> WorkerPool::RunFunction(std::move_only_function<void()> function) {
  struct Job {
    std::move_only_function<void()> function;
    std::atomic<bool> is_cancelled = false;
    Event finished;
  };
  auto job = std::make_shared<Job>(std::move(function));
  const boost::scope::defer_guard on_exit([&] { job->is_cancelled = true; });
  if (++job_count_ > threads_.size() && threads_.size() < max_thread_count_) StartThread();
  {
    const std::scoped_lock lock(mutex_);
    queue_.emplace_back([this, job]() mutable {
      if (!job->is_cancelled) job->function();
      reactor_.Post([this, job = std::move(job)] {
        --job_count_;
        job->finished.Set();
      });
    });
  }
  semaphore_.post();
  co_await job->finished.Wait();
}

void WorkerPool::StartThread() {
  threads_.emplace_back([this] {
    // Signals belong to the threads of the application.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (Function function = TakeFunction()) function();
  });
}

WorkerPool::Function WorkerPool::TakeFunction() {
  semaphore_.wait();
  const std::scoped_lock lock(mutex_);
  if (is_stopping_) return nullptr;
  Function function = std::move(queue_.front());
  queue_.pop_front();
  return function;
}

}  // namespace tidepool
