#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/resource_limits.h"
#include "base/time.h"
#include "cache/cache_config.h"
#include "format/members.h"
#include "io/address.h"
#include "io/security.h"
#include "read/read_config.h"
#include "source/source_config.h"

namespace tidepool {

class ConfigTable;

// The configuration of a host or regional node. Its TOML keys are the field names.
struct NodeConfig {
  // Unique in the cluster and stable across restarts. Defaults to the host name.
  std::string name;
  NodeRole role = NodeRole::kHost;
  std::string rack;
  std::vector<Address> metadata;

  // Shard i listens on the port plus i. Port 0 selects a free port for each shard.
  Address listen = "127.0.0.1:7500";
  // A network interface, such as "eth1", whose address replaces the host of `listen`.
  std::string interface;
  // The host to which peers connect. Defaults to that of `listen` or, for a wildcard, the host
  // name.
  std::string advertise_host;
  Address metrics_listen;

  // The Unix socket of local clients; shard i > 0 listens on "SOCKET.i". Empty disables it.
  std::string socket;
  uint32_t socket_mode = 0660;
  // Holds the host's pins and the member list across restarts. Optional.
  std::string state_directory;

  // The number of shards, each with one event-loop thread. 0 derives it from cores and memory.
  uint32_t thread_count = 0;
  // How long a shutdown waits for requests in progress.
  Duration drain_timeout = 5s;

  // The most memory that snapshots use, besides the cache. The key defaults to cache.memory_size.
  uint64_t snapshot_memory = 0;

  CacheConfig cache;
  ReadEngineConfig read;
  SourceConfig source;
  SecurityConfig security;
};

NodeConfig ParseNodeConfig(ConfigTable& table);

uint64_t GetDefaultMemorySize(NodeRole role, const ResourceLimits& limits);

// Returns `config.thread_count`, or its default under `limits`.
uint32_t GetShardCount(const NodeConfig& config, const ResourceLimits& limits);

}  // namespace tidepool
