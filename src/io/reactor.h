#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/sync.h"
#include "base/time.h"
#include "io/file_descriptor.h"

namespace tidepool {

class Reactor;

// The edge-triggered readiness of one descriptor, which must stay open while this object lives. A
// wait ends at the next edge, so it must directly follow an operation that would have blocked.
class Readiness {
 public:
  Readiness(Reactor& reactor, int descriptor, bool is_outgoing = false);
  Readiness(Readiness&&) = delete;
  ~Readiness();

  [[nodiscard]] Waiter WaitReadable() { return readable_.Wait(); }
  [[nodiscard]] Waiter WaitWritable();

  // Records that a read emptied the descriptor's queue, so that the next read would block.
  void MarkDrained() { is_drained_ = !is_closed_; }
  [[nodiscard]] bool is_drained() const { return is_drained_; }

 private:
  friend class Reactor;

  void HandleEvents(uint32_t events);
  void UpdateRegistration(int operation);

  int epoll_;
  int descriptor_;
  bool is_drained_ = false;
  bool is_closed_ = false;  // The end of the stream or an error follows the queued bytes.
  bool watches_writes_ = false;
  Signal readable_;
  Signal writable_;
};

// The epoll instance of an event loop. A wait for a descriptor or a timeout needs no allocation and
// no system call besides epoll_wait; see journal/design/io-model.md. Only Post() is thread-safe.
// Internal to src/io.
class Reactor {
 public:
  // Throws std::system_error if the process has no free descriptor. See EventLoopOptions.
  explicit Reactor(bool prioritizes_outgoing_connections = false);

  // Blocks for at most `timeout`, rounded up to milliseconds, then wakes the waiters of ready
  // descriptors and runs the posted functions.
  void Poll(Duration timeout);
  // Waits until the next Poll() has woken the waiters of ready descriptors.
  [[nodiscard]] Waiter Yield() { return Waiter(yielded_); }
  void Post(std::move_only_function<void()> function);

 private:
  friend class Readiness;
  using FunctionList = std::vector<std::move_only_function<void()>>;

  // Returns whether functions were posted.
  bool DispatchEvents(int epoll, Duration timeout);
  void RunPostedFunctions();

  FileDescriptor epoll_;
  FileDescriptor outgoing_epoll_;  // Open if outgoing connections have priority.
  FileDescriptor post_event_;
  IntrusiveList<Waiter> yielded_;
  std::mutex mutex_;
  FunctionList posted_functions_;  // Guarded by `mutex_`.
};

}  // namespace tidepool
