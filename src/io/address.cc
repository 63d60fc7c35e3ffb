#include "io/address.h"

#include <charconv>

namespace tidepool {

Result<HostPort> ParseHostPort(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const std::string_view port_text = address.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (colon == std::string_view::npos || host.empty() || (host.contains(':') && !is_bracketed) ||
      error != std::errc() || end != port_text.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid address '{}': expected HOST:PORT",
                     address);
  }
  return HostPort{.host = std::string(host), .port = port};
}

Address FormatHostPort(std::string_view host, uint16_t port) {
  return host.contains(':') ? std::format("[{}]:{}", host, port) : std::format("{}:{}", host, port);
}

}  // namespace tidepool
