#include <unistd.h>

#include <cstdio>
#include <ranges>
#include <thread>

#include "base/units.h"
#include "cli/cluster_activity.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"

namespace tidepool {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";
constexpr Duration kInterruptPollInterval = 50ms;
constexpr auto kQuantiles = std::to_array<std::pair<const char*, double>>(
    {{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1}});

struct TopArguments {
  bool prints_once = false;
  std::string interval = "1s";
  size_t row_limit = 10;
};

OutputJson DescribeActivity(const ClusterActivity& activity, size_t row_limit) {
  OutputJson json = {{"findings", DiagnoseDelays(activity)},
                     {"bytes_per_second", activity.bytes_per_second},
                     {"source_queue",
                      {{"length", activity.source_queue_length},
                       {"age_s", ToSeconds(activity.source_queue_age)},
                       {"slow_nodes", activity.source_waiters}}},
                     {"bypassed_nodes", activity.bypassed_nodes},
                     {"silent_nodes", activity.silent_nodes},
                     {"stalled_peers", OutputJson::array()},
                     {"slowest_hosts", OutputJson::array()}};
  for (const auto& [name, quantile] : kQuantiles)
    json["latency_s"][name] = ToSeconds(activity.EstimateLatency(quantile));
  for (const auto& [tier, totals] : std::views::zip(kTiers, activity.tiers)) {
    json["tiers"][GetTierName(tier)] = {{"bytes_per_second", totals.bytes_per_second},
                                        {"waiting_reads", totals.waiting_reads}};
  }
  for (const StalledPeer& peer : activity.stalled_peers | std::views::take(row_limit)) {
    json["stalled_peers"].push_back({{"name", peer.name},
                                     {"reporter_count", peer.reporters.size()},
                                     {"duration_s", ToSeconds(peer.longest_duration)},
                                     {"age_s", ToSeconds(peer.age)}});
  }
  for (const HostActivity& host : activity.hosts | std::views::take(row_limit)) {
    json["slowest_hosts"].push_back({{"name", host.name},
                                     {"bytes_per_second", host.bytes_per_second},
                                     {"p99_s", ToSeconds(host.EstimateLatency(0.99))},
                                     {"duration_s", ToSeconds(host.slowest_duration)},
                                     {"tier", GetTierName(host.slowest_tier)},
                                     {"server", host.slowest_server},
                                     {"age_s", ToSeconds(host.slowest_age)}});
  }
  return json;
}

void PrintTotals(const ClusterActivity& activity) {
  std::string latencies;
  for (const auto& [name, quantile] : kQuantiles) {
    latencies += std::format("  {} {}", name, FormatDuration(activity.EstimateLatency(quantile)));
  }
  PrintLine("Throughput    {} on {}", FormatRate(activity.bytes_per_second),
            FormatCount(activity.hosts.size(), "host"));
  PrintLine("Read latency{}", activity.hosts.empty() ? "  no reads in the last minute" : latencies);
  PrintLine("Source queue  {}\n", FormatCount(activity.source_queue_length, "read"));
}

void PrintTiers(const ClusterActivity& activity) {
  Table table = {{"TIER", "THROUGHPUT", "SHARE", "WAITING READS"}};
  double total_rate = 0;
  for (const TierActivity& totals : activity.tiers) total_rate += totals.bytes_per_second;
  for (const auto& [tier, totals] : std::views::zip(kTiers, activity.tiers)) {
    const double share = totals.bytes_per_second / std::max(total_rate, 1.0);
    table.push_back({std::string(GetTierName(tier)), FormatRate(totals.bytes_per_second),
                     std::format("{:.0f}%", 100 * share),
                     std::format("{:.2f}", totals.waiting_reads)});
  }
  PrintTable(table);
}

void PrintSlowestHosts(const ClusterActivity& activity, size_t row_limit) {
  Table table = {{"HOST", "THROUGHPUT", "P99", "SLOWEST READ", "TIER", "THROUGH", "AGO"}};
  for (const HostActivity& host : activity.hosts | std::views::take(row_limit)) {
    table.push_back(
        {host.name, FormatRate(host.bytes_per_second), FormatDuration(host.EstimateLatency(0.99)),
         FormatDuration(host.slowest_duration), std::string(GetTierName(host.slowest_tier)),
         host.slowest_server, FormatDuration(host.slowest_age)});
  }
  PrintTable(table);
}

void PrintActivity(const ClusterActivity& activity, size_t row_limit) {
  const std::vector<std::string> findings = DiagnoseDelays(activity);
  for (const std::string& finding : findings) PrintLine("{}", EscapeText(finding));
  if (!findings.empty()) PrintLine("");
  PrintTotals(activity);
  PrintTiers(activity);
  PrintLine("");
  PrintSlowestHosts(activity, row_limit);
}

// Returns false if the process was interrupted.
bool SleepUnlessInterrupted(Duration duration) {
  const TimePoint deadline = TimePoint::clock::now() + duration;
  do {
    std::this_thread::sleep_for(kInterruptPollInterval);
  } while (!IsInterrupted() && TimePoint::clock::now() < deadline);
  return !IsInterrupted();
}

Status RunTop(const CommandContext& context, const TopArguments& arguments) {
  const bool is_live = !arguments.prints_once && !context.is_json && isatty(STDOUT_FILENO) != 0;
  do {
    const Result<ClusterStatus> status = context.client.GetClusterStatus();
    if (is_live && IsInterrupted()) break;
    if (!status) return std::unexpected(status.error());
    const ClusterActivity activity = SummarizeActivity(*status);
    if (is_live) (void)WriteOutput(kClearScreen);
    if (context.is_json) {
      PrintJson(DescribeActivity(activity, arguments.row_limit));
    } else {
      PrintActivity(activity, arguments.row_limit);
    }
  } while (is_live && FlushOutput() && SleepUnlessInterrupted(*ParseDuration(arguments.interval)));
  // The signal is the normal end of the display, even if it has interrupted a write.
  if (is_live && IsInterrupted()) std::clearerr(stdout);
  return {};
}

}  // namespace

void AddTopCommand(CLI::App& app) {
  auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = AddClientCommand(
      app, "top", "Show live throughput and which host or tier delays reads",
      [arguments](const CommandContext& context) { return RunTop(context, *arguments); });
  command.add_flag("--once", arguments->prints_once,
                   "Print one report, as with --json or without a terminal");
  command.add_option("--interval", arguments->interval, "The time between refreshes")
      ->type_name("DURATION")
      ->capture_default_str()
      ->check(MakeValidator(ParseDuration));
  command.add_option("--rows", arguments->row_limit, "The number of hosts to list")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000).description(""));
  command.group(kClusterGroup)
      ->footer("Rates cover the last 5 to 10 seconds; latencies and stalls cover the last minute.");
}

}  // namespace tidepool
