#pragma once

#define FUSE_USE_VERSION 317
#include <fuse.h>
#include <fuse_lowlevel.h>

#include "mount/page_cache_loader.h"
#include "tidepool/version.h"

namespace tidepool {

// Limits both the kernel's read-ahead requests and the worker threads.
inline constexpr unsigned kMaxConcurrentRequestCount = 256;

struct MountState {
  Version version;
  PageCacheLoader loader;
};

// Returns the callbacks of the read-only file system. Their private data must be a `MountState*`.
// They run concurrently on libfuse's worker threads, where they block.
fuse_operations MakeFuseOperations();

}  // namespace tidepool
