#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tidepool {

// "HOST:PORT", "[IPV6]:PORT" or "unix:PATH".
using Address = std::string;

inline constexpr std::string_view kUnixAddressPrefix = "unix:";

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

Result<HostPort> ParseHostPort(std::string_view address);
Address FormatHostPort(std::string_view host, uint16_t port);

}  // namespace tidepool
