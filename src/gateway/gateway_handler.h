#pragma once

#include <memory>

#include "base/metrics.h"
#include "gateway/latest_history.h"
#include "gateway/version_cache.h"
#include "io/event_loop.h"
#include "s3/signature.h"

namespace tidepool {

// What the threads of a gateway share. Thread-safe.
struct GatewayState {
  const S3Credentials credentials;  // Empty if requests need no signature.
  VersionCache versions;
  LatestHistory latest_history;
  Counter request_count;
  Counter failure_count;
  Counter sent_bytes;
};

// Serves the S3 requests of one thread until it is cancelled. `state` must outlive `loop`.
Task<> ServeGateway(GatewayState& state, EventLoop& loop, std::unique_ptr<Listener> listener);

}  // namespace tidepool
