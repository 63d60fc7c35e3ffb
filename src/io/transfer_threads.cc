#include "io/transfer_threads.h"

#include <pthread.h>

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <system_error>
#include <thread>
#include <unordered_map>
#include <utility>

namespace tidepool {
namespace {

constexpr Duration kRateInterval = 2s;

}  // namespace

struct TransferThreads::Job {
  Status status;   // Written by the transfer's thread, before it posts to the owner.
  Event finished;  // Belongs to the owner.
};

struct TransferThreads::Thread {
  ~Thread() {
    loop->Post([this] { stop_requested.Set(); });
  }

  void RunUntilStopped() {
    pthread_setname_np(pthread_self(), "tidepool-bulk");
    context.emplace(*loop);
    loop->Run(stop_requested.Wait());
    jobs.clear();
    context.reset();
  }

  size_t pending_size = 0;  // Belongs to the owner.
  std::unique_ptr<EventLoop> loop = EventLoop::Create();
  // These belong to `thread`.
  std::optional<TransferThread> context;
  std::unordered_map<std::shared_ptr<Job>, TaskGroup> jobs;
  Event stop_requested;
  std::jthread thread{&Thread::RunUntilStopped, this};  // Inherits the owner's signal mask.
};

TransferThreads::TransferThreads(EventLoop& owner, size_t max_thread_count)
    : owner_(owner), max_thread_count_(max_thread_count) {}

TransferThreads::~TransferThreads() = default;

Task<Status> TransferThreads::RunTransfer(size_t size, Task<Status> local, Transfer remote) {
  if (size < kMinTransferSize) co_return co_await local;
  UpdateBusyTime();
  ++transfer_count_;
  const boost::scope::defer_guard on_exit([this] {
    UpdateBusyTime();
    --transfer_count_;
  });
  Thread* thread = SelectThread();
  Task<Status> transfer =
      thread == nullptr ? std::move(local) : RunRemotely(*thread, size, std::move(remote));
  Status status = co_await transfer;
  UpdateBusyTime();
  if (status) completed_size_ += static_cast<double>(size);
  co_return status;
}

void TransferThreads::UpdateBusyTime() {
  const TimePoint now = owner_.clock().Now();
  if (transfer_count_ > 0) busy_time_ += now - update_time_;
  update_time_ = now;
  if (busy_time_ <= kRateInterval) return;
  completed_size_ *= ToSeconds(kRateInterval) / ToSeconds(busy_time_);
  busy_time_ = kRateInterval;
}

TransferThreads::Thread* TransferThreads::SelectThread() {
  const double rate = completed_size_ / ToSeconds(std::max<Duration>(busy_time_, 1ms));
  const size_t allowed_count =
      std::min(static_cast<size_t>(rate / kRatePerThread), max_thread_count_);
  if (allowed_count < 2) return nullptr;
  const auto allowed = std::span(threads_).first(std::min(allowed_count, threads_.size()));
  const auto least = std::ranges::min_element(allowed, {}, &Thread::pending_size);
  Thread* selected = least == allowed.end() ? nullptr : least->get();
  if (threads_.size() >= allowed_count || (selected != nullptr && selected->pending_size == 0))
    return selected;
  try {
    return threads_.emplace_back(std::make_unique<Thread>()).get();
  } catch (const std::system_error&) {
    max_thread_count_ = threads_.size();  // The process is short of threads or descriptors.
    return selected;
  }
}

Task<Status> TransferThreads::RunRemotely(Thread& thread, size_t size, Transfer transfer) {
  const auto job = std::make_shared<Job>();
  thread.pending_size += size;
  const boost::scope::defer_guard on_exit([&] {
    thread.pending_size -= size;
    if (!job->finished.is_set()) thread.loop->Post([&thread, job] { thread.jobs.extract(job); });
  });
  auto run_job = [&thread, &owner = owner_, job,
                  transfer = std::move(transfer)]() mutable -> Task<> {
    job->status = co_await transfer(*thread.context);
    owner.Post([job] { job->finished.Set(); });
    thread.jobs.extract(job);
  };
  thread.loop->Post([&thread, job, run_job = std::move(run_job)]() mutable {
    thread.jobs[job].Spawn(std::move(run_job));
  });
  co_await job->finished.Wait();
  co_return std::move(job->status);
}

}  // namespace tidepool
