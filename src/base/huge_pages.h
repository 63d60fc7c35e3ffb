#pragma once

#include <cstddef>
#include <stop_token>

#include "base/buffer.h"

namespace tidepool {

inline constexpr size_t kSystemPageSize = 4096;
inline constexpr size_t kHugePageSize = size_t{2} << 20;

// Like mmap, at an address that is a multiple of kHugePageSize. It asks for huge pages, and
// excludes the memory from core dumps.
void* MapAligned(size_t size, int protection, int flags, int descriptor);

// Allocates the physical memory of a page-aligned range of a writable mapping, in ascending order.
// Huge pages, where available, also save page faults in each process that maps it. It blocks, and
// changes no byte.
void PopulatePages(MutableByteView memory, const std::stop_token& stop = {});

}  // namespace tidepool
