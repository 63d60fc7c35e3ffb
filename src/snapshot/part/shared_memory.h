#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "base/result.h"
#include "io/file_descriptor.h"
#include "io/runtime.h"

namespace tidepool {

// Each returns a page-aligned mapping that a forked child does not inherit. It is writable if the
// descriptor is, and then has all of its pages, which workers allocate. `size` must not be 0.
Task<Result<Buffer>> MapPrivateMemory(Runtime& runtime, uint64_t size);
Task<Result<Buffer>> MapSharedMemory(Runtime& runtime, int descriptor, uint64_t size);
// Maps the descriptor that the Unix socket `address` passes.
Task<Result<Buffer>> ReceiveSharedMemory(Runtime& runtime, Address address, Security security,
                                         uint64_t size);

Result<FileDescriptor> ReopenReadOnly(const FileDescriptor& file);

// Returns an empty file in memory, which no process can resize.
Result<FileDescriptor> CreateSharedMemory(uint64_t size);

}  // namespace tidepool
