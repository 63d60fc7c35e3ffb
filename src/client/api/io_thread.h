#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <type_traits>

#include "client/api/client_core.h"
#include "client/runtime/progress_counters.h"

namespace tidepool {

// The completion state of a task on an IoThread. Thread-safe.
class Operation {
 public:
  // Once true, the task has ended or was destroyed, and no longer accesses its caller's memory.
  [[nodiscard]] bool is_done() const { return is_done_.load(std::memory_order_acquire); }
  void Wait();
  // Returns is_done().
  bool WaitFor(Duration timeout);
  void MarkDone();

 private:
  std::mutex mutex_;
  std::condition_variable done_;
  std::atomic<bool> is_done_ = false;
};

using OperationPtr = std::shared_ptr<Operation>;

// The thread that runs a ClientCore, and the bridge to it from blocking code. Thread-safe. It may
// be destroyed on its own thread, as when a read callback holds the last handle of a client.
class IoThread {
 public:
  static Result<std::unique_ptr<IoThread>> Start(const ClientConfig& config,
                                                 const ClientOptions& options);
  // Cancels the operations that still run, or lets them finish if it is called on this thread.
  ~IoThread();

  // Apart from its thread-safe methods, only tasks on this thread may use it.
  [[nodiscard]] ClientCore& core() const;
  [[nodiscard]] bool IsCurrentThread() const;

  // Both run and destroy `function` on this thread.
  void Post(std::move_only_function<void()> function);
  OperationPtr Spawn(std::move_only_function<Task<>()> function);

  // Blocks until `operation` is done, and calls `on_poll` periodically. If the caller is
  // interrupted or is this thread, it cancels the operation and fails.
  Status Wait(const OperationPtr& operation, const std::function<void()>& on_poll = {});
  // Returns once `operation` is done.
  void Cancel(const OperationPtr& operation);

  // Runs the Task<Result<T>> that `make_task` returns, and blocks for its result.
  template <typename Function, typename Value = std::invoke_result_t<Function>::ValueType>
  Value Run(Function make_task, const std::function<void()>& on_poll = {}) {
    if (const Status status = CheckMayBlock(); !status) return std::unexpected(status.error());
    std::optional<Value> result;
    const Status status =
        Wait(Spawn([&]() -> Task<> { result.emplace(co_await make_task()); }), on_poll);
    return result ? *std::move(result) : std::unexpected(status.error());
  }

  // Like Run, for a task that counts its progress.
  Status RunWithProgress(const std::function<Task<Status>(ProgressCounters&)>& make_task,
                         const ProgressCallback& on_progress);

 private:
  struct LoopState;

  IoThread(std::shared_ptr<LoopState> state, std::function<bool()> is_interrupted);
  [[nodiscard]] Status CheckMayBlock() const;

  std::shared_ptr<LoopState> state_;
  std::function<bool()> is_interrupted_;
  std::thread thread_;
};

}  // namespace tidepool
