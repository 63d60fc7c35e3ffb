#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

#include "base/sync.h"

namespace tidepool {

// Compares two sets of names, whatever their order.
struct NameSetDigest {
  uint64_t name_count = 0;
  uint64_t hash_sum = 0;

  void AddName(std::string_view name);
  bool operator==(const NameSetDigest&) const = default;
};

// The collector's set of referenced blobs, as 64-bit hashes of their names in at most `capacity`
// elements. When it is full, it narrows the range of hashes that it covers, and the collector makes
// another pass for the rest. A hash starts with the blob's partition, so a pass lists only its own
// partitions. A hash collision can only retain a blob.
class MarkSet {
 public:
  // `capacity` is at least 4.
  explicit MarkSet(size_t capacity) : capacity_(capacity) {}
  // It holds `slot`, and grows by the free units of `pool`, which must outlive it.
  MarkSet(size_t capacity, Permit slot, Semaphore& pool);

  void Mark(std::string_view name);
  // Must be called between the last Mark() and the first IsGarbage() of a pass.
  void FinishMarking();
  // Returns whether this pass covers `name` and did not mark it.
  [[nodiscard]] bool IsGarbage(std::string_view name) const;
  // Returns the digest of the names that this pass covers and marked.
  [[nodiscard]] NameSetDigest GetDigest() const;
  // Returns false if the passes so far have covered every hash.
  bool StartNextPass();

  // The partitions that this pass covers, at least in part. See blob_listing.h.
  [[nodiscard]] uint64_t GetFirstPartition() const;
  [[nodiscard]] uint64_t GetLastPartition() const;

 private:
  static constexpr uint64_t kMaxHash = std::numeric_limits<uint64_t>::max();

  void GrowCapacity();

  size_t capacity_;
  Semaphore* pool_ = nullptr;
  std::vector<Permit> permits_;
  uint64_t min_hash_ = 0;
  uint64_t max_hash_ = kMaxHash;
  std::vector<uint64_t> hashes_;
};

// Divides `gc_memory` between the mark sets of concurrent collections. Each has a share of its own,
// so none waits for another's memory, and takes more from a common pool while that lasts.
class MarkMemory {
 public:
  static constexpr size_t kMaxSetCount = 16;

  explicit MarkMemory(uint64_t byte_count);

  // Waits while kMaxSetCount sets exist. This object must outlive the set.
  Task<MarkSet> CreateSet();

 private:
  size_t own_capacity_;
  Semaphore slots_{kMaxSetCount};
  Semaphore pool_;  // In hashes.
};

}  // namespace tidepool
