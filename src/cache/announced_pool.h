#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

#include "base/time.h"
#include "cache/block_mask.h"
#include "cache/cache_extent.h"

namespace tidepool {

// Blocks of one chunk that jobs will read between two times.
struct AnnouncedBlocks {
  BlockMask blocks = 0;
  TimePoint first_use;
  TimePoint last_use;
};

// What announced blocks may displace in a full cache, besides data that no job will read.
enum class AnnouncedSpace : uint8_t {
  kSpare,       // As kAllowance until jobs read their dataset, and nothing from then on.
  kAllowance,   // Other data, while all announced blocks are within the buffer allowance.
  kDisplacing,  // Anything but checkpoints and metadata.
};

// The extents that are retained because their reads were announced. It does no I/O and is not
// thread-safe.
//
// An unread extent expires when jobs have read past it, not when its time has passed: a job that
// waits for the source would otherwise lose what was loaded for it, and wait longer still.
class AnnouncedPool {
 public:
  // Adds `extent`, or more announced blocks to it.
  void Add(const CacheExtent& extent, const AnnouncedBlocks& announced);
  // Counts a read of `blocks`, and returns whether the extent with `id` is in the pool.
  bool RecordRead(uint64_t id, BlockMask blocks, TimePoint now);
  std::optional<CacheExtent> Remove(uint64_t id);
  // Removes an extent that has been read or that no job will read any more.
  std::optional<CacheExtent> PopExpired(TimePoint now);
  // Removes the extent whose next use is farthest.
  std::optional<CacheExtent> PopFarthest();

  [[nodiscard]] bool Contains(uint64_t id) const { return entries_.contains(id); }
  [[nodiscard]] uint64_t byte_count() const { return byte_count_; }

 private:
  using IdsByTime = std::multimap<TimePoint, uint64_t>;

  struct Entry {
    CacheExtent extent;
    AnnouncedBlocks unread;
    bool is_untouched = true;
    IdsByTime::iterator position;  // In `consumed_` if no block is unread, else in `pending_`.
  };

  IdsByTime& GetQueue(const Entry& entry) {
    return entry.unread.blocks == 0 ? consumed_ : pending_;
  }

  boost::unordered_flat_map<uint64_t, Entry> entries_;  // By extent id.
  IdsByTime pending_;                                   // By last use.
  IdsByTime consumed_;                                  // By expiry.
  TimePoint progress_ = TimePoint::min();  // The latest first use of an extent that was read.
  uint64_t byte_count_ = 0;
};

}  // namespace tidepool
