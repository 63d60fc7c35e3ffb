#include "cache/cache_config.h"

#include "base/config.h"
#include "cache/arena.h"

namespace tidepool {

CacheConfig ParseCacheConfig(ConfigTable& table, uint64_t default_memory_size) {
  CacheConfig config;
  config.memory_size = table.GetSize("memory_size", default_memory_size);
  if (config.memory_size < kMinShardMemorySize || config.memory_size > kMaxTierSize) {
    table.Reject("memory_size",
                 std::format("must be between {} and {}", FormatSize(kMinShardMemorySize),
                             FormatSize(kMaxTierSize)));
  }
  config.flash_size = table.GetSize("flash_size");
  if (config.flash_size > kMaxTierSize) {
    table.Reject("flash_size", std::format("must be at most {}", FormatSize(kMaxTierSize)));
  }
  if (config.flash_size > 0) table.Require("flash_directory");
  if (table.Contains("flash_directory")) table.Require("flash_size");
  config.flash_directory = table.GetPath("flash_directory");
  config.flash_bandwidth = table.GetRate("flash_bandwidth");
  config.flash_latency = table.GetDuration("flash_latency");
  config.eviction_policy = table.GetChoice("eviction_policy", config.eviction_policy,
                                           {{"rate_ranked", EvictionPolicyKind::kRateRanked},
                                            {"lru", EvictionPolicyKind::kLru},
                                            {"s3_fifo", EvictionPolicyKind::kS3Fifo}});
  config.checkpoint_share = table.GetDouble("checkpoint_share", config.checkpoint_share, 0, 0.75);
  return config;
}

}  // namespace tidepool
