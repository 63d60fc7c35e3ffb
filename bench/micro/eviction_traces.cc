// Replays synthetic traces against each eviction policy. Each cell is the hit percentage after the
// warm-up, then the miss percentage of the worst twentieth of an epoch.

#include <CLI/CLI.hpp>
#include <print>
#include <ranges>

#include "cache/trace_replay.h"

namespace tidepool {
namespace {

struct Workload {
  std::string_view name;
  Trace trace;
  size_t warm_up_epoch_count = 1;
};

std::vector<Workload> MakeWorkloads(uint32_t chunk_count, uint64_t seed) {
  Random random(seed);
  const auto make_scan = [&](uint32_t dataset, int epoch_count) {
    return MakeScanTrace(dataset, chunk_count, epoch_count, ScanOrder::kReshuffled, random);
  };
  const auto make_zipf = [&](uint32_t dataset, size_t epoch_count, double exponent) {
    return MakeZipfTrace(dataset, chunk_count, epoch_count * chunk_count, exponent, random);
  };
  const Trace scan = make_scan(0, 5);
  const Trace zipf = make_zipf(1, 5, 0.9);
  Trace interrupted_epochs;
  for (int count = 0; count < 3; ++count) {
    interrupted_epochs.append_range(make_scan(0, 1) | std::views::take(chunk_count * 2 / 3));
  }
  return {
      {"Fixed order", MakeScanTrace(0, chunk_count, 5, ScanOrder::kFixed, random)},
      {"Reshuffled", scan},
      {"Second epoch of a new dataset", ConcatenateTraces(scan, make_scan(1, 2)), 6},
      {"Scan of half a dataset",
       MakeScanTrace(0, chunk_count / 2, 10, ScanOrder::kReshuffled, random)},
      {"Scan after three interrupted epochs", ConcatenateTraces(interrupted_epochs, scan), 2},
      {"Two scans", InterleaveTraces(scan, make_scan(1, 5), chunk_count / 100), 2},
      {"Two orders of one dataset", InterleaveTraces(scan, make_scan(0, 5), 1), 2},
      {"Two jobs 10% of an epoch apart", StaggerTrace(scan, 2, chunk_count / 10)},
      {"Four jobs 5% of an epoch apart", StaggerTrace(scan, 4, chunk_count / 20)},
      {"Three jobs 25% of an epoch apart", StaggerTrace(scan, 3, chunk_count / 4)},
      {"Zipf 0.6", make_zipf(0, 5, 0.6)},
      {"Zipf 0.9", zipf},
      {"Zipf 1.2", make_zipf(0, 20, 1.2), 4},
      {"Zipf 0.9, ranks redrawn", ConcatenateTraces(zipf, make_zipf(1, 5, 0.9)), 5},
      {"Scan and Zipf 0.9", InterleaveTraces(scan, zipf, 1), 2},
      {"Scan with a few hot chunks",
       InterleaveTraces(scan, MakeZipfTrace(0, chunk_count / 100, scan.size(), 0.9, random), 1), 2},
      {"Scan and Zipf 0.9 on one dataset", InterleaveTraces(make_scan(1, 5), zipf, 1), 2},
  };
}

void PrintComparison(uint32_t chunk_count, double cache_fraction, uint64_t seed) {
  std::println("| Workload | LRU | S3-FIFO | Rate-ranked |\n|---|---|---|---|");
  for (const Workload& workload : MakeWorkloads(chunk_count, seed)) {
    const ReplayOptions options = {
        .dataset_chunk_count = chunk_count,
        .cache_chunk_count = static_cast<uint32_t>(chunk_count * cache_fraction),
        .warm_up_count = workload.warm_up_epoch_count * chunk_count};
    std::print("| {} |", workload.name);
    for (const EvictionPolicyKind policy :
         {EvictionPolicyKind::kLru, EvictionPolicyKind::kS3Fifo, EvictionPolicyKind::kRateRanked}) {
      const ReplayResult result = ReplayTrace(workload.trace, policy, options);
      std::print(" {:.1f} / {:.0f} |", 100 * result.hit_ratio, 100 * result.worst_miss_ratio);
    }
    std::println("");
  }
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) {
  uint32_t chunk_count = 20000;
  double cache_fraction = 0.3;
  uint64_t seed = 1;
  CLI::App app("Compares eviction policies on synthetic traces");
  app.add_option("--chunk-count", chunk_count, "Chunks in each dataset")
      ->check(CLI::Range(100, 10'000'000));
  app.add_option("--cache-fraction", cache_fraction, "Cache size over dataset size")
      ->check(CLI::Range(0.01, 1.0));
  app.add_option("--seed", seed, "Seed of the traces");
  CLI11_PARSE(app, argc, argv);
  tidepool::PrintComparison(chunk_count, cache_fraction, seed);
}
