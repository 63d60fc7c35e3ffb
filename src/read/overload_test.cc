// Tests that requests which wait, or whose replies wait, neither block others nor exhaust memory.
#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

class OverloadTest : public ReadFixture {
 protected:
  // Starts a read of `length` bytes at every multiple of `length` in `chunks`.
  void StartReads(ClusterMachine& host, std::span<const ChunkPtr> chunks, uint64_t job_id = 0,
                  uint32_t length = kChunkSize) {
    for (const ChunkPtr& chunk : chunks) {
      for (uint32_t offset = 0; offset < kChunkSize; offset += length) {
        faults_.Spawn([=, this, &host]() -> Task<> {
          EXPECT_TRUE(co_await cluster_->Read(host, chunk, offset, length, {.job_id = job_id}));
        });
      }
    }
  }

  void WaitForReads() { RunTask(faults_.Join()); }
  void RunFor(Duration duration) { cluster_->simulator().RunFor(duration); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadTest, testing::Values(1, 2));

TEST_P(OverloadTest, AnnouncedLoadsDoNotBlockADueReadAtTheRegionalNode) {
  StartCluster(kMiB, {.source_limits = {.read_rate = kMiB}});
  const std::vector<ChunkPtr> announced = cluster_->AddDataset(48 * kMiB);
  const std::vector<ChunkPtr> backlog = cluster_->AddDataset(24 * kMiB);
  const SchedulingParameters scheduling{Priority::kPrefetch, 0, cluster_->clock().Now() + 55s};
  for (const ChunkPtr& chunk : announced) {
    GetReader().client->engine.Announce({{{chunk, ~BlockMask{0}, scheduling}}});
  }
  RunFor(200ms);
  StartReads(GetReader(1), backlog, /*job_id=*/1);
  RunFor(1s);
  EXPECT_LT(MeasureDuration(cluster_->Read(GetReader(), chunks_[0], 0, kBlockSize)), 2s);
}

TEST_P(OverloadTest, JobsThatWaitForAStoppedSourceDoNotDelayAnotherJobsHits) {
  StartCluster(kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  const std::vector<ChunkPtr> uncached = cluster_->AddDataset(64 * kMiB);
  network().Block("source", "*");
  for (size_t index = 0; index < 8; ++index) {
    StartReads(GetReader(), std::span(uncached).subspan(8 * index, 8), /*job_id=*/index + 1);
    RunFor(100ms);
  }
  EXPECT_LT(MeasureDuration(ReadFirstChunk()), 100ms);
}

TEST_P(OverloadTest, NodesRecordTheHopsOfAReadThatTimesOutWhileTheSourceIsStopped) {
  StartCluster(kMiB, {.records_activity = true});
  network().Block("source", "*");
  const Status status = RunTask(WithTimeout(cluster_->clock(), 300ms, ReadFirstChunk()));
  ASSERT_EQ(GetErrorCode(status), ErrorCode::kDeadlineExceeded);
  network().Unblock("source", "*");
  RunFor(5s);
  const auto take_awaited_tiers = [&](ClusterMachine& machine) {
    std::vector<Tier> tiers;
    DelayBuffer& delays = machine.node->activity.delays();
    for (const wire::DelayEventT& event : delays.TakeReport(cluster_->clock().Now(), "").events) {
      if (event.kind == wire::DelayKind::HopWait) tiers.push_back(Tier{event.tier});
    }
    return tiers;
  };
  EXPECT_EQ(take_awaited_tiers(GetReader()), std::vector{Tier::kPeer});
  EXPECT_EQ(take_awaited_tiers(GetOwner()), std::vector{Tier::kRegional});
  EXPECT_EQ(take_awaited_tiers(cluster_->regional()), std::vector{Tier::kSource});
}

TEST_P(OverloadTest, ClientReadsHitsPastItsJobsFullWindowWhileTheSourceIsStopped) {
  StartCluster(kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  const std::vector<ChunkPtr> uncached = cluster_->AddDataset(32 * kMiB);
  network().Block("source", "*");
  StartReads(GetReader(), uncached);
  RunFor(5s);
  const std::unique_ptr<EngineProcess> waiting_client = std::move(GetReader().client);
  cluster_->StartClient(GetReader());
  EXPECT_TRUE(RunTask(WithTimeout(cluster_->clock(), 3s, ReadFirstChunk())));
  faults_.CancelAll();
}

TEST_P(OverloadTest, ClientReadsHitsPastItsOwnFullWindowWhileTheSourceIsStopped) {
  StartCluster(8 * kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  const std::vector<ChunkPtr> uncached = cluster_->AddDataset(64 * kMiB);
  network().Block("source", "*");
  StartReads(GetReader(), uncached);
  RunFor(5s);
  for (const ChunkPtr& chunk : chunks_) {
    EXPECT_TRUE(RunTask(
        WithTimeout(cluster_->clock(), 500ms, cluster_->Read(GetReader(), chunk, 0, kChunkSize))));
  }
  faults_.CancelAll();
}

TEST_P(OverloadTest, ClientReadsHitsPastItsOwnFullWindowWhileTheSourceRefusesRequests) {
  StartCluster(8 * kMiB);
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  const std::vector<ChunkPtr> uncached = cluster_->AddDataset(64 * kMiB);
  cluster_->source_limiter().SetLimits({.error_fraction = 1});
  StartReads(GetReader(), uncached);
  RunFor(5s);
  for (const ChunkPtr& chunk : chunks_) {
    EXPECT_TRUE(RunTask(
        WithTimeout(cluster_->clock(), 2s, cluster_->Read(GetReader(), chunk, 0, kChunkSize))));
  }
  faults_.CancelAll();
}

TEST_P(OverloadTest, HitsThatLoseTheirPeerDoNotBlockOtherHitsWhileTheSourceIsStopped) {
  StartCluster(192 * kMiB, {.host_count = 3, .memory_size = 256 * kMiB, .regional_count = 0});
  ExpectSuccess(WarmChunks(*cluster_, chunks_));
  const std::vector<ChunkPtr> uncached = cluster_->AddDataset(64 * kMiB);
  network().Block("source", "*");
  StartReads(GetReader(), uncached);
  RunFor(5s);
  const auto is_retained_by = [&](const ClusterMachine& host) {
    return [&](const ChunkPtr& chunk) { return &cluster_->GetOwner(*chunk) == &host; };
  };
  std::vector<ChunkPtr> lost_chunks;
  std::ranges::copy_if(chunks_, std::back_inserter(lost_chunks), is_retained_by(GetReader(1)));
  StartReads(GetReader(), lost_chunks);
  RunFor(20ms);
  GetReader(1).node.reset();
  RunFor(3s);
  EXPECT_TRUE(RunTask(WithTimeout(cluster_->clock(), 2s, ReadFirstChunk())));
  faults_.CancelAll();
}

TEST_P(OverloadTest, NodeStopsFetchingForAPausedClient) {
  StartCluster(96 * kMiB, {.host_count = 1,
                           .link_rates = {kGiB},
                           .memory_size = 16 * kMiB,
                           .regional_count = 0,
                           .source_limits = {.read_rate = 1000 * kMiB}});
  ClusterMachine& host = GetOwner();
  StartReads(host, chunks_, /*job_id=*/0, /*length=*/3 * kBlockSize);
  while (cluster_->GetSourceBytes() < 32 * kMiB) RunFor(1ms);  // The client's window grows.
  host.client->process.SetPaused(true);
  RunFor(10s);
  EXPECT_LT(cluster_->GetSourceBytes(), (32 + 16) * kMiB);
  host.client->process.SetPaused(false);
  WaitForReads();
}

TEST_P(OverloadTest, RepliesForPausedPeersShareOneLimit) {
  StartCluster(128 * kMiB, {.memory_size = 128 * kMiB,
                            .regional_size = 192 * kMiB,
                            .source_limits = {.latency_median = 300ms}});
  for (size_t index = 0; index < 8; ++index) {
    StartReads(GetReader(index), std::span(chunks_).subspan(16 * index, 16));
  }
  RunFor(100ms);
  for (ClusterMachine& host : cluster_->hosts()) {
    host.node->process.SetPaused(true);
    host.client->process.SetPaused(true);
  }
  const RpcServer& server = cluster_->regional().node->server;
  ASSERT_GT(server.call_count(), 96);
  RunFor(3s);
  EXPECT_LE(server.call_count() * kChunkSize, 192 * kMiB / 4);
  for (ClusterMachine& host : cluster_->hosts()) {
    host.node->process.SetPaused(false);
    host.client->process.SetPaused(false);
  }
  WaitForReads();
}

}  // namespace
}  // namespace tidepool
