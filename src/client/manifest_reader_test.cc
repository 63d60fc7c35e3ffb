#include "client/manifest_reader.h"

#include <gtest/gtest.h>

#include "format/manifest_testing.h"

namespace tidepool {
namespace {

class ManifestReaderTest : public testing::Test, public MemoryBlobStore {
 protected:
  ManifestReader OpenReader(const Changes& objects, ManifestCache& cache) {
    return OpenManifest(WriteFragment(objects), cache);
  }

  ManifestReader OpenManifest(const ManifestRoot& root, ManifestCache& cache) {
    return {{.dataset = "tokens", .version = 1},
            ManifestPage::ParseRoot(root).value(),
            cache,
            std::bind_front(&MemoryBlobStore::ReadChunk, this)};
  }

  Result<std::string> ReadRange(ManifestReader& reader, const std::string& key, uint64_t offset,
                                uint64_t length) {
    std::string content;
    auto append_slice = [&](ChunkSlice slice) -> Task<Status> {
      const Buffer bytes = Buffer::Allocate(slice.chunk->length);
      const Status status = co_await ReadChunk(slice.chunk, bytes.span());
      content.resize(std::max(content.size(), slice.object_offset - offset + slice.length));
      content.replace(slice.object_offset - offset, slice.length,
                      AsString(bytes.span().subspan(slice.offset, slice.length)));
      co_return status;
    };
    return simulator.Run(reader.VisitSlices(key, offset, length, 8, append_slice))
        .transform([&](uint64_t) { return content; });
  }

  ManifestCache cache_{16 << 20};
};

TEST_F(ManifestReaderTest, RangesMatchContentAtEveryBoundaryEvenWithoutCache) {
  Changes objects;
  for (const size_t size : {size_t{0}, size_t{1}, size_t{kBlockSize}, kMaxPackedObjectSize,
                            kMaxPackedObjectSize + 1, size_t{kMaxSegmentSize} + 1}) {
    objects.emplace_back(std::to_string(size), GenerateContent(size, size));
  }
  ManifestCache empty_cache(0);
  ManifestReader reader = OpenReader(objects, empty_cache);
  for (const auto& [key, optional_content] : objects) {
    const std::string& content = optional_content.value();
    EXPECT_EQ(simulator.Run(reader.FindExtent(key, 0)).value().extent.object_checksum,
              ComputeHash64(AsBytes(content)));
    EXPECT_TRUE(ReadRange(reader, key, 0, kToEnd) == content) << key;
    for (size_t boundary = 1; boundary <= content.size(); boundary *= 2) {
      EXPECT_EQ(ReadRange(reader, key, boundary - 1, 3), content.substr(boundary - 1, 3)) << key;
    }
    EXPECT_EQ(ReadRange(reader, key, content.size(), 5), "");
    EXPECT_EQ(GetErrorCode(ReadRange(reader, key, content.size() + 1, 0)), ErrorCode::kOutOfRange);
  }
  for (const char* key : {"", "10", "z"}) {
    EXPECT_EQ(GetErrorCode(ReadRange(reader, key, 0, 1)), ErrorCode::kNotFound);
  }
}

TEST_F(ManifestReaderTest, SmallVersionNeedsAtMostOneMetadataRead) {
  ManifestReader reader =
      OpenReader({{"small", "abc"}, {"large", GenerateContent(5 << 20, 1)}}, cache_);
  EXPECT_TRUE(simulator.Run(reader.LoadExtent("small", 0)));
  EXPECT_EQ(read_count, 0);
  EXPECT_TRUE(simulator.Run(reader.LoadExtent("large", 0)));
  EXPECT_EQ(read_count, 1);
}

TEST_F(ManifestReaderTest, LookupReadsOnlyItsPathAndCachesIt) {
  Changes objects;
  for (int index = 0; index < 50'000; ++index) objects.emplace_back(std::to_string(index), "abc");
  ManifestReader reader = OpenReader(objects, cache_);
  EXPECT_FALSE(reader.FindCachedExtent("31415", 0));
  EXPECT_TRUE(simulator.Run(reader.LoadExtent("31415", 0)));
  EXPECT_EQ(read_count, reader.root()->summary().height);
  EXPECT_TRUE(reader.FindCachedExtent("31415", 0).value().chunks);
}

TEST_F(ManifestReaderTest, ReadsObjectsThroughSegmentTablesAlsoInRewrittenLeaves) {
  const ManifestRoot change = WriteFragment({{"150000+", "new"}});
  const ManifestRoot root = Merge({{.root = change}}, WriteCompactManifest()).value().root;
  ManifestCache empty_cache(0);
  for (ManifestCache* cache : {&empty_cache, &cache_}) {
    ManifestReader reader = OpenManifest(root, *cache);
    EXPECT_TRUE(simulator.Run(reader.FindExtent("150000", 0)).value().extent.link.table);
    for (int number = 149'500; number < 150'500; number += 7) {
      ASSERT_EQ(ReadRange(reader, std::to_string(number), 0, kToEnd), std::to_string(number));
    }
    EXPECT_EQ(ReadRange(reader, "150000+", 0, kToEnd), "new");
  }
  EXPECT_TRUE(OpenManifest(root, cache_).FindCachedExtent("149500", 0).value().chunks);
}

TEST(ClockCacheTest, EvictsUnreferencedEntriesFirst) {
  ClockCache<int> cache(2);
  cache.Insert({.low = 1}, std::make_shared<int>(), 1);
  cache.Insert({.low = 2}, std::make_shared<int>(), 1);
  EXPECT_TRUE(cache.Find({.low = 1}));
  cache.Insert({.low = 3}, std::make_shared<int>(), 1);
  EXPECT_TRUE(cache.Find({.low = 1}));
  EXPECT_FALSE(cache.Find({.low = 2}));
}

}  // namespace
}  // namespace tidepool
