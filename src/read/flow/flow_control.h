#pragma once

#include <algorithm>

#include "format/stripe.h"
#include "read/flow/read_window.h"
#include "read/read_config.h"

namespace tidepool {

// Bounds an engine's bytes in transit. Every queue shares its capacity equally between jobs, and
// serves the earliest deadline first. Not thread-safe. It must outlive its permits.
struct FlowControl {
  // `cache_buffer_limit` is the memory that a node's cache lends to transfers, and 0 in a client.
  FlowControl(Clock& clock, const ReadEngineConfig& config, uint64_t cache_buffer_limit)
      : buffer_limit(cache_buffer_limit > 0 ? cache_buffer_limit : 2 * config.max_inflight_bytes),
        max_job_bytes(std::min(buffer_limit / 2, config.max_inflight_bytes)),
        read_window(clock, config.max_inflight_bytes, buffer_limit),
        prefetch_buffer(clock, cache_buffer_limit > 0 ? buffer_limit : max_job_bytes),
        peer_flash_hits(clock, buffer_limit / 2),
        peer_misses(clock, buffer_limit, FairQueue::Sharing::kReserveShares),
        source_reads(clock, 2 * max_job_bytes, FairQueue::Sharing::kReserveShares) {}

  // Returns how many requests of peers may wait for one queue. A node declines further ones,
  // because the windows of its requesters add up to a bound that grows with the cluster.
  [[nodiscard]] size_t GetMaxPeerRequestCount() const {
    return std::max<uint64_t>(max_job_bytes, kMaxStripeSize) / kMinRequestCost;
  }

  // Returns whether `unsent_bytes` may grow by `byte_count`.
  [[nodiscard]] bool CanHoldUnsent(uint64_t byte_count) const {
    return unsent_bytes + byte_count <= std::max<uint64_t>(buffer_limit / 2, kMaxStripeSize);
  }

  const uint64_t buffer_limit;
  const uint64_t max_job_bytes;  // The largest window of a job.
  // The queues are separate so that none waits for another: a saturated source does not delay flash
  // hits, and two hosts that serve each other cannot deadlock.
  ReadWindow read_window;  // For the reads that originate on this host.
  FairQueue prefetch_buffer;
  FairQueue peer_flash_hits;
  FairQueue peer_misses;
  FairQueue source_reads;
  // Of the requests that hold no permit because their requesters read slowly or not at all.
  uint64_t unsent_bytes = 0;
};

}  // namespace tidepool
