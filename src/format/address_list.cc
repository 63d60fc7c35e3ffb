#include "format/address_list.h"

#include <optional>
#include <utility>

namespace tidepool {
namespace {

// Returns `address` with `offset` added to its port, or nothing if the result is no valid address.
std::optional<Address> AddPortOffset(const Address& address, size_t offset) {
  const Result<HostPort> parsed = ParseHostPort(address);
  if (!parsed || parsed->port + offset > UINT16_MAX) return std::nullopt;
  return address.substr(0, address.rfind(':') + 1) + std::to_string(parsed->port + offset);
}

}  // namespace

AddressList::AddressList(std::initializer_list<Address> addresses) {
  for (const Address& address : addresses) Append(address);
}

void AddressList::Append(Address address) { std::ignore = AppendRange({std::move(address)}); }

Status AddressList::AppendRange(AddressRange range) {
  if (range.count == 0 || (range.count > 1 && !AddPortOffset(range.first, range.count - 1))) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid range of {} ports from address {:?}",
                     range.count, range.first);
  }
  size_ += range.count;
  if (!ranges_.empty() &&
      AddPortOffset(ranges_.back().first, ranges_.back().count) == range.first) {
    ranges_.back().count += range.count;
  } else {
    ranges_.push_back(std::move(range));
  }
  return {};
}

Address AddressList::operator[](size_t index) const {
  auto range = ranges_.begin();
  for (; index >= range->count; ++range) index -= range->count;
  return index == 0 ? range->first : AddPortOffset(range->first, index).value_or(Address());
}

std::vector<Address> AddressList::ToVector() const {
  std::vector<Address> addresses;
  addresses.reserve(size_);
  for (size_t index = 0; index < size_; ++index) addresses.push_back((*this)[index]);
  return addresses;
}

}  // namespace tidepool
