#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "client/api/io_thread.h"
#include "control/batcher.h"

namespace tidepool {

// One process's reader of a Version, with its pin. It opens on first use, and concurrent callers
// share that open. Only the methods that say so are thread-safe. The others, and the destructor,
// run on `thread`.
class PinnedReader : public std::enable_shared_from_this<PinnedReader> {
 public:
  using Opener = std::function<Task<Result<std::shared_ptr<VersionReader>>>(ClientCore&)>;

  // Both are thread-safe. The second adopts a `reader` that has no pin to release.
  PinnedReader(IoThread& thread, Opener open);
  PinnedReader(IoThread& thread, std::shared_ptr<VersionReader> reader);

  [[nodiscard]] IoThread& thread() const { return thread_; }
  // Returns null until the version is open. Thread-safe.
  [[nodiscard]] VersionReader* FindReader() const {
    return is_open_.load(std::memory_order_acquire) ? reader_.get() : nullptr;
  }

  // Subtracts the wait from the timeout of `options`. The open continues after a timeout.
  Task<Result<VersionReader*>> GetReader(ReadOptions& options);
  Task<Result<size_t>> Read(std::string key, uint64_t offset, MutableByteView buffer,
                            ReadOptions options);
  void Prefetch(std::vector<PrefetchRange> ranges);

  // Ends an open in progress, or releases the pin. Thread-safe.
  Status Release();

 private:
  Task<Status> Open();
  Task<Status> Close();

  IoThread& thread_;
  Opener open_;
  std::shared_ptr<VersionReader> reader_;  // Constant once `is_open_`.
  std::atomic<bool> is_open_ = false;
  std::atomic<bool> is_released_ = false;
  Event closed_;
  Batcher<std::monostate, void> opens_{{}, [this](const auto&, const auto&) { return Open(); }};
  TaskGroup prefetches_;
};

}  // namespace tidepool
