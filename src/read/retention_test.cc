// Tests that buffers displace little retained data, and that this slows no job.
#include "read/testing/epochs.h"
#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

class RetentionTest : public ReadFixture {
 protected:
  // The caches hold half of the dataset, and each step reads an eighth of a host's memory.
  EpochResult RunJob(const EpochOptions& options, Duration slow_source_time = {}) {
    StartCluster(256 * kMiB, {.host_count = 2, .memory_size = 64 * kMiB, .regional_count = 0});
    const std::vector<DatasetRange> ranges = SplitDataset(chunks_, kMiB);
    ExpectSuccess(ReadDatasetOnce(*cluster_, chunks_, ranges));
    if (slow_source_time > 0s) {
      cluster_->source_limiter().SetLimits({.read_rate = 8 * kMiB});
      ScheduleFault(slow_source_time, [this] {
        cluster_->source_limiter().SetLimits(ReadClusterOptions().source_limits);
      });
    }
    return ExpectSuccess(RunEpochs(*cluster_, chunks_, ranges, options));
  }

  // The last of four hosts joins after the others have cached the dataset.
  void AddHostToWarmCluster(bool has_own_read = true) {
    StartCluster(128 * kMiB, {.host_count = 4, .memory_size = 128 * kMiB, .regional_count = 0});
    const auto set_member_count = [&](size_t member_count) {
      auto list = std::make_shared<MemberList>();
      for (size_t index = 0; index < member_count; ++index) {
        list->members.push_back(cluster_->hosts()[index].member);
      }
      for (ClusterMachine& host : cluster_->hosts()) {
        host.node->engine.SetPlacement(std::make_shared<Placement>(list));
      }
    };
    set_member_count(3);
    ExpectSuccess(ReadAllChunks(cluster_->hosts().front(), 8));
    set_member_count(4);
    // Its first read makes the new host connect to the others.
    if (has_own_read) ExpectSuccess(cluster_->Read(cluster_->hosts().back(), chunks_.front()));
    cluster_->simulator().RunFor(5s);
  }
};

TEST_P(RetentionTest, AnnouncementsOfAPunctualJobCostFewHits) {
  const EpochResult result = RunJob({.step_count = 32, .announce_steps = 20});
  EXPECT_LT(result.source_ratio, 0.6);
  EXPECT_LT(result.stall_fraction, 0.01);
}

TEST_P(RetentionTest, AnnouncementsCostNoHitsAfterAJobThatReadsAheadHasStalled) {
  const EpochResult unannounced = RunJob({.step_count = 48}, 12s);
  ASSERT_GT(unannounced.stall_fraction, 0.1);
  const EpochResult announced = RunJob({.step_count = 48, .announce_steps = 8}, 12s);
  EXPECT_LT(announced.source_ratio, unannounced.source_ratio + 0.01);
}

TEST_P(RetentionTest, JobThatReliesOnAnnouncementsStopsStalling) {
  const EpochResult result = RunJob({.step_count = 48, .prefetch_steps = 0, .announce_steps = 4});
  EXPECT_LT(result.stall_fraction, 0.04);
}

TEST_P(RetentionTest, ReadsThatWaitForTheSourceHoldNoMemoryAndAreAllInFlight) {
  StartCluster(128 * kMiB, {.host_count = 1,
                            .memory_size = 64 * kMiB,
                            .regional_count = 0,
                            .source_limits = {.latency_median = 2s, .latency_p99 = 2s}});
  ClusterMachine& host = cluster_->hosts().front();
  faults_.Spawn([&]() -> Task<> { std::ignore = co_await ReadAllChunks(host, 16); });
  cluster_->simulator().RunFor(1s);
  EXPECT_EQ(host.node->cache->stats().memory_bytes.value(), 0);
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(cluster_->GetSourceBytes(), 16 * kMiB);
}

TEST_P(RetentionTest, NewHostFetchesItsShareFromTheFormerOwners) {
  AddHostToWarmCluster();
  const uint64_t earlier_source_bytes = cluster_->GetSourceBytes();
  ExpectSuccess(ReadAllChunks(cluster_->hosts()[1], 8));
  EXPECT_EQ(cluster_->GetSourceBytes(), earlier_source_bytes);
  EXPECT_GT(cluster_->hosts().back().node->cache->stats().retained_bytes.value(), 16 * kMiB);
}

TEST_P(RetentionTest, IdleNewHostFetchesItsShareFromTheFormerOwners) {
  AddHostToWarmCluster(/*has_own_read=*/false);
  const uint64_t earlier_source_bytes = cluster_->GetSourceBytes();
  ExpectSuccess(ReadAllChunks(cluster_->hosts()[1], 8));
  EXPECT_LE(cluster_->GetSourceBytes() - earlier_source_bytes, 4 * kMiB);  // Of a share of 32.
}

TEST_P(RetentionTest, WarmWaitsForFlashThatIsSlowerThanTheSource) {
  StartCluster(96 * kMiB, {.host_count = 1,
                           .flash_size = 128 * kMiB,
                           .flash_bandwidth = 10 * kMiB,
                           .regional_count = 0});
  ReadEngine& engine = cluster_->hosts().front().client->engine;
  ExpectSuccess(ForEachConcurrently(chunks_.size(), chunks_.size(),
                                    [&](size_t index) { return engine.Warm(chunks_[index]); }));
  for (const ChunkPtr& chunk : chunks_) {
    ASSERT_EQ(RunTask(engine.GetResidentBlocks(chunk)), ~BlockMask{0});
  }
}

TEST_P(RetentionTest, BusyNewHostRedirectsReadersToTheFormerOwners) {
  AddHostToWarmCluster();
  ClusterMachine& new_host = cluster_->hosts().back();
  const uint64_t earlier_source_bytes = cluster_->GetSourceBytes();
  const auto others = std::ranges::partition(
      chunks_, [&](const ChunkPtr& chunk) { return &cluster_->GetOwner(*chunk) == &new_host; });
  const std::span owned(chunks_.begin(), others.begin());
  ASSERT_GT(owned.size(), 16);
  ExpectSuccess(cluster_->Read(new_host, owned.front()));
  faults_.Spawn([&]() -> Task<> {
    std::ignore = co_await ForEachConcurrently(
        others.size(), 16, [&](size_t index) { return cluster_->Read(new_host, others[index]); });
  });
  cluster_->simulator().RunFor(10ms);
  ExpectSuccess(ForEachConcurrently(owned.size(), 16, [&](size_t index) {
    return cluster_->Read(cluster_->hosts()[1], owned[index]);
  }));
  cluster_->simulator().RunFor(5s);
  EXPECT_EQ(cluster_->GetSourceBytes(), earlier_source_bytes);
  EXPECT_LT(new_host.node->cache->stats().retained_bytes.value(), 4 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetentionTest, testing::Values(1));

}  // namespace
}  // namespace tidepool
