#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "cache/cache_config.h"
#include "cache/cache_extent.h"

namespace tidepool {

using ExtentPredicate = std::function<bool(const CacheExtent&)>;

struct PolicyOptions {
  uint64_t capacity = 0;  // In bytes. It scales histories and queues; the caller enforces it.
  uint64_t seed = 0;
  // Reverses GetStableRank, so that two tiers retain opposite ends of a scanned dataset.
  bool reverse_rank = false;
  // Returns whether a job has announced a future read of a resident. Optional.
  ExtentPredicate has_announced_read;
};

// What the member list says about the reads that reach one cache.
struct TierShare {
  double owned_fraction = 1;  // Of all chunks, in (0, 1].
  // The total size of the caches whose misses this one serves: the hosts, for a regional node.
  uint64_t downstream_capacity = 0;
};

// Orders the stripes of a scanned dataset, higher ranks first to be retained. It is independent of
// placement and of the read order, so misses spread evenly over hosts and time, and each of them is
// a large source request. An unknown stripe, which this node may not own, ranks last.
constexpr uint64_t GetStableRank(uint64_t stripe_hash, bool reverse_rank) {
  return reverse_rank && stripe_hash != 0 ? ~stripe_hash : stripe_hash;
}

// Decides which extents a cache admits and evicts. It does no I/O and is not thread-safe. On a miss
// the caller calls RecordMiss, then Evict with the extent until it fits, then Insert if it does.
class EvictionPolicy {
 public:
  virtual ~EvictionPolicy() = default;

  // Counts a read of `fraction` of the resident `extent`, through the dataset that it names.
  virtual void RecordHit(const CacheExtent& extent, double fraction) = 0;
  virtual void RecordMiss(const CacheExtent& /*extent*/, double /*fraction*/) {}

  // Removes and returns the least valuable resident. Returns nullopt if there is none, or if
  // `candidate` is not null and is less valuable still.
  virtual std::optional<CacheExtent> Evict(const CacheExtent* candidate) = 0;
  // Removes and returns a resident that satisfies `predicate`, if it finds one. Policies that admit
  // every miss have no need to look.
  virtual std::optional<CacheExtent> EvictIf(const ExtentPredicate& /*predicate*/) {
    return std::nullopt;
  }
  // Returns how many bytes of a dataset in its first pass can be evicted without costing a hit,
  // because the rest of that pass would take their space.
  [[nodiscard]] virtual uint64_t GetReplaceableSize(uint64_t /*dataset_tag*/) const { return 0; }
  // Returns whether this cache has counted a read of the resident `extent`.
  [[nodiscard]] virtual bool WasRead(const CacheExtent& /*extent*/) const { return true; }
  // Returns whether the missed `extent` should take free space in a nearly full cache.
  virtual bool IsLikelyToStay(const CacheExtent& /*extent*/) { return true; }
  virtual void Insert(const CacheExtent& extent) = 0;
  // Removes and returns the resident with CacheExtent::id() `id`, if there is one.
  virtual std::optional<CacheExtent> Remove(uint64_t id) = 0;

  // Applies to residents and recent misses, of a dataset whose recent reads are mostly repeats.
  // Policies that keep no counts protect every extent.
  [[nodiscard]] virtual bool WasReadTwice(const CacheExtent& /*extent*/) const { return true; }
  virtual void SetTierShare(const TierShare& /*share*/) {}
};

std::unique_ptr<EvictionPolicy> CreateEvictionPolicy(EvictionPolicyKind kind,
                                                     PolicyOptions options);

}  // namespace tidepool
