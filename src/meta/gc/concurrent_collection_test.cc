// Collections of large datasets, and of several at once.
#include "meta/gc/blob_listing.h"
#include "meta/gc/mark_set.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::IsEmpty;

class ConcurrentCollectionTest : public ClusterTest {
 protected:
  // Returns the sorted names of `count` new blobs that no manifest references.
  std::vector<std::string> AddBlobs(const DraftInfo& draft, size_t count) {
    const std::string prefix = GenerateBlobPrefix(draft.dataset, draft.attempt, simulator.random());
    std::vector<std::string> names;
    for (size_t index = 0; index < count; ++index) names.push_back(FormatBlobName(prefix, index));
    Require(ForEachConcurrently(count, 64,
                                [&](size_t index) { return source->Put(names[index], {}, {}); }));
    std::ranges::sort(names);
    return names;
  }

  // Publishes a version that references one blob for each of `blob_count` objects.
  uint64_t PublishBlobs(const std::string& dataset, size_t blob_count) {
    const DraftInfo draft = Require(second.BeginDraft({.dataset = dataset}));
    BlobUploader uploader(MakeBlobSink(*source),
                          GenerateBlobPrefix(dataset, draft.attempt, simulator.random()));
    FragmentWriter writer(uploader);
    const std::string prefix = GenerateBlobPrefix(dataset, draft.attempt, simulator.random());
    const Buffer content = Buffer::FromString("x");
    Require(ForEachConcurrently(blob_count, 64, [&](size_t index) {
      const Segment segment{.blob = {.key = FormatBlobName(prefix, index)},
                            .length = 1,
                            .checksums = {ComputeChecksum(content.span())}};
      writer.AddStoredObject({.key = std::to_string(index),
                              .size = 1,
                              .segments = {std::make_shared<const Segment>(segment)}});
      return source->Put(segment.blob.key, {content}, {});
    }));
    const ManifestRoot root = Require(writer.Finish(MakePageLoader(*source)));
    Require(second.FinishWriter(dataset, draft.attempt, "main", root));
    return Require(second.Commit(dataset, draft.attempt, {"main"})).number;
  }

  std::vector<std::string> ListDatasetBlobs(const std::string& dataset) {
    return Require(ListSourceKeys(*source, GetDatasetPrefix(dataset)));
  }
};

TEST_F(ConcurrentCollectionTest, PartitionsTogetherListEachSelectedBlobOnce) {
  std::map<std::string, std::vector<std::string>> names;
  for (const auto& [digit, count] : {std::pair('0', 1500), {'2', 5}, {'a', 1500}}) {
    const std::string attempt(32, digit);
    names[attempt] = AddBlobs({.dataset = kDataset, .attempt = attempt}, count);
    names[attempt].push_back(GenerateBlobPrefix(kDataset, attempt, simulator.random()) + "0");
    Require(source->Put(names[attempt].back(), {}, {}));
    std::ranges::sort(names[attempt]);
  }
  const auto list_blobs = [&](const std::set<std::string>& attempts) {
    std::vector<std::string> listed;
    const auto append_page = [&](std::vector<SourceObject> page) -> Task<Status> {
      for (const SourceObject& blob : page) listed.push_back(blob.key);
      co_return {};
    };
    Require(ForEachBlobPage(*source, {kDataset, attempts, 0, 9}, append_page));
    Require(ForEachBlobPage(*source, {kDataset, attempts, 10, kLastBlobPartition}, append_page));
    std::ranges::sort(listed);
    return listed;
  };
  EXPECT_EQ(list_blobs({}), ListBlobs());
  for (const auto& [attempt, expected] : names) EXPECT_EQ(list_blobs({attempt}), expected);
}

TEST_F(ConcurrentCollectionTest, SeveralPassesOverPartitionsFreeExactlyTheGarbage) {
  config.gc_memory = 512 * sizeof(uint64_t);
  StartMeta(1);
  PublishBlobs(kDataset, 2000);
  const std::vector<std::string> kept_blobs = ListBlobs();
  Delete(PublishBlobs(kDataset, 2000));
  const size_t garbage_count = ListBlobs().size() - kept_blobs.size();
  const uint64_t request_count = source->statistics().request_count.value();
  EXPECT_EQ(Collect().blob_count, garbage_count);
  EXPECT_LT(source->statistics().request_count.value() - request_count, 1000);
  EXPECT_EQ(ListBlobs(), kept_blobs);
}

