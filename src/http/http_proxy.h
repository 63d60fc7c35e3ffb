#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/task.h"
#include "io/network.h"

namespace tidepool {

// A plaintext HTTP proxy that tunnels TLS connections with CONNECT.
struct HttpProxy {
  Address address;
  std::string authorization;  // The Proxy-Authorization field, if any.
};

// Returns the proxy for `server_address`, given the values of HTTPS_PROXY and NO_PROXY. `proxy_url`
// is empty or "[http://][USER:PASSWORD@]HOST[:PORT]". `excluded_hosts` is "*" or a comma-separated
// list of domains, addresses and IPv4 networks. Loopback is always excluded.
Result<std::optional<HttpProxy>> SelectProxy(std::string_view proxy_url,
                                             std::string_view excluded_hosts,
                                             const Address& server_address);

// Returns a TLS stream to `server_address`, with no timeout of its own.
Task<Result<std::unique_ptr<Stream>>> ConnectThroughProxy(Network& network, HttpProxy proxy,
                                                          Address server_address,
                                                          Security security);

}  // namespace tidepool
