#include "io/serve.h"

#include <utility>

namespace tidepool {
namespace {

constexpr Duration kHandshakeTimeout = 30s;

Task<> ServeConnection(Clock& clock, std::unique_ptr<Stream> stream, Permit /*permit*/,
                       const ConnectionHandler& handler) {
  const Status handshake = co_await WithTimeout(clock, kHandshakeTimeout, stream->Handshake());
  if (handshake) co_await handler(*stream);
}

}  // namespace

Task<> ServeConnections(Clock& clock, std::unique_ptr<Listener> listener,
                        size_t max_connection_count, ConnectionHandler handler) {
  Semaphore connection_limit(max_connection_count);
  TaskGroup connections;
  while (true) {
    Permit permit = co_await connection_limit.Acquire();
    auto stream = co_await listener->Accept();
    connections.Spawn(ServeConnection(clock, std::move(stream), std::move(permit), handler));
  }
}

}  // namespace tidepool
