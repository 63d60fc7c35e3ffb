// A training job on every host of a ReadCluster. It fails on the first failed or wrong read.
#pragma once

#include <span>
#include <vector>

#include "read/testing/read_cluster.h"

namespace tidepool {

// The bytes [begin, end) of a dataset whose chunks are concatenated.
struct DatasetRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

std::vector<DatasetRange> SplitDataset(std::span<const ChunkPtr> chunks, uint64_t range_size);

// Reads each of `ranges` on one host, eight at a time on each.
Task<Status> ReadDatasetOnce(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                             std::vector<DatasetRange> ranges);

// The fields mean the same as those of a job in docs/benchmarks.md.
struct EpochOptions {
  size_t step_count = 60;
  Duration compute_time = 500ms;
  size_t reads_per_step = 8;
  size_t prefetch_steps = 2;
  size_t announce_steps = 0;
};

struct EpochResult {
  double stall_fraction = 0;
  double source_ratio = 0;  // Source bytes per delivered byte.
  Duration mean_batch_time{};
};

// Reads `ranges` in a new order in each epoch, with a barrier after each step.
Task<Result<EpochResult>> RunEpochs(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                                    std::vector<DatasetRange> ranges, EpochOptions options);

}  // namespace tidepool
