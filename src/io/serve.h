#pragma once

#include <functional>
#include <memory>

#include "base/metrics.h"
#include "io/clock.h"
#include "io/network.h"

namespace tidepool {

// How long a server, and a client of the cluster, waits for a TLS handshake.
inline constexpr Duration kHandshakeTimeout = 30s;

// The totals of the process's listeners.
struct ConnectionCounters {
  Counter accepted_count;
  Counter handshake_count;  // Completed ones. On a plaintext stream, a handshake does nothing.
  Counter failed_handshake_count;
  Gauge open_count;
};

ConnectionCounters& GetConnectionCounters();

using ConnectionHandler = std::function<Task<>(Stream&)>;

// Accepts connections until it is cancelled, and runs `handler` concurrently on each one that
// completes its handshake in time. Beyond `max_connection_count`, new connections wait in the
// listen backlog. They also wait there while the thread is busy: begun handshakes and established
// connections run between accepts, and a handshake that waits for its peer delays no other.
// Cancellation closes the listener and every connection.
Task<> ServeConnections(Clock& clock, std::unique_ptr<Listener> listener,
                        size_t max_connection_count, ConnectionHandler handler);

using OwningConnectionHandler = std::function<Task<>(std::unique_ptr<Stream>)>;

// Like ServeConnections(), for a `handler` that may pass its stream on.
Task<> ServeOwnedConnections(Clock& clock, std::unique_ptr<Listener> listener,
                             size_t max_connection_count, OwningConnectionHandler handler);

}  // namespace tidepool
