#pragma once

#include <csignal>

#include "base/task.h"
#include "io/reactor.h"

namespace tidepool {

// Handles SIGINT and SIGTERM while it lives. Instances must be destroyed in the reverse order of
// their construction. Internal to src/io.
class ShutdownSignal {
 public:
  explicit ShutdownSignal(Reactor& reactor);
  ~ShutdownSignal();

  // Ends once a signal has arrived since the construction.
  Task<> Wait();

 private:
  int initial_signal_count_;
  Readiness readiness_;
  struct sigaction previous_interrupt_action_{};
  struct sigaction previous_terminate_action_{};
};

}  // namespace tidepool
