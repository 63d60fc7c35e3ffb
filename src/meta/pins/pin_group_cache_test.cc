#include "meta/pins/pin_group_cache.h"

#include <gtest/gtest.h>

#include "control/protocol.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/catalog/memory_catalog.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

// It counts the entries that reads return, and the keys of their ranges, which etcd visits.
class PinGroupCacheTest : public testing::Test, public Catalog {
 protected:
  Task<Result<CatalogReply>> Execute(CatalogTransaction transaction) override {
    Result<CatalogReply> reply = co_await catalog.Execute(std::move(transaction));
    if (!reply) co_return reply;
    for (const auto& entries : reply->reads) transferred_count += entries.size();
    for (const size_t count : reply->key_counts) visited_count += count;
    co_return reply;
  }

  void PutGroup(const std::string& id) {
    const wire::PinGroupT group{.dataset = "tokens",
                                .id = id,
                                .version = simulator.random()(),
                                .host = "host",
                                .holders = {{.boot_id = id.substr(0, 1)}}};
    ASSERT_TRUE(
        etcd.data.Apply({.puts = {{GetPinGroupKey("tokens", id), SerializeToString(group)}}}));
  }

  void AddGroups(size_t count) {
    for (size_t index = 0; index < count; ++index) PutGroup(GenerateId(simulator.random()));
  }

  std::string DrawKey() {
    return std::next(etcd.data.entries.begin(),
                     static_cast<ptrdiff_t>(simulator.random()() % etcd.data.entries.size()))
        ->first;
  }

  void RefreshAndCompare() {
    transferred_count = visited_count = 0;
    ASSERT_TRUE(simulator.Run(cache.Refresh()));
    ASSERT_EQ(cache.groups().size(), etcd.data.entries.size());
    size_t boot_group_count = 0;
    for (const auto& [key, group] : cache.groups()) {
      ASSERT_EQ(SerializeToString(group), etcd.data.entries.at(key).value);
      if (group.id.starts_with('a')) ++boot_group_count;
    }
    ASSERT_EQ(cache.FindGroups("a", "host").size(), boot_group_count);
  }

  Simulator simulator{1};
  MemoryCatalogServer etcd;
  MemoryCatalog catalog{simulator.AddMachine("meta").AddProcess(), etcd};
  PinGroupCache cache{*this};
  size_t transferred_count = 0;
  size_t visited_count = 0;
};

TEST_F(PinGroupCacheTest, TransfersOnlyChangesAndThePagesOfDeletions) {
  AddGroups(5000);
  RefreshAndCompare();
  AddGroups(3);
  RefreshAndCompare();
  EXPECT_EQ(transferred_count, 3);
  ASSERT_TRUE(etcd.data.Apply({.deletes = {{.begin = DrawKey()}}}));
  RefreshAndCompare();
  EXPECT_LE(transferred_count, kCatalogPageSize);
}

TEST_F(PinGroupCacheTest, FollowsChangesRollbacksAndFailedRefreshes) {
  AddGroups(1500);
  CatalogData earlier = etcd.data;
  for (int round = 0; round < 60; ++round) {
    // Equal numbers of additions and deletions leave the key count unchanged.
    const size_t count = round % 10 == 0 ? 500 : round % 3;
    for (size_t index = 0; index < count; ++index)
      ASSERT_TRUE(etcd.data.Apply({.deletes = {{.begin = DrawKey()}}}));
    AddGroups(count);
    PutGroup(DrawKey().substr(GetPinGroupKey("tokens").size()));
    if (round % 7 == 0) {
      const Revision revision = etcd.data.revision;
      etcd.Restart(std::exchange(earlier, etcd.data));
      etcd.data.revision = revision;
    }
    if (round % 4 == 0) {
      etcd.reply_loss_probability = 0.3;
      std::ignore = simulator.Run(cache.Refresh());
      etcd.reply_loss_probability = 0;
    }
    ASSERT_NO_FATAL_FAILURE(RefreshAndCompare());
  }
}

// Pages that each begin a range of all remaining keys would make etcd visit 65 times as many.
TEST_F(PinGroupCacheTest, ReadRangeVisitsEachKeyOnlyAFewTimes) {
  constexpr size_t kKeyCount = 50'000;
  for (size_t index = 0; index < kKeyCount; ++index)
    ASSERT_TRUE(etcd.data.Apply({.puts = {{std::format("writers/rank-{}", index), "value"}}}));
  const auto entries = simulator.Run(ReadRange(MakePrefixRange("writers/"))).value();
  EXPECT_TRUE(std::ranges::equal(entries, etcd.data.entries | std::views::values));
  EXPECT_EQ(transferred_count, kKeyCount);
  EXPECT_LT(visited_count, 15 * kKeyCount);
}

}  // namespace
}  // namespace tidepool
