#pragma once

#include "base/sync.h"
#include "gateway/bucket_view.h"
#include "http/http_server.h"
#include "io/event_loop.h"

namespace tidepool {

// Writes `range` of `object` as the response body. While a read misses the local cache, the
// following ones run concurrently, as far as the bytes of `read_ahead_budget` allow.
Task<Status> SendObjectRange(EventLoop& loop, Semaphore& read_ahead_budget, HttpExchange& exchange,
                             const ResolvedObject& object, HttpRange range);

}  // namespace tidepool
