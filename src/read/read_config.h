#pragma once

#include <cstddef>
#include <cstdint>

namespace tidepool {

class ConfigTable;

enum class HedgingMode : uint8_t {
  kProgress,
  // Hedges a request that is older than the 95th percentile of request durations. It is off because
  // it spends the budget on requests that are only queued; turn it on to reproduce the comparison
  // in journal/hedging.md.
  kPercentile,
  // Only failover, which saves the hedged bytes but leaves a stall of 300 ms for each paused peer.
  // Turn it on if every read is prefetched and source bytes are billed. See journal/hedging.md.
  kNone,
};

// How a chunk that many hosts read at once is distributed. On equal hosts the modes other than
// kTree are slower. Turn on kRedirect if one connection cannot fill half a link; the others exist
// to reproduce the comparison in journal/restart-herd.md.
enum class RelayMode : uint8_t {
  kTree,      // Redirects; then a double binary tree of the hosts that read the same bytes.
  kRadix,     // Redirects; then radix-2 trees of those hosts, with striped roots.
  kRedirect,  // The owner redirects to earlier requesters. No host relays bytes it does not read.
  kNone,      // The owner serves every host.
};

// The [read] table. Limits apply to one engine: a client process or a node shard.
struct ReadEngineConfig {
  HedgingMode hedging = HedgingMode::kProgress;
  // Hedged bytes as a fraction of requested bytes.
  double hedge_budget = 0.05;
  RelayMode relay = RelayMode::kTree;
  // The most bytes that the local reads of one job fetch concurrently.
  uint64_t max_inflight_bytes = uint64_t{64} << 20;
  // Bytes per second sent to other hosts; 0 is unlimited.
  double peer_bandwidth = 0;
  // Above this many outgoing connections, idle ones are closed.
  size_t max_connections = 8192;
};

ReadEngineConfig ParseReadEngineConfig(ConfigTable& table);

}  // namespace tidepool
