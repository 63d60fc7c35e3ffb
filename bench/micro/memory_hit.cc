// Local memory hits through ArenaView, beside memcpy between the same kinds of memory. The cache is
// far larger than the CPU caches, and reads are at random offsets.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <vector>

#include "cache/arena_view.h"
#include "cache/test_chunk.h"
#include "io/event_loop.h"

namespace tidepool {
namespace {

constexpr size_t kChunkCount = 1024;

struct FilledCache {
  FilledCache() {
    arena->PopulateShard(0);
    for (size_t seed = 0; seed < kChunkCount; ++seed) {
      const TestChunk data = MakeTestChunk(seed);
      cache.Open(data.chunk).Commit(data.chunk->all_blocks(), data.bytes);
      chunks.push_back(data.chunk);
      std::ranges::copy(data.bytes.span(), &heap_copy[seed * kChunkSize]);
    }
  }

  std::unique_ptr<EventLoop> loop = EventLoop::Create();
  std::shared_ptr<Arena> arena = Arena::CreateShared(2 * kChunkCount * kChunkSize, 1).value();
  ChunkCache cache{*loop, {}, {.arena = arena}};
  ArenaView view = ArenaView::Map(arena->descriptor()->get()).value();
  std::vector<ChunkPtr> chunks;
  std::vector<std::byte> heap_copy{kChunkCount * kChunkSize};
};

const FilledCache& GetFilledCache() {
  static const FilledCache kCache;
  return kCache;
}

size_t CopyFromHeap(size_t chunk_index, uint32_t offset, MutableByteView output) {
  std::memcpy(output.data(), &GetFilledCache().heap_copy[(chunk_index * kChunkSize) + offset],
              output.size());
  return output.size();
}

size_t CopyFromArena(size_t chunk_index, uint32_t offset, MutableByteView output) {
  const FilledCache& cache = GetFilledCache();
  return cache.view.Read(*cache.chunks[chunk_index], offset, output);
}

// The arguments are the sizes in KiB of one read and of the buffer that successive reads fill.
void MeasureReads(benchmark::State& state, decltype(CopyFromArena)* copy) {
  GetFilledCache();
  const size_t read_size = state.range(0) * kKiB;
  std::vector<std::byte> output(state.range(1) * kKiB);
  Random random(state.thread_index());
  std::vector<Duration> latencies(state.max_iterations);
  size_t read_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const size_t position = random() % (kChunkCount * kChunkSize / read_size) * read_size;
    const TimePoint start_time = std::chrono::steady_clock::now();
    const size_t size =
        copy(position / kChunkSize, position % kChunkSize,
             std::span(output).subspan(read_count * read_size % output.size(), read_size));
    benchmark::ClobberMemory();
    latencies[read_count++] = std::chrono::steady_clock::now() - start_time;
    if (size != read_size) state.SkipWithError("a read missed");
  }
  state.SetBytesProcessed(static_cast<int64_t>(read_count * read_size));
  std::ranges::sort(latencies);
  state.counters["p99_us"] = {ToSeconds(latencies[latencies.size() * 99 / 100]) * 1e6,
                              benchmark::Counter::kAvgThreads};
}

// One pass over the cache through a new mapping, as in a process that has just started.
void MeasureFirstPass(benchmark::State& state) {
  const FilledCache& cache = GetFilledCache();
  std::vector<std::byte> output(kChunkSize);
  size_t byte_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const ArenaView view = ArenaView::Map(cache.arena->descriptor()->get()).value();
    for (const ChunkPtr& chunk : cache.chunks) byte_count += view.Read(*chunk, 0, output);
  }
  state.SetBytesProcessed(static_cast<int64_t>(byte_count));
}

void AddCases(benchmark::Benchmark* benchmark) {
  benchmark->Args({16, 16})->Args({1024, 1024})->Args({1024, 65536});
  benchmark->Threads(1)->Threads(8)->UseRealTime();
}

BENCHMARK_CAPTURE(MeasureReads, memcpy, CopyFromHeap)->Apply(AddCases);
BENCHMARK_CAPTURE(MeasureReads, hit, CopyFromArena)->Apply(AddCases);
BENCHMARK(MeasureFirstPass)->UseRealTime();

}  // namespace
}  // namespace tidepool

BENCHMARK_MAIN();
