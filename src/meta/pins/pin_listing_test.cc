#include "base/serialization.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using PinListingTest = ClusterTest;

TEST_F(PinListingTest, PagesListEachPinOnceAndReadEachGroupAboutOnce) {
  constexpr size_t kGroupCount = 12'000;
  Publish("a");
  Require(second.CreatePin(kDataset, 1, "run"));
  MemoryCatalog catalog(client_machine.AddProcess(), etcd);
  for (size_t begin = 0; begin < kGroupCount; begin += 100) {
    CatalogTransaction transaction;
    for (size_t index = begin; index < begin + 100; ++index) {
      // The catalog orders these two datasets differently from their names.
      wire::PinGroupT group{.dataset = index % 2 == 0 ? kDataset : "tokens-b",
                            .id = std::format("session-{}", index),
                            .version = 1,
                            .host = "lost"};
      for (uint32_t holder = 0; holder < 5; ++holder) group.holders.push_back({.index = holder});
      transaction.puts.push_back(
          {GetPinGroupKey(group.dataset, group.id), SerializeToString(group)});
    }
    Require(catalog.Execute(transaction));
  }

  // A scan has 32 reads of two steps each, and one scan for each of 8 pages would have 512 steps.
  const auto listing = Start(first.ListPins({}));
  metas[0].breakpoint.Arm(250);
  simulator.RunFor(500ms);
  ASSERT_FALSE(metas[0].breakpoint.is_hit());
  metas[0].breakpoint.Resume();
  const std::vector<PinInfo> pins = Await(listing).value();
  ASSERT_EQ(pins.size(), (5 * kGroupCount) + 1);
  EXPECT_EQ(pins.front().name, "run");
  EXPECT_TRUE(std::ranges::is_sorted(pins, {}, &PinInfo::dataset));
  EXPECT_EQ(Require(second.ListPins(kDataset)).size(), (5 * kGroupCount / 2) + 1);
}

}  // namespace
}  // namespace tidepool
