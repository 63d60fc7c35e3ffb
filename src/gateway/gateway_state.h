#pragma once

#include "base/metrics.h"
#include "gateway/access_policy.h"
#include "gateway/latest_history.h"
#include "gateway/listing_history.h"
#include "gateway/version_cache.h"

namespace tidepool {

// What the threads of a gateway share. Thread-safe.
struct GatewayState {
  const AccessPolicy access_policy;
  const bool allow_ambiguous_latest = false;  // See GatewayConfig.
  VersionCache versions;
  LatestHistory latest_history;
  ListingHistory listing_history;
  Counter request_count;
  Counter failure_count;
  Counter sent_bytes;
};

}  // namespace tidepool
