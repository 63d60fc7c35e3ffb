#include <gtest/gtest.h>

#include "cache/trace_replay.h"

namespace tidepool {
namespace {

using enum EvictionPolicyKind;

constexpr uint32_t kChunkCount = 4000;

// The cache holds 30% of a dataset, which is the best possible hit ratio of a scan.
class EvictionPolicyTest : public testing::Test {
 protected:
  Trace MakeScan(uint32_t dataset, int epoch_count, ScanOrder order = ScanOrder::kReshuffled) {
    return MakeScanTrace(dataset, kChunkCount, epoch_count, order, random_);
  }

  static ReplayResult Replay(const Trace& trace, EvictionPolicyKind policy,
                             size_t warm_up_epoch_count = 1) {
    return ReplayTrace(trace, policy,
                       {.dataset_chunk_count = kChunkCount,
                        .cache_chunk_count = kChunkCount * 3 / 10,
                        .warm_up_count = warm_up_epoch_count * kChunkCount});
  }

  Random random_{1};
};

TEST_F(EvictionPolicyTest, CyclicScanHitsTheOptimumWithEvenMisses) {
  for (const ScanOrder order : {ScanOrder::kFixed, ScanOrder::kReshuffled}) {
    const ReplayResult result = Replay(MakeScan(0, 4, order), kRateRanked);
    EXPECT_GT(result.hit_ratio, 0.295);
    EXPECT_LT(result.worst_miss_ratio, 0.82);
  }
}

TEST_F(EvictionPolicyTest, CyclicScanDefeatsLruAndMakesS3FifoBursty) {
  const Trace trace = MakeScan(0, 4, ScanOrder::kFixed);
  EXPECT_EQ(Replay(trace, kLru).hit_ratio, 0);
  EXPECT_NEAR(Replay(trace, kS3Fifo).hit_ratio, 0.27, 0.01);
  EXPECT_EQ(Replay(trace, kS3Fifo).worst_miss_ratio, 1);
}

TEST_F(EvictionPolicyTest, StaysOptimalAsCountsDecay) {
  EXPECT_GT(Replay(MakeScan(0, 24), kRateRanked, 16).hit_ratio, 0.295);
}

TEST_F(EvictionPolicyTest, NewDatasetIsCachedFromItsSecondEpoch) {
  const Trace old_reads = MakeScan(0, 3);
  EXPECT_GT(Replay(ConcatenateTraces(old_reads, MakeScan(1, 2)), kRateRanked, 4).hit_ratio, 0.28);
}

TEST_F(EvictionPolicyTest, InterruptedEpochsDoNotLookLikePopularity) {
  Trace trace;
  for (size_t restart = 1; restart <= 4; ++restart) {
    trace = ConcatenateTraces(trace, MakeScan(0, 1));
    trace.resize(restart * kChunkCount / 2);
  }
  EXPECT_GT(Replay(ConcatenateTraces(trace, MakeScan(0, 3)), kRateRanked, 2).hit_ratio, 0.29);
}

TEST_F(EvictionPolicyTest, SamplingNoiseInASmallCacheDoesNotLookLikePopularity) {
  constexpr uint32_t kSmallChunkCount = 200;
  constexpr int kRunCount = 20;
  double hit_ratio_sum = 0;
  for (int run = 0; run < kRunCount; ++run) {
    const Trace scan = MakeScanTrace(0, kSmallChunkCount, 5, ScanOrder::kReshuffled, random_);
    hit_ratio_sum += ReplayTrace(StaggerTrace(scan, 3, kSmallChunkCount / 4), kRateRanked,
                                 {kSmallChunkCount, kSmallChunkCount * 3 / 10, kSmallChunkCount})
                         .hit_ratio;
  }
  EXPECT_GT(hit_ratio_sum / kRunCount, 0.28);
}

TEST_F(EvictionPolicyTest, HotChunksDoNotDisturbAScanOfTheirDataset) {
  const Trace scan = MakeScan(0, 4);
  const Trace trace = InterleaveTraces(scan, MakeZipfTrace(0, 40, scan.size(), 0.9, random_), 1);
  EXPECT_GT(Replay(trace, kRateRanked, 2).hit_ratio, 0.63);
}

TEST_F(EvictionPolicyTest, JobsHitWhatTheJobAheadOfThemHasRead) {
  EXPECT_GT(Replay(StaggerTrace(MakeScan(0, 3), 3, kChunkCount / 20), kRateRanked).hit_ratio, 0.64);
}

TEST_F(EvictionPolicyTest, JobsThatAreTooFarApartForTheCacheDoNotThrashIt) {
  EXPECT_GT(Replay(StaggerTrace(MakeScan(0, 4), 3, kChunkCount / 4), kRateRanked, 3).hit_ratio,
            0.29);
}

TEST_F(EvictionPolicyTest, MatchesS3FifoOnZipfTraffic) {
  const Trace scan = MakeScan(0, 5);
  const Trace zipf = MakeZipfTrace(1, kChunkCount, scan.size(), 0.9, random_);
  for (const Trace& trace : {zipf, InterleaveTraces(scan, zipf, 1)}) {
    EXPECT_GE(Replay(trace, kRateRanked).hit_ratio, Replay(trace, kS3Fifo).hit_ratio);
    EXPECT_GE(Replay(trace, kS3Fifo).hit_ratio, Replay(trace, kLru).hit_ratio);
  }
}

}  // namespace
}  // namespace tidepool
