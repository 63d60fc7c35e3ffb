// Reads "HOST:PORT" values from a configuration table, which records a malformed one as an error.
#pragma once

#include <string_view>
#include <vector>

#include "io/address.h"

namespace tidepool {

class ConfigTable;

Address GetAddress(ConfigTable& table, std::string_view key, const Address& default_value = {});

// The key is required, with at least one address.
std::vector<Address> GetRequiredAddresses(ConfigTable& table, std::string_view key);

}  // namespace tidepool
