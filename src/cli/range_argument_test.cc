#include "cli/range_argument.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(RangeArgumentTest, ResolvesEachForm) {
  EXPECT_EQ(ResolveRangeArgument("", 0), (ObjectRange{0, 0}));
  EXPECT_EQ(ResolveRangeArgument("0-", 0), (ObjectRange{0, 0}));
  EXPECT_EQ(ResolveRangeArgument("0-4095", 4096), (ObjectRange{0, 4096}));
  EXPECT_EQ(ResolveRangeArgument("10 - 19", 4096), (ObjectRange{10, 10}));
  EXPECT_EQ(ResolveRangeArgument("1KiB-", 4096), (ObjectRange{1024, 3072}));
  EXPECT_EQ(ResolveRangeArgument("1.001kB-1.5KiB", 4096), (ObjectRange{1001, 536}));
  EXPECT_EQ(ResolveRangeArgument("-96", 4096), (ObjectRange{4000, 96}));
}

TEST(RangeArgumentTest, DistinguishesBadSyntaxFromRangesBeyondTheObject) {
  for (const char* text : {"-", "5", "9-5", "--5", "1-2-3", "a-", "1,2", "1.5-3", "-0.01KiB"}) {
    EXPECT_EQ(ResolveRangeArgument(text, 100).error_or({}).code, ErrorCode::kInvalidArgument)
        << text;
  }
  for (const char* text : {"0-100", "101-", "-101"}) {
    EXPECT_EQ(ResolveRangeArgument(text, 100).error_or({}).code, ErrorCode::kOutOfRange) << text;
  }
}

}  // namespace
}  // namespace tidepool
