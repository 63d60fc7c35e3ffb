#pragma once

#include <cstdint>
#include <memory>

#include "base/buffer.h"
#include "io/file_descriptor.h"

namespace tidepool {

// Memory from which a server sends payloads without a copy. The bytes of such a payload must not
// change while a Buffer refers to them.
struct ZeroCopyMemory {
  std::shared_ptr<const FileDescriptor> file;  // A file in memory, such as a memfd.
  ByteView mapping;                            // All of `file`.
  // Payloads are copied while clients have not acknowledged this many bytes.
  uint64_t max_unacknowledged_bytes = 0;
};

}  // namespace tidepool
