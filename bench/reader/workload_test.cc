#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "reader/content.h"
#include "reader/read_schedule.h"
#include "reader/sampling.h"

namespace tidepool::bench {
namespace {

using ::testing::ElementsAre;

// Four hosts read 8 objects of four ranges each, so an epoch has 8 steps.
JobSpec MakeJob(ReadOrder order) {
  return {.seed = 7,
          .host_count = 4,
          .datasets = {{.object_sizes = std::vector<uint64_t>(8, 4096)}},
          .reads_per_step = 1,
          .streams = {{.order = order, .range_bytes = 1024, .zipf_exponent = 2}}};
}

std::vector<ScheduledRead> CollectReads(const JobSpec& job, uint64_t first_step,
                                        uint64_t end_step) {
  std::vector<ScheduledRead> reads;
  for (uint64_t rank = 0; rank < job.host_count; ++rank) {
    ReadSchedule schedule(job, rank, first_step);
    for (uint64_t step = first_step; step < end_step; ++step) {
      reads.append_range(schedule.GenerateNextStep());
    }
  }
  return reads;
}

size_t CountDistinct(const std::vector<ScheduledRead>& reads) {
  return std::set(reads.begin(), reads.end()).size();
}

ScheduledRead FindMostFrequent(const std::vector<ScheduledRead>& reads) {
  return std::ranges::max(reads, {},
                          [&](const auto& read) { return std::ranges::count(reads, read); });
}

TEST(ContentTest, EverySubrangeMatchesAndEveryFlippedByteIsDetected) {
  std::vector<std::byte> data(100);
  GenerateContent(1, 0, data);
  for (size_t offset = 0; offset < 20; ++offset) {
    const std::span<std::byte> range = std::span(data).subspan(offset, 75);
    EXPECT_TRUE(MatchesContent(1, offset, range));
    EXPECT_FALSE(MatchesContent(2, offset, range));
    EXPECT_FALSE(MatchesContent(1, offset + 8, range));
    for (std::byte& byte : range) {
      byte ^= std::byte{0x10};
      EXPECT_FALSE(MatchesContent(1, offset, range));
      byte ^= std::byte{0x10};
    }
  }
}

TEST(SamplingTest, ZipfFrequenciesFollowThePowerLaw) {
  for (const double exponent : {0.0, 0.9, 1.0, 1.3}) {
    std::vector<double> counts(10);
    for (uint64_t seed = 0; seed < 200000; ++seed) ++counts.at(DrawZipfRank(seed, 10, exponent));
    for (size_t rank = 1; rank < counts.size(); ++rank) {
      EXPECT_NEAR(counts[rank] / counts[0] * std::pow(rank + 1, exponent), 1, 0.05);
    }
  }
}

TEST(DatasetTest, SlicesCoverEveryByteOnce) {
  const Dataset dataset{.object_sizes = {10000, 1, 25000}};
  std::vector<uint64_t> covered(3);
  for (uint64_t slice = 0; slice < 7; ++slice) {
    for (const ObjectRange& range :
         dataset.SplitSlice(slice, 7, {.min_kib = 1, .max_kib = 3}, slice)) {
      EXPECT_EQ(range.offset, covered[range.object_index]);
      EXPECT_LE(range.length, 3072);
      covered[range.object_index] += range.length;
    }
  }
  EXPECT_EQ(covered, dataset.object_sizes);
}

TEST(DatasetTest, EachGenerationRewritesTheChangedFraction) {
  const Dataset dataset{.object_sizes = std::vector<uint64_t>(16, 100), .changed_fraction = 0.25};
  EXPECT_EQ(std::ranges::count(dataset.GetObjectGenerations(0), 0), 16);
  EXPECT_EQ(std::ranges::count(dataset.GetObjectGenerations(3), 3), 4);
}

TEST(ReadScheduleTest, EachEpochReadsEveryRangeOnce) {
  for (const auto order :
       {ReadOrder::kSequential, ReadOrder::kShardShuffle, ReadOrder::kRangeShuffle}) {
    const auto first_epoch = CollectReads(MakeJob(order), 0, 8);
    const auto second_epoch = CollectReads(MakeJob(order), 8, 16);
    EXPECT_EQ(CountDistinct(first_epoch), 32);
    EXPECT_EQ(CountDistinct(second_epoch), 32);
    EXPECT_EQ(first_epoch == second_epoch, order == ReadOrder::kSequential);
  }
}

TEST(ReadScheduleTest, OffsetShiftsTheGridAndTheLastRangeIsTruncated) {
  JobSpec job = MakeJob(ReadOrder::kSequential);
  job.streams[0] = {.range_bytes = 3000, .offset_bytes = 100};
  job.reads_per_step = 3;
  EXPECT_THAT(ReadSchedule(job, 1, 0).GenerateNextStep(),
              ElementsAre(ScheduledRead{0, {1, 100, 3000}}, ScheduledRead{0, {1, 3100, 996}},
                          ScheduledRead{0, {5, 100, 3000}}));
}

TEST(ReadScheduleTest, RestartWithFewerHostsCompletesTheEpoch) {
  for (const auto order : {ReadOrder::kShardShuffle, ReadOrder::kRangeShuffle}) {
    JobSpec job = MakeJob(order);
    auto reads = CollectReads(job, 0, 4);
    job.earlier_incarnations = {{.host_count = 4, .first_step = 0}};
    job.host_count = 2;
    reads.append_range(CollectReads(job, 4, 12));
    EXPECT_EQ(CountDistinct(reads), 32);
  }
}

TEST(ReadScheduleTest, MixtureChangeReplacesTheWeights) {
  JobSpec job = MakeJob(ReadOrder::kSequential);
  job.streams.push_back({.weight = 3});
  job.mixture_changes = {{.at_step = 1000, .weights = {0, 1}}};
  EXPECT_NEAR(std::ranges::count(CollectReads(job, 0, 1000), 0, &ScheduledRead::stream_index), 1000,
              100);
  EXPECT_EQ(std::ranges::count(CollectReads(job, 1000, 1100), 0, &ScheduledRead::stream_index), 0);
}

TEST(ReadScheduleTest, MixtureChangeRedrawsZipfRanks) {
  JobSpec job = MakeJob(ReadOrder::kZipf);
  job.mixture_changes = {{.at_step = 100, .redraw_zipf_ranks = true}};
  const ScheduledRead most_frequent = FindMostFrequent(CollectReads(job, 0, 50));
  EXPECT_EQ(FindMostFrequent(CollectReads(job, 50, 100)), most_frequent);
  EXPECT_NE(FindMostFrequent(CollectReads(job, 100, 150)), most_frequent);
}

}  // namespace
}  // namespace tidepool::bench
