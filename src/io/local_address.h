#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <format>
#include <string>

#include "io/address.h"

namespace tidepool {

inline std::string GetHostName() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

// Returns the address at which a node whose socket is `socket_path` serves shard `shard_index`.
inline Address GetShardSocketAddress(std::string_view socket_path, size_t shard_index) {
  const Address address = std::format("{}{}", kUnixAddressPrefix, socket_path);
  return shard_index == 0 ? address : std::format("{}.{}", address, shard_index);
}

}  // namespace tidepool
