#include "client/read/version_reader.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/units.h"
#include "format/manifest_testing.h"
#include "format/test_content.h"
#include "sim/simulator.h"
#include "source/manifest_io.h"

namespace tidepool {
namespace {

// A reader without nodes, so that every fetch shows in the source's statistics.
class VersionReaderTest : public testing::Test {
 protected:
  // Afterwards the metadata of the first object is cached.
  void OpenVersion(std::map<std::string, std::string> objects) {
    objects_ = std::move(objects);
    BlobUploader uploader(MakeBlobSink(*source_), "blob-");
    FragmentWriter writer(uploader);
    for (const auto& [key, content] : objects_)
      AddTestObject(simulator_, process_, writer, key, content);
    const ManifestRoot root = Unwrap(simulator_.Run(writer.Finish(MakePageLoader(*source_))));
    reader_ = std::make_shared<VersionReader>(
        ClientContext{process_, config_, post_, meta_, activity_, *source_, engine_, host_cache_,
                      manifest_cache_},
        ReadPlan(), Unwrap(ManifestPage::ParseRoot(root)), 0);
    Unwrap(simulator_.Run(reader_->Plan(objects_.begin()->first, 0, kToEnd)));
    initial_statistics_ = source_->statistics();
  }

  void VerifyRange(const std::string& key, size_t offset, size_t length) {
    const Buffer buffer = Buffer::Allocate(length);
    ASSERT_EQ(simulator_.Run(reader_->Read(key, offset, buffer.span())), length);
    ASSERT_TRUE(AsString(buffer.span()) == objects_.at(key).substr(offset, length));
  }

  // Lets prefetches finish first.
  uint64_t CountFetchedBytes() {
    simulator_.RunFor(1s);
    return source_->statistics().read_bytes.value() - initial_statistics_.read_bytes.value();
  }