TEST_F(ConcurrentCollectionTest, FullCollectionFindsTheDatasetsThatFollowALargeOne) {
  const std::string attempt = Require(second.BeginDraft({.dataset = kDataset})).attempt;
  AddBlobs({.dataset = "b-1", .attempt = attempt}, 33'100);
  for (const char* dataset : {"a", "b", "b-", "b-1-a", "b-10", "b-1z", "b-2", "b.a", "b0", "z"})
    AddBlobs({.dataset = dataset, .attempt = attempt}, 1);
  EXPECT_EQ(Collect().blob_count, 33'110);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(ConcurrentCollectionTest, BackgroundCollectionOfACheckpointReadsNoOtherManifestTwice) {
  config.gc_interval = 1s;
  StartMeta(0);
  for (int index = 0; index < 12; ++index) PublishBlobs(kDataset, 500);
  const auto measure_read_bytes = [&](uint64_t version) {
    const uint64_t initial_bytes = source->statistics().read_bytes.value();
    Delete(version);
    simulator.RunFor(3s);
    return source->statistics().read_bytes.value() - initial_bytes;
  };
  const size_t blob_count = ListBlobs().size();
  const uint64_t first_bytes = measure_read_bytes(1);
  EXPECT_LT(measure_read_bytes(2), first_bytes / 12);
  EXPECT_EQ(ListBlobs().size(), blob_count / 12 * 10);
  for (uint64_t version = 3; version <= 12; ++version) EXPECT_TRUE(IsReadable(version));
}

TEST_F(ConcurrentCollectionTest, BackgroundCollectionKeepsTheBlobsThatALaterVersionShares) {
  config.gc_interval = 1s;
  StartMeta(0);
  Publish("a");
  Delete(Publish("unrelated"));
  simulator.RunFor(3s);  // The collector learns that version 1 is self-contained.
  const uint64_t child = Publish("b", 1);
  Delete(1);
  simulator.RunFor(3s);
  EXPECT_EQ(Require(second.CollectGarbage(/*is_dry_run=*/true)).version_count, 0);
  EXPECT_TRUE(IsReadable(child));
  Delete(child);
  simulator.RunFor(3s);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(ConcurrentCollectionTest, StalledDatasetDelaysNoOther) {
  config.gc_interval = 1s;
  StartMeta(0);
  metas[0].breakpoint.held_key_part = "/stalled/versions/000000000001.4";
  Require(second.DeleteVersion("stalled", PublishBlobs("stalled", 10)));
  for (int round = 0; round < 2; ++round) {
    simulator.RunFor(3s);
    Delete(Publish("a"));
    simulator.RunFor(3s);
    EXPECT_THAT(ListDatasetBlobs(kDataset), IsEmpty());
  }
  EXPECT_THAT(ListDatasetBlobs("stalled"), testing::Not(IsEmpty()));
  metas[0].breakpoint.held_key_part.clear();
  metas[0].breakpoint.Resume();
  simulator.RunFor(3s);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST(MarkMemoryTest, ConcurrentSetsShareTheLimitAndReturnIt) {
  constexpr size_t kCapacity = 6400;
  Simulator simulator;
  MarkMemory memory(kCapacity * sizeof(uint64_t));
  const auto fill_set = [&] {
    MarkSet marks = simulator.Run(memory.CreateSet());
    for (size_t index = 0; index < 2 * kCapacity; ++index) marks.Mark(std::to_string(index));
    return marks;
  };
  std::vector<MarkSet> sets;
  size_t hash_count = 0;
  for (size_t index = 0; index < MarkMemory::kMaxSetCount; ++index)
    hash_count += sets.emplace_back(fill_set()).GetDigest().name_count;
  EXPECT_LE(hash_count, kCapacity);
  EXPECT_GT(sets.back().GetDigest().name_count, 0);
  sets.clear();
  EXPECT_GT(fill_set().GetDigest().name_count, kCapacity / 2);
}

}  // namespace
}  // namespace tidepool
