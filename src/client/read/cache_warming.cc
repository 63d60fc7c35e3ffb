#include "client/read/cache_warming.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace tidepool {
namespace {

uint64_t CountOverlappingBytes(const ChunkSlice& slice, BlockMask blocks) {
  uint64_t byte_count = 0;
  for (blocks &= ToBlockMask(slice.blocks()); blocks != 0;) {
    const BlockRange run = PopFirstRun(blocks);
    byte_count +=
        std::min(slice.end(), run.end * kBlockSize) - std::max(slice.offset, run.byte_offset());
  }
  return byte_count;
}

}  // namespace

Task<Status> WarmObjects(ReadEngine& engine, ObjectSet objects, ProgressCounters& progress) {
  return ForEachChunk(std::move(objects), progress,
                      [&engine](const std::vector<ObjectSlice>& slices) {
                        return engine.Warm(slices.front().chunk);
                      });
}

Task<Result<uint64_t>> CountResidentBytes(ReadEngine& engine, ObjectSet objects,
                                          ProgressCounters& progress) {
  uint64_t byte_count = 0;
  const auto count_chunk = [&](const std::vector<ObjectSlice>& slices) -> Task<Status> {
    const BlockMask blocks = co_await engine.GetResidentBlocks(slices.front().chunk);
    for (const ChunkSlice& slice : slices) byte_count += CountOverlappingBytes(slice, blocks);
    co_return {};
  };
  const Status status = co_await ForEachChunk(std::move(objects), progress, count_chunk);
  co_return status.transform([&] { return byte_count; });
}

}  // namespace tidepool
