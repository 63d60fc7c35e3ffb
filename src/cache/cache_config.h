#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"
#include "base/units.h"

namespace tidepool {

class ConfigTable;

// The largest memory or flash tier of a node, which keeps page numbers within 32 bits.
inline constexpr uint64_t kMaxTierSize = 63 * kTiB;

enum class EvictionPolicyKind : uint8_t { kRateRanked, kLru, kS3Fifo };

// The [cache] table. Sizes and rates are totals over all shards of a node.
struct CacheConfig {
  // Covers retained data and in-flight, relay and prefetch buffers. A node's default
  // depends on its machine.
  uint64_t memory_size = kGiB;

  uint64_t flash_size = 0;  // 0 disables the flash tier.
  std::string flash_directory;
  // These emulate a slower device in benchmarks: bytes per second of reads plus writes (0 is
  // unlimited), and a delay added to each read.
  double flash_bandwidth = 0;
  Duration flash_latency{};

  // LRU gains hits if data is reread only soon after its first read, and S3-FIFO about one point if
  // popularity changes. They are off because they lose most hits of a scan that exceeds the cache.
  // Turn one on only without such scans, or for comparison. See journal/design/eviction.md.
  EvictionPolicyKind eviction_policy = EvictionPolicyKind::kRateRanked;

  // The fraction of a full cache that newly published data may take from data that was read twice.
  double checkpoint_share = 0.25;
};

// `table` is the [cache] table itself. Its keys are the field names.
CacheConfig ParseCacheConfig(ConfigTable& table, uint64_t default_memory_size);

}  // namespace tidepool
