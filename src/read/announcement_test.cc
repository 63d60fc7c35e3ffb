// Tests that owners load announced reads, and that deadlines order the source's queue.
#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

class AnnouncementTest : public ReadFixture {
 protected:
  // Announces every `stride`-th block of every chunk by itself.
  void AnnounceBlocks(uint32_t stride, Duration lead_time) {
    std::vector<Announcement> announcements;
    for (const ChunkPtr& chunk : chunks_) {
      for (uint32_t block = 0; block < kBlocksPerChunk; block += stride) {
        announcements.push_back(
            {chunk, ToBlockMask({block, block + 1}), GetSchedulingParameters(lead_time)});
      }
    }
    GetReader().client->engine.Announce(announcements);
  }

  void AnnounceChunks(std::span<const ChunkPtr> chunks, Duration lead_time) {
    std::vector<Announcement> announcements;
    for (const ChunkPtr& chunk : chunks) {
      announcements.push_back({chunk, ~BlockMask{0}, GetSchedulingParameters(lead_time)});
    }
    GetReader().client->engine.Announce(announcements);
  }

  SchedulingParameters GetSchedulingParameters(Duration lead_time,
                                               Priority priority = Priority::kPrefetch) {
    return {.priority = priority, .needed_at = cluster_->clock().Now() + lead_time};
  }

  uint64_t GetRequestCount() {
    return cluster_->source_limiter().counters().read_request_count.value();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, AnnouncementTest, testing::Values(1, 2));

TEST_P(AnnouncementTest, OwnersLoadMoreThanTheReadersMemoryAndReadItOnce) {
  StartCluster(96 * kMiB, {.regional_count = 0});
  AnnounceChunks(chunks_, 20s);
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(cluster_->GetSourceBytes(), 96 * kMiB);
  ExpectSuccess(ReadAllChunks(GetReader(), 4));
  EXPECT_EQ(cluster_->GetSourceBytes(), 96 * kMiB);
}

TEST_P(AnnouncementTest, NeighborsShareARequestButDistantBlocksDoNot) {
  StartCluster(4 * kMiB, {.regional_count = 0});
  AnnounceBlocks(1, 20s);
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(GetRequestCount(), 4);

  StartCluster(4 * kMiB, {.regional_count = 0});
  AnnounceBlocks(4, 20s);
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(cluster_->GetSourceBytes(), kMiB);
}

TEST_P(AnnouncementTest, ChunkThatIsReadInPiecesIsOneRequestEvenInAFullCache) {
  StartCluster(128 * kMiB, {.host_count = 2, .regional_count = 0});
  for (int epoch = 0; epoch < 2; ++epoch) ExpectSuccess(ReadAllChunks(GetReader(), 1));
  cluster_->simulator().RunFor(5s);
  const uint64_t earlier_count = GetRequestCount();
  const auto group = std::span(chunks_).first(16);
  AnnounceChunks(group, 1s);
  cluster_->simulator().RunFor(1s);
  for (uint32_t offset = 0; offset < kChunkSize; offset += kBlockSize) {
    for (const ChunkPtr& chunk : group) {
      ExpectSuccess(cluster_->Read(GetReader(), chunk, offset, kBlockSize));
    }
  }
  EXPECT_LE(GetRequestCount() - earlier_count, group.size());
}

TEST_P(AnnouncementTest, FullOwnersLoadMissesOfARunningScanOnlyToMergeThem) {
  StartCluster(128 * kMiB, {.host_count = 2, .regional_count = 0});
  for (int epoch = 0; epoch < 2; ++epoch) {
    cluster_->simulator().RunFor(5s);
    ExpectSuccess(ReadAllChunks(GetReader(), 1));
  }
  const uint64_t earlier_count = GetRequestCount();
  chunks_.resize(16);
  AnnounceChunks(chunks_, 20s);
  cluster_->simulator().RunFor(1s);
  EXPECT_EQ(GetRequestCount(), earlier_count);
  AnnounceBlocks(1, 10s);
  cluster_->simulator().RunFor(1s);
  EXPECT_GT(GetRequestCount(), earlier_count);
}

TEST_P(AnnouncementTest, RegionalNodeLoadsForAFailedOwner) {
  StartCluster(32 * kMiB);
  GetOwner().node = nullptr;
  ExpectSuccess(ReadFirstChunk());  // The reader's node detects the failure.
  AnnounceChunks(chunks_, 20s);
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(cluster_->GetSourceBytes(), 32 * kMiB);
  ExpectSuccess(ReadAllChunks(GetReader(), 4));
  EXPECT_EQ(cluster_->GetSourceBytes(), 32 * kMiB);
}

TEST_P(AnnouncementTest, ReadOvertakesTheLoadsOfAnOverdueAnnouncement) {
  StartCluster(64 * kMiB, {.regional_count = 0, .source_limits = {.read_rate = 8 * kMiB}});
  AnnounceChunks(chunks_, 1ms);
  cluster_->simulator().RunFor(100ms);
  EXPECT_LT(MeasureDuration(cluster_->Read(GetReader(), chunks_.back())), 400ms);
}

TEST_P(AnnouncementTest, FetchInheritsTheDeadlineOfAReadThatJoinsIt) {
  StartCluster(16 * kMiB, {.regional_count = 0, .source_limits = {.read_rate = 4 * kMiB}});
  for (size_t index = 0; index < chunks_.size(); ++index) {
    faults_.Spawn([this, index]() -> Task<> {
      std::ignore = co_await cluster_->Read(
          GetReader(index % 4), chunks_[index], 0, kChunkSize,
          GetSchedulingParameters(static_cast<int>(index) * 10ms, Priority::kDemand));
    });
  }
  cluster_->simulator().RunFor(300ms);
  const SchedulingParameters earliest = GetSchedulingParameters(-1s, Priority::kDemand);
  EXPECT_LT(MeasureDuration(cluster_->Read(GetReader(5), chunks_.back(), 0, kChunkSize, earliest)),
            1s);
}

}  // namespace
}  // namespace tidepool
