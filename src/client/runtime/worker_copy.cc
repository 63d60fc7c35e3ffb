#include "client/runtime/worker_copy.h"

#include <sched.h>

#include <boost/scope/defer.hpp>
#include <mutex>
#include <utility>

namespace tidepool {

bool IsWorkerCopy(size_t size) {
  static const bool kHasSeveralCores = [] {
    cpu_set_t cores;
    return sched_getaffinity(0, sizeof(cores), &cores) != 0 || CPU_COUNT(&cores) > 1;
  }();
  // A smaller copy takes little longer than the two thread switches of a worker.
  return size >= kChunkSize / 2 && kHasSeveralCores;
}

Task<size_t> RunCopy(Runtime& runtime, MutableByteView output,
                     std::function<size_t(MutableByteView, CopyMode)> copy) {
  if (!IsWorkerCopy(output.size())) co_return copy(output, CopyMode::kCached);
  struct State {
    std::mutex mutex;
    MutableByteView output;
    size_t length = 0;
  };
  const auto state = std::make_shared<State>();
  state->output = output;
  const boost::scope::defer_guard on_exit([&] {
    const std::scoped_lock lock(state->mutex);
    state->output = {};
  });
  auto run_copy = [state, copy = std::move(copy)] {
    const std::scoped_lock lock(state->mutex);
    state->length = copy(state->output, CopyMode::kStreaming);
  };
  co_await runtime.RunOnWorker(std::move(run_copy));
  co_return state->length;
}

}  // namespace tidepool
