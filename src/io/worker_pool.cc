#include "io/worker_pool.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/scope/defer.hpp>
#include <csignal>
#include <utility>

namespace tidepool {

Task<> WorkerPool::RunFunction(std::move_only_function<void()> function) {
  struct Job {
    std::move_only_function<void()> function;
    std::atomic<bool> is_cancelled = false;
    Event finished;
  };
  auto job = std::make_shared<Job>(std::move(function));
  const boost::scope::defer_guard on_exit([&] { job->is_cancelled = true; });
  if (++job_count_ > threads_.size() && threads_.size() < max_thread_count_) StartThread();
  boost::asio::post(queue_, [this, job]() mutable {
    if (!job->is_cancelled) job->function();
    reactor_.Post([this, job = std::move(job)] {
      --job_count_;
      job->finished.Set();
    });
  });
  co_await job->finished.Wait();
}

void WorkerPool::StartThread() {
  threads_.emplace_back([this] {
    // Signals belong to the threads of the application.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    const auto work = boost::asio::make_work_guard(queue_);
    queue_.run();
  });
}

}  // namespace tidepool
