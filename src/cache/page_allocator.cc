#include "cache/page_allocator.h"

#include <algorithm>

#include "cache/block_mask.h"

namespace tidepool {
namespace {

constexpr uint32_t kSlabPageCount = PageAllocator::kSlabPageCount;

BlockRange FindLongestRun(uint64_t mask) {
  BlockRange longest;
  while (mask != 0) longest = std::ranges::max(longest, PopFirstRun(mask), {}, &BlockRange::size);
  return longest;
}

uint64_t GetSlabMask(PageRun run) {
  const uint32_t begin = run.first % kSlabPageCount;
  return ToBlockMask({begin, begin + run.count});
}

}  // namespace

PageAllocator::PageAllocator(uint32_t page_count) : slab_count_(page_count / kSlabPageCount) {}

PageRun PageAllocator::Allocate(uint32_t count) {
  const Slab* slab = FindSlab(count);
  if (slab == nullptr) return {};
  const BlockRange free_run = FindLongestRun(slab->free_mask);
  const PageRun run = {slab->first_page + free_run.begin, std::min(count, free_run.size())};
  TryAllocateRun(run);
  return run;
}

bool PageAllocator::TryAllocateRun(PageRun run) {
  const uint32_t slab_index = run.first / kSlabPageCount;
  if (slab_index >= slab_count_ || run.count > kSlabPageCount - (run.first % kSlabPageCount)) {
    return false;
  }
  while (slabs_.size() <= slab_index) AddSlab();
  Slab& slab = slabs_[slab_index];
  const uint64_t mask = GetSlabMask(run);
  if ((slab.free_mask & mask) != mask) return false;
  SetFreeMask(slab, slab.free_mask & ~mask);
  used_count_ += run.count;
  return true;
}

void PageAllocator::Free(PageRun run) {
  Slab& slab = slabs_[run.first / kSlabPageCount];
  SetFreeMask(slab, slab.free_mask | GetSlabMask(run));
  used_count_ -= run.count;
}

uint32_t PageAllocator::GetLongestFreeRun() const {
  if (slabs_.size() < slab_count_) return kSlabPageCount;
  uint32_t length = kSlabPageCount;
  while (length > 0 && slabs_by_longest_run_[length].empty()) --length;
  return length;
}

void PageAllocator::AddSlab() {
  const auto first_page = static_cast<uint32_t>(slabs_.size() * kSlabPageCount);
  Slab& slab = slabs_.emplace_back();
  slab.first_page = first_page;
  SetFreeMask(slab, ~uint64_t{0});
}

void PageAllocator::SetFreeMask(Slab& slab, uint64_t free_mask) {
  slab.unlink();
  slab.free_mask = free_mask;
  slabs_by_longest_run_[FindLongestRun(free_mask).size()].push_front(slab);
}

PageAllocator::Slab* PageAllocator::FindSlab(uint32_t run_length) {
  for (uint32_t length = run_length; length <= kSlabPageCount; ++length) {
    if (!slabs_by_longest_run_[length].empty()) return &slabs_by_longest_run_[length].front();
  }
  if (slabs_.size() < slab_count_) AddSlab();
  const uint32_t length = GetLongestFreeRun();
  return length == 0 ? nullptr : &slabs_by_longest_run_[length].front();
}

}  // namespace tidepool
