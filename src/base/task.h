#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/frame_allocator.h"

namespace tidepool {
namespace internal {

template <typename T>
struct TaskResult {
  template <typename Value = T>
  void return_value(Value&& value) {
    result.emplace(std::forward<Value>(value));
  }
  std::optional<T> result;
};

template <>
struct TaskResult<void> {
  void return_void() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited, at most once, and stays on one thread.
//
// Destroying a suspended Task cancels it: its local variables are destroyed, which in turn cancels
// the operation it awaits. Reference parameters, and the captures of a coroutine lambda, must
// outlive the Task. Errors are return values; an escaping exception terminates the process.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  using ValueType = T;

  struct promise_type : internal::TaskResult<T>, internal::PooledFrame {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // The task runs inside await_ready, so one that completes synchronously returns like a function
  // and a loop over such tasks needs no tail calls, which sanitizer builds lack.
  bool await_ready() {
    handle_.resume();
    return handle_.done();
  }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().continuation = caller; }
  T await_resume() {
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access): a finished task has a result.
    if constexpr (!std::is_void_v<T>) return std::move(*handle_.promise().result);
  }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace tidepool
