// Combines the activity that nodes and clients report into a view of the whole cluster.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/time.h"
#include "read/tier.h"
#include "tidepool/catalog.h"

namespace tidepool {

struct TierActivity {
  double bytes_per_second = 0;  // That originate in the tier, also if they were prefetched.
  double waiting_reads = 0;     // The mean number of demand reads in progress.
};

// A host that read in the last minute, and its slowest read.
struct HostActivity {
  std::string name;
  double bytes_per_second = 0;
  LatencyHistogram latency;
  Duration slowest_duration{};
  Duration slowest_age{};
  Tier slowest_tier = Tier::kMemory;
  std::string slowest_server;  // The next hop, or empty.

  [[nodiscard]] Duration EstimateLatency(double quantile) const {
    return std::min(latency.EstimateQuantile(quantile), slowest_duration);
  }
};

// A node on which reads lost progress in the last minute.
struct StalledPeer {
  std::string name;
  std::set<std::string> reporters;  // Host and node names. It may be among them.
  Duration longest_duration{};
  Duration age = Duration::max();  // Of the most recent report.
};

struct ClusterActivity {
  double bytes_per_second = 0;  // That jobs read.
  std::array<TierActivity, kTiers.size()> tiers;
  LatencyHistogram latency;
  uint64_t source_queue_length = 0;
  Duration source_queue_age{};
  std::set<std::string> source_waiters;  // Where a source read was slow in the last minute.
  Duration longest_source_wait{};        // In the last minute.
  Duration longest_source_wait_age{};
  std::vector<HostActivity> hosts;         // Slowest first.
  std::vector<StalledPeer> stalled_peers;  // Most reported first.
  std::set<std::string> bypassed_nodes;    // Their own clients read past them.
  std::set<std::string> silent_nodes;      // Their heartbeats are overdue, so they are not counted.

  // Unlike the histogram's own estimate, this never exceeds the slowest read.
  [[nodiscard]] Duration EstimateLatency(double quantile) const;
};

ClusterActivity SummarizeActivity(const ClusterStatus& status);

// Returns one sentence for each cause of recent delay.
std::vector<std::string> DiagnoseDelays(const ClusterActivity& activity);

}  // namespace tidepool
