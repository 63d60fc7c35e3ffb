#pragma once

#include <atomic>
#include <boost/unordered/unordered_node_map.hpp>
#include <deque>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "format/manifest_page.h"

namespace tidepool {

// A thread-safe map of immutable values, bounded in bytes by CLOCK eviction. Lookups take a shared
// lock, so they make no system call unless an insertion is in progress.
template <typename Value>
class ClockCache {
 public:
  explicit ClockCache(size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] size_t capacity() const { return capacity_; }

  [[nodiscard]] std::shared_ptr<const Value> Find(const Hash128& id) const {
    const std::shared_lock lock(mutex_);
    const auto entry = entries_.find(id);
    if (entry == entries_.end()) return nullptr;
    entry->second.is_referenced.store(true, std::memory_order_relaxed);
    return entry->second.value;
  }

  void Insert(const Hash128& id, std::shared_ptr<const Value> value, size_t size) {
    const std::scoped_lock lock(mutex_);
    if (!entries_.try_emplace(id, std::move(value), size).second) return;
    eviction_queue_.push_back(id);
    size_ += size;
    while (size_ > capacity_) {
      is_full_.store(true, std::memory_order_relaxed);
      const auto entry = entries_.find(eviction_queue_.front());
      eviction_queue_.pop_front();
      if (entry->second.is_referenced.exchange(false, std::memory_order_relaxed)) {
        eviction_queue_.push_back(entry->first);
      } else {
        size_ -= entry->second.size;
        entries_.erase(entry);
      }
    }
  }

  // Decides whether a value that was just found in shared memory is worth inserting. An insertion
  // costs as much as about 10 such uses, and gains less in a full cache, where it evicts another
  // value. The choice is pseudorandom, because a fixed period could always skip one value.
  bool ShouldPromote() {
    const uint64_t mean_use_count = is_full_.load(std::memory_order_relaxed) ? 256 : 16;
    return MixBits(++shared_use_count_) % mean_use_count == 0;
  }

 private:
  struct Entry {
    std::shared_ptr<const Value> value;
    size_t size;
    mutable std::atomic<bool> is_referenced;
  };

  size_t capacity_;
  mutable std::shared_mutex mutex_;
  std::atomic<bool> is_full_ = false;
  std::atomic<uint64_t> shared_use_count_ = 0;
  size_t size_ = 0;
  boost::unordered_node_map<Hash128, Entry, std::hash<Hash128>> entries_;
  std::deque<Hash128> eviction_queue_;
};

using TableBlockPtr = std::shared_ptr<const Buffer>;

// The verified metadata that a process keeps in private memory, for all of its versions. What it
// lacks is looked up in the host node's shared memory. Thread-safe.
struct ManifestCache {
  explicit ManifestCache(size_t capacity) : pages(capacity / 2), table_blocks(capacity / 2) {}

  ClockCache<ManifestPage> pages;
  ClockCache<Buffer> table_blocks;
};

}  // namespace tidepool
