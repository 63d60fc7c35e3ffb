#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "format/stripe.h"
#include "read/flow/read_window.h"
#include "read/read_config.h"

namespace tidepool {

// The queues are separate so that none waits for another: a saturated source does not delay flash
// hits, and two hosts that serve each other cannot deadlock.
enum class FlowQueue : uint8_t { kPrefetchBuffer, kPeerFlashHits, kPeerMisses, kSourceReads };

// Bounds an engine's bytes in transit. Every queue shares its capacity equally between jobs, and
// serves the earliest deadline first. Not thread-safe. It must outlive its permits.
class FlowControl {
 public:
  // `cache_buffer_limit` is the memory that a node's cache lends to transfers, and 0 in a client.
  FlowControl(Clock& clock, const ReadEngineConfig& config, uint64_t cache_buffer_limit)
      : buffer_limit_(cache_buffer_limit > 0 ? cache_buffer_limit : 2 * config.max_inflight_bytes),
        max_job_bytes_(std::min(buffer_limit_ / 2, config.max_inflight_bytes)),
        read_window_(clock, config.max_inflight_bytes, buffer_limit_),
        queues_{FairQueue(clock, cache_buffer_limit > 0 ? buffer_limit_ : max_job_bytes_),
                FairQueue(clock, buffer_limit_ / 2),
                FairQueue(clock, buffer_limit_, FairQueue::Sharing::kReserveShares),
                FairQueue(clock, 2 * max_job_bytes_, FairQueue::Sharing::kReserveShares)} {}

  // Setting the optional `demanded` raises a waiting request to Priority::kDemand.
  Task<FairQueue::Permit> AcquirePermit(FlowQueue queue, Urgency urgency, uint64_t byte_count,
                                        Demand* demanded = nullptr) {
    return queues_.at(std::to_underlying(queue)).Acquire(urgency, byte_count, demanded);
  }

  // For the reads that originate on this host.
  ReadWindow& read_window() { return read_window_; }

  [[nodiscard]] uint64_t GetUsedBytes(FlowQueue queue) const {
    return queues_.at(std::to_underlying(queue)).used_cost();
  }

  // Returns how many requests of peers may wait for one queue. A node declines further ones,
  // because the windows of its requesters add up to a bound that grows with the cluster.
  [[nodiscard]] size_t GetMaxPeerRequestCount() const {
    return std::max<uint64_t>(max_job_bytes_, kMaxStripeSize) / kMinRequestCost;
  }
  [[nodiscard]] uint64_t buffer_limit() const { return buffer_limit_; }

  // The largest window of a job.
  [[nodiscard]] uint64_t max_job_bytes() const { return max_job_bytes_; }

 private:
  uint64_t buffer_limit_;
  uint64_t max_job_bytes_;
  ReadWindow read_window_;
  std::array<FairQueue, 4> queues_;  // By FlowQueue.
};

}  // namespace tidepool
