#include "client/api/io_thread.h"

#include <pthread.h>

#include <boost/scope/scope_exit.hpp>
#include <csignal>
#include <system_error>
#include <unordered_map>
#include <utility>

#include "io/event_loop.h"
#include "io/local_address.h"

namespace tidepool {
namespace {

constexpr Duration kInterruptCheckInterval = 50ms;

// Names the calling thread, and leaves signals to the application's own threads.
void ConfigureCurrentThread() {
  pthread_setname_np(pthread_self(), "tidepool-io");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

void Operation::Wait() {
  std::unique_lock lock(mutex_);
  done_.wait(lock, [&] { return is_done(); });
}

bool Operation::WaitFor(Duration timeout) {
  std::unique_lock lock(mutex_);
  return done_.wait_for(lock, timeout, [&] { return is_done(); });
}

void Operation::MarkDone() {
  {
    const std::scoped_lock lock(mutex_);
    is_done_.store(true, std::memory_order_release);
  }
  done_.notify_all();
}

// Shared with the thread, which outlives an IoThread that is destroyed on it.
struct IoThread::LoopState {
  std::unique_ptr<EventLoop> loop = EventLoop::Create();
  std::unique_ptr<ClientCore> core;
  std::unordered_map<OperationPtr, TaskGroup> operations;
  Signal operation_ended;
  Event stop_requested;
  bool is_detached = false;

  void EndOperation(const OperationPtr& operation) {
    // Destroying the task can run a callback's destructor, which may end other operations, so the
    // map must be consistent by then.
    std::ignore = operations.extract(operation);
    operation->MarkDone();
    operation_ended.NotifyAll();
  }

  Task<> RunUntilStopped() {
    co_await stop_requested.Wait();
    // Destructors on this thread could not wait for the release of their pins.
    while (is_detached && !operations.empty()) co_await operation_ended.Wait();
    while (!operations.empty()) EndOperation(OperationPtr(operations.begin()->first));
    if (core) co_await core->meta().EndSession();
    core.reset();
  }
};

Result<std::unique_ptr<IoThread>> IoThread::Start(const ClientConfig& config,
                                                  const ClientOptions& options) {
  Result<Security> security = LoadSecurity(config.security);
  if (!security) return std::unexpected(security.error());
  // This needs a descriptor briefly, and the event loop may take the last ones.
  ProcessIdentity process = GetSystemProcessTable().GetOwnIdentity();
  std::shared_ptr<LoopState> state;
  std::unique_ptr<IoThread> thread;
  try {
    state = std::make_shared<LoopState>();
    thread.reset(new IoThread(state, options.is_interrupted));
  } catch (const std::system_error& error) {
    return MakeSystemError(error.code().value(), "cannot start the client's I/O thread");
  }
  ClientEnvironment environment{.security = *std::move(security),
                                .host = GetHostName(),
                                .process = std::move(process),
                                .processes = &GetSystemProcessTable(),
                                .post = std::bind_front(&EventLoop::Post, state->loop.get()),
                                .loop = state->loop.get()};
  const Status status = thread->Run([&]() -> Task<Status> {
    state->core = std::make_unique<ClientCore>(*state->loop, config, std::move(environment));
    if (!options.connect_timeout) co_return {};
    co_return co_await state->core->WaitUntilReachable(*options.connect_timeout);
  });
  return status.transform([&] { return std::move(thread); });
}

IoThread::IoThread(std::shared_ptr<LoopState> state, std::function<bool()> is_interrupted)
    : state_(std::move(state)),
      is_interrupted_(std::move(is_interrupted)),
      thread_([state = state_] {
        ConfigureCurrentThread();
        state->loop->Run(state->RunUntilStopped());
      }) {}

IoThread::~IoThread() {
  Post([state = state_.get()] { state->stop_requested.Set(); });
  if (IsCurrentThread()) {
    state_->is_detached = true;
    thread_.detach();
  } else {
    thread_.join();
  }
}

ClientCore& IoThread::core() const { return *state_->core; }

bool IoThread::IsCurrentThread() const { return thread_.get_id() == std::this_thread::get_id(); }

void IoThread::Post(std::move_only_function<void()> function) {
  state_->loop->Post(std::move(function));
}

OperationPtr IoThread::Spawn(std::move_only_function<Task<>()> function) {
  auto operation = std::make_shared<Operation>();
  Post([state = state_.get(), operation, function = std::move(function)]() mutable {
    if (operation->is_done()) return;  // A callback cancelled it before it started.
    state->operations[operation].Spawn(
        [state, operation, function = std::move(function)]() mutable -> Task<> {
          co_await function();
          state->EndOperation(operation);
        });
  });
  return operation;
}

Status IoThread::Wait(const OperationPtr& operation, const std::function<void()>& on_poll) {
  if (operation->is_done()) return {};
  // This also covers an exception from a callback of the application.
  const boost::scope::scope_exit cancel_operation([&] { Cancel(operation); });
  if (Status status = CheckMayBlock(); !status) return status;
  while (!operation->WaitFor(kInterruptCheckInterval)) {
    if (on_poll) on_poll();
    if (is_interrupted_ && is_interrupted_()) {
      return MakeError(ErrorCode::kCancelled, "the operation was interrupted");
    }
  }
  return {};
}

void IoThread::Cancel(const OperationPtr& operation) {
  if (operation->is_done()) return;
  if (IsCurrentThread()) {
    state_->EndOperation(operation);
    return;
  }
  Post([state = state_.get(), operation] { state->EndOperation(operation); });
  operation->Wait();
}

Status IoThread::RunWithProgress(const std::function<Task<Status>(ProgressCounters&)>& make_task,
                                 const ProgressCallback& on_progress) {
  ProgressCounters progress;
  auto report_progress = [&] {
    if (on_progress) on_progress(progress.GetSnapshot());
  };
  return Run([&] { return make_task(progress); }, report_progress).transform(report_progress);
}

Status IoThread::CheckMayBlock() const {
  if (!IsCurrentThread()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "a read callback must not call a blocking method");
}

}  // namespace tidepool
