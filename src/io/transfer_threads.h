#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/event_loop.h"

namespace tidepool {

// What a transfer may use on its thread.
class TransferThread {
 public:
  explicit TransferThread(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] Runtime& runtime() const { return runtime_; }

  // Returns this thread's object with `name`, such as a connection. It is default-constructed on
  // first use, and destroyed when the thread stops. A name must always have the same type.
  template <typename T>
  T& GetState(const std::string& name) {
    std::shared_ptr<void>& state = states_[name];
    if (!state) state = std::make_shared<T>();
    return *static_cast<T*>(state.get());
  }

 private:
  Runtime& runtime_;
  std::map<std::string, std::shared_ptr<void>> states_;
};

// Further event loops for the bulk transfers of one loop, whose own thread encrypts only about
// 1 GiB/s. Each has its own connections, so the number in use follows the measured rate: a slow
// link or a busy server gets none. See journal/design/upload-pipeline.md. Not thread-safe.
class TransferThreads {
 public:
  // It runs and is destroyed on another thread, so it must own everything that it uses.
  using Transfer = std::move_only_function<Task<Status>(TransferThread&)>;

  static constexpr size_t kMinTransferSize = 256 << 10;
  static constexpr double kRatePerThread = 128 << 20;  // In bytes per second.

  TransferThreads(EventLoop& owner, size_t max_thread_count);
  ~TransferThreads();

  // Transfers `size` bytes with either `local`, on the owner's thread, or `remote`. A cancellation
  // reaches `remote` with a delay.
  Task<Status> RunTransfer(size_t size, Task<Status> local, Transfer remote);

  [[nodiscard]] EventLoop& owner() const { return owner_; }
  [[nodiscard]] size_t thread_count() const { return threads_.size(); }

 private:
  struct Thread;
  struct Job;

  // Returns null for the owner's thread.
  Thread* SelectThread();
  Task<Status> RunRemotely(Thread& thread, size_t size, Transfer transfer);
  void UpdateBusyTime();

  EventLoop& owner_;
  size_t max_thread_count_;
  size_t transfer_count_ = 0;
  // The recent time with a transfer in progress, and the bytes that were completed in it.
  Duration busy_time_{};
  double completed_size_ = 0;
  TimePoint update_time_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tidepool
