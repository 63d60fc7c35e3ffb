#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/scheduler.h"

namespace tidepool {

// The consecutive pages [first, first + count).
struct PageRun {
  uint32_t first = 0;
  uint32_t count = 0;

  bool operator==(const PageRun&) const = default;
};

// Allocates runs of page numbers, in constant time and by best fit. Pages are grouped in slabs of
// one chunk, and no run crosses a slab boundary. Slabs are first used in ascending order, and only
// when no used slab fits. Not thread-safe.
class PageAllocator {
 public:
  static constexpr uint32_t kSlabPageCount = 64;

  // `page_count` is rounded down to whole slabs.
  explicit PageAllocator(uint32_t page_count);

  // Allocates `count` consecutive pages or, failing that, the longest free run, which may be empty.
  PageRun Allocate(uint32_t count);
  // Allocates exactly `run`. Returns false if it is not free or not inside one slab.
  bool TryAllocateRun(PageRun run);
  void Free(PageRun run);

  [[nodiscard]] uint32_t GetLongestFreeRun() const;
  [[nodiscard]] uint32_t page_count() const { return slab_count_ * kSlabPageCount; }
  [[nodiscard]] uint32_t used_count() const { return used_count_; }
  [[nodiscard]] uint32_t free_count() const { return page_count() - used_count_; }

 private:
  struct Slab : ListNode {
    uint64_t free_mask = 0;
    uint32_t first_page = 0;
  };

  void AddSlab();
  void SetFreeMask(Slab& slab, uint64_t free_mask);
  Slab* FindSlab(uint32_t run_length);

  uint32_t slab_count_;
  uint32_t used_count_ = 0;
  std::array<IntrusiveList<Slab>, kSlabPageCount + 1> slabs_by_longest_run_;
  std::deque<Slab> slabs_;  // Those that have ever been used.
};

}  // namespace tidepool
