#include "meta/membership/name_claims.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tidepool {
namespace {

using testing::HasSubstr;

class NameClaimsTest : public testing::Test {
 protected:
  bool SendHeartbeat(const NameClaims::Process& process) {
    time += 500ms;
    return claims.RecordHeartbeat(process, time, time - 5s);
  }

  NameClaims claims;
  Duration time{};
  NameClaims::Process older{.start_time_ms = 1, .address = "b:1"};
  NameClaims::Process newer{.start_time_ms = 2, .address = "a:1"};
};

TEST_F(NameClaimsTest, RestartedProcessKeepsTheNameDespiteADelayedHeartbeat) {
  EXPECT_TRUE(SendHeartbeat(older));
  EXPECT_TRUE(SendHeartbeat(newer));
  EXPECT_FALSE(SendHeartbeat(older));
  EXPECT_TRUE(SendHeartbeat(newer));
  EXPECT_EQ(claims.DescribeConflict(), "");
}

TEST_F(NameClaimsTest, OlderProcessHasTheNameInAnyOrderOfArrival) {
  for (const auto& order : {std::array{older, newer}, std::array{newer, older}}) {
    claims = {};
    for (size_t index = 0; index < 6; ++index) SendHeartbeat(order.at(index % 2));
    EXPECT_TRUE(SendHeartbeat(older));
    EXPECT_FALSE(SendHeartbeat(newer));
    EXPECT_THAT(claims.DescribeConflict(), HasSubstr("b:1 is listed, and a:1 is not"));
  }
}

TEST_F(NameClaimsTest, NamePassesOnWhenItsOwnerIsSilent) {
  for (size_t index = 0; index < 6; ++index) SendHeartbeat(index % 2 == 0 ? older : newer);
  time += 5s;
  EXPECT_TRUE(SendHeartbeat(newer));
  EXPECT_EQ(claims.DescribeConflict(), "");
}

TEST_F(NameClaimsTest, NamePassesOnWhenItsOwnerLeaves) {
  for (size_t index = 0; index < 6; ++index) SendHeartbeat(index % 2 == 0 ? older : newer);
  older.is_leaving = true;
  EXPECT_FALSE(SendHeartbeat(older));
  EXPECT_TRUE(SendHeartbeat(newer));
  EXPECT_EQ(claims.DescribeConflict(), "");
}

}  // namespace
}  // namespace tidepool
