// Runs the restart herd or a paused peer on real read engines in the simulator, and prints one line
// of results. Link rates and round trips are modelled; CPU time and TCP congestion control are not.
//
//   simulate_reads herd --hosts 4096 --read 'relay = "redirect"'
//   simulate_reads pause --hosts 4096 --read 'hedging = "none"'
//   simulate_reads slow-links --hosts 40 --steps 100 --read-size 1MiB --link-mib-s 1 5
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <print>
#include <ranges>

#include "base/config.h"
#include "read/testing/workloads.h"

namespace tidepool {
namespace {

struct Arguments {
  ReadClusterOptions cluster = {.host_count = 128, .shares_host_memory = true};
  uint64_t data_mib = 512;
  RestoreOptions restore;
  StepOptions steps = {.step_count = 20};
  std::vector<double> link_mib_s = {25};
  double source_mib_s = 100;
  double slow_fraction = 0;
  double killed_fraction = 0;
  double paused_fraction = 0;
  double isolated_fraction = 0;
  double starved_fraction = 0;
  double rate_spread = 1;
  size_t table_count = 0;
};

double ToMiB(uint64_t byte_count) { return static_cast<double>(byte_count) / kMiB; }

Task<> KillNode(ReadCluster& cluster, ClusterMachine& host, Duration delay) {
  co_await cluster.clock().Sleep(delay);
  host.node.reset();
}

Task<> IsolateHost(ReadCluster& cluster, std::string name, Duration delay, Duration duration) {
  SimNetwork& network = cluster.simulator().network();
  co_await cluster.clock().Sleep(delay);
  network.Block(name, "*");
  network.Block("*", name);
  co_await cluster.clock().Sleep(duration);
  network.Unblock(name, "*");
  network.Unblock("*", name);
}

// Varies the hosts' link rates, and schedules faults that start by `fault_time` and last as long.
void PerturbHosts(ReadCluster& cluster, const Arguments& arguments, Duration fault_time,
                  TaskGroup& faults) {
  Random random(arguments.cluster.seed);
  const auto draw_fraction = [&] { return std::uniform_real_distribution()(random); };
  for (ClusterMachine& host : cluster.hosts()) {
    SimLink& link = host.machine.link();
    const double rate = link.uplink.rate() * std::pow(arguments.rate_spread, draw_fraction());
    link.downlink.set_rate(rate);
    link.uplink.set_rate(draw_fraction() < arguments.slow_fraction ? rate / 3 : rate);
    if (arguments.starved_fraction > 0 && draw_fraction() < arguments.starved_fraction) {
      faults.Spawn(StarveNode(cluster, host));
    }
    if (draw_fraction() < arguments.killed_fraction) {
      faults.Spawn(KillNode(cluster, host, fault_time));
    } else if (draw_fraction() < arguments.paused_fraction) {
      faults.Spawn(PauseNode(cluster, host, fault_time, fault_time));
    } else if (draw_fraction() < arguments.isolated_fraction) {
      const Duration delay = FromSeconds(draw_fraction() * ToSeconds(fault_time));
      faults.Spawn(IsolateHost(cluster, host.member.name, delay, fault_time));
    }
  }
}

void PrintPeerTraffic(const PeerTraffic& traffic) {
  const std::vector<size_t>& fan_outs = traffic.fan_outs;
  std::println("fan_out_p50={} fan_out_p99={} fan_out_max={} fan_in_max={} cross_rack={:.1f}%",
               fan_outs[fan_outs.size() / 2], fan_outs[fan_outs.size() * 99 / 100], fan_outs.back(),
               traffic.fan_ins.back(),
               100 * ToMiB(traffic.cross_rack_byte_count) / ToMiB(traffic.byte_count));
}

Status SimulateHerd(Arguments arguments) {
  ReadClusterOptions& options = arguments.cluster;
  options.link_rates = arguments.link_mib_s |
                       std::views::transform([](double rate) { return rate * kMiB; }) |
                       std::ranges::to<std::vector>();
  options.regional_size = kGiB / std::max<size_t>(options.regional_count, 1);
  options.regional_rate = 2 * arguments.source_mib_s * kMiB;
  options.source_limits = {
      .read_rate = arguments.source_mib_s * kMiB, .latency_median = 20ms, .latency_p99 = 100ms};
  ReadCluster cluster(options);
  const std::vector<ChunkPtr> chunks = cluster.AddDataset(arguments.data_mib * kMiB);
  if (arguments.table_count > 0) {
    arguments.restore.checksum_tables = cluster.AddMetadataPages(*chunks[0], arguments.table_count);
  }
  // The nodes are running before the job restarts.
  cluster.simulator().RunFor(10s);

  const auto data_mib = static_cast<double>(arguments.data_mib);
  const double slice_mib = data_mib / static_cast<double>(arguments.restore.slice_count);
  const double floor_seconds = std::max(slice_mib / std::ranges::min(arguments.link_mib_s),
                                        data_mib / arguments.source_mib_s);
  TaskGroup faults;
  PerturbHosts(cluster, arguments, FromSeconds(0.4 * floor_seconds), faults);
  const auto elapsed = cluster.simulator().Run(RunRestore(cluster, chunks, arguments.restore));
  if (!elapsed) return std::unexpected(elapsed.error());

  const double delivered_mib = slice_mib * static_cast<double>(options.host_count);
  std::print(
      "hosts={} time_s={:.2f} time/floor={:.3f} source/data={:.3f} network/delivered={:.3f} "
      "hedged={:.2f}% failed_over={:.2f}% redirects={} ",
      options.host_count, ToSeconds(*elapsed), ToSeconds(*elapsed) / floor_seconds,
      ToMiB(cluster.GetSourceBytes()) / (data_mib + ToMiB(arguments.table_count * kBlockSize)),
      ToMiB(cluster.SumCounter(&ReadStats::peer_received_bytes)) / delivered_mib,
      100 * ToMiB(cluster.SumCounter(&ReadStats::hedged_bytes)) / delivered_mib,
      100 * ToMiB(cluster.SumCounter(&ReadStats::failover_bytes)) / delivered_mib,
      cluster.SumCounter(&ReadStats::redirected_requests));
  PrintPeerTraffic(cluster.GetPeerTraffic());
  return {};
}

// Returns `count` chunks that start one block apart, so that the source stays small. All blocks are
// equal, so the chunks share their checksums.
std::vector<ChunkPtr> AddOverlappingChunks(ReadCluster& cluster, size_t count) {
  std::vector<ChunkPtr> chunks;
  while (chunks.size() < count) {
    constexpr uint64_t kBlobSize = 8 * kMiB;
    Chunk chunk = *cluster.AddDataset(kBlobSize).front();
    for (; chunk.offset + kChunkSize <= kBlobSize && chunks.size() < count;
         chunk.offset += kBlockSize) {
      chunks.push_back(MakeChunk(chunk).value());
    }
  }
  return chunks;
}

Status SimulatePause(const Arguments& arguments) {
  ReadCluster cluster(arguments.cluster);
  const std::vector<ChunkPtr> chunks =
      AddOverlappingChunks(cluster, 2 * arguments.cluster.host_count);
  if (Status status = cluster.simulator().Run(WarmChunks(cluster, chunks)); !status) return status;

  const StepOptions& steps = arguments.steps;
  TaskGroup faults;
  for (const Duration delay : {1200ms, 6500ms}) {
    faults.Spawn(PauseNode(cluster, cluster.GetOwner(*chunks.front()), delay, 2s));
  }
  PerturbHosts(cluster, arguments, 2s, faults);
  const uint64_t warm_bytes = cluster.GetSourceBytes();
  const auto latencies = cluster.simulator().Run(RunSteps(cluster, chunks, steps));
  if (!latencies) return std::unexpected(latencies.error());

  const auto get_quantile_ms = [&](double quantile) {
    const auto index = static_cast<size_t>(quantile * static_cast<double>(latencies->size() - 1));
    return 1000 * ToSeconds((*latencies)[index]);
  };
  const double delivered_mib = ToMiB(latencies->size() * steps.read_size);
  std::println(
      "hosts={} p50_ms={:.1f} p99.9_ms={:.1f} p99.99_ms={:.1f} max_ms={:.1f} hedged={:.3f}% "
      "source={:.3f}%",
      arguments.cluster.host_count, get_quantile_ms(0.5), get_quantile_ms(0.999),
      get_quantile_ms(0.9999), get_quantile_ms(1),
      100 * ToMiB(cluster.SumCounter(&ReadStats::hedged_bytes)) / delivered_mib,
      100 * ToMiB(cluster.GetSourceBytes() - warm_bytes) / delivered_mib);
  return {};
}

// A job like that of bench/scenarios/slow_links.toml, whose reads have one step to arrive.
Status SimulateSlowLinks(Arguments arguments) {
  constexpr Duration kStepTime = 300ms;
  ReadClusterOptions& options = arguments.cluster;
  options.link_rates = {150 * kMiB};
  options.regional_count = 0;
  options.memory_size = 160 * kMiB;
  options.source_limits = {
      .read_rate = arguments.source_mib_s * kMiB, .latency_median = 20ms, .latency_p99 = 120ms};
  ReadCluster cluster(options);
  const std::vector<ChunkPtr> chunks = AddOverlappingChunks(cluster, 64 * options.host_count);
  if (Status status = cluster.simulator().Run(WarmChunks(cluster, chunks)); !status) return status;
  const uint64_t warm_bytes = cluster.GetSourceBytes();

  constexpr size_t kFaultStep = 10;
  const size_t step_count = arguments.steps.step_count;
  StepOptions single_step = arguments.steps;
  single_step.step_count = 1;
  single_step.compute_time = 0s;
  TaskGroup faults;
  PerturbHosts(cluster, arguments, step_count * kStepTime / 3, faults);
  Duration stall{};
  for (size_t step = 0; step < step_count; ++step) {
    for (auto [host, rate] :
         std::views::zip(std::views::reverse(cluster.hosts()), arguments.link_mib_s)) {
      if (step == kFaultStep) host.machine.link().uplink.set_rate(rate * kMiB);
    }
    const auto latencies = cluster.simulator().Run(RunSteps(cluster, chunks, single_step));
    if (!latencies) return std::unexpected(latencies.error());
    stall += std::max(latencies->back() - kStepTime, Duration::zero());
    cluster.simulator().RunFor(std::max(kStepTime - latencies->back(), Duration::zero()));
  }
  const double delivered_mib =
      ToMiB(step_count * options.host_count * single_step.reads_per_step * single_step.read_size);
  std::println("stall={:.2f}% source={:.2f}% hedged={:.2f}%",
               100 * ToSeconds(stall) / ToSeconds(stall + (step_count * kStepTime)),
               100 * ToMiB(cluster.GetSourceBytes() - warm_bytes) / delivered_mib,
               100 * ToMiB(cluster.SumCounter(&ReadStats::hedged_bytes)) / delivered_mib);
  return {};
}

void AddMillisecondsOption(CLI::App& app, const std::string& name, Duration& value,
                           const std::string& description) {
  app.add_option_function<double>(
         name, [&value](double milliseconds) { value = FromSeconds(milliseconds / 1000); },
         description)
      ->check(CLI::NonNegativeNumber);
}

void AddNetworkOptions(CLI::App& app, SimNetworkOptions& network) {
  AddMillisecondsOption(app, "--latency-ms", network.latency, "One way");
  AddMillisecondsOption(app, "--setup-cost-ms", network.path_setup_cost,
                        "Time for which a first contact occupies each of the two machines");
  AddMillisecondsOption(app, "--setup-delay-ms", network.path_setup_delay,
                        "Median further delay of a first contact");
  app.add_option("--segment-size", network.segment_size, "Larger segments simulate faster")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false))
      ->check(CLI::PositiveNumber);
  app.add_option_function<double>(
         "--path-mib-s", [&network](double rate) { network.path_rate = rate * kMiB; },
         "Median rate limit between two machines")
      ->check(CLI::NonNegativeNumber);
}

