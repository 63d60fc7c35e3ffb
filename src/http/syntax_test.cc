#include "http/syntax.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tidepool {
namespace {

TEST(HttpRangeTest, ResolvesEachForm) {
  EXPECT_EQ(*ParseHttpRange("bytes=2-5", 10), (HttpRange{2, 4}));
  EXPECT_EQ(*ParseHttpRange("Bytes= 7-", 10), (HttpRange{7, 3}));
  EXPECT_EQ(*ParseHttpRange("bytes=-4", 10), (HttpRange{6, 4}));
}

TEST(HttpRangeTest, ClampsToTheObject) {
  EXPECT_EQ(*ParseHttpRange("bytes=8-18446744073709551615", 10), (HttpRange{8, 2}));
  EXPECT_EQ(*ParseHttpRange("bytes=8-99999999999999999999999", 10), (HttpRange{8, 2}));
  EXPECT_EQ(*ParseHttpRange("bytes=-11", 10), (HttpRange{0, 10}));
}

TEST(HttpRangeTest, RejectsRangesThatSelectNothing) {
  for (const char* field :
       {"bytes=10-", "bytes=10-20", "bytes=-0", "bytes=99999999999999999999-"}) {
    EXPECT_FALSE(ParseHttpRange(field, 10)) << field;
  }
  EXPECT_FALSE(ParseHttpRange("bytes=0-", 0));
}

TEST(HttpRangeTest, IgnoresMalformedAndMultipleRanges) {
  for (const char* field : {"", "bytes=", "bytes=-", "bytes=5-2", "bytes=a-b", "bytes=+1-2",
                            "bytes=1--2", "bytes=0-1,3-4", "bytes=1-2x", "items=0-1"}) {
    EXPECT_EQ(ParseHttpRange(field, 10).value(), std::nullopt) << field;
  }
}

TEST(HttpTargetTest, RoundTripsEveryByte) {
  std::string text(256, 0);
  std::ranges::iota(text, 0);
  const HttpTarget target{"/" + text, {{text, text}, {"empty", ""}}};
  const HttpTarget parsed = ParseHttpTarget(FormatHttpTarget(target)).value();
  EXPECT_EQ(parsed.path, target.path);
  EXPECT_EQ(parsed.query, target.query);
}

TEST(HttpTargetTest, DecodesPlusOnlyInTheQuery) {
  const HttpTarget target = ParseHttpTarget("/a+b?c=d+e&flag&").value();
  EXPECT_EQ(target.path, "/a+b");
  EXPECT_EQ(target.GetParameter("c"), "d e");
  EXPECT_TRUE(target.query.contains("flag"));
}

TEST(HttpTargetTest, RejectsMalformedTargets) {
  for (const char* text : {"", "*", "/%", "/%4", "/%zz", "/%-1", "/?a=%", "/?a=1&a=2"}) {
    EXPECT_FALSE(ParseHttpTarget(text)) << text;
  }
}

TEST(HttpDateTest, RoundTrips) {
  const std::string text = "Sun, 06 Nov 1994 08:49:37 GMT";
  EXPECT_EQ(ParseHttpDate(text), std::chrono::sys_seconds(784111777s));
  EXPECT_EQ(FormatHttpDate(WallTime(784111777500ms)), text);
  EXPECT_EQ(ParseHttpDate("yesterday"), std::nullopt);
}

}  // namespace
}  // namespace tidepool
