#pragma once

#include <functional>
#include <memory>

#include "io/runtime.h"
#include "io/task_runner.h"

namespace tidepool {

struct EventLoopOptions {
  // The maximum number of threads for disk operations and RunOnWorker. They start on demand.
  size_t worker_count = 8;
  // Serves the connections that this thread has opened in every turn, however many accepted ones
  // are ready, so that a backlog of requests does not delay the work in progress. It costs a system
  // call in each turn, and suits a server with thousands of clients and few backends.
  // See journal/design/whole-job-control.md.
  bool prioritizes_outgoing_connections = false;
};

// The production Runtime: real time, sockets and files, driven by the thread that calls Run().
class EventLoop : public Runtime, public TaskRunner {
 public:
  static std::unique_ptr<EventLoop> Create(EventLoopOptions options = {});

  // Raises EventLoopOptions::worker_count to at least `count`.
  virtual void RaiseWorkerCount(size_t count) = 0;

  // Waits for SIGINT or SIGTERM. The handlers are installed by this call, before the task starts.
  virtual Task<> WaitForShutdownSignal() = 0;
};

}  // namespace tidepool
