#include "read/routing/placement.h"

#include <gtest/gtest.h>

#include <format>
#include <map>

namespace tidepool {
namespace {

constexpr uint64_t kKeyCount = 100'000;

MemberList MakeHosts(size_t count) {
  MemberList list;
  for (size_t index = 0; index < count; ++index) {
    list.members.push_back({.name = std::format("host-{:04}", index), .capacity = 1000});
  }
  return list;
}

const std::string& GetOwnerName(const Placement& placement, uint64_t key) {
  return placement.FindOwner({0, key}, NodeRole::kHost)->name;
}

TEST(PlacementTest, SharesFollowCapacities) {
  MemberList list = MakeHosts(40);
  for (size_t index = 0; index < 20; ++index) list.members[index].capacity = 4000;
  const Placement placement(std::make_shared<MemberList>(list));
  std::map<std::string, double> counts;
  for (uint64_t key = 0; key < kKeyCount; ++key) ++counts[GetOwnerName(placement, key)];
  for (const Member& member : list.members) {
    EXPECT_NEAR(counts[member.name] / static_cast<double>(member.capacity), 1, 0.12);
  }
}

TEST(PlacementTest, RemovedHostsKeysMoveToTheirAlternates) {
  MemberList list = MakeHosts(100);
  const Placement before(std::make_shared<MemberList>(list));
  const Member* removed = before.FindMember(list.members.back().name);
  list.members.pop_back();
  const Placement after(std::make_shared<MemberList>(list));
  size_t moved_count = 0;
  for (uint64_t key = 0; key < kKeyCount; ++key) {
    const auto [owner, alternate] = before.RankMembers({0, key}, NodeRole::kHost);
    ASSERT_EQ(GetOwnerName(after, key), (owner == removed ? alternate : owner)->name);
    if (GetOwnerName(after, key) != GetOwnerName(before, key)) ++moved_count;
  }
  EXPECT_NEAR(moved_count, 0.01 * kKeyCount, 0.002 * kKeyCount);
}

TEST(PlacementTest, OrdersHostsByRackAndSeparatesRoles) {
  MemberList list = MakeHosts(3);
  list.members[0].rack = "b";
  list.members[1].rack = "a";
  list.members[2].role = NodeRole::kRegional;
  const Placement placement(std::make_shared<MemberList>(list));
  EXPECT_EQ(placement.FindHostIndex("host-0000"), 1);
  EXPECT_EQ(placement.FindHostIndex("host-0002"), std::nullopt);
  EXPECT_EQ(placement.FindOwner({}, NodeRole::kRegional), placement.FindMember("host-0002"));
  EXPECT_EQ(Placement().FindOwner({}, NodeRole::kHost), nullptr);
}

}  // namespace
}  // namespace tidepool
