#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

// In each step, 16 hosts read 1 MiB each from their warm peers.
class UploadMonitorTest : public ReadFixture {
 protected:
  static constexpr size_t kHostCount = 16;

  void StartWarmCluster(double source_rate) {
    StartCluster(kGiB, {.host_count = kHostCount,
                        .memory_size = 256 * kMiB,
                        .regional_count = 0,
                        .source_limits = {.latency_median = 20ms},
                        .shares_host_memory = true});
    ExpectSuccess(WarmChunks(*cluster_, chunks_));
    cluster_->source_limiter().SetLimits({.read_rate = source_rate, .latency_median = 20ms});
    ReadSteps(10);
  }

  // Returns the duration of the slowest read.
  Duration ReadSteps(size_t step_count, uint32_t read_size = kChunkSize) {
    const StepOptions steps{
        .step_count = step_count, .reads_per_step = kChunkSize / read_size, .read_size = read_size};
    return ExpectSuccess(RunSteps(*cluster_, chunks_, steps)).back();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, UploadMonitorTest, testing::Values(1, 2));

TEST_P(UploadMonitorTest, SlowOwnerDeclinesUntilItsLinkRecovers) {
  StartWarmCluster(200 * kMiB);
  ClusterMachine& owner = cluster_->hosts().back();
  owner.machine.link().uplink.set_rate(kMiB);
  ReadSteps(10);
  const uint64_t hedged_bytes = cluster_->SumCounter(&ReadStats::hedged_bytes);
  EXPECT_LT(ReadSteps(40), 300ms);
  // The owner has about 40 of these chunks.
  EXPECT_LT(cluster_->SumCounter(&ReadStats::hedged_bytes) - hedged_bytes, 10 * kMiB);

  owner.machine.link().uplink.set_rate(100 * kMiB);
  ReadSteps(15);
  const uint64_t source_bytes = cluster_->GetSourceBytes();
  ReadSteps(10);
  EXPECT_EQ(cluster_->GetSourceBytes(), source_bytes);
}

TEST_P(UploadMonitorTest, SlowOwnerDeclinesSmallReads) {
  constexpr uint32_t kReadSize = 32 * kKiB;
  StartWarmCluster(200 * kMiB);
  ClusterMachine& owner = cluster_->hosts().back();
  owner.machine.link().uplink.set_rate(kMiB);
  ReadSteps(5, kReadSize);
  const uint64_t sent_bytes = owner.node_stats.peer_sent_bytes.value();
  EXPECT_LT(ReadSteps(20, kReadSize), 300ms);
  // The owner has about 20 MiB of these reads.
  EXPECT_LT(owner.node_stats.peer_sent_bytes.value() - sent_bytes, 5 * kMiB);
}

TEST_P(UploadMonitorTest, OwnersKeepServingWhenAllLinksAreSlow) {
  for (const double source_rate : {10.0 * kMiB, 1000.0 * kMiB}) {
    SCOPED_TRACE(source_rate);
    StartWarmCluster(source_rate);
    for (ClusterMachine& host : cluster_->hosts()) host.machine.link().uplink.set_rate(15 * kMiB);
    const uint64_t source_bytes = cluster_->GetSourceBytes();
    ReadSteps(40);
    EXPECT_LT(cluster_->GetSourceBytes() - source_bytes, 40 * kHostCount * kMiB / 10);
  }
}

}  // namespace
}  // namespace tidepool
