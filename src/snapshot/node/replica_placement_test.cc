#include "snapshot/node/replica_placement.h"

#include <gmock/gmock.h>

#include <format>
#include <map>
#include <set>

namespace tidepool {
namespace {

// With a `rack_count` of 0, the hosts have no label.
std::shared_ptr<MemberList> MakeHosts(size_t count, size_t rack_count) {
  auto list = std::make_shared<MemberList>();
  for (size_t index = 0; index < count; ++index) {
    list->members.push_back({.name = std::format("host-{:04}", index),
                             .rack = rack_count == 0 ? "" : std::to_string(index % rack_count)});
  }
  return list;
}

TEST(ReplicaPlacementTest, GivesEveryHostAnEqualShareOfPieces) {
  const auto list = MakeHosts(100, 0);
  std::map<std::string, int> piece_counts;
  for (const Member& origin : list->members) {
    const ReplicaPlacement placement(list, origin.name);
    for (size_t piece = 0; piece < 8; ++piece)
      ++piece_counts[placement.RankCandidates({origin.name}, piece).front()->name];
  }
  EXPECT_THAT(piece_counts, ::testing::AllOf(::testing::SizeIs(100),
                                             ::testing::Each(::testing::Pair(::testing::_, 8))));
}

TEST(ReplicaPlacementTest, NeverPutsTheSecondCopyInTheSameRack) {
  const auto list = MakeHosts(200, 1);
  list->members[77].rack = "other";
  const auto candidates = ReplicaPlacement(list, "host-0000").RankCandidates({"host-0000"}, 3);
  EXPECT_THAT(candidates, ::testing::ElementsAre(&list->members[77]));
}

TEST(ReplicaPlacementTest, UsesEachRackBeforeItRepeatsOne) {
  const auto list = MakeHosts(12, 3);
  const ReplicaPlacement placement(list, "host-0000");
  std::vector<std::string> holders = {"host-0000"};
  std::set<std::string> racks = {"0"};
  while (holders.size() < 4) {
    const Member* member = placement.RankCandidates(holders, 0).front();
    EXPECT_THAT(holders, ::testing::Not(::testing::Contains(member->name)));
    holders.push_back(member->name);
    racks.insert(member->rack);
    EXPECT_EQ(racks.size(), std::min<size_t>(holders.size(), 3));
  }
}

TEST(ReplicaPlacementTest, SkipsRegionalAndUnavailableNodes) {
  const auto list = MakeHosts(4, 1);
  list->members[1].role = NodeRole::kRegional;
  list->members[2].is_available = false;
  const ReplicaPlacement placement(list, "host-0000");
  EXPECT_EQ(placement.host_count(), 2);
  EXPECT_THAT(placement.RankCandidates({"host-0000"}, 5),
              ::testing::ElementsAre(&list->members[3]));
  EXPECT_EQ(ReplicaPlacement(list, "absent").host_count(), 0);
}

}  // namespace
}  // namespace tidepool
