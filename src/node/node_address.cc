#include "node/node_address.h"

#include <ifaddrs.h>
#include <netdb.h>

#include <array>
#include <boost/scope/defer.hpp>
#include <cerrno>

#include "io/local_address.h"

namespace tidepool {
namespace {

// Returns the first IPv4 address of the interface, or else an IPv6 address that is not link-local.
Result<std::string> FindInterfaceAddress(const std::string& interface) {
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) return MakeSystemError(errno, "cannot list network interfaces");
  const boost::scope::defer_guard free_entries([&] { freeifaddrs(entries); });
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
      std::array<char, NI_MAXHOST> host{};
      if (entry->ifa_name == interface && entry->ifa_addr != nullptr &&
          entry->ifa_addr->sa_family == family &&
          getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), host.data(), host.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0 &&
          !std::string_view(host.data()).contains('%')) {
        return host.data();
      }
    }
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "interface '{}' does not exist or has no IP address", interface);
}

}  // namespace

Result<Address> GetListenAddress(const NodeConfig& config, uint32_t shard_index) {
  const Result<HostPort> base = ParseHostPort(config.listen);
  if (!base) return AddContext(base.error(), "listen");
  const uint32_t port = base->port == 0 ? 0 : base->port + shard_index;
  if (port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "listen: shard {} would need port {}",
                     shard_index, port);
  }
  const Result<std::string> host =
      config.interface.empty() ? base->host : FindInterfaceAddress(config.interface);
  if (!host) return host;
  return FormatHostPort(*host, static_cast<uint16_t>(port));
}

Result<Address> GetAdvertisedAddress(const NodeConfig& config, const Address& bound_address) {
  return ParseHostPort(bound_address).transform([&](const HostPort& bound) {
    if (!config.advertise_host.empty()) return FormatHostPort(config.advertise_host, bound.port);
    const bool is_wildcard = bound.host == "0.0.0.0" || bound.host == "::";
    return FormatHostPort(is_wildcard ? GetHostName() : bound.host, bound.port);
  });
}

}  // namespace tidepool
