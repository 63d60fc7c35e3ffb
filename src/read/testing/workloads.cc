#include "read/testing/workloads.h"

#include <algorithm>

namespace tidepool {

void DeclareReaderGroup(ReadCluster& cluster, const Chunk& chunk, size_t host_index,
                        size_t slice_count) {
  wire::ReaderGroupT group{.dataset_id = chunk.dataset_id, .version = chunk.version};
  for (size_t index = host_index % slice_count; index < cluster.hosts().size();
       index += slice_count) {
    group.host_names.push_back(cluster.hosts()[index].member.name);
  }
  cluster.hosts()[host_index].client->engine.DeclareReaderGroup(group);
}

Task<Result<Duration>> RunRestore(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                                  RestoreOptions options) {
  Clock& clock = cluster.clock();
  const TimePoint start_time = clock.Now();
  const size_t host_count = cluster.hosts().size();
  const size_t slice_size = chunks.size() / options.slice_count;
  const std::vector<ChunkPtr>& tables = options.checksum_tables;
  const auto restore_host = [&](size_t host_index) -> Task<Status> {
    std::uniform_int_distribution<Duration::rep> delay(0, options.start_spread.count());
    co_await clock.Sleep(Duration(delay(cluster.simulator().random())));
    ClusterMachine& host = cluster.hosts()[host_index];
    if (options.declares_groups) {
      DeclareReaderGroup(cluster, *chunks.front(), host_index, options.slice_count);
    }
    std::vector<bool> is_table_loaded(tables.size());
    const auto read_chunk = [&](size_t index) -> Task<Status> {
      index += host_index % options.slice_count * slice_size;
      const size_t table_index = index * tables.size() / chunks.size();
      if (!tables.empty() && !is_table_loaded[table_index]) {
        const Status status = co_await cluster.Read(host, tables[table_index]);
        if (!status) co_return status;
        is_table_loaded[table_index] = true;
      }
      co_return co_await cluster.Read(host, chunks[index]);
    };
    co_return co_await ForEachConcurrently(slice_size, options.concurrency, read_chunk);
  };
  const Status status = co_await ForEachConcurrently(host_count, host_count, restore_host);
  co_return status.transform([&] { return clock.Now() - start_time; });
}

Task<Result<std::vector<Duration>>> RunSteps(ReadCluster& cluster, std::span<const ChunkPtr> chunks,
                                             StepOptions options) {
  Clock& clock = cluster.clock();
  Random random(cluster.simulator().random()());
  std::vector<Duration> latencies;
  const auto read_range = [&](size_t read_index) -> Task<Status> {
    const ChunkPtr& chunk = chunks[random() % chunks.size()];
    const auto offset =
        static_cast<uint32_t>(random() % (chunk->length / options.read_size) * options.read_size);
    const TimePoint start_time = clock.Now();
    const Status status = co_await cluster.Read(
        cluster.hosts()[read_index / options.reads_per_step], chunk, offset, options.read_size);
    latencies.push_back(clock.Now() - start_time);
    co_return status;
  };
  const size_t read_count = cluster.hosts().size() * options.reads_per_step;
  for (size_t step = 0; step < options.step_count; ++step) {
    const Status status = co_await ForEachConcurrently(read_count, read_count, read_range);
    if (!status) co_return std::unexpected(status.error());
    co_await clock.Sleep(options.compute_time);
  }
  std::ranges::sort(latencies);
  co_return latencies;
}

Task<Status> WarmChunks(ReadCluster& cluster, std::span<const ChunkPtr> chunks) {
  return ForEachConcurrently(chunks.size(), 32, [&cluster, chunks](size_t index) {
    return cluster.hosts().front().client->engine.Warm(chunks[index]);
  });
}

Task<> PauseNode(ReadCluster& cluster, ClusterMachine& machine, Duration delay, Duration duration) {
  co_await cluster.clock().Sleep(delay);
  SimProcess& process = machine.node->process;
  process.SetPaused(true);
  co_await cluster.clock().Sleep(duration);
  process.SetPaused(false);
}

Task<> StarveNode(ReadCluster& cluster, ClusterMachine& machine) {
  const auto draw_slice = [&] { return (cluster.simulator().random()() % 200) * 1ms; };
  while (true) {
    const Duration run_time = draw_slice();
    co_await PauseNode(cluster, machine, run_time, draw_slice());
  }
}

}  // namespace tidepool
