#include "format/manifest_merge.h"

#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "format/manifest_cursor.h"
#include "format/manifest_testing.h"
#include "format/manifest_walk.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

bool IsDataBlob(const std::string& name) { return name.contains('.'); }

class ManifestMergeTest : public testing::Test, public MemoryBlobStore {
 protected:
  using ChecksumByKey = std::map<std::string, uint64_t>;

  ManifestRoot WriteNumberedKeys(size_t first, size_t count, size_t stride = 1) {
    Changes changes;
    for (size_t index = 0; index < count; ++index) {
      changes.emplace_back(std::format("key-{:08}", first + (index * stride)), "content");
    }
    return WriteFragment(changes);
  }

  ChecksumByKey ReadChecksums(const ManifestRoot& root) {
    ChecksumByKey checksums;
    ManifestCursor cursor(loader, ManifestPage::ParseRoot(root).value(), 4);
    for (; simulator.Run(cursor.Seek("")) && !cursor.IsAtEnd(); cursor.SkipExtent()) {
      EXPECT_TRUE(checksums.emplace(cursor.GetKey(), cursor.GetExtent().object_checksum).second);
    }
    return checksums;
  }

  // Returns clustered writes and removals of the keys that belong to `writer`, and applies them to
  // `model`. Long keys make the trees deep.
  Changes GenerateChanges(size_t writer, size_t writer_count, ChecksumByKey& model) {
    Random& random = simulator.random();
    Changes changes;
    const uint64_t first_number = random() % 3000;
    for (size_t count = random() % 600; count > 0; --count) {
      const uint64_t number = ((first_number + (random() % 400)) * writer_count) + writer;
      const std::string key = std::format("{:05}{}", number, std::string(number % 1019, 'k'));
      if (random() % 4 == 0) {
        model.erase(key);
        changes.emplace_back(key, std::nullopt);
      } else {
        const std::string content = GenerateContent(count % 50, random());
        model[key] = ComputeHash64(AsBytes(content));
        changes.emplace_back(key, content);
      }
    }
    return changes;
  }

  // Returns a fragment of `others` and an object that spans several leaves.
  ManifestRoot WriteHugeObject(const std::string& key,
                               const std::vector<StoredObject>& others = {}) {
    StoredObject object{.key = key};
    for (; object.size < 2000; ++object.size) {
      object.segments.push_back(std::make_shared<Segment>(
          Segment{.blob = {.key = "huge"}, .offset = object.size, .length = 1, .checksums = {0}}));
    }
    FragmentWriter writer(uploader);
    writer.AddStoredObject(object);
    for (const StoredObject& other : others) writer.AddStoredObject(other);
    return simulator.Run(writer.Finish(loader)).value();
  }

  std::set<std::string> WalkBlobs(const ManifestRoot& root) {
    std::set<std::string> names;
    EXPECT_TRUE(simulator.Run(WalkManifestBlobs(
        loader, root, [&](const std::string& name, uint64_t) { names.insert(name); })));
    return names;
  }
};

