#pragma once

#include <memory>

#include "gateway/gateway_state.h"
#include "io/event_loop.h"

namespace tidepool {

// The additional workers of each thread, for requests whose manifest waits for the source.
inline constexpr size_t kMaxSourceWorkerCount = 32;

// Serves the S3 requests of one thread until it is cancelled. `state` must outlive `loop`.
Task<> ServeGateway(GatewayState& state, EventLoop& loop, std::unique_ptr<Listener> listener);

}  // namespace tidepool
