#include "io/shutdown_signal.h"

#include <sys/eventfd.h>

#include <atomic>

namespace tidepool {
namespace {

std::atomic<int> signal_count = 0;

// The eventfd is never closed, because a handler can run on another thread at any time.
int GetSignalEvent() {
  static const int kDescriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return kDescriptor;
}

void HandleSignal(int /*signal_number*/) {
  ++signal_count;
  eventfd_write(GetSignalEvent(), 1);
}

}  // namespace

ShutdownSignal::ShutdownSignal(Reactor& reactor)
    : initial_signal_count_(signal_count), readiness_(reactor, GetSignalEvent()) {
  struct sigaction action{};
  action.sa_handler = HandleSignal;
  sigaction(SIGINT, &action, &previous_interrupt_action_);
  sigaction(SIGTERM, &action, &previous_terminate_action_);
}

ShutdownSignal::~ShutdownSignal() {
  sigaction(SIGINT, &previous_interrupt_action_, nullptr);
  sigaction(SIGTERM, &previous_terminate_action_, nullptr);
}

Task<> ShutdownSignal::Wait() {
  while (signal_count == initial_signal_count_) co_await readiness_.WaitReadable();
}

}  // namespace tidepool
