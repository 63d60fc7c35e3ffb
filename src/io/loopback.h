#pragma once

#include <string>

namespace tidepool {

// `host` is a name or an IP address, without a port.
bool IsLoopbackHost(const std::string& host);

}  // namespace tidepool