void AddHerdOptions(CLI::App& app, Arguments& arguments) {
  app.add_option("--link-mib-s", arguments.link_mib_s, "One rate for each equal group of hosts");
  app.add_option("--rate-spread", arguments.rate_spread,
                 "Each link is faster by a random factor of up to this")
      ->check(CLI::Range(1.0, 100.0));
  app.add_option("--source-mib-s", arguments.source_mib_s)->check(CLI::PositiveNumber);
  app.add_option("--regional-nodes", arguments.cluster.regional_count);
  app.add_option("--slices", arguments.restore.slice_count)->check(CLI::PositiveNumber);
  app.add_flag("--declare", arguments.restore.declares_groups, "Hosts declare their groups");
  app.add_option("--tables", arguments.table_count, "Checksum tables of the checkpoint");
  app.add_option("--concurrency", arguments.restore.concurrency, "Chunks in flight on each host");
  AddMillisecondsOption(app, "--start-spread-ms", arguments.restore.start_spread,
                        "Time within which the hosts start");
  app.add_option("--racks", arguments.cluster.rack_count)->check(CLI::PositiveNumber);
  app.add_flag("!--no-rack-labels", arguments.cluster.has_rack_labels);
  app.add_option("--slow", arguments.slow_fraction, "Fraction of hosts with a third of the uplink");
  app.add_option("--killed", arguments.killed_fraction, "Fraction of nodes killed midway");
  app.add_option("--paused", arguments.paused_fraction, "Fraction of nodes paused midway");
  app.add_option("--starved", arguments.starved_fraction,
                 "Fraction of nodes that are short of CPU");
  app.add_option("--isolated", arguments.isolated_fraction,
                 "Fraction of hosts that lose their network for 40% of the floor");
}

