// Synthetic read traces and their replay against an eviction policy, for tests and benchmarks.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "base/random.h"
#include "cache/retained_set.h"

namespace tidepool {

struct TraceRead {
  uint32_t dataset = 0;
  uint32_t chunk_index = 0;
};
using Trace = std::vector<TraceRead>;

enum class ScanOrder : uint8_t { kFixed, kReshuffled };

inline Trace MakeScanTrace(uint32_t dataset, uint32_t chunk_count, int epoch_count, ScanOrder order,
                           Random& random) {
  Trace epoch;
  for (uint32_t index = 0; index < chunk_count; ++index) epoch.push_back({dataset, index});
  Trace trace;
  for (int count = 0; count < epoch_count; ++count) {
    if (order == ScanOrder::kReshuffled) std::ranges::shuffle(epoch, random);
    trace.append_range(epoch);
  }
  return trace;
}

// Each call assigns new random popularity ranks.
inline Trace MakeZipfTrace(uint32_t dataset, uint32_t chunk_count, size_t read_count,
                           double exponent, Random& random) {
  std::vector<double> weights;
  for (uint32_t rank = 1; rank <= chunk_count; ++rank) weights.push_back(std::pow(rank, -exponent));
  std::ranges::shuffle(weights, random);
  std::discrete_distribution<uint32_t> distribution(weights.begin(), weights.end());
  Trace trace(read_count);
  for (TraceRead& read : trace) read = {dataset, distribution(random)};
  return trace;
}

inline Trace ConcatenateTraces(Trace first, const Trace& second) {
  first.append_range(second);
  return first;
}

// Alternates between two traces of equal length, `burst_size` reads at a time.
inline Trace InterleaveTraces(const Trace& first, const Trace& second, size_t burst_size) {
  Trace trace;
  for (size_t start = 0; start < first.size(); start += burst_size) {
    const size_t count = std::min(burst_size, first.size() - start);
    trace.append_range(std::span(first).subspan(start, count));
    trace.append_range(std::span(second).subspan(start, count));
  }
  return trace;
}

// Returns the reads of `job_count` jobs that each follow `trace`, `lag` reads behind the previous.
inline Trace StaggerTrace(const Trace& trace, size_t job_count, size_t lag) {
  Trace staggered;
  for (size_t index = 0; index < trace.size(); ++index) {
    for (size_t job = 0; job < job_count && job * lag <= index; ++job) {
      staggered.push_back(trace[index - (job * lag)]);
    }
  }
  return staggered;
}

struct ReplayOptions {
  uint32_t dataset_chunk_count = 0;
  uint32_t cache_chunk_count = 0;
  size_t warm_up_count = 0;  // Reads that the result does not cover.
};

struct ReplayResult {
  double hit_ratio = 0;
  double worst_miss_ratio = 0;  // Over windows of a twentieth of an epoch.
};

inline ReplayResult ReplayTrace(const Trace& trace, EvictionPolicyKind policy,
                                ReplayOptions options) {
  CacheStats stats;
  RetainedSet retained({.eviction_policy = policy},
                       {.capacity = uint64_t{options.cache_chunk_count} * kChunkSize, .seed = 1},
                       stats, [](const ChunkKey&) {});
  const size_t window_size = options.dataset_chunk_count / 20;
  std::vector<size_t> miss_counts(((trace.size() - options.warm_up_count) / window_size) + 1);
  size_t hit_count = 0;
  for (size_t index = 0; index < trace.size(); ++index) {
    const ChunkKey key = ComputeHash128(std::as_bytes(std::span(&trace[index], 1)));
    const Chunk chunk = {.dataset_id = trace[index].dataset,
                         .dataset_size = uint64_t{options.dataset_chunk_count} * kChunkSize,
                         .key = key,
                         .blob_hash = MixBits(key.high) + key.low};
    if (index >= options.warm_up_count) {
      const bool is_hit = retained.GetBlocks(chunk.key) != 0;
      ++(is_hit ? hit_count : miss_counts[(index - options.warm_up_count) / window_size]);
    }
    retained.RecordRead(chunk, ToBlockMask({0, kBlocksPerChunk}), {});
  }
  return {.hit_ratio = static_cast<double>(hit_count) /
                       static_cast<double>(trace.size() - options.warm_up_count),
          .worst_miss_ratio = static_cast<double>(std::ranges::max(miss_counts)) /
                              static_cast<double>(window_size)};
}

}  // namespace tidepool
