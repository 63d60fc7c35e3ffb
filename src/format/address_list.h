#pragma once

#include <cstdint>
#include <initializer_list>
#include <vector>

#include "io/address.h"

namespace tidepool {

// The `count` addresses with the host of `first` and consecutive ports.
struct AddressRange {
  Address first;
  uint32_t count = 1;

  bool operator==(const AddressRange&) const = default;
};

// A sequence of addresses that stores consecutive ports as one range, so the size of a member does
// not depend on its thread count. Equal sequences have equal ranges.
class AddressList {
 public:
  AddressList() = default;
  AddressList(std::initializer_list<Address> addresses);

  void Append(Address address);
  // Fails with kInvalidArgument if `range` is empty, or has several addresses and an invalid port.
  Status AppendRange(AddressRange range);

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] const Address& front() const { return ranges_.front().first; }
  // Requires `index` < size().
  Address operator[](size_t index) const;
  [[nodiscard]] const std::vector<AddressRange>& ranges() const { return ranges_; }
  [[nodiscard]] std::vector<Address> ToVector() const;

  bool operator==(const AddressList&) const = default;

 private:
  std::vector<AddressRange> ranges_;
  size_t size_ = 0;
};

}  // namespace tidepool
