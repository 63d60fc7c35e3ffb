#include "snapshot/rank/parallel_copy.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <latch>
#include <memory>

#include "base/streaming_copy.h"
#include "format/chunk.h"

namespace tidepool {
namespace {

constexpr size_t kSliceSize = 256 << 10;
// A smaller share takes less time than the start of a helper.
constexpr size_t kMinSizePerThread = 2 << 20;

void CopyRange(ByteView source, std::byte* destination) {
  alignas(64) std::array<std::byte, kBlockSize> scratch;
  while (!source.empty()) {
    const ByteView block = source.first(std::min(source.size(), scratch.size()));
    source = source.subspan(block.size());
    CopyStreaming(block, destination, scratch.data(),
                  source.size() < block.size() ? block.data() : source.data());
    destination += block.size();
  }
  FinishStreamingCopies();
}

struct SharedCopy {
  void CopySlices() {
    for (size_t offset = 0; (offset = next_offset.fetch_add(kSliceSize)) < source.size();) {
      CopyRange(source.subspan(offset, std::min(kSliceSize, source.size() - offset)),
                destination + offset);
      pending_slices.count_down();
    }
  }

  ByteView source;
  std::byte* destination = nullptr;
  std::atomic<size_t> next_offset = 0;
  std::latch pending_slices{static_cast<ptrdiff_t>((source.size() + kSliceSize - 1) / kSliceSize)};
};

}  // namespace

void CopyInParallel(ByteView source, std::byte* destination, size_t max_helper_count,
                    const std::function<void(std::function<void()>)>& start_helper) {
  const size_t thread_count = std::min(source.size() / kMinSizePerThread, max_helper_count + 1);
  if (thread_count < 2) {
    CopyRange(source, destination);
    return;
  }
  const auto copy = std::make_shared<SharedCopy>(source, destination);
  for (size_t count = 1; count < thread_count; ++count)
    start_helper([copy] { copy->CopySlices(); });
  copy->CopySlices();
  copy->pending_slices.wait();
}

}  // namespace tidepool