int RunMain(int argument_count, char** argument_values) {
  Arguments arguments;
  std::string workload;
  std::string read_table;
  uint64_t memory_mib = 64;
  CLI::App app("Simulates the restart herd or a paused peer.");
  app.option_defaults()->always_capture_default();
  app.add_option("workload", workload)
      ->required()
      ->check(CLI::IsMember({"herd", "pause", "slow-links"}));
  app.add_option("--hosts", arguments.cluster.host_count)->check(CLI::PositiveNumber);
  app.add_option("--seed", arguments.cluster.seed);
  app.add_option("--data-mib", arguments.data_mib)->check(CLI::PositiveNumber);
  app.add_option("--memory-mib", memory_mib, "Cache of each host")->check(CLI::Range(4, 65536));
  app.add_option("--capacity", arguments.cluster.reported_capacity,
                 "Cache size from which the stripe size follows")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
  app.add_option("--read", read_table, "The [read] table as TOML");
  AddNetworkOptions(*app.add_option_group("network"), arguments.cluster.network);
  AddHerdOptions(*app.add_option_group("herd"), arguments);
  CLI::App& pause = *app.add_option_group("pause");
  pause.add_option("--steps", arguments.steps.step_count)->check(CLI::PositiveNumber);
  pause.add_option("--reads-per-step", arguments.steps.reads_per_step)->check(CLI::PositiveNumber);
  pause.add_option("--read-size", arguments.steps.read_size)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false))
      ->check(CLI::Range(uint32_t{1}, kChunkSize));
  CLI11_PARSE(app, argument_count, argument_values);

  arguments.cluster.memory_size = memory_mib * kMiB;
  const Status status =
      ParseConfig(ConfigTable::ParseText(read_table, "--read"), ParseReadEngineConfig)
          .and_then([&](const ReadEngineConfig& config) {
            arguments.cluster.engine = config;
            if (workload == "slow-links") return SimulateSlowLinks(arguments);
            return workload == "herd" ? SimulateHerd(arguments) : SimulatePause(arguments);
          });
  if (!status) std::println(stderr, "error: {}", status.error().message);
  return status ? 0 : 1;
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) { return tidepool::RunMain(argc, argv); }
