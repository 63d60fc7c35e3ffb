#pragma once

#include <memory>

#include "gateway/gateway_state.h"
#include "io/event_loop.h"

namespace tidepool {

// Serves the S3 requests of one thread until it is cancelled. `state` must outlive `loop`.
Task<> ServeGateway(GatewayState& state, EventLoop& loop, std::unique_ptr<Listener> listener);

}  // namespace tidepool
