// Tests of reads that need only some sectors of their blocks.
#include "cache/cache_extent.h"
#include "read/testing/read_fixture.h"

namespace tidepool {
namespace {

class SectorTest : public ReadFixture {
 protected:
  // Scans a dataset twice. Afterwards the first chunk is of the lowest rank, and in no cache.
  void FillCaches() {
    StartCluster(192 * kMiB, {.host_count = 4, .memory_size = 16 * kMiB, .regional_count = 0});
    for (int pass = 0; pass < 2; ++pass) {
      ExpectSuccess(ReadAllChunks(cluster_->hosts().front(), 4));
      cluster_->simulator().RunFor(10s);
    }
    std::ranges::sort(chunks_, {}, [](const ChunkPtr& chunk) { return GetStripeHash(*chunk); });
    ASSERT_EQ(RunTask(GetOwner().client->engine.GetResidentBlocks(chunks_.front())), 0);
    initial_source_bytes_ = cluster_->GetSourceBytes();
  }

  // Returns the first chunk with the sectors [begin, end).
  ChunkPtr SelectSectors(uint32_t begin, uint32_t end) {
    Chunk chunk = *chunks_.front();
    const auto compute_checksum = [&](uint32_t position) {
      const uint32_t size = position % kBlockSize;
      return ComputeChecksum(
          cluster_->GetBlob(chunk.blob.key).span().subspan(chunk.offset + position - size, size));
    };
    chunk.sectors = {begin * kSectorSize, end * kSectorSize, compute_checksum(begin * kSectorSize),
                     compute_checksum(end * kSectorSize)};
    return MakeChunk(std::move(chunk)).value();
  }

  Task<Status> ReadSectors(ClusterMachine& host, uint32_t begin, uint32_t end) {
    return cluster_->Read(host, SelectSectors(begin, end), begin * kSectorSize,
                          (end - begin) * kSectorSize);
  }

  uint64_t CountSourceSectors() {
    return (cluster_->GetSourceBytes() - initial_source_bytes_) / kSectorSize;
  }

  uint64_t initial_source_bytes_ = 0;
};

TEST_P(SectorTest, UnretainedMissReadsOnlyItsSectors) {
  FillCaches();
  ExpectSuccess(ReadSectors(GetReader(), 3, 8));
  EXPECT_EQ(CountSourceSectors(), 5);
  EXPECT_TRUE(GetReader().client_stats.uncached_datasets.Contains(chunks_.front()->dataset_id));
  ExpectSuccess(ReadSectors(GetOwner(), 21, 22));
  EXPECT_EQ(CountSourceSectors(), 6);
  ExpectSuccess(ReadSectors(GetReader(1), 101, 163));
  EXPECT_EQ(CountSourceSectors(), 68);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::checksum_failures), 0);
}

TEST_P(SectorTest, RetainedMissReadsWholeBlocksForLaterReads) {
  StartCluster(8 * kMiB, {.regional_count = 0});
  ExpectSuccess(ReadSectors(GetReader(), 3, 5));
  ExpectSuccess(ReadSectors(GetReader(1), 0, 3));
  ExpectSuccess(ReadSectors(GetOwner(), 5, 8));
  EXPECT_EQ(CountSourceSectors(), 8);
  EXPECT_FALSE(GetReader().client_stats.uncached_datasets.Contains(chunks_.front()->dataset_id));
}

TEST_P(SectorTest, PrefetchedSectorsServeOnlyTheReadsInsideThem) {
  FillCaches();
  ExpectSuccess(GetReader().client->engine.Prefetch(
      SelectSectors(2, 11), {0, 3},
      {.priority = Priority::kPrefetch, .needed_at = cluster_->clock().Now()}));
  EXPECT_TRUE(GetReader().client_stats.uncached_datasets.Contains(chunks_.front()->dataset_id));
  ExpectSuccess(ReadSectors(GetReader(), 3, 6));
  EXPECT_EQ(CountSourceSectors(), 9);
  ExpectSuccess(ReadSectors(GetReader(), 10, 12));
  EXPECT_EQ(CountSourceSectors(), 13);
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::checksum_failures), 0);
}

TEST_P(SectorTest, OwnerLoadsAnAnnouncedMissOnlyIfItHasNoPartialBlock) {
  FillCaches();
  cluster_->simulator().RunFor(30s);  // Full owners load nothing for a running scan.
  const SchedulingParameters scheduling{.priority = Priority::kPrefetch,
                                        .needed_at = cluster_->clock().Now() + 5s};
  GetReader().client->engine.Announce(
      std::vector<Announcement>{{SelectSectors(1, 6), ToBlockMask({0, 2}), scheduling},
                                {SelectSectors(160, 164), ToBlockMask({40, 41}), scheduling}});
  cluster_->simulator().RunFor(2s);
  EXPECT_EQ(CountSourceSectors(), 4);
}

TEST_P(SectorTest, HostsThatReadTheSameSectorsShareOneSourceRead) {
  FillCaches();
  ExpectSuccess(
      ForEachConcurrently(3, 3, [&](size_t index) { return ReadSectors(GetReader(index), 3, 6); }));
  EXPECT_EQ(CountSourceSectors(), 3);
}

TEST_P(SectorTest, OverlappingReadsOfAllHostsAreExact) {
  FillCaches();
  std::mt19937_64 random(GetParam());
  ExpectSuccess(ForEachConcurrently(400, 16, [&](size_t index) {
    const uint32_t begin = random() % 232;
    return ReadSectors(cluster_->hosts()[index % 4], begin, begin + 1 + (random() % 24));
  }));
  EXPECT_EQ(cluster_->SumCounter(&ReadStats::checksum_failures), 0);
}

TEST_P(SectorTest, CorruptSectorFailsItsReadsAndNoOthers) {
  FillCaches();
  const ChunkPtr corrupt = SelectSectors(5, 7);
  const ChunkPtr intact = SelectSectors(1, 3);
  const Buffer blob = Buffer::Copy(cluster_->GetBlob(corrupt->blob.key).span());
  blob.data()[corrupt->offset + (uint64_t{6} * kSectorSize)] ^= std::byte{1};
  cluster_->PutBlob(corrupt->blob.key, blob);
  EXPECT_EQ(GetErrorCode(RunTask(cluster_->Read(GetReader(), corrupt, 5 * kSectorSize, 1))),
            ErrorCode::kChecksumMismatch);
  ExpectSuccess(cluster_->Read(GetReader(), intact, kSectorSize, 2 * kSectorSize));
  EXPECT_EQ(GetErrorCode(RunTask(cluster_->Read(GetReader(), intact, 0, kSectorSize))),
            ErrorCode::kOutOfRange);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SectorTest, testing::Values(1, 2));

}  // namespace
}  // namespace tidepool
