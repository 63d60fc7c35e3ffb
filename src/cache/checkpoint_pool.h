#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "base/time.h"
#include "cache/extent_queue.h"

namespace tidepool {

// The extents of recent publishes, which are retained although nobody has read them. It does no I/O
// and is not thread-safe.
//
// A node does not learn when a publish commits. It takes a publish as superseded once a later one
// of the same dataset has sent nothing for kSettleTime.
class CheckpointPool {
 public:
  static constexpr Duration kSettleTime = 10s;
  static constexpr Duration kLifetime = 2h;

  // Adds an extent of the publish attempt `extent.dataset_tag`.
  void Add(const CacheExtent& extent, uint64_t dataset_id, TimePoint now);

  // Counts a read, and returns whether `extent` is in the pool. Unless `does_version_fit` in the
  // cache, its publish expires, since the part that came first is not spread evenly over it.
  bool RecordRead(const CacheExtent& extent, bool does_version_fit);
  std::optional<CacheExtent> Remove(uint64_t id);

  // Removes an extent of a publish that is superseded or has expired. It names the version that the
  // publish was read as. Such a publish that nobody has read stays in the pool, and is stale.
  std::optional<CacheExtent> PopExpired(TimePoint now);
  // Removes an extent of the oldest stale publish.
  std::optional<CacheExtent> PopStale();
  // Removes an extent of the oldest publish, unless that is the attempt `protected_tag`.
  std::optional<CacheExtent> PopOldest(std::optional<uint64_t> protected_tag);

  // Returns whether a publish in the pool was last read as the version `dataset_tag`.
  [[nodiscard]] bool ContainsVersion(uint64_t dataset_tag) const;
  // Excludes stale publishes.
  [[nodiscard]] uint64_t GetByteCount() const;

 private:
  struct Publish {
    uint64_t dataset_id = 0;
    uint64_t attempt_tag = 0;
    TimePoint expiry_time;
    bool is_stale = false;
    std::optional<CacheExtent> last_read;
    ExtentQueue extents;
  };

  std::list<Publish> publishes_;  // Oldest first.
};

}  // namespace tidepool
