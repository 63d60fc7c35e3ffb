#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace tidepool {

struct ExtentReads {
  float count = 0;
  uint32_t last_tick = 0;  // The time of the last read. It wraps around.
};

// Remembers the reads of extents that are not resident, in 12 bytes each. It is a
// set-associative table that grows on demand; at its size limit a new entry replaces the smallest
// count of its bucket.
class ReadHistory {
 public:
  // Returns a count of 0 for an unknown `id`.
  [[nodiscard]] ExtentReads GetReads(uint64_t id) const;
  // A count of 0 removes the entry.
  void SetReads(uint64_t id, ExtentReads reads);
  void ScaleCounts(float factor);

  // Grows the table to at least `entry_count` entries, and at most twice as many.
  void Reserve(size_t entry_count);

 private:
  struct Entry {
    uint32_t tag = 0;  // The low bits of the id, which also select the bucket.
    ExtentReads reads;
  };
  using Bucket = std::array<Entry, 8>;

  std::vector<Bucket> buckets_{1};
};

}  // namespace tidepool
