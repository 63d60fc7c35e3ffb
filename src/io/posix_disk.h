#pragma once

#include <memory>

#include "io/runtime.h"
#include "io/uring_reader.h"

namespace tidepool {

// Returns the Disk of real files, whose system calls run on the workers of `runtime`, except for
// direct reads and small reads from the page cache. Internal to src/io.
//
// In a directory that is setgid, and group-writable or sticky, the umask applies neither to new
// directories, which get their parent's mode, nor to files that are created with
// FileOptions::exclusive.
std::unique_ptr<Disk> MakePosixDisk(Runtime& runtime, UringReader& uring);

}  // namespace tidepool
