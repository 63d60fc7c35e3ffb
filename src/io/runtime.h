#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/random.h"
#include "io/clock.h"
#include "io/disk.h"
#include "io/network.h"

namespace tidepool {

// Everything nondeterministic that one thread of a process uses. It is implemented by EventLoop
// and by the simulator, is not thread-safe, and must outlive the tasks and objects that use it.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Clock& clock() = 0;
  virtual Network& network() = 0;
  virtual Disk& disk() = 0;
  virtual Random& random() = 0;

  // Runs `function` on this runtime's thread. This is the only thread-safe method. The default is
  // for runtimes that all share one thread.
  virtual void Post(std::move_only_function<void()> function) { function(); }

  // Runs `function` on a worker thread, and destroys it on this one. It keeps running if the task
  // is cancelled, so it must own everything that it uses.
  virtual Task<> RunOnWorker(std::move_only_function<void()> function) = 0;

  // Like RunOnWorker, for a `function` that returns a value.
  template <typename Function, typename Value = std::invoke_result_t<Function>>
  Task<Value> RunBlocking(Function function) {
    auto result = std::make_shared<std::optional<Value>>();
    co_await RunOnWorker(
        [result, function = std::move(function)]() mutable { result->emplace(function()); });
    co_return std::move(**result);
  }
};

}  // namespace tidepool
