#pragma once

#include <boost/intrusive/list.hpp>
#include <coroutine>
#include <cstddef>
#include <cstdint>

namespace tidepool {

// A list whose elements derive from ListNode and leave the list when they are destroyed.
using ListNode =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// A suspension point, from which all other synchronization is built. `co_await waiter` suspends
// until Wake(). Destroying the waiter removes it from any wait list and from the ready queue.
class Waiter : public ListNode {
 public:
  Waiter() = default;
  // Appends the waiter to `list`.
  explicit Waiter(IntrusiveList<Waiter>& list);
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Moves a suspended waiter to the calling thread's ready queue. It never resumes the coroutine
  // inline, so callers need not be reentrant. Does nothing if no coroutine is suspended here.
  void Wake();

  // Schedules the first run of `root`, the outermost coroutine of a new task.
  void StartRoot(std::coroutine_handle<> root);

  bool await_ready() { return false; }
  void await_suspend(std::coroutine_handle<> handle);
  void await_resume() {}

 private:
  friend bool RunReadyTasks(size_t max_count);

  std::coroutine_handle<> handle_;
  std::coroutine_handle<> root_;
};

// Resumes up to `max_count` of the calling thread's ready coroutines in FIFO order, and returns
// whether more are ready. Called by event loops, never from a coroutine.
bool RunReadyTasks(size_t max_count = SIZE_MAX);

// Destroys the task whose outermost coroutine is `root`. If that task is the caller, it is
// destroyed when it next suspends.
void DestroyRoot(std::coroutine_handle<> root);

}  // namespace tidepool
