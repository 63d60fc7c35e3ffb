// Checks for RpcClientOptions::check_server. Every training host has a node's server certificate,
// so the authority alone does not identify a metadata node or a source server.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "io/network.h"

namespace tidepool {

inline auto MakeMetadataServerCheck(std::vector<Address> metadata) {
  return [metadata = std::move(metadata)](const Address& address,
                                          const PeerIdentity& server) -> Status {
    if (server.roles.Contains(Role::kAdmin) || !std::ranges::contains(metadata, address)) return {};
    return MakeError(ErrorCode::kPermissionDenied,
                     "{} is not a metadata node: its certificate {:?} lacks the admin role",
                     address, server.name);
  };
}

inline Status CheckSourceServer(const Address& address, const PeerIdentity& server) {
  if (server.roles.Contains(Role::kAdmin) || !server.roles.Contains(Role::kNode)) return {};
  return MakeError(ErrorCode::kPermissionDenied,
                   "{} is not a source server: its certificate {:?} has the node role", address,
                   server.name);
}

}  // namespace tidepool
