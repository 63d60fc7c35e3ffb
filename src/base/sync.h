// Synchronization between the coroutines of one thread. None of these classes is thread-safe, and
// every wait can be cancelled.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>

#include "base/scheduler.h"
#include "base/task.h"

namespace tidepool {

// A condition variable: `while (!condition) co_await signal.Wait();`. It may be destroyed directly
// after NotifyAll(); coroutines that were not notified stay suspended until they are cancelled.
class Signal {
 public:
  [[nodiscard]] Waiter Wait() { return Waiter(waiters_); }
  void NotifyAll() {
    while (!waiters_.empty()) waiters_.front().Wake();
  }
  [[nodiscard]] bool has_waiters() const { return !waiters_.empty(); }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A flag that coroutines can wait for.
class Event {
 public:
  Task<> Wait() {
    if (!is_set_) co_await signal_.Wait();
  }
  void Set() {
    is_set_ = true;
    signal_.NotifyAll();
  }
  [[nodiscard]] bool is_set() const { return is_set_; }
  // Notified by each Set().
  Signal& signal() { return signal_; }

 private:
  bool is_set_ = false;
  Signal signal_;
};

class Semaphore;

// Units of a Semaphore, returned on destruction. The semaphore must outlive the permit.
class Permit {
 public:
  Permit() = default;
  Permit(Permit&& other) noexcept
      : semaphore_(std::exchange(other.semaphore_, nullptr)), count_(other.count_) {}
  Permit& operator=(Permit other) noexcept {
    std::swap(semaphore_, other.semaphore_);
    std::swap(count_, other.count_);
    return *this;
  }
  ~Permit();

 private:
  friend class Semaphore;
  Permit(Semaphore& semaphore, size_t count);

  Semaphore* semaphore_ = nullptr;
  size_t count_ = 0;
};

// A FIFO counting semaphore. A request larger than the capacity is granted when no unit is in use.
class Semaphore {
 public:
  explicit Semaphore(size_t capacity) : capacity_(capacity) {}
  Semaphore(Semaphore&&) = delete;

  Task<Permit> Acquire(size_t count = 1);
  std::optional<Permit> TryAcquire(size_t count = 1);
  void SetCapacity(size_t capacity);

  [[nodiscard]] size_t capacity() const { return capacity_; }
  [[nodiscard]] size_t used_count() const { return used_count_; }

 private:
  friend class Permit;
  struct Request : ListNode {
    size_t count = 0;
    Permit permit;
    Waiter waiter;
  };

  [[nodiscard]] bool CanGrant(size_t count) const;
  void GrantRequests();

  size_t capacity_;
  size_t used_count_ = 0;
  IntrusiveList<Request> requests_;
};

}  // namespace tidepool
