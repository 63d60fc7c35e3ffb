#include "base/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <boost/align/align_up.hpp>
#include <cerrno>
#include <cstdint>

namespace tidepool {
namespace {

// MADV_POPULATE_WRITE of Linux 5.14 and MADV_COLLAPSE of 6.1, which the build's C library predates.
constexpr int kAdvicePopulateWrite = 23;
constexpr int kAdviceCollapse = 25;

}  // namespace

void* MapAligned(size_t size, int protection, int flags, int descriptor) {
  size = boost::alignment::align_up(size, kSystemPageSize);
  void* reserved =
      mmap(nullptr, size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return reserved;
  auto* base = static_cast<std::byte*>(boost::alignment::align_up(reserved, kHugePageSize));
  const size_t head_size = base - static_cast<std::byte*>(reserved);
  if (head_size > 0) munmap(reserved, head_size);
  munmap(base + size, kHugePageSize - head_size);
  void* mapping = mmap(base, size, protection, flags | MAP_FIXED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    munmap(base, size);
  } else {
    madvise(base, size, MADV_HUGEPAGE);
    madvise(base, size, MADV_DONTDUMP);
  }
  return mapping;
}

void PopulatePages(MutableByteView memory, const std::stop_token& stop) {
  for (bool has_huge_pages = true; !memory.empty() && !stop.stop_requested();) {
    const size_t misalignment = reinterpret_cast<uintptr_t>(memory.data()) % kHugePageSize;
    const size_t size = std::min(memory.size(), kHugePageSize - misalignment);
    // Under default system settings, shared memory gets huge pages only on request. EINVAL means
    // that the kernel has none to give. After other errors, compaction can still find the next one.
    if (has_huge_pages && size == kHugePageSize) {
      madvise(memory.data(), kSystemPageSize, kAdvicePopulateWrite);  // It must not be empty.
      has_huge_pages = madvise(memory.data(), size, kAdviceCollapse) == 0 || errno != EINVAL;
    }
    madvise(memory.data(), size, kAdvicePopulateWrite);
    memory = memory.subspan(size);
  }
}

}  // namespace tidepool
