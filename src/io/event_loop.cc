#include "io/event_loop.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/scope/defer.hpp>
#include <csignal>
#include <optional>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "io/posix_disk.h"
#include "io/socket_network.h"
#include "io/timer_queue.h"

namespace tidepool {
namespace {

namespace asio = boost::asio;

// Sockets and timers are polled after at most this many coroutine resumptions.
constexpr size_t kMaxResumesPerPoll = 256;

Random SeedFromEntropy() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return Random(seed);
}

// Multiplexes all sleeps over one Asio timer, so a cancelled timeout costs no system call.
class SystemClock final : public Clock {
 public:
  explicit SystemClock(asio::io_context& context) : timer_(context) {}

  [[nodiscard]] TimePoint Now() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }

  Task<> SleepUntil(TimePoint deadline) override {
    ArmTimer(deadline);
    co_await timers_.Wait(deadline);
  }

 private:
  void ArmTimer(TimePoint deadline) {
    if (deadline >= armed_deadline_) return;
    armed_deadline_ = deadline;
    timer_.expires_at(deadline);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (error) return;
      armed_deadline_ = kNoDeadline;
      timers_.WakeExpired(Now());
      ArmTimer(timers_.GetNextDeadline());
    });
  }

  TimerQueue timers_;
  asio::steady_timer timer_;
  TimePoint armed_deadline_ = kNoDeadline;
};

class AsioEventLoop final : public EventLoop {
 public:
  explicit AsioEventLoop(EventLoopOptions options) : options_(options) {}
  ~AsioEventLoop() override { worker_queue_.stop(); }

  Clock& clock() override { return clock_; }
  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  Random& random() override { return random_; }

  Task<> RunOnWorker(std::move_only_function<void()> function) override {
    struct Job {
      std::move_only_function<void()> function;
      std::atomic<bool> is_cancelled = false;
      Event finished;
    };
    auto job = std::make_shared<Job>(std::move(function));
    const boost::scope::defer_guard on_exit([&] { job->is_cancelled = true; });
    if (++job_count_ > workers_.size() && workers_.size() < options_.worker_count) StartWorker();
    asio::post(worker_queue_, [this, job]() mutable {
      if (!job->is_cancelled) job->function();
      asio::post(context_, [this, job = std::move(job)] {
        --job_count_;
        job->finished.Set();
      });
    });
    co_await job->finished.Wait();
  }

  void Post(std::move_only_function<void()> function) override {
    asio::post(context_, std::move(function));
  }

  Task<> WaitForShutdownSignal() override {
    if (!signals_) {
      signals_.emplace(context_, SIGINT, SIGTERM);
      signals_->async_wait([this](const boost::system::error_code& error, int /*signal_number*/) {
        if (!error) shutdown_requested_.Set();
      });
    }
    return shutdown_requested_.Wait();
  }

 private:
  void StartWorker() {
    workers_.emplace_back([this] {
      // Signals belong to the threads of the application.
      sigset_t signals;
      sigfillset(&signals);
      pthread_sigmask(SIG_BLOCK, &signals, nullptr);
      const auto work = asio::make_work_guard(worker_queue_);
      worker_queue_.run();
    });
  }

  void RunUntil(const bool& is_done) override {
    while (true) {
      const bool has_ready_tasks = RunReadyTasks(kMaxResumesPerPoll);
      if (is_done) return;
      if (has_ready_tasks) {
        context_.poll();
      } else {
        context_.run_one();
      }
    }
  }

  EventLoopOptions options_;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_{context_.get_executor()};
  SystemClock clock_{context_};
  std::unique_ptr<Network> network_ = MakeSocketNetwork(context_, clock_);
  std::unique_ptr<UringReader> uring_ = UringReader::Create(context_);
  std::unique_ptr<Disk> disk_ = MakePosixDisk(*this, *uring_);
  Random random_ = SeedFromEntropy();
  Event shutdown_requested_;
  std::optional<asio::signal_set> signals_;
  asio::io_context worker_queue_;
  size_t job_count_ = 0;
  std::vector<std::jthread> workers_;
};

}  // namespace

std::unique_ptr<EventLoop> EventLoop::Create(EventLoopOptions options) {
  return std::make_unique<AsioEventLoop>(options);
}

}  // namespace tidepool
