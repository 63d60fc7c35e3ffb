#include "client/runtime/process_local.h"

#include <pthread.h>

namespace tidepool {
namespace {

std::atomic<uint64_t> fork_generation = 0;

[[maybe_unused]] const int kForkHandlerStatus =
    pthread_atfork(nullptr, nullptr, [] { ++fork_generation; });

}  // namespace

uint64_t GetForkGeneration() { return fork_generation.load(std::memory_order_relaxed); }

}  // namespace tidepool
