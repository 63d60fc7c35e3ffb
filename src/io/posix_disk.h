#pragma once

#include <memory>

#include "io/runtime.h"

namespace tidepool {

// Returns the Disk of real files, whose system calls run on the workers of `runtime`. Internal to
// src/io.
std::unique_ptr<Disk> MakePosixDisk(Runtime& runtime);

}  // namespace tidepool
