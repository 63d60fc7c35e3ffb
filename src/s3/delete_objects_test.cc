#include "s3/delete_objects.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(DeleteObjectsTest, ResponseHasAResultForEachKey) {
  const auto results = ParseDeleteResponse(R"(<DeleteResult>
      <Deleted><Key>a&amp;b</Key></Deleted>
      <Deleted><Key>marked</Key><DeleteMarker>true</DeleteMarker></Deleted>
      <Error><Key>missing</Key><Code>NoSuchKey</Code></Error>
      <Error><Key>denied</Key><Code>AccessDenied</Code></Error>
      <Error><Key>failed</Key><Code>InternalError</Code></Error>
      <Error><Key>throttled</Key><Code>SlowDown</Code></Error></DeleteResult>)")
                           .value();
  EXPECT_EQ(results.at("a&b"), false);
  EXPECT_EQ(results.at("marked"), true);
  EXPECT_EQ(results.at("missing"), false);
  EXPECT_EQ(GetErrorCode(results.at("denied")), ErrorCode::kPermissionDenied);
  EXPECT_EQ(GetErrorCode(results.at("failed")), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(results.at("throttled")), ErrorCode::kOverloaded);
  EXPECT_FALSE(ParseDeleteResponse("<DeleteResult><Deleted><Key>a</Key></Deleted>"));
}

TEST(DeleteObjectsTest, KeysThatAParserMayChangeAreNotBatched) {
  for (const char* key : {"a ", " a", "a\r", "a\nb", "a\x01", "a\xff"})
    EXPECT_FALSE(CanDeleteInBatch(key)) << key;
  EXPECT_TRUE(CanDeleteInBatch("a <&> b"));
}

}  // namespace
}  // namespace tidepool
