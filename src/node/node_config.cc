#include "node/node_config.h"

#include <algorithm>
#include <bit>

#include "base/config.h"
#include "cache/arena.h"
#include "format/label.h"
#include "io/address_config.h"

namespace tidepool {
namespace {

constexpr uint64_t kMaxDefaultShardCount = 32;
// Each shard beyond this count needs 1 GiB, so small nodes that share a machine stay small.
constexpr uint64_t kMaxSmallShardCount = 8;

void ValidateNodeConfig(const NodeConfig& config, ConfigTable& table) {
  for (const auto& [key, label] : {std::pair("name", config.name),
                                   {"rack", config.rack},
                                   {"advertise_host", config.advertise_host}}) {
    if (const Status valid = ValidateLabel(key, label); !valid && !label.empty())
      table.Reject(key, valid.error().message);
  }
  if (!config.source.has_location()) {
    table.Reject("source", "must set one of endpoints, url and directory");
  }
  if (config.thread_count * kMinShardMemorySize > config.cache.memory_size) {
    table.Reject("thread_count", std::format("needs a cache.memory_size of {} for each thread",
                                             FormatSize(kMinShardMemorySize)));
  }
}

}  // namespace

NodeConfig ParseNodeConfig(ConfigTable& table) {
  NodeConfig config;
  config.name = table.GetString("name");
  config.role = table.GetChoice("role", config.role,
                                {{"host", NodeRole::kHost}, {"regional", NodeRole::kRegional}});
  config.rack = table.GetString("rack");
  config.metadata = GetRequiredAddresses(table, "metadata");
  config.listen = GetAddress(table, "listen", config.listen);
  config.interface = table.GetString("interface");
  config.advertise_host = table.GetString("advertise_host");
  config.metrics_listen = GetAddress(table, "metrics_listen");
  config.socket = table.GetPath("socket");
  config.socket_mode = table.GetInteger("socket_mode", config.socket_mode, 0, 0777);
  config.state_directory = table.GetPath("state_directory");
  config.thread_count = table.GetInteger("thread_count", config.thread_count, 0, kMaxShardCount);
  config.drain_timeout = table.GetDuration("drain_timeout", config.drain_timeout);
  config.cache = table.ParseTable("cache", [&](ConfigTable& cache) {
    return ParseCacheConfig(cache, GetDefaultMemorySize(config.role, ReadResourceLimits()));
  });
  config.snapshot_memory = table.GetSize("snapshot_memory", config.cache.memory_size);
  config.read = table.ParseTable("read", ParseReadEngineConfig);
  config.source = table.ParseTable("source", ParseSourceConfig);
  config.security = table.ParseTable("security", ParseSecurityConfig);
  ValidateNodeConfig(config, table);
  return config;
}

// A host node can share its cgroup with the job. The rest of a regional node's memory holds the
// bookkeeping of its flash, and socket buffers.
uint64_t GetDefaultMemorySize(NodeRole role, const ResourceLimits& limits) {
  const uint64_t size = limits.memory_size / (role == NodeRole::kHost ? 4 : 2);
  // Rounding keeps the node's capacity, and so placement, the same after a kernel update.
  const uint64_t step_size = std::max(std::bit_floor(size) / 16, kMinShardMemorySize);
  return std::max((size + (step_size / 2)) / step_size, uint64_t{1}) * step_size;
}

// A host leaves most cores to the job, and each of its shards needs memory for relay and prefetch
// windows. A regional node has the machine to itself, and only buffers transfers.
uint32_t GetShardCount(const NodeConfig& config, const ResourceLimits& limits) {
  if (config.thread_count != 0) return config.thread_count;
  const bool is_host = config.role == NodeRole::kHost;
  const uint64_t core_limit =
      is_host ? std::min(limits.core_count, limits.machine_core_count / 4) : limits.core_count;
  const uint64_t memory_size = config.cache.memory_size;
  const uint64_t memory_limit =
      std::max(std::min(memory_size / ((is_host ? 512 : 32) * kMiB), kMaxSmallShardCount),
               memory_size / kGiB);
  return static_cast<uint32_t>(
      std::clamp<uint64_t>(std::min(core_limit, memory_limit), 1, kMaxDefaultShardCount));
}

}  // namespace tidepool
