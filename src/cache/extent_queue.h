#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <list>
#include <optional>

#include "cache/cache_extent.h"

namespace tidepool {

// A FIFO queue of distinct extents, with constant-time removal by CacheExtent::id().
class ExtentQueue {
 public:
  void Push(const CacheExtent& extent) {
    positions_[extent.id()] = extents_.insert(extents_.end(), extent);
    byte_count_ += extent.size();
  }

  std::optional<CacheExtent> PopOldest() {
    return extents_.empty() ? std::nullopt : Remove(extents_.front().id());
  }

  std::optional<CacheExtent> Remove(uint64_t id) {
    const auto found = positions_.find(id);
    if (found == positions_.end()) return std::nullopt;
    const CacheExtent extent = *found->second;
    extents_.erase(found->second);
    positions_.erase(found);
    byte_count_ -= extent.size();
    return extent;
  }

  // Makes an extent the newest. Returns false if it is absent.
  bool MoveToBack(uint64_t id) {
    const auto found = positions_.find(id);
    if (found == positions_.end()) return false;
    extents_.splice(extents_.end(), extents_, found->second);
    return true;
  }

  [[nodiscard]] bool Contains(uint64_t id) const { return positions_.contains(id); }
  [[nodiscard]] bool empty() const { return extents_.empty(); }
  [[nodiscard]] uint64_t byte_count() const { return byte_count_; }

 private:
  std::list<CacheExtent> extents_;
  boost::unordered_flat_map<uint64_t, std::list<CacheExtent>::iterator> positions_;
  uint64_t byte_count_ = 0;
};

}  // namespace tidepool
