#include "cache/cache_stats.h"

namespace tidepool {

void WriteCacheMetrics(const CacheStats& stats, const MetricLabels& labels, MetricsWriter& writer) {
  const auto add_gauge = [&](std::string_view name, std::string_view help, const Gauge& gauge) {
    writer.AddGauge(name, help, gauge.value(), labels);
  };
  add_gauge("tidepool_cache_memory_bytes", "Allocated cache memory.", stats.memory_bytes);
  add_gauge("tidepool_cache_buffer_bytes", "Memory pinned by fetches, relays and prefetches.",
            stats.buffer_bytes);
  add_gauge("tidepool_cache_flash_bytes", "Data stored on flash.", stats.flash_bytes);
  add_gauge("tidepool_cache_retained_bytes", "Data retained in memory or on flash.",
            stats.retained_bytes);
  add_gauge("tidepool_cache_checkpoint_bytes", "Newly published data that is retained.",
            stats.checkpoint_bytes);

  const auto add_counter = [&](std::string_view name, std::string_view help,
                               const Counter& counter) {
    writer.AddCounter(name, help, counter.value(), labels);
  };
  add_counter("tidepool_cache_admitted_bytes_total", "Data admitted for retention.",
              stats.admitted_bytes);
  add_counter("tidepool_cache_rejected_bytes_total", "Data refused by the admission policy.",
              stats.rejected_bytes);
  add_counter("tidepool_cache_evicted_bytes_total", "Data evicted by the eviction policy.",
              stats.evicted_bytes);
  add_counter("tidepool_cache_reclaimed_bytes_total",
              "Retained data dropped to free buffer memory.", stats.reclaimed_bytes);
  add_counter("tidepool_cache_allocation_failures_total", "Buffers that did not fit in the arena.",
              stats.allocation_failures);
  add_counter("tidepool_flash_read_bytes_total", "Bytes read from flash.", stats.flash_read_bytes);
  add_counter("tidepool_flash_written_bytes_total", "Data bytes written to flash.",
              stats.flash_written_bytes);
  add_counter("tidepool_flash_errors_total", "Failed flash operations.", stats.flash_errors);
  add_counter("tidepool_flash_timeouts_total", "Flash reads that timed out.", stats.flash_timeouts);
  add_counter("tidepool_flash_checksum_errors_total", "Flash reads that returned wrong bytes.",
              stats.flash_checksum_errors);
}

}  // namespace tidepool
