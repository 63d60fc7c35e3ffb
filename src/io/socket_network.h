#pragma once

#include <memory>

#include "io/clock.h"
#include "io/network.h"
#include "io/reactor.h"

namespace tidepool {

// Returns the Network of real sockets. Internal to src/io.
std::unique_ptr<Network> MakeSocketNetwork(Reactor& reactor, Clock& clock);

}  // namespace tidepool
