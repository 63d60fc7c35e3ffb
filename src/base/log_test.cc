#include "base/log.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(LogTest, FieldValuesCannotForgeLinesOrFields) {
  EXPECT_EQ(FormatLogRecord("read failed", {{"key", "a\nlevel=\"error\""}, {"offset", 7}}),
            R"(message="read failed" key="a\nlevel=\"error\"" offset=7)");
}

TEST(LogTest, LongFieldValueIsTruncated) {
  EXPECT_LT(FormatLogRecord("refused", {{"name", std::string(1 << 20, 'a')}}).size(), 10'000);
}

TEST(LogTest, UnknownLevelDoesNotDisableLogging) {
  EXPECT_EQ(ParseLogLevel("INFO"), LogLevel::kInfo);
  EXPECT_EQ(ParseLogLevel("off"), LogLevel::kOff);
  EXPECT_EQ(ParseLogLevel("verbose"), std::nullopt);
  EXPECT_EQ(ParseLogLevel(""), std::nullopt);
}

}  // namespace
}  // namespace tidepool
