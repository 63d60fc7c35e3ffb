#include "client/write/window_reader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/task_group.h"
#include "format/chunk.h"

namespace tidepool {
namespace {

constexpr size_t kChunksPerRequest = 4;

}  // namespace

Task<Status> ReadWindows(BufferPool& pool, uint64_t size, size_t window_size, RangeReader read,
                         WindowConsumer consume) {
  for (uint64_t begin = 0; begin < size; begin += window_size) {
    const uint64_t end = std::min(begin + window_size, size);
    std::vector<Buffer> chunks;
    for (uint64_t offset = begin; offset < end; offset += kChunkSize) {
      // Many small objects are read at once, and must not each hold a whole buffer of the pool.
      const size_t chunk_size = std::min<uint64_t>(kChunkSize, end - offset);
      chunks.push_back(chunk_size < kChunkSize / 8 ? Buffer::Allocate(chunk_size)
                                                   : pool.Allocate(chunk_size));
    }
    const auto requests = chunks | std::views::chunk(kChunksPerRequest);
    Status status =
        co_await ForEachConcurrently(requests.size(), requests.size(), [&](size_t index) {
          return read(begin + (index * kChunksPerRequest * kChunkSize),
                      {std::from_range, requests[static_cast<ptrdiff_t>(index)]});
        });
    if (status) status = co_await consume(std::move(chunks));
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace tidepool
