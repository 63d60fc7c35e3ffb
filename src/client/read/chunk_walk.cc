#include "client/read/chunk_walk.h"

#include <unordered_map>
#include <utility>

#include "client/runtime/task_pool.h"

namespace tidepool {
namespace {

constexpr size_t kChunkConcurrency = 128;
constexpr size_t kListLimit = 16384;

Task<Status> VisitChunk(const ChunkVisitor& visit, std::vector<ObjectSlice> slices,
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

}  // namespace

Task<Status> ForEachChunk(ObjectSet objects, ProgressCounters& progress, ChunkVisitor visit,
                          ObjectErrorHandler on_error) {
  TaskPool pool(kChunkConcurrency);
  std::unordered_map<ChunkKey, std::vector<ObjectSlice>> packed_slices;
  auto add_slice = [&](std::string key, ChunkSlice chunk_slice) -> Task<Status> {
    const ObjectSlice slice{std::move(chunk_slice), std::move(key)};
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
      const auto length = co_await objects.manifest.VisitSlices(
          object.key, 0, kToEnd, 1, std::bind_front(add_slice, object.key));
      if (!length) {
        const Status status =
            on_error ? on_error(object.key, length.error()) : DiscardValue(length);
        if (!status) co_return status;
      }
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

}  // namespace tidepool
