#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "cache/eviction_policy.h"
#include "cache/extent_queue.h"

namespace tidepool {

// S3-FIFO: a new extent enters a small queue, and moves to the main queue if it is read again there
// or while a ghost queue remembers it. The main queue reinserts extents that have been read.
class S3FifoPolicy final : public EvictionPolicy {
 public:
  explicit S3FifoPolicy(uint64_t capacity)
      : small_capacity_(capacity / 10), ghost_capacity_(capacity - small_capacity_) {}

  void RecordHit(const CacheExtent& extent, double fraction) override;
  std::optional<CacheExtent> Evict(const CacheExtent* candidate) override;
  void Insert(const CacheExtent& extent) override;
  std::optional<CacheExtent> Remove(uint64_t id) override;

 private:
  uint64_t small_capacity_;
  uint64_t ghost_capacity_;
  bool has_evicted_ = false;
  ExtentQueue small_;
  ExtentQueue main_;
  ExtentQueue ghosts_;
  boost::unordered_flat_map<uint64_t, int> frequencies_;  // Of residents, by id.
};

}  // namespace tidepool
