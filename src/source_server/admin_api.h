#pragma once

#include <string_view>

#include "s3/s3_server.h"
#include "source_server/shared_limiter.h"

namespace tidepool {

// Not a valid S3 bucket name, so it hides no bucket.
inline constexpr std::string_view kAdminBucket = "_admin";

// Serves GET /_admin/stats and PUT /_admin/limits, which no limit applies to.
Task<S3Status> HandleAdminRequest(SharedLimiter& limiter, HttpExchange& exchange,
                                  const S3Request& request);

}  // namespace tidepool
