// Runs a barrier-synchronized job over a warmed dataset on real read engines and caches in the
// simulator, and prints its stall and its source bytes beside those of a perfect cache.
//
//   simulate_epochs --memory-mib 64 --flash-mib 64 --read-kib 8192 --prefetch-steps 0
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <print>
#include <ranges>

#include "read/testing/epochs.h"
#include "read/testing/workloads.h"

namespace tidepool {
namespace {

struct Arguments {
  ReadClusterOptions cluster = {.regional_count = 0, .shares_host_memory = true};
  EpochOptions job;
  uint64_t memory_mib = 64;
  uint64_t flash_mib = 64;
  uint64_t data_mib = 2048;
  double link_mib_s = 300;
  double source_mib_s = 300;
  double source_median_ms = 20;
  double source_p99_ms = 100;
  double compute_ms = 500;
  double pause_s = 0;
  size_t joining_host_count = 0;
  uint64_t read_kib = 1024;
  double sigma = 0;
  bool warms_ranges = false;
};

// Divides the dataset into ranges of lognormal size. Those of a chunk or more are aligned.
std::vector<DatasetRange> MakeRanges(const Arguments& arguments) {
  Random random(arguments.cluster.seed);
  std::normal_distribution<double> normal;
  const uint64_t size = arguments.data_mib * kMiB;
  std::vector<DatasetRange> ranges;
  for (uint64_t begin = 0; begin < size; begin = ranges.back().end) {
    const double factor = std::exp(arguments.sigma * (normal(random) - (arguments.sigma / 2)));
    uint64_t end =
        begin + 1 + static_cast<uint64_t>(factor * static_cast<double>(arguments.read_kib * kKiB));
    if (end - begin > kChunkSize) end = (end + (kChunkSize / 2)) / kChunkSize * kChunkSize;
    ranges.push_back({begin, std::min(end, size)});
  }
  return ranges;
}

double GetMeanMiB(ReadCluster& cluster, auto CacheStats::* statistic) {
  double sum = 0;
  for (const ClusterMachine& host : cluster.hosts()) {
    sum += static_cast<double>((host.node->cache->stats().*statistic).value());
  }
  return sum / kMiB / static_cast<double>(cluster.hosts().size());
}

// Gives every process a member list without the last `omitted_count` hosts.
void SetMemberList(ReadCluster& cluster, size_t omitted_count) {
  auto list = std::make_shared<MemberList>();
  for (size_t index = 0; index + omitted_count < cluster.hosts().size(); ++index)
    list->members.push_back(cluster.hosts()[index].member);
  const auto placement = std::make_shared<Placement>(std::move(list));
  for (ClusterMachine& host : cluster.hosts()) {
    host.node->engine.SetPlacement(placement);
    host.client->engine.SetPlacement(placement);
  }
}

Task<> JoinHostsAfter(ReadCluster& cluster, Duration delay) {
  co_await cluster.clock().Sleep(delay);
  SetMemberList(cluster, 0);
}

Status SimulateEpochs(Arguments arguments) {
  ReadClusterOptions& options = arguments.cluster;
  options.memory_size = arguments.memory_mib * kMiB;
  options.flash_size = arguments.flash_mib * kMiB;
  options.flash_bandwidth = 500 * kMiB;
  options.reported_capacity = options.memory_size + options.flash_size;
  options.link_rates = {arguments.link_mib_s * kMiB};
  options.source_limits = {};
  arguments.job.compute_time = FromSeconds(arguments.compute_ms / 1000);
  if (arguments.joining_host_count >= options.host_count)
    return MakeError(ErrorCode::kInvalidArgument, "--joining-hosts must be less than --hosts");
  ReadCluster cluster(options);
  if (arguments.joining_host_count > 0) SetMemberList(cluster, arguments.joining_host_count);
  const std::vector<ChunkPtr> chunks = cluster.AddDataset(arguments.data_mib * kMiB);
  const std::vector<DatasetRange> ranges = MakeRanges(arguments);
  const Status status = cluster.simulator().Run(ReadDatasetOnce(
      cluster, chunks, arguments.warms_ranges ? ranges : SplitDataset(chunks, 4 * kMiB)));
  if (!status) return status;
  cluster.simulator().RunFor(1s);
  const double warm_mib = GetMeanMiB(cluster, &CacheStats::retained_bytes);

  cluster.source_limiter().SetLimits(
      {.read_rate = arguments.source_mib_s * kMiB,
       .latency_median = FromSeconds(arguments.source_median_ms / 1000),
       .latency_p99 = FromSeconds(arguments.source_p99_ms / 1000)});
  TaskGroup faults;
  if (arguments.pause_s > 0) {
    faults.Spawn(PauseNode(cluster, cluster.hosts().back(), 5s, FromSeconds(arguments.pause_s)));
  }
  if (arguments.joining_host_count > 0) faults.Spawn(JoinHostsAfter(cluster, 5s));
  const uint64_t request_count = cluster.source_limiter().counters().read_request_count.value();
  const auto result = cluster.simulator().Run(RunEpochs(cluster, chunks, ranges, arguments.job));
  if (!result) return std::unexpected(result.error());

  const double perfect_ratio =
      std::max(0.0, 1 - (static_cast<double>(options.reported_capacity * options.host_count) /
                         static_cast<double>(arguments.data_mib * kMiB)));
  std::println(
      "stall={:.2f}% source={:.3f} perfect={:.3f} excess={:.3f} batch_ms={:.0f} capacity_mib={} "
      "warm_mib={:.0f} retained_mib={:.0f} evicted_mib={:.0f} reclaimed_mib={:.0f} "
      "heap_buffers={:.0f} requests={}",
      100 * result->stall_fraction, result->source_ratio, perfect_ratio,
      result->source_ratio - perfect_ratio, 1000 * ToSeconds(result->mean_batch_time),
      options.reported_capacity / kMiB, warm_mib, GetMeanMiB(cluster, &CacheStats::retained_bytes),
      GetMeanMiB(cluster, &CacheStats::evicted_bytes),
      GetMeanMiB(cluster, &CacheStats::reclaimed_bytes),
      GetMeanMiB(cluster, &CacheStats::allocation_failures) * kMiB,
      cluster.source_limiter().counters().read_request_count.value() - request_count);
  return {};
}

int RunMain(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Simulates a job that reads a dataset for several epochs.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", arguments.cluster.seed);
  app.add_option("--hosts", arguments.cluster.host_count)->check(CLI::PositiveNumber);
  app.add_option("--memory-mib", arguments.memory_mib)->check(CLI::Range(4, 65536));
  app.add_option("--flash-mib", arguments.flash_mib);
  app.add_option("--link-mib-s", arguments.link_mib_s)->check(CLI::PositiveNumber);
  app.add_option("--source-mib-s", arguments.source_mib_s)->check(CLI::PositiveNumber);
  app.add_option("--source-median-ms", arguments.source_median_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--source-p99-ms", arguments.source_p99_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--data-mib", arguments.data_mib)->check(CLI::PositiveNumber);
  app.add_option("--read-kib", arguments.read_kib, "Mean size")->check(CLI::PositiveNumber);
  app.add_option("--sigma", arguments.sigma, "Of the sizes' logarithm")
      ->check(CLI::Range(0.0, 3.0));
  app.add_flag("--warm-ranges", arguments.warms_ranges, "Warm with the job's ranges, not 4 MiB");
  app.add_option("--steps", arguments.job.step_count)->check(CLI::Range(2, 1000000));
  app.add_option("--compute-ms", arguments.compute_ms)->check(CLI::PositiveNumber);
  app.add_option("--reads-per-step", arguments.job.reads_per_step)->check(CLI::PositiveNumber);
  app.add_option("--prefetch-steps", arguments.job.prefetch_steps);
  app.add_option("--announce-steps", arguments.job.announce_steps);
  app.add_option("--pause-s", arguments.pause_s, "Pauses one node")->check(CLI::NonNegativeNumber);
  app.add_option("--joining-hosts", arguments.joining_host_count,
                 "Hosts that own nothing until 5 s after the job's start");
  CLI11_PARSE(app, argument_count, argument_values);

  const Status status = SimulateEpochs(arguments);
  if (!status) std::println(stderr, "error: {}", status.error().message);
  return status ? 0 : 1;
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) { return tidepool::RunMain(argc, argv); }
