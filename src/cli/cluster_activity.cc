#include "cli/cluster_activity.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/serialization.h"
#include "base/units.h"
#include "cli/output.h"
#include "control/protocol.h"
#include "read/activity.h"
#include "read/activity_generated.h"

namespace tidepool {
namespace {

constexpr Duration kMaxHeartbeatAge = 3s;
constexpr Duration kNotableQueueAge = 500ms;
constexpr size_t kMaxNamedNodeCount = 3;

// A client reports only changes, so its rates and its source queue end when its reports do.
constexpr Duration kMaxCurrentReportAge = 2 * kClientReportInterval;

// Merges the reports of nodes and clients by host.
class ActivityMerger {
 public:
  explicit ActivityMerger(ClusterActivity& cluster) : cluster_(cluster) {}

  // Returns whether the report contains a read. It stays current for `extra_interval` longer.
  bool AddReport(const std::string& host, const std::string& report, Duration age,
                 Duration extra_interval = {}) {
    const auto activity = Deserialize<wire::ActivityT>(AsBytes(report));
    if (!activity) return false;
    for (const auto& stall : activity->stalls) AddStall(host, *stall, age);
    if (age <= kMaxCurrentReportAge + extra_interval) {
      cluster_.source_queue_length += activity->source_queue_length;
      cluster_.source_queue_age =
          std::max(cluster_.source_queue_age, Duration(activity->source_queue_age_ns));
      AddRates(host, *activity);
    }
    if (!activity->slowest_read || activity->slowest_read->tier >= kTiers.size()) return false;
    AddReads(hosts_.try_emplace(host, host).first->second, *activity, age);
    return true;
  }

  // The source gets what it has really sent, or what jobs have read of its earlier replies if that
  // is more. The caches divide the rest of the throughput by what each has served.
  void AttributeBytesToTiers() {
    static_assert(kTiers.back() == Tier::kSource);
    const auto caches = cluster_.tiers | std::views::take(kTiers.size() - 1);
    double served_rate = 0;
    for (TierActivity& cache : caches) {
      cache.bytes_per_second = std::max(cache.bytes_per_second, 0.0);
      served_rate += cache.bytes_per_second;
    }
    source_bytes_per_second_ =
        std::max(source_bytes_per_second_,
                 std::min(cluster_.tiers.back().bytes_per_second, cluster_.bytes_per_second));
    const double cached_rate = std::max(cluster_.bytes_per_second - source_bytes_per_second_, 0.0);
    if (served_rate > cached_rate) {
      for (TierActivity& cache : caches) cache.bytes_per_second *= cached_rate / served_rate;
    }
    cluster_.tiers.back().bytes_per_second = source_bytes_per_second_;
  }

  void RankHostsAndPeers() {
    cluster_.stalled_peers.assign_range(peers_ | std::views::values);
    std::ranges::stable_sort(cluster_.stalled_peers, std::greater(), [](const StalledPeer& peer) {
      return std::pair(peer.reporters.size(), peer.longest_duration);
    });
    cluster_.hosts.assign_range(hosts_ | std::views::values);
    std::ranges::stable_sort(cluster_.hosts, std::greater(), &HostActivity::slowest_duration);
    for (const HostActivity& host : cluster_.hosts) cluster_.latency.Merge(host.latency);
  }

 private:
  void AddReads(HostActivity& host, const wire::ActivityT& activity, Duration age) {
    if (const wire::DelayT& read = *activity.slowest_read;
        Duration(read.duration_ns) > host.slowest_duration) {
      host.slowest_duration = Duration(read.duration_ns);
      host.slowest_age = Duration(read.age_ns) + age;
      host.slowest_tier = kTiers[read.tier];
      host.slowest_server = read.server;
    }
    for (const auto [index, sample_count] : activity.latency_buckets |
                                                std::views::take(LatencyHistogram::kBucketCount) |
                                                std::views::enumerate) {
      host.latency.Record(LatencyHistogram::GetUpperBound(index), sample_count);
    }
  }

  void AddRates(const std::string& host, const wire::ActivityT& activity) {
    for (auto [tier, rate, waiting_reads] : std::views::zip(
             cluster_.tiers, activity.tier_bytes_per_second, activity.tier_waiting_reads)) {
      tier.bytes_per_second += rate;
      tier.waiting_reads += waiting_reads;
      if (rate > 0) hosts_.try_emplace(host, host).first->second.bytes_per_second += rate;
      cluster_.bytes_per_second += rate;
    }
    // The job reads these bytes from memory, but they came from `tier`.
    for (auto [tier, rate] :
         std::views::zip(cluster_.tiers, activity.prefetched_bytes_per_second)) {
      tier.bytes_per_second += rate;
      cluster_.tiers[std::to_underlying(Tier::kMemory)].bytes_per_second -= rate;
    }
    source_bytes_per_second_ += activity.source_bytes_per_second;
  }

