#include "io/event_loop.h"

#include <algorithm>
#include <optional>
#include <random>
#include <utility>

#include "io/posix_disk.h"
#include "io/reactor.h"
#include "io/shutdown_signal.h"
#include "io/socket_network.h"
#include "io/timer_queue.h"
#include "io/worker_pool.h"

namespace tidepool {
namespace {

// Sockets or timers are polled after at most this many coroutine resumptions.
constexpr size_t kMaxResumesPerPoll = 256;
// With priorities, a backlog must stay in the sockets, because the queue of ready tasks has none.
constexpr size_t kMaxPrioritizedResumesPerPoll = 65536;

Random SeedFromEntropy() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return Random(seed);
}

class SystemClock final : public Clock {
 public:
  explicit SystemClock(TimerQueue& timers) : timers_(timers) {}

  [[nodiscard]] TimePoint Now() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }
  Task<> SleepUntil(TimePoint deadline) override { return timers_.Wait(deadline); }

 private:
  TimerQueue& timers_;
};

class EpollEventLoop final : public EventLoop {
 public:
  explicit EpollEventLoop(EventLoopOptions options)
      : max_resume_count_(options.prioritizes_outgoing_connections ? kMaxPrioritizedResumesPerPoll
                                                                   : kMaxResumesPerPoll),
        reactor_(options.prioritizes_outgoing_connections),
        workers_(reactor_, options.worker_count) {}

  Clock& clock() override { return clock_; }
  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  Random& random() override { return random_; }

  Task<> RunOnWorker(std::move_only_function<void()> function) override {
    return workers_.RunFunction(std::move(function));
  }

  void Post(std::move_only_function<void()> function) override {
    reactor_.Post(std::move(function));
  }

  void RaiseWorkerCount(size_t count) override { workers_.RaiseMaxThreadCount(count); }

  Task<> WaitForShutdownSignal() override {
    if (!shutdown_signal_) shutdown_signal_.emplace(reactor_);
    return shutdown_signal_->Wait();
  }

 private:
  // The earliest timer is the timeout of the poll, so a cancelled timer never wakes the thread.
  void RunUntil(const bool& is_done) override {
    bool has_ready_tasks = RunReadyTasks(max_resume_count_);
    while (!is_done) {
      const TimePoint now = clock_.Now();
      reactor_.Poll(has_ready_tasks ? Duration() : std::max(timers_.GetNextDeadline(), now) - now);
      // A reply that has arrived is processed before the timeout that waits for it.
      const TimePoint poll_time = clock_.Now();
      RunReadyTasks(max_resume_count_);
      timers_.WakeExpired(poll_time);
      has_ready_tasks = RunReadyTasks(max_resume_count_);
    }
  }

  size_t max_resume_count_;
  Reactor reactor_;
  TimerQueue timers_;
  SystemClock clock_{timers_};
  std::unique_ptr<Network> network_ = MakeSocketNetwork(reactor_, clock_);
  std::unique_ptr<UringReader> uring_ = UringReader::Create(reactor_);
  std::unique_ptr<Disk> disk_ = MakePosixDisk(*this, *uring_);
  Random random_ = SeedFromEntropy();
  std::optional<ShutdownSignal> shutdown_signal_;
  WorkerPool workers_;
};

}  // namespace

std::unique_ptr<EventLoop> EventLoop::Create(EventLoopOptions options) {
  return std::make_unique<EpollEventLoop>(options);
}

}  // namespace tidepool
