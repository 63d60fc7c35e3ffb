#pragma once

#include <array>
#include <atomic>
#include <utility>

#include "base/metrics.h"
#include "read/tier.h"

namespace tidepool {

// A set of dataset ids, in which a new id can displace another. Thread-safe.
class DatasetSet {
 public:
  void Insert(uint64_t id) { ids_[id % ids_.size()].store(id, std::memory_order_relaxed); }
  [[nodiscard]] bool Contains(uint64_t id) const {
    return ids_[id % ids_.size()].load(std::memory_order_relaxed) == id;
  }

 private:
  std::array<std::atomic<uint64_t>, 64> ids_{};
};

// Thread-safe, so the shards of a node share one instance.
struct ReadStats {
  [[nodiscard]] Counter& delivered_bytes(Tier tier) { return tier_bytes[std::to_underlying(tier)]; }
  [[nodiscard]] const Counter& delivered_bytes(Tier tier) const {
    return tier_bytes[std::to_underlying(tier)];
  }

  // Data bytes delivered to the readers of this process or host, by the tier that held them.
  std::array<Counter, kTiers.size()> tier_bytes;
  Counter peer_received_bytes;  // From other hosts and regional nodes.
  Counter peer_sent_bytes;
  Counter source_received_bytes;
  Counter hedged_bytes;    // Requested again, within the hedge budget.
  Counter failover_bytes;  // Requested again after a failure or a stall.
  Counter batched_reads;   // Served by a node's batch path.
  Counter coalesced_requests;
  Counter redirected_requests;
  Counter checksum_failures;
  Gauge suspected_peers;
  DatasetSet uncached_datasets;     // A node has read them from the source without retaining them.
  LatencyHistogram demand_latency;  // Of each chunk that a local reader waited for.
};

void WriteReadMetrics(MetricsWriter& writer, const ReadStats& stats);

}  // namespace tidepool
