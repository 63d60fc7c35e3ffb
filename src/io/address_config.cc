#include "io/address_config.h"

#include "base/config.h"

namespace tidepool {
namespace {

void CheckAddress(ConfigTable& table, std::string_view key, const Address& address) {
  if (const Result<HostPort> parts = ParseHostPort(address); !parts) {
    table.Reject(key, parts.error().message);
  }
}

}  // namespace

Address GetAddress(ConfigTable& table, std::string_view key, const Address& default_value) {
  Address address = table.GetString(key, default_value);
  if (address != default_value) CheckAddress(table, key, address);
  return address;
}

std::vector<Address> GetRequiredAddresses(ConfigTable& table, std::string_view key) {
  std::vector<Address> addresses = table.GetStrings(key);
  if (addresses.empty()) table.Reject(key, "must list at least one HOST:PORT");
  for (const Address& address : addresses) CheckAddress(table, key, address);
  return addresses;
}

}  // namespace tidepool
