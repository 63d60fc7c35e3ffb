#include "cli/cluster_activity.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/serialization.h"
#include "base/units.h"
#include "cli/output.h"
#include "read/activity_generated.h"

namespace tidepool {
namespace {

constexpr Duration kMaxHeartbeatAge = 3s;
constexpr Duration kNotableQueueAge = 500ms;
constexpr size_t kMaxNamedNodeCount = 3;

void AddHost(ClusterActivity& cluster, const NodeInfo& node, const wire::ActivityT& activity) {
  const wire::DelayT* slowest = activity.slowest_read.get();
  if (node.is_regional || slowest == nullptr || slowest->tier >= kTiers.size()) return;
  HostActivity host{.name = node.name,
                    .slowest_duration = Duration(slowest->duration_ns),
                    .slowest_age = Duration(slowest->age_ns) + *node.heartbeat_age,
                    .slowest_tier = kTiers[slowest->tier],
                    .slowest_server = slowest->server};
  for (auto [tier, rate, waiting_reads] : std::views::zip(
           cluster.tiers, activity.tier_bytes_per_second, activity.tier_waiting_reads)) {
    tier.bytes_per_second += rate;
    tier.waiting_reads += waiting_reads;
    host.bytes_per_second += rate;
  }
  LatencyHistogram latency;
  for (const auto [index, sample_count] : activity.latency_buckets |
                                              std::views::take(LatencyHistogram::kBucketCount) |
                                              std::views::enumerate) {
    latency.Record(LatencyHistogram::GetUpperBound(index), sample_count);
  }
  host.latency_p99 = std::min(latency.EstimateQuantile(0.99), host.slowest_duration);
  cluster.latency.Merge(latency);
  cluster.bytes_per_second += host.bytes_per_second;
  cluster.hosts.push_back(std::move(host));
}

void AddStalls(ClusterActivity& cluster, std::map<std::string, StalledPeer>& peers,
               const NodeInfo& node, const wire::ActivityT& activity) {
  for (const auto& stall : activity.stalls) {
    const Duration duration(stall->duration_ns);
    const Duration age = Duration(stall->age_ns) + *node.heartbeat_age;
    if (Tier{stall->tier} != Tier::kSource) {
      StalledPeer& peer = peers.try_emplace(stall->server, stall->server).first->second;
      ++peer.reporter_count;
      peer.longest_duration = std::max(peer.longest_duration, duration);
      peer.age = std::min(peer.age, age);
    } else if (duration > cluster.longest_source_wait) {
      cluster.longest_source_wait = duration;
      cluster.longest_source_wait_age = age;
    }
  }
}

}  // namespace

Duration ClusterActivity::EstimateLatency(double quantile) const {
  if (hosts.empty()) return {};
  const Duration maximum = hosts.front().slowest_duration;
  return quantile < 1 ? std::min(latency.EstimateQuantile(quantile), maximum) : maximum;
}

ClusterActivity SummarizeActivity(const std::vector<NodeInfo>& nodes) {
  ClusterActivity cluster;
  std::map<std::string, StalledPeer> peers;
  for (const NodeInfo& node : nodes) {
    if (!node.is_alive || !node.heartbeat_age || *node.heartbeat_age > kMaxHeartbeatAge) {
      cluster.silent_nodes.push_back(node.name);
      continue;
    }
    const auto activity = Deserialize<wire::ActivityT>(AsBytes(node.activity));
    if (!activity) continue;
    AddHost(cluster, node, *activity);
    AddStalls(cluster, peers, node, *activity);
    cluster.source_queue_length += activity->source_queue_length;
    cluster.source_queue_age =
        std::max(cluster.source_queue_age, Duration(activity->source_queue_age_ns));
  }
  cluster.stalled_peers.assign_range(peers | std::views::values);
  std::ranges::stable_sort(cluster.stalled_peers, std::greater(), [](const StalledPeer& peer) {
    return std::pair(peer.reporter_count, peer.longest_duration);
  });
  std::ranges::stable_sort(cluster.hosts, std::greater(), &HostActivity::slowest_duration);
  return cluster;
}

std::vector<std::string> DiagnoseDelays(const ClusterActivity& activity) {
  std::vector<std::string> findings;
  if (activity.source_queue_age >= kNotableQueueAge) {
    findings.push_back(
        std::format("The source tier is saturated or unreachable: {} queued, the oldest for {}.",
                    FormatCount(activity.source_queue_length, "read"),
                    FormatDuration(activity.source_queue_age)));
  } else if (activity.longest_source_wait >= kNotableQueueAge) {
    findings.push_back(std::format("The source tier delayed a read for at least {}, {} ago.",
                                   FormatDuration(activity.longest_source_wait),
                                   FormatDuration(activity.longest_source_wait_age)));
  }
  for (const StalledPeer& peer : activity.stalled_peers | std::views::take(kMaxNamedNodeCount)) {
    findings.push_back(std::format("Peer {} stalled the reads of {} for up to {}, {} ago.",
                                   peer.name, FormatCount(peer.reporter_count, "node"),
                                   FormatDuration(peer.longest_duration),
                                   FormatDuration(peer.age)));
  }
  if (!activity.silent_nodes.empty()) {
    findings.push_back(std::format(
        "No heartbeat from {}: {:n:}{}.", FormatCount(activity.silent_nodes.size(), "node"),
        activity.silent_nodes | std::views::take(kMaxNamedNodeCount),
        activity.silent_nodes.size() > kMaxNamedNodeCount ? " and others" : ""));
  }
  if (!activity.hosts.empty()) {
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
