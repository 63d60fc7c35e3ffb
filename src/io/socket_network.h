#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "io/clock.h"
#include "io/network.h"

namespace tidepool {

// Returns the Network of real sockets. Internal to src/io.
std::unique_ptr<Network> MakeSocketNetwork(boost::asio::io_context& context, Clock& clock);

}  // namespace tidepool
