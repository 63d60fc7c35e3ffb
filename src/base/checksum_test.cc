#include "base/checksum.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

// Stored data depends on these values.
TEST(ChecksumTest, MatchesPublishedCheckValues) {
  EXPECT_EQ(ComputeChecksum(AsBytes("123456789")), 0xae8b14860a799888);
  EXPECT_EQ(ComputeChecksum(AsBytes("6789"), ComputeChecksum(AsBytes("12345"))),
            0xae8b14860a799888);
  EXPECT_EQ(ComputeHash64({}), 0x2d06800538d394c2);
  EXPECT_EQ(EncodeHex(ComputeSha256(AsBytes("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

}  // namespace
}  // namespace tidepool
