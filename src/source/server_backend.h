#pragma once

#include <memory>

#include "io/runtime.h"
#include "source/source_backend.h"

namespace tidepool {

// Returns a client of `tidepool source` that multiplexes all requests over one connection. A
// cancelled request sends a message, and only a connection that stays silent is replaced.
std::unique_ptr<SourceBackend> OpenSourceServerBackend(Runtime& runtime, Address address,
                                                       Security security);

}  // namespace tidepool
