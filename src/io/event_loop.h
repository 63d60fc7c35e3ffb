#pragma once

#include <functional>
#include <memory>

#include "io/runtime.h"
#include "io/task_runner.h"

namespace tidepool {

struct EventLoopOptions {
  // The maximum number of threads for disk operations and RunOnWorker. They start on demand.
  size_t worker_count = 8;
};

// The production Runtime: real time, sockets and files, driven by the thread that calls Run().
class EventLoop : public Runtime, public TaskRunner {
 public:
  static std::unique_ptr<EventLoop> Create(EventLoopOptions options = {});

  // Runs `function` on the loop's thread. This is the only thread-safe method.
  virtual void Post(std::move_only_function<void()> function) = 0;

  // Waits for SIGINT or SIGTERM. The handlers are installed by this call, before the task starts.
  virtual Task<> WaitForShutdownSignal() = 0;
};

}  // namespace tidepool