TEST_F(ManifestMergeTest, ChainOfVersionsMatchesModel) {
  ChecksumByKey model;
  std::optional<ManifestRoot> base;
  for (int version = 0; version < 12; ++version) {
    std::vector<WriterFragment> fragments(3);
    for (size_t writer = 0; writer < fragments.size(); ++writer) {
      fragments[writer].root =
          WriteFragment(GenerateChanges(writer, fragments.size(), model), 100'000);
    }
    const MergedManifest merged = Merge(fragments, base).value();
    EXPECT_LE(merged.root.size(), kMaxManifestRootSize);
    EXPECT_EQ(merged.totals.object_count, model.size());
    ASSERT_TRUE(ReadChecksums(merged.root) == model) << "version " << version;
    base = merged.root;
  }
}

TEST_F(ManifestMergeTest, EmptyFragmentGivesEmptyManifest) {
  const MergedManifest merged = Merge({{.root = WriteFragment({})}}).value();
  EXPECT_EQ(merged.totals, ManifestTotals());
  EXPECT_THAT(ReadChecksums(merged.root), testing::IsEmpty());
}

TEST_F(ManifestMergeTest, KeyOfTwoWritersIsAnErrorUnlessBothRemoveIt) {
  const ManifestRoot write = WriteNumberedKeys(0, 2000);
  const ManifestRoot removal = WriteFragment({{"key-00001999", std::nullopt}});
  const auto merged = Merge({{"rank-0", write}, {"rank-1", WriteNumberedKeys(1999, 2000)}});
  ASSERT_EQ(GetErrorCode(merged), ErrorCode::kAlreadyExists);
  EXPECT_THAT(merged.error().message, testing::ContainsRegex("rank-0.*rank-1.*key-00001999"));
  EXPECT_EQ(GetErrorCode(Merge({{"a", write}, {"b", removal}})), ErrorCode::kAlreadyExists);
  EXPECT_EQ(Merge({{"a", removal}, {"b", removal}}, write).value().totals.object_count, 1999);
}

TEST_F(ManifestMergeTest, SmallChangeReadsOnlyTheIndexAndAffectedLeaves) {
  const ManifestRoot base = WriteNumberedKeys(0, 50'000, 2);
  const ManifestRoot change = WriteNumberedKeys(30'001, 1);
  EXPECT_EQ(Merge({{.root = change}}, base).value().totals.object_count, 50'001);
  EXPECT_LE(read_count, 3);
}

TEST_F(ManifestMergeTest, InterleavedWritersAreReadConcurrently) {
  std::vector<WriterFragment> fragments(200);
  for (size_t writer = 0; writer < fragments.size(); ++writer) {
    fragments[writer].root = WriteNumberedKeys(writer, 600, fragments.size());
  }
  const TimePoint start = simulator.clock().Now();
  const ManifestTotals totals = Merge(fragments).value().totals;
  EXPECT_LE(simulator.clock().Now() - start, 5 * kRoundTrip);
  EXPECT_EQ(totals, Merge({{.root = WriteNumberedKeys(0, 120'000)}}).value().totals);
}

// The inputs have enough leaves for several rewrites, each of several key ranges.
TEST_F(ManifestMergeTest, LargeInterleavedMergeHasEveryKeyOnceAndDetectsAConflict) {
  constexpr size_t kKeyCount = 280'000;
  std::vector<WriterFragment> fragments(7);
  for (size_t writer = 0; writer < fragments.size(); ++writer) {
    fragments[writer].root =
        WriteNumberedKeys(writer, kKeyCount / fragments.size(), fragments.size());
  }
  const ManifestRoot expected = WriteNumberedKeys(0, kKeyCount + 5000);
  const MergedManifest merged = Merge(fragments, WriteNumberedKeys(205'000, 80'000)).value();
  EXPECT_EQ(merged.totals, ManifestPage::ParseRoot(expected).value()->summary().totals);
  EXPECT_TRUE(ReadChecksums(merged.root) == ReadChecksums(expected));

  fragments.push_back({.root = WriteNumberedKeys(123'456, 1)});
  EXPECT_EQ(GetErrorCode(Merge(fragments)), ErrorCode::kAlreadyExists);
}

TEST_F(ManifestMergeTest, ObjectThatSpansLeavesIsRewrittenOnlyInItsFirstLeaf) {
  const ManifestRoot base = WriteHugeObject("huge", {{.key = "a"}});
  const MergedManifest merged = Merge({{.root = WriteFragment({{"b", "abc"}})}}, base).value();
  EXPECT_EQ(merged.totals.byte_count, 2003);
  EXPECT_LE(read_count, 2);
}

TEST_F(ManifestMergeTest, ReplacementDropsEveryExtentOfAnObjectThatSpansLeaves) {
  const ManifestRoot base = WriteHugeObject("huge");
  EXPECT_EQ(Merge({{.root = WriteFragment({{"huge", "abc"}})}}, base).value().totals.byte_count, 3);
  EXPECT_EQ(Merge({{.root = WriteFragment({{"z", "abc"}})}}, base).value().totals.byte_count, 2003);
  EXPECT_EQ(Merge({{.root = base}}, WriteFragment({{"huge", "abc"}})).value().totals.byte_count,
            2000);
}

TEST_F(ManifestMergeTest, WalkVisitsPagesTablesAndEveryPart) {
  const ManifestRoot large = WriteFragment({{"large", GenerateContent(17 << 20, 1)}});
  const ManifestRoot root =
      Merge({{.root = large}, {.root = WriteNumberedKeys(0, 2000)}}).value().root;
  EXPECT_EQ(WalkBlobs(root), blobs | std::views::keys | std::ranges::to<std::set>());
}

TEST_F(ManifestMergeTest, InterleavedWritersGiveAManifestOfUnder32BytesPerKey) {
  size_t page_bytes = 0;
  for (const std::string& name : WalkBlobs(WriteCompactManifest())) {
    if (!IsDataBlob(name)) page_bytes += blobs.at(name).size();
  }
  EXPECT_LT(page_bytes, 32 * 128'000);
}

TEST_F(ManifestMergeTest, WalkVisitsOnlyTheLinkedSegmentsThatAreStillUsed) {
  const ManifestRoot base = WriteCompactManifest();
  EXPECT_EQ(std::ranges::count_if(WalkBlobs(base), IsDataBlob), kCompactWriterCount);
  Changes removals;
  for (size_t number = 100'000; number < 228'000; number += kCompactWriterCount) {
    removals.emplace_back(std::to_string(number), std::nullopt);
  }
  const ManifestRoot root = Merge({{.root = WriteFragment(removals)}}, base).value().root;
  const std::set<std::string> names = WalkBlobs(root);
  EXPECT_EQ(std::ranges::count_if(names, IsDataBlob), kCompactWriterCount - 1);

  std::erase_if(blobs, [&](const auto& blob) { return !names.contains(blob.first); });
  EXPECT_EQ(WalkBlobs(root), names);
}

TEST_F(ManifestMergeTest, WalkOmitsImportedObjectsButNotTheirTables) {
  Segment segment{.blob = {.store = "s3://bucket", .key = "original"}, .length = 100 * kBlockSize};
  StoreChecksums(segment, std::vector<uint64_t>(CountSectors(segment.length)), uploader);
  FragmentWriter writer(uploader);
  writer.AddStoredObject(
      {.key = "key", .size = segment.length, .segments = {std::make_shared<Segment>(segment)}});
  EXPECT_THAT(WalkBlobs(simulator.Run(writer.Finish(loader)).value()),
              testing::ElementsAre("blob-0"));
}

TEST_F(ManifestMergeTest, FinishFailsUntilEveryRefusedBlobIsStored) {
  FragmentWriter writer(uploader);
  writer.AddPackedObject("key", AsBytes("content"));
  is_refusing_writes = true;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(GetErrorCode(simulator.Run(writer.Finish(loader))), ErrorCode::kOverloaded);
  }
  is_refusing_writes = false;
  EXPECT_TRUE(simulator.Run(writer.Finish(loader)));
  EXPECT_EQ(blobs["blob-0.0"], "content");
}

}  // namespace
}  // namespace tidepool
