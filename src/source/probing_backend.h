#pragma once

#include <memory>
#include <string>

#include "source/source_backend.h"

namespace tidepool {

// Returns `backend` with writes that first test what they rely on, once per process: that the store
// rejects a body with a wrong checksum, and that it honors `If-None-Match: *`. If it ignores
// CRC-64/NVME, uploads use Content-MD5. A store without these guarantees gives kInvalidArgument.
// `key_prefix` precedes the keys of the probes.
std::unique_ptr<SourceBackend> AddWriteProbes(std::unique_ptr<SourceBackend> backend,
                                              std::string key_prefix);

}  // namespace tidepool
