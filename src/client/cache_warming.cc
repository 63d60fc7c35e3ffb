#include "client/cache_warming.h"

#include <algorithm>
#include <functional>
#include <unordered_map>
#include <utility>
#include <vector>

#include "client/task_pool.h"

namespace tidepool {
namespace {

constexpr size_t kChunkConcurrency = 128;
// A chunk of packed objects is visited once for each page of the listing that it appears in.
constexpr size_t kListLimit = 16384;

// Receives the selected slices of one chunk.
using ChunkVisitor = std::function<Task<Status>(const std::vector<ChunkSlice>&)>;

Task<Status> VisitChunk(const ChunkVisitor& visit, std::vector<ChunkSlice> slices,
                        ProgressCounters& progress) {
  Status status = co_await visit(slices);
  for (const ChunkSlice& slice : slices) progress.byte_count.Add(slice.length);
  co_return status;
}

Task<Result<ListPage>> ListMatches(const ObjectSet& objects, std::string start_after) {
  const bool is_exact = objects.match == KeyMatch::kExact;
  Result<ListPage> page = co_await objects.list({.prefix = objects.key,
                                                 .start_after = std::move(start_after),
                                                 .limit = is_exact ? 1 : kListLimit});
  if (!page || !is_exact) co_return page;
  if (page->objects.empty() || page->objects.front().key != objects.key) {
    co_return MakeError(ErrorCode::kNotFound, "the version has no key {:?}", objects.key);
  }
  page->next_start_after.reset();
  co_return page;
}

Task<Status> ForEachChunk(ObjectSet objects, ProgressCounters& progress, ChunkVisitor visit) {
  TaskPool pool(kChunkConcurrency);
  std::unordered_map<ChunkKey, std::vector<ChunkSlice>> packed_slices;
  auto add_slice = [&](ChunkSlice slice) -> Task<Status> {
    if (slice.length == slice.chunk->length) {
      co_return co_await pool.Submit(VisitChunk(visit, std::vector(1, slice), progress));
    }
    packed_slices[slice.chunk->key].push_back(slice);
    co_return {};
  };
  for (std::optional<std::string> start_after = ""; start_after;) {
    const Result<ListPage> page = co_await ListMatches(objects, *start_after);
    if (!page) co_return std::unexpected(page.error());
    for (const ObjectInfo& object : page->objects) progress.AddToTotals(object.size);
    for (const ObjectInfo& object : page->objects) {
      const auto length =
          co_await objects.manifest.VisitSlices(object.key, 0, kToEnd, 1, add_slice);
      if (!length) co_return std::unexpected(length.error());
      progress.object_count.Add();
    }
    for (auto& [key, slices] : std::exchange(packed_slices, {})) {
      const Status status = co_await pool.Submit(VisitChunk(visit, std::move(slices), progress));
      if (!status) co_return status;
    }
    start_after = page->next_start_after;
  }
  co_return co_await pool.Join();
}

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
                      [&engine](const std::vector<ChunkSlice>& slices) {
                        return engine.Warm(slices.front().chunk);
                      });
}

Task<Result<uint64_t>> CountResidentBytes(ReadEngine& engine, ObjectSet objects,
                                          ProgressCounters& progress) {
  uint64_t byte_count = 0;
  const auto count_chunk = [&](const std::vector<ChunkSlice>& slices) -> Task<Status> {
    const BlockMask blocks = co_await engine.GetResidentBlocks(slices.front().chunk);
    for (const ChunkSlice& slice : slices) byte_count += CountOverlappingBytes(slice, blocks);
    co_return {};
  };
  const Status status = co_await ForEachChunk(std::move(objects), progress, count_chunk);
  co_return status.transform([&] { return byte_count; });
}

}  // namespace tidepool
