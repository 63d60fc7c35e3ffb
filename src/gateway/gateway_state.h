#pragma once

#include "base/metrics.h"
#include "gateway/access_policy.h"
#include "gateway/version_cache.h"

namespace tidepool {

// What the threads of a gateway share. Thread-safe.
struct GatewayState {
  const AccessPolicy access_policy;
  VersionCache versions;
  Counter request_count;
  Counter failure_count;
  Counter sent_bytes;
};

}  // namespace tidepool
