// Copies and checksums many ranges of memory in one call. They take addresses, because a Python
// buffer over a tensor costs more than the copy of 100 KiB.

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <thread>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "bindings.h"
#include "blocking_call.h"
#include "conversions.h"

namespace tidepool {
namespace {

std::byte* ToPointer(uintptr_t address) {
  return reinterpret_cast<std::byte*>(address);  // NOLINT(performance-no-int-to-ptr)
}

// Calls `function` with each index below `count`, without the GIL.
template <typename Function>
void RunOnThreads(size_t count, size_t thread_count, const Function& function) {
  const ScopedGilRelease release;
  std::atomic<size_t> next_index = 0;
  const auto run_calls = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) function(index);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(thread_count, count)) threads.emplace_back(run_calls);
  run_calls();
}

// Each copy is a target, a source and a size.
void CopyMemory(const std::vector<std::tuple<uintptr_t, uintptr_t, size_t>>& copies,
                size_t thread_count) {
  RunOnThreads(copies.size(), thread_count, [&](size_t index) {
    const auto [target, source, size] = copies[index];
    std::memmove(ToPointer(target), ToPointer(source), size);
  });
}

std::vector<uint64_t> ComputeMemoryChecksums(
    const std::vector<std::tuple<uintptr_t, size_t>>& ranges, size_t thread_count) {
  std::vector<uint64_t> checksums(ranges.size());
  RunOnThreads(ranges.size(), thread_count, [&](size_t index) {
    const auto [address, size] = ranges[index];
    checksums[index] = ComputeChecksum({ToPointer(address), size});
  });
  return checksums;
}

}  // namespace

void BindMemory(nb::module_& module) {
  module.def("copy_memory", &CopyMemory);
  module.def("compute_memory_checksums", &ComputeMemoryChecksums);
}

}  // namespace tidepool
