#pragma once

#include <functional>
#include <memory>

#include "io/clock.h"
#include "io/network.h"

namespace tidepool {

using ConnectionHandler = std::function<Task<>(Stream&)>;

// Accepts connections until it is cancelled, and runs `handler` concurrently on each one that
// completes its handshake in time. Beyond `max_connection_count`, new connections wait in the
// listen backlog. Cancellation closes the listener and every connection.
Task<> ServeConnections(Clock& clock, std::unique_ptr<Listener> listener,
                        size_t max_connection_count, ConnectionHandler handler);

}  // namespace tidepool
