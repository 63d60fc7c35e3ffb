#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "io/clock.h"
#include "io/socket.h"

namespace tidepool {

using ConnectFunction = std::function<Task<Result<std::unique_ptr<Socket>>>(size_t address_index)>;

// Returns the first connection to one of a host's addresses, or the first error once all have
// failed. As in RFC 8305, each attempt starts when the previous one has failed or is late, so an
// address that drops packets does not hide the others.
Task<Result<std::unique_ptr<Socket>>> RaceConnections(Clock& clock, size_t address_count,
                                                      ConnectFunction connect);

}  // namespace tidepool
