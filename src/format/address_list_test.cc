#include "format/address_list.h"

#include <gmock/gmock.h>

namespace tidepool {
namespace {

using testing::ElementsAre;

TEST(AddressListTest, StoresConsecutivePortsAsOneRangeAndKeepsEveryAddressUnchanged) {
  const std::vector<Address> addresses = {"[::1]:999", "[::1]:1000",  "[::1]:1001", "[::1]:1003",
                                          "b:1004",    "b:01005",     "b:65535",    "b:65536",
                                          "unix:/a:1", "unix:/other", "unix:/other"};
  AddressList list;
  for (const Address& address : addresses) list.Append(address);
  EXPECT_EQ(list.ToVector(), addresses);
  EXPECT_EQ(list.ranges().front(), (AddressRange{"[::1]:999", 3}));
  EXPECT_EQ(list.ranges().size(), addresses.size() - 2);
}

TEST(AddressListTest, RefusesARangeWithAnInvalidPort) {
  AddressList list;
  EXPECT_FALSE(list.AppendRange({"a:7500", 0}));
  EXPECT_FALSE(list.AppendRange({"a:65535", 2}));
  EXPECT_FALSE(list.AppendRange({"unix:/node", 2}));
  EXPECT_TRUE(list.AppendRange({"a:65534", 2}));
  EXPECT_THAT(list.ToVector(), ElementsAre("a:65534", "a:65535"));
}

}  // namespace
}  // namespace tidepool