  void AddStall(const std::string& reporter, const wire::DelayT& stall, Duration report_age) {
    const Duration duration(stall.duration_ns);
    const Duration age = Duration(stall.age_ns) + report_age;
    if (Tier{stall.tier} != Tier::kSource) {
      StalledPeer& peer = peers_.try_emplace(stall.server, stall.server).first->second;
      peer.reporters.insert(reporter);
      peer.longest_duration = std::max(peer.longest_duration, duration);
      peer.age = std::min(peer.age, age);
      return;
    }
    if (duration >= kNotableQueueAge) cluster_.source_waiters.insert(reporter);
    if (duration > cluster_.longest_source_wait) {
      cluster_.longest_source_wait = duration;
      cluster_.longest_source_wait_age = age;
    }
  }

  ClusterActivity& cluster_;
  double source_bytes_per_second_ = 0;
  std::map<std::string, HostActivity> hosts_;
  std::map<std::string, StalledPeer> peers_;
};

// Returns a text such as "5 nodes: a, b, c and others".
std::string FormatNodes(const std::set<std::string>& names) {
  return std::format("{}: {:n:}{}", FormatCount(names.size(), "node"),
                     names | std::views::take(kMaxNamedNodeCount),
                     names.size() > kMaxNamedNodeCount ? " and others" : "");
}

std::string DescribeStall(const StalledPeer& peer) {
  const std::string time = std::format(
      "for up to {}, {} ago", FormatDuration(peer.longest_duration), FormatDuration(peer.age));
  if (peer.reporters == std::set{peer.name}) {
    return std::format("The node of {} stalled its own host's readers {}.", peer.name, time);
  }
  return std::format("Peer {} stalled the reads of {} {}.", peer.name,
                     FormatCount(peer.reporters.size(), "node"), time);
}

}  // namespace

Duration ClusterActivity::EstimateLatency(double quantile) const {
  if (hosts.empty()) return {};
  const Duration maximum = hosts.front().slowest_duration;
  return quantile < 1 ? std::min(latency.EstimateQuantile(quantile), maximum) : maximum;
}

ClusterActivity SummarizeActivity(const ClusterStatus& status) {
  ClusterActivity cluster;
  ActivityMerger merger(cluster);
  const Duration extra_interval =
      ComputeHeartbeatInterval(status.nodes.size()) - kHeartbeatInterval;
  for (const NodeInfo& node : status.nodes) {
    if (node.is_alive && node.heartbeat_age &&
        *node.heartbeat_age <= kMaxHeartbeatAge + extra_interval) {
      merger.AddReport(node.name, node.activity, *node.heartbeat_age, extra_interval);
    } else {
      cluster.silent_nodes.insert(node.name);
    }
  }
  for (const ClientInfo& client : status.clients) {
    const bool has_reads = merger.AddReport(client.host, client.activity, client.report_age);
    if (has_reads && client.has_node) cluster.bypassed_nodes.insert(client.host);
  }
  merger.AttributeBytesToTiers();
  merger.RankHostsAndPeers();
  return cluster;
}

std::vector<std::string> DiagnoseDelays(const ClusterActivity& activity) {
  std::vector<std::string> findings;
  if (activity.source_queue_age >= kNotableQueueAge) {
    findings.push_back(std::format(
        "The source tier is saturated, or slow to reach from {}. {} queued, the oldest for {}.",
        FormatNodes(activity.source_waiters), FormatCount(activity.source_queue_length, "read"),
        FormatDuration(activity.source_queue_age)));
  } else if (activity.longest_source_wait >= kNotableQueueAge) {
    findings.push_back(std::format("The source tier delayed a read for at least {}, {} ago, on {}.",
                                   FormatDuration(activity.longest_source_wait),
                                   FormatDuration(activity.longest_source_wait_age),
                                   FormatNodes(activity.source_waiters)));
  }
  for (const StalledPeer& peer : activity.stalled_peers | std::views::take(kMaxNamedNodeCount)) {
    findings.push_back(DescribeStall(peer));
  }
  if (!activity.bypassed_nodes.empty()) {
    findings.push_back(
        std::format("Local readers bypassed {}.", FormatNodes(activity.bypassed_nodes)));
  }
  if (!activity.silent_nodes.empty()) {
    findings.push_back(std::format("No heartbeat from {}.", FormatNodes(activity.silent_nodes)));
  }
  if (!activity.hosts.empty() && activity.hosts.front().slowest_duration > 0s) {
    const HostActivity& host = activity.hosts.front();
    findings.push_back(std::format(
        "The slowest read took {} on {}, from the {} tier{}, {} ago.",
        FormatDuration(host.slowest_duration), host.name, GetTierName(host.slowest_tier),
        host.slowest_server.empty() ? "" : " through " + host.slowest_server,
        FormatDuration(host.slowest_age)));
  }
  return findings;
}

}  // namespace tidepool
