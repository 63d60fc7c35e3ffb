// The bookkeeping of one shard of a large flash cache, without data: hit ratios of small reads,
// resident memory, and the CPU time of the slowest call, for which the event loop would block.
//
// Usage: large_cache WORKLOAD CAPACITY_GIB DATASET_GIB
#include <sys/resource.h>

#include <algorithm>
#include <ctime>
#include <print>
#include <string>

#include "cache/trace_replay.h"

namespace tidepool {
namespace {

constexpr int kEpochCount = 3;

double GetCpuMilliseconds() {
  timespec time = {};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (static_cast<double>(time.tv_sec) * 1e3) + (static_cast<double>(time.tv_nsec) / 1e6);
}

class Shard {
 public:
  Shard(uint64_t capacity, uint64_t dataset_size)
      : capacity_(capacity),
        stored_blocks_(dataset_size / kChunkSize),
        chunk_{.checksums = std::vector<uint64_t>(kBlocksPerChunk), .dataset_size = dataset_size},
        retained_({}, {.capacity = capacity, .seed = 1}, stats_, [this](const ChunkKey& key) {
          stored_blocks_[key.high] &= retained_.GetBlocks(key);
        }) {}

  void ReadBlocks(uint32_t chunk_index, BlockMask blocks, TimePoint now = {}) {
    SelectChunk(chunk_index);
    hit_count_ += (blocks & ~stored_blocks_[chunk_index]) == 0 ? 1 : 0;
    retained_.RecordRead(chunk_, blocks, now);
    stored_blocks_[chunk_index] |= blocks & retained_.GetBlocks(chunk_.key);
    FinishCall();
  }

  void PublishChunk(uint32_t chunk_index) {
    SelectChunk(chunk_index);
    if (retained_.AddPublished(chunk_, {})) stored_blocks_[chunk_index] = ~BlockMask{0};
    FinishCall();
  }

  void PrintEpoch() {
    uint64_t block_count = 0;
    for (const BlockMask blocks : stored_blocks_) block_count += CountSetBlocks(blocks);
    rusage usage = {};
    getrusage(RUSAGE_SELF, &usage);
    std::println(
        "hits {:5.1f}%, filled {:5.1f}%, slowest {} calls {:6.1f} ms, resident {} MiB",
        100.0 * static_cast<double>(hit_count_) / static_cast<double>(call_count_),
        100.0 * static_cast<double>(block_count * kBlockSize) / static_cast<double>(capacity_),
        kCallsPerSample, longest_time_, usage.ru_maxrss / 1024);
    hit_count_ = call_count_ = 0;
    longest_time_ = 0;
    sample_start_ = GetCpuMilliseconds();
  }

  void StartSample() { sample_start_ = GetCpuMilliseconds(); }

 private:
  static constexpr uint64_t kCallsPerSample = 16;

  void SelectChunk(uint32_t chunk_index) {
    chunk_.key = {chunk_index, MixBits(chunk_index + 1)};
    chunk_.offset = uint64_t{chunk_index} * kChunkSize;
  }

  void FinishCall() {
    if (++call_count_ % kCallsPerSample != 0) return;
    const double now = GetCpuMilliseconds();
    longest_time_ = std::max(longest_time_, now - std::exchange(sample_start_, now));
  }

  uint64_t capacity_;
  std::vector<BlockMask> stored_blocks_;  // By chunk index.
  Chunk chunk_;
  CacheStats stats_;
  RetainedSet retained_;
  uint64_t call_count_ = 0;
  uint64_t hit_count_ = 0;
  double sample_start_ = 0;
  double longest_time_ = 0;
};

// The indexes in `trace` count blocks.
void ReplayBlocks(Shard& shard, const Trace& trace) {
  const size_t epoch_size = trace.size() / kEpochCount;
  shard.StartSample();
  for (size_t index = 0; index < trace.size(); ++index) {
    const uint32_t block = trace[index].chunk_index;
    shard.ReadBlocks(block / kBlocksPerChunk, BlockMask{1} << (block % kBlocksPerChunk));
    if ((index + 1) % epoch_size == 0) shard.PrintEpoch();
  }
}

void ScanChunks(Shard& shard, uint32_t chunk_count, int epoch_count, TimePoint now) {
  shard.StartSample();
  for (int epoch = 0; epoch < epoch_count; ++epoch) {
    for (uint32_t index = 0; index < chunk_count; ++index)
      shard.ReadBlocks(index, ~BlockMask{0}, now);
    shard.PrintEpoch();
  }
}

bool RunWorkload(const std::string& name, uint64_t capacity, uint64_t dataset_size) {
  Shard shard(capacity, dataset_size);
  Random random(1);
  const auto chunk_count = static_cast<uint32_t>(dataset_size / kChunkSize);
  const auto block_count = static_cast<uint32_t>(dataset_size / kBlockSize);
  if (name == "shuffled_blocks" || name == "sequential_blocks") {
    const ScanOrder order = name == "shuffled_blocks" ? ScanOrder::kReshuffled : ScanOrder::kFixed;
    ReplayBlocks(shard, MakeScanTrace(0, block_count, kEpochCount, order, random));
  } else if (name == "zipf_blocks") {
    ReplayBlocks(shard, MakeZipfTrace(0, block_count, kEpochCount * block_count / 4, 0.9, random));
  } else if (name == "chunks") {
    ScanChunks(shard, chunk_count, 2 * kEpochCount, {});
  } else if (name == "expired_checkpoint") {
    shard.StartSample();
    for (uint32_t index = 0; index < chunk_count; ++index) shard.PublishChunk(index);
    shard.PrintEpoch();
    ScanChunks(shard, chunk_count, 1, TimePoint() + CheckpointPool::kLifetime);
  } else {
    return false;
  }
  return true;
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() == 3 &&
      tidepool::RunWorkload(arguments[0], std::stoull(arguments[1]) * tidepool::kGiB,
                            std::stoull(arguments[2]) * tidepool::kGiB)) {
    return 0;
  }
  std::println(stderr,
               "Usage: large_cache shuffled_blocks|sequential_blocks|zipf_blocks|chunks|"
               "expired_checkpoint CAPACITY_GIB DATASET_GIB");
  return 2;
}
