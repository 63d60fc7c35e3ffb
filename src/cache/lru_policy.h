#pragma once

#include "cache/eviction_policy.h"
#include "cache/extent_queue.h"

namespace tidepool {

// Admits everything and evicts the least recently used extent.
class LruPolicy final : public EvictionPolicy {
 public:
  void RecordHit(const CacheExtent& extent, double /*fraction*/) override {
    queue_.MoveToBack(extent.id());
  }
  std::optional<CacheExtent> Evict(const CacheExtent* /*candidate*/) override {
    return queue_.PopOldest();
  }
  void Insert(const CacheExtent& extent) override { queue_.Push(extent); }
  std::optional<CacheExtent> Remove(uint64_t id) override { return queue_.Remove(id); }

 private:
  ExtentQueue queue_;
};

}  // namespace tidepool