  uint64_t CountRequests() {
    return source_->statistics().request_count.value() - initial_statistics_.request_count.value();
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.AddMachine("host").AddProcess();
  ClientConfig config_;
  LoopPoster post_ = [](auto function) { function(); };
  ReadStats stats_;
  RpcClient rpc_{process_, {}};
  MetaClient meta_{process_, rpc_, {}};
  ActivityReporter activity_{process_, rpc_, config_, "host", stats_.source_received_bytes};
  std::unique_ptr<SourceStore> source_ =
      Unwrap(OpenSourceStore(process_, {.directory = "/source"}));
  ReadEngine engine_{process_, config_.read, {.rpc = rpc_, .source = *source_, .stats = stats_}};
  HostCache host_cache_{process_, rpc_, stats_, config_, post_};
  ManifestCache manifest_cache_{config_.manifest_cache};
  std::map<std::string, std::string> objects_;
  SourceStatistics initial_statistics_;
  std::shared_ptr<VersionReader> reader_;
};

TEST_F(VersionReaderTest, RandomReadsFetchOnlyTheirBlocks) {
  OpenVersion({{"shard", GenerateContent(8 * kMiB, 1)}});
  for (const size_t block : {300, 7, 63, 120})
    VerifyRange("shard", (block * kBlockSize) + 1, kBlockSize);
  EXPECT_EQ(CountFetchedBytes(), 8 * kBlockSize);
}

TEST_F(VersionReaderTest, RandomReadsOfUncachedDataFetchOnlyTheirSectors) {
  OpenVersion({{"shard", GenerateContent(8 * kMiB, 1)}});
  stats_.uncached_datasets.Insert(MakeChunkPrototype("", 0, 0).dataset_id);
  for (const size_t block : {300, 7, 63, 120})
    VerifyRange("shard", (block * kBlockSize) + 5000, kBlockSize);
  EXPECT_EQ(CountFetchedBytes(), 4 * (kBlockSize + kSectorSize));

  reader_->Prefetch({{.key = "shard", .offset = (5 * kMiB) + 9000, .length = 100}});
  EXPECT_EQ(CountFetchedBytes(), (4 * kBlockSize) + (5 * kSectorSize));
  VerifyRange("shard", (5 * kMiB) + 9000, 100);
  EXPECT_EQ(CountFetchedBytes(), (4 * kBlockSize) + (5 * kSectorSize));
}

TEST_F(VersionReaderTest, SectorReadsAreExactAtEveryKindOfBoundary) {
  OpenVersion({{"packed", GenerateContent((2 * kMiB) + 9001, 1)},
               {"shard", GenerateContent((65 * kMiB) + 20'000, 2)}});
  stats_.uncached_datasets.Insert(MakeChunkPrototype("", 0, 0).dataset_id);
  std::mt19937_64 random(1);
  for (const auto& [key, content] : objects_) {
    for (const size_t boundary : {kMiB, 16 * kMiB, 32 * kMiB, 64 * kMiB, content.size()}) {
      for (int count = 0; count < 100 && boundary <= content.size(); ++count) {
        const size_t offset = boundary - 1 - (random() % (40 * kKiB));
        VerifyRange(key, offset, std::min(1 + (random() % (40 * kKiB)), content.size() - offset));
      }
    }
  }
}

TEST_F(VersionReaderTest, AnnouncedRangeIsFetchedOnceAndBeforeItsRead) {
  OpenVersion({{"shard", GenerateContent(8 * kMiB, 1)}});
  reader_->Prefetch({{.key = "absent"}, {.key = "shard", .offset = 3 * kMiB}});
  EXPECT_EQ(CountFetchedBytes(), 5 * kMiB);
  VerifyRange("shard", 3 * kMiB, 5 * kMiB);
  EXPECT_EQ(CountFetchedBytes(), 5 * kMiB);
}

TEST_F(VersionReaderTest, PrefetchesWaitForTheFirstReadsOfAJob) {
  OpenVersion({{"shard", GenerateContent(64 * kMiB, 1)}});
  TaskGroup announcer;
  announcer.Spawn([this]() -> Task<> {
    co_await process_.clock().Sleep(1us);
    reader_->Prefetch({{.key = "shard", .offset = 0, .length = kMiB}});
  });
  VerifyRange("shard", 2 * kMiB, 62 * kMiB);
  EXPECT_LT(stats_.source_received_bytes.value(), 63 * kMiB);
  EXPECT_GE(CountFetchedBytes(), 63 * kMiB);
}

TEST_F(VersionReaderTest, PrefetchesWaitWhileAJobIssuesBulkReadsAhead) {
  OpenVersion({{"shard", GenerateContent(132 * kMiB, 1)}});
  reader_->Prefetch({{.key = "shard", .offset = 0, .length = kMiB, .needed_in = 30s}});
  TaskGroup next_step;
  next_step.Spawn([this]() -> Task<> {
    co_await process_.clock().Sleep(1us);
    std::vector<std::byte> buffer(kMiB);
    reader_->ReadLocal("shard", 0, buffer);  // An announced read starts during the previous one.
    reader_->Prefetch({{.key = "shard", .offset = 2 * kMiB, .length = kMiB}});
  });
  VerifyRange("shard", 4 * kMiB, 128 * kMiB);
  EXPECT_LT(CountFetchedBytes(), 129 * kMiB);
  simulator_.RunFor(5s);
  EXPECT_GE(CountFetchedBytes(), 129 * kMiB);
}

TEST_F(VersionReaderTest, ReadThatOvertakesItsAnnouncementsDiscardsThem) {
  OpenVersion({{"shard", GenerateContent(8 * kMiB, 1)}});
  for (size_t offset = 0; offset < 8 * kMiB; offset += kBlockSize) {
    reader_->Prefetch({{.key = "shard", .offset = offset, .length = kBlockSize}});
  }
  VerifyRange("shard", 0, 8 * kMiB);
  EXPECT_EQ(CountFetchedBytes(), 8 * kMiB);
}

TEST_F(VersionReaderTest, SmallSequentialReadsBecomeLargeRequests) {
  OpenVersion({{"shard", GenerateContent(8 * kMiB, 1)}});
  for (size_t offset = 0; offset < 8 * kMiB; offset += 4 * kKiB)
    VerifyRange("shard", offset, 4 * kKiB);
  EXPECT_LT(CountFetchedBytes(), 9 * kMiB);
  EXPECT_LT(CountRequests(), 64);
}

TEST_F(VersionReaderTest, PackedObjectsInWriteOrderBecomeLargeRequests) {
  std::map<std::string, std::string> objects;
  for (size_t index = 0; index < 2000; ++index)
    objects[std::to_string(index)] = GenerateContent(3000, index);
  OpenVersion(objects);
  for (const auto& [key, content] : objects) VerifyRange(key, 0, content.size());
  EXPECT_LT(CountFetchedBytes(), 7'000'000);
  EXPECT_LT(CountRequests(), 64);
}

}  // namespace
}  // namespace tidepool
