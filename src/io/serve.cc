#include "io/serve.h"

#include <algorithm>
#include <boost/scope/defer.hpp>
#include <utility>

namespace tidepool {
namespace {

// A turn of the event loop accepts one connection for each such part of the previous turn. It
// exceeds the CPU time of a handshake, so handshakes alone cannot lengthen the turns, and a thread
// that is saturated by requests still accepts hundreds of connections a second.
constexpr Duration kTurnTimePerAccept = 2ms;
constexpr int64_t kMaxAcceptsPerTurn = 64;

Task<> ServeConnection(Clock& clock, std::unique_ptr<Stream> stream, Permit /*permit*/,
                       const OwningConnectionHandler& handler) {
  ConnectionCounters& counters = GetConnectionCounters();
  counters.accepted_count.Add();
  counters.open_count.Add(1);
  const boost::scope::defer_guard on_exit([&] { counters.open_count.Add(-1); });
  const Status handshake = co_await WithTimeout(clock, kHandshakeTimeout, stream->Handshake());
  (handshake ? counters.handshake_count : counters.failed_handshake_count).Add();
  if (handshake) co_await handler(std::move(stream));
}

}  // namespace

ConnectionCounters& GetConnectionCounters() {
  static ConnectionCounters counters;
  return counters;
}

Task<> ServeConnections(Clock& clock, std::unique_ptr<Listener> listener,
                        size_t max_connection_count, ConnectionHandler handler) {
  co_await ServeOwnedConnections(
      clock, std::move(listener), max_connection_count,
      [&](std::unique_ptr<Stream> stream) -> Task<> { co_await handler(*stream); });
}

Task<> ServeOwnedConnections(Clock& clock, std::unique_ptr<Listener> listener,
                             size_t max_connection_count, OwningConnectionHandler handler) {
  Semaphore connection_limit(max_connection_count);
  TaskGroup connections;
  for (int64_t remaining_count = 1;;) {
    Permit permit = co_await connection_limit.Acquire();
    auto stream = co_await listener->Accept();
    connections.Spawn(ServeConnection(clock, std::move(stream), std::move(permit), handler));
    if (--remaining_count > 0) continue;
    const TimePoint turn_start = clock.Now();
    co_await clock.SleepUntil(turn_start);
    remaining_count = std::min((clock.Now() - turn_start) / kTurnTimePerAccept, kMaxAcceptsPerTurn);
  }
}

}  // namespace tidepool
