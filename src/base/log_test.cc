#include "base/log.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(LogTest, FieldValuesCannotForgeLinesOrFields) {
  EXPECT_EQ(FormatLogRecord("read failed", {{"key", "a\nlevel=\"error\""}, {"offset", 7}}),
            R"(message="read failed" key="a\nlevel=\"error\"" offset=7)");
}

}  // namespace
}  // namespace tidepool
