#pragma once

#include <memory>
#include <string>

#include "io/runtime.h"
#include "source/source_backend.h"
#include "source/source_config.h"

namespace tidepool {

// Returns a client of `bucket` in any S3 store.
Result<std::unique_ptr<SourceBackend>> OpenBucketBackend(Runtime& runtime, const S3Config& config,
                                                         const std::string& bucket);

}  // namespace tidepool
