#pragma once

#include <cstddef>
#include <cstdint>

namespace tidepool {

class ConfigTable;

enum class HedgingMode : uint8_t {
  kProgress,
  // Only failover, which saves the hedged bytes but leaves a stall of 300 ms for each paused peer.
  // Turn it on if every read is prefetched and source bytes are billed. See
  // journal/design/hedging.md.
  kNone,
};

// How a chunk that many hosts read at once is distributed.
enum class RelayMode : uint8_t {
  kTree,  // Redirects; then a double binary tree of the hosts that read the same bytes.
  // Only redirects to earlier requesters, so no host relays bytes that it does not read. It is off
  // because it is slower on equal hosts and reads more from the source. Turn it on if one
  // connection cannot fill half a link. See journal/design/restart-herd.md.
  kRedirect,
};

// The [read] table. Limits apply to one engine: a client process or a node shard.
struct ReadEngineConfig {
  HedgingMode hedging = HedgingMode::kProgress;
  // Hedged bytes as a fraction of requested bytes.
  double hedge_budget = 0.05;
  RelayMode relay = RelayMode::kTree;
  // The most bytes that the local reads of one job fetch concurrently.
  uint64_t max_inflight_bytes = uint64_t{256} << 20;
  // Bytes per second sent to other hosts; 0 is unlimited.
  double peer_bandwidth = 0;
  // Above this many outgoing connections of the whole process, idle ones are closed.
  size_t max_connections = 32768;
};

ReadEngineConfig ParseReadEngineConfig(ConfigTable& table);

}  // namespace tidepool
