#pragma once

#include "base/metrics.h"

namespace tidepool {

// The statistics of one shard's cache. Any thread may read them.
struct CacheStats {
  Gauge memory_bytes;  // All allocated pages.
  Gauge buffer_bytes;  // Pages that are pinned and not retained.
  Gauge flash_bytes;
  Gauge retained_bytes;    // In memory or flash, counted once.
  Gauge checkpoint_bytes;  // The part of `retained_bytes` of current publishes.

  Counter admitted_bytes;
  Counter rejected_bytes;
  Counter evicted_bytes;    // Chosen by the eviction policy.
  Counter reclaimed_bytes;  // Retained, but dropped because buffers needed the memory.
  Counter allocation_failures;

  Counter flash_read_bytes;
  Counter flash_written_bytes;
  Counter flash_errors;
  Counter flash_timeouts;
  Counter flash_checksum_errors;
};

void WriteCacheMetrics(const CacheStats& stats, const MetricLabels& labels, MetricsWriter& writer);

}  // namespace tidepool
