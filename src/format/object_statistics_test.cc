#include "format/object_statistics.h"

#include <gmock/gmock.h>

namespace tidepool {
namespace {

using testing::ElementsAre;

TEST(ObjectStatisticsTest, HistogramCountsSizesOfObjectsAndSubtrees) {
  ObjectStatisticsBuilder builder;
  for (const uint64_t size : std::vector<uint64_t>{7, INT64_MAX, 7, 0})
    builder.AddObject("a.bin", size);
  const std::optional<ObjectStatistics> leaf = builder.Finish(100);
  builder.AddSubtree(leaf);
  builder.AddObject("b.idx", 7);
  builder.AddObject("empty.txt", 0);
  const ObjectStatistics parent = builder.Finish(100).value_or(ObjectStatistics());
  std::vector<SizeCount> histogram;
  ASSERT_TRUE(parent.DecodeHistogram(histogram));
  EXPECT_THAT(histogram, ElementsAre(SizeCount{0, 2}, SizeCount{7, 3}, SizeCount{INT64_MAX, 1}));
  EXPECT_THAT(parent.example_keys, ElementsAre("a.bin", "b.idx"));
  EXPECT_FALSE(ObjectStatistics{.size_histogram = "\x03"}.DecodeHistogram(histogram));
}

TEST(ObjectStatisticsTest, StatisticsAreOmittedBeyondTheirLimits) {
  ObjectStatisticsBuilder builder;
  for (uint64_t size = 0; size < 101; ++size) builder.AddObject("a", size);
  EXPECT_FALSE(builder.Finish(100));
  for (const char* key : {"a", "a.b", "a.c", "a.d", "a.e"}) builder.AddObject(key, 1);
  EXPECT_FALSE(builder.Finish(100));
  builder.AddSubtree(std::nullopt);
  EXPECT_FALSE(builder.Finish(100));
  EXPECT_TRUE(builder.Finish(100));
}

}  // namespace
}  // namespace tidepool
