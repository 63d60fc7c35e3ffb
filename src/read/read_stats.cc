#include "read/read_stats.h"

#include <string>

namespace tidepool {

void WriteReadMetrics(MetricsWriter& writer, const ReadStats& stats) {
  for (const Tier tier : kTiers) {
    writer.AddCounter("tidepool_read_bytes_total",
                      "Bytes delivered to local readers, by the tier that held them.",
                      stats.delivered_bytes(tier).value(),
                      {{"tier", std::string(GetTierName(tier))}});
  }
  writer.AddCounter("tidepool_peer_received_bytes_total", "Bytes received from other nodes.",
                    stats.peer_received_bytes.value());
  writer.AddCounter("tidepool_peer_sent_bytes_total", "Bytes sent to other hosts.",
                    stats.peer_sent_bytes.value());
  writer.AddCounter("tidepool_source_received_bytes_total", "Bytes fetched from the source.",
                    stats.source_received_bytes.value());
  writer.AddCounter("tidepool_read_hedged_bytes_total", "Bytes requested again by a hedge.",
                    stats.hedged_bytes.value());
  writer.AddCounter("tidepool_failover_bytes_total",
                    "Bytes requested again after a node failed or stalled.",
                    stats.failover_bytes.value());
  writer.AddCounter("tidepool_batched_reads_total", "Small reads that were served in batches.",
                    stats.batched_reads.value());
  writer.AddCounter("tidepool_coalesced_requests_total", "Requests that joined a running fetch.",
                    stats.coalesced_requests.value());
  writer.AddCounter("tidepool_redirected_requests_total", "Requests redirected to a relay.",
                    stats.redirected_requests.value());
  writer.AddCounter("tidepool_checksum_failures_total",
                    "Replies of a node or the source that failed verification.",
                    stats.checksum_failures.value());
  writer.AddGauge("tidepool_suspected_peers", "Nodes that are skipped until a probe succeeds.",
                  stats.suspected_peers.value());
  writer.AddHistogram("tidepool_read_latency_seconds",
                      "Time that a local reader waited for the blocks of one chunk.",
                      stats.demand_latency);
}

}  // namespace tidepool
