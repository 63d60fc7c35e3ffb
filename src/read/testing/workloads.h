// Jobs that run on every host of a ReadCluster. Each fails on the first failed or wrong read.
#pragma once

#include <span>
#include <vector>

#include "read/testing/read_cluster.h"

namespace tidepool {

// Makes a host declare that the hosts of its slice read the version of `chunk`.
void DeclareReaderGroup(ReadCluster& cluster, const Chunk& chunk, size_t host_index,
                        size_t slice_count = 1);

struct RestoreOptions {
  size_t slice_count = 1;  // The host with index i reads slice i modulo this count.
  size_t concurrency = 32;
  Duration start_spread = 300ms;
  bool declares_groups = false;  // Each host first names the readers of its slice.
  // Each covers an equal run of the chunks, and a host reads it before the first of them.
  std::vector<ChunkPtr> checksum_tables;
};

// Returns the time until the slowest host has read its slice.
Task<Result<Duration>> RunRestore(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                                  RestoreOptions options = {});

struct StepOptions {
  size_t step_count = 10;
  Duration compute_time = 500ms;
  size_t reads_per_step = 4;
  uint32_t read_size = 128 * kKiB;  // A divisor of kChunkSize.
};

// Runs steps of concurrent random reads with a barrier after each, and returns the sorted
// latencies.
Task<Result<std::vector<Duration>>> RunSteps(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                                             StepOptions options = {});

Task<Status> WarmChunks(ReadCluster& cluster, std::span<const ChunkPtr> chunks);

// After `delay`, pauses the node of `machine` for `duration`.
Task<> PauseNode(ReadCluster& cluster, ClusterMachine& machine, Duration delay, Duration duration);
// Runs the node of `machine` for half of the time, in slices of up to 200 ms, as on a host that is
// short of CPU. It never returns.
Task<> StarveNode(ReadCluster& cluster, ClusterMachine& machine);

}  // namespace tidepool
