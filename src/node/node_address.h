#pragma once

#include <cstdint>
#include <string>

#include "node/node_config.h"

namespace tidepool {

// Returns the address to which shard `shard_index` binds.
Result<Address> GetListenAddress(const NodeConfig& config, uint32_t shard_index);

// Returns the address at which peers reach a listener that is bound to `bound_address`.
Result<Address> GetAdvertisedAddress(const NodeConfig& config, const Address& bound_address);

}  // namespace tidepool
