#include "control/activity_reports.h"

#include <gtest/gtest.h>

#include "sim/simulator.h"

namespace tidepool {
namespace {

TEST(ActivityTableTest, KeepsTheLatestReportOfTheMostRecentClients) {
  Simulator simulator;
  ActivityTable table(simulator.clock());
  for (uint64_t id = 1; id <= 2 * ActivityTable::kMaxClientCount; ++id) {
    ASSERT_TRUE(table.AddReport({.id = id}));
  }
  EXPECT_EQ(table.GetReports().size(), ActivityTable::kMaxClientCount);
  EXPECT_FALSE(table.AddReport({.host = std::string(4096, 'x')}));

  simulator.Run(simulator.clock().Sleep(50s));
  ASSERT_TRUE(table.AddReport({.id = 1, .activity = "old"}));
  ASSERT_TRUE(table.AddReport({.id = 1, .activity = "new"}));
  simulator.Run(simulator.clock().Sleep(20s));
  const std::vector<wire::ClientActivityT> reports = table.GetReports();
  ASSERT_EQ(reports.size(), 1U);
  EXPECT_EQ(reports.front().activity, "new");
  EXPECT_EQ(reports.front().age_ms, 20'000);
}

}  // namespace
}  // namespace tidepool
