// Local flash hits through ChunkCache, beside raw direct reads of the same file by blocking threads
// and by io_uring. The argument is the read size in KiB. The file is created under $TMPDIR.

#include <benchmark/benchmark.h>
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <boost/align/align_up.hpp>
#include <boost/align/aligned_alloc.hpp>
#include <filesystem>
#include <random>
#include <vector>

#include "cache/flash_store.h"
#include "cache/test_chunk.h"
#include "node/shard_runner.h"

namespace tidepool {
namespace {

constexpr size_t kChunkCount = 1024;
constexpr int kShardCount = 2;

struct FilledFlash {
  FilledFlash() {
    arena->PopulateShard(0);
    loop->Run(cache.OpenFlash()).value();
    for (size_t seed = 0; seed < kChunkCount; ++seed) {
      const TestChunk data = MakeTestChunk(seed);
      StoreChunk(data);
      chunks.push_back(data.chunk);
      if (seed % 16 == 15) loop->Run(cache.FlushFlash()).value();
    }
  }
  ~FilledFlash() { std::filesystem::remove_all(directory); }

  void StoreChunk(const TestChunk& data) {
    const ChunkHandle handle = cache.Open(data.chunk);
    handle.RecordRead(data.chunk->all_blocks());
    handle.Commit(data.chunk->all_blocks(), data.bytes);
  }

  [[nodiscard]] FileDescriptor OpenDataFile() const {
    return FileDescriptor(
        open((directory / "shard-0.data").c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  }

  std::filesystem::path directory = std::filesystem::temp_directory_path() /
                                    std::format("tidepool-flash-hit-{}", std::random_device()());
  std::unique_ptr<EventLoop> loop = CreateShardEventLoop();
  std::shared_ptr<Arena> arena = Arena::CreateShared(32 * kMiB, 1).value();
  ChunkCache cache{*loop,
                   {.flash_size = kChunkCount * kChunkSize, .flash_directory = directory},
                   {.arena = arena}};
  std::vector<ChunkPtr> chunks;
};

// Each thread of a benchmark is a shard with a file of its own, as in a node.
FilledFlash& GetFilledFlash(size_t shard_index) {
  static std::array<std::unique_ptr<FilledFlash>, kShardCount> shards;
  std::unique_ptr<FilledFlash>& shard = shards.at(shard_index);
  if (!shard) shard = std::make_unique<FilledFlash>();
  return *shard;
}

// Huge pages shorten the scatter lists of large reads, as they do in the arena.
Buffer AllocateHugePages(size_t size) {
  constexpr size_t kHugePageSize = 2 * kMiB;
  const size_t padded_size = boost::alignment::align_up(size, kHugePageSize);
  const std::shared_ptr<void> memory(boost::alignment::aligned_alloc(kHugePageSize, padded_size),
                                     boost::alignment::aligned_free);
  madvise(memory.get(), padded_size, MADV_HUGEPAGE);
  return {memory, {static_cast<std::byte*>(memory.get()), size}};
}

uint64_t DrawOffset(Random& random, size_t read_size) {
  return random() % (kChunkCount * kChunkSize / read_size) * read_size;
}

size_t GetQueueDepth(size_t read_size) {
  return read_size == kChunkSize ? kFlashReadConcurrency : kSmallFlashReadConcurrency;
}

void MeasureBlockingReads(benchmark::State& state) {
  const FileDescriptor file = GetFilledFlash(0).OpenDataFile();
  const Buffer buffer = AllocateHugePages(state.range(0) * kKiB);
  Random random(state.thread_index());
  int64_t byte_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    byte_count += pread(file.get(), buffer.data(), buffer.size(),
                        static_cast<off_t>(DrawOffset(random, buffer.size())));
  }
  state.SetBytesProcessed(byte_count);
}

void MeasureIoUringReads(benchmark::State& state) {
  const FileDescriptor file = GetFilledFlash(state.thread_index()).OpenDataFile();
  const size_t read_size = state.range(0) * kKiB;
  const size_t queue_depth = GetQueueDepth(read_size);
  const Buffer buffers = AllocateHugePages(queue_depth * read_size);
  io_uring ring{};
  if (io_uring_queue_init(queue_depth, &ring, 0) != 0) {
    state.SkipWithError("io_uring is unavailable");
    return;
  }
  Random random(state.thread_index());
  int64_t byte_count = 0;
  const auto start_read = [&](uint64_t slot) {
    io_uring_sqe* request = io_uring_get_sqe(&ring);
    io_uring_prep_read(request, file.get(), buffers.data() + (slot * read_size), read_size,
                       DrawOffset(random, read_size));
    io_uring_sqe_set_data64(request, slot);
    io_uring_submit(&ring);
  };
  const auto finish_read = [&] {
    io_uring_cqe* completion = nullptr;
    while (io_uring_wait_cqe(&ring, &completion) == -EINTR) {
    }
    const uint64_t slot = completion->user_data;
    byte_count += completion->res;
    io_uring_cqe_seen(&ring, completion);
    return slot;
  };
  for (size_t slot = 0; slot < queue_depth; ++slot) start_read(slot);
  for ([[maybe_unused]] auto iteration : state) start_read(finish_read());
  state.SetBytesProcessed(byte_count);
  for (size_t slot = 0; slot < queue_depth; ++slot) finish_read();
  io_uring_queue_exit(&ring);
}

// Loads a random range that is not in memory.
Task<Status> LoadRandomRange(FilledFlash& flash, size_t read_size) {
  for (;;) {
    const uint64_t offset = DrawOffset(flash.loop->random(), read_size);
    const ChunkHandle handle = flash.cache.Open(flash.chunks[offset / kChunkSize]);
    const uint32_t begin = offset % kChunkSize / kBlockSize;
    const BlockRange blocks = {begin, begin + static_cast<uint32_t>(read_size / kBlockSize)};
    if ((handle.GetPresentBlocks() & ToBlockMask(blocks)) != 0) continue;
    co_return (co_await handle.LoadFromFlash(blocks)).transform([](const Buffer&) {});
  }
}

void MeasureFlashHits(benchmark::State& state) {
  FilledFlash& flash = GetFilledFlash(state.thread_index());
  const size_t read_size = state.range(0) * kKiB;
  while (state.KeepRunningBatch(state.max_iterations)) {
    const Status status = flash.loop->Run(
        ForEachConcurrently(state.max_iterations, 2 * GetQueueDepth(read_size),
                            [&](size_t) { return LoadRandomRange(flash, read_size); }));
    if (!status) state.SkipWithError(status.error().message);
  }
  RunReadyTasks();  // The next repetition may run this loop on another thread.
  state.SetBytesProcessed(state.iterations() * static_cast<int64_t>(read_size));
}

void AddCases(benchmark::Benchmark* benchmark) {
  benchmark->Arg(16)->Arg(1024)->UseRealTime()->MeasureProcessCPUTime();
  benchmark->Unit(benchmark::kMicrosecond);
}

BENCHMARK(MeasureBlockingReads)->Apply(AddCases)->Threads(kFlashReadConcurrency);
BENCHMARK(MeasureIoUringReads)->Apply(AddCases)->ThreadRange(1, kShardCount);
BENCHMARK(MeasureFlashHits)->Apply(AddCases)->ThreadRange(1, kShardCount);

}  // namespace
}  // namespace tidepool

BENCHMARK_MAIN();
