#include "client/manifest/manifest_reader.h"

#include <gtest/gtest.h>

#include "base/base64.h"
#include "format/manifest_testing.h"

namespace tidepool {
namespace {

// The root and the checksum table that release 3cccc37 stored for the key "a", whose 1,100,000
// bytes count modulo 251. The table has no sector checksums.
constexpr std::string_view kStoredRootBase64 =
    "CAAAAAAAAACC////AQAAAEQAAAAQAAAABAAAAAEAAABQAAAAAQAAAODIEAAAAAAA2oivdITO/MsAAAAAAAAAAODIEAAA"
    "AAAAAAAAAAAAAAAAAAAAAQAAABgBAAAUABYAAAAEAAAAAAAIAAwAAAAQABQAAACwAAAA4MgQAAAAAAEUAAAAAAAOABQA"
    "BAAAAAgADAAQAA4AAABAAAAAIAIAACwAAAAEAAAAIAAAAMTiNbpDPcuJ0UvRmrNLAuIxf/M0mJn6UbQkXJDJx5UDAQAA"
    "AA0RJBEQcuLrRQAAAGRhdGFzZXRzL3NtYWxsLzBhLzAwMDEwMDAwMDAwMWM5YzgyNTk3OTk3ZjI1Y2FmZTdkLzQ4MDFh"
    "NzkwYmM4Yzk4OTMtMQAAAEUAAABkYXRhc2V0cy9zbWFsbC8xMy8wMDAxMDAwMDAwMDFjOWM4MjU5Nzk5N2YyNWNhZmU3"
    "ZC80ODAxYTc5MGJjOGM5ODkzLTAAAAABAAAAYQAAAA==";
constexpr std::string_view kStoredTableBase64 =
    "KXDXau/fTDoqL3ftsYBonMLai/3woXC49WRyLKBB+Wcae+3xR9VcfB4VM0Dvlbin8eRvA1peQNdCeEuUoG/rE8Yli0AL"
    "/vr9URCQAq5XElCvz5VqxO7ZbHnuKEzYYqCx+CxfP/6sjxkxfasMpwXk0IZueGbZLWaWwX4FBgx+j23aFILk/xP6gi/e"
    "qswzYPaMPfn/W189LtEjXEoyoIkJorfoHlD8m1mvXjrYGQNJ+wBiouo1qFGozfVsc4CEwVor1Hv9B8XF7l8WjJZbGCeC"
    "w3BTpNS2QFUqv2wC+J197fuJ3g9GsuXWE1GrK+1ZaO18eInVKn4pmWijHLx/WOguH2/IrZv4Xy4glEUqb/tS4QsYh5zS"
    "igz3PbOsX77YalH5tOL4WgS1URJnvvUo8qt5QQ5lATTYGtsKhj5zVWYHk7rocpUbGwR7/K9TavjuYF1bKlQzRkD80gvV"
    "LmX97zm9qKKIYnXP1Db2lWGbE1//5iWX3mt67mBHtKbzbJHp8QAkX3GoWJy+FNxOBB6SR+1vBQyehymYQZEEZF7RgLE2"
    "8EMz42aV+g/U3pEBz0idKCUJJbPQiGZD25VG58RVzwHoZypJD05sfznM7t8bOHGe4TTuU9YAL9oy5vJPLp06dTQGmW59"
    "PovQZQ3f7MkHmPwtufctZufWBYh6PqErqnFd9DAD4GgMNqfG+9TW9sZf7KHH8N8Cg9t/BbV7aesNTb+ltw==";

class ManifestReaderTest : public testing::Test, public MemoryBlobStore {
 protected:
  ManifestReader OpenReader(const Changes& objects, ManifestCache& cache) {
    return OpenManifest(WriteFragment(objects), cache);
  }

  ManifestReader OpenManifest(const ManifestRoot& root, ManifestCache& cache) {
    return {{.dataset = "tokens", .version = 1},
            ManifestPage::ParseRoot(root).value(),
            cache,
            {.read = std::bind_front(&ManifestReaderTest::FetchMetadata, this),
             .read_shared = std::bind_front(&ManifestReaderTest::ReadSharedMetadata, this),
             .is_uncached = [](uint64_t) { return true; }}};
  }

  Task<Status> FetchMetadata(ChunkPtr chunk, uint32_t offset, MutableByteView output) {
    if (fetch_delay_ > 0s) co_await simulator.clock().Sleep(fetch_delay_);
    const Buffer bytes = Buffer::Allocate(chunk->length);
    const Status status = co_await ReadChunk(chunk, bytes.span());
    std::ranges::copy(bytes.span().subspan(offset, output.size()), output.begin());
    fetched_byte_count_ += output.size();
    co_return status;
  }

  // With `has_shared_memory_`, the host's node holds every page.
  bool ReadSharedMetadata(const Chunk& chunk, uint32_t offset, MutableByteView output) {
    if (!has_shared_memory_) return false;
    const ByteView blob = AsBytes(blobs.at(chunk.blob.key));
    std::ranges::copy(blob.subspan(chunk.offset + offset, output.size()), output.begin());
    return true;
  }

  Status LoadMetadata(ManifestReader& reader, const std::string& key) {
    ResolvedExtent resolved;
    return simulator.Run(reader.SeekExtent(key, resolved, 0, kToEnd));
  }

  // Resolves the start of an object without loading anything, and reads its first slice.
  std::string ReadCachedSlice(const ManifestReader& reader, const std::string& key) {
    ResolvedExtent resolved = reader.FindCachedExtent(key, 0).value();
    EXPECT_TRUE(reader.FindCachedChecksums(resolved, 0));
    const ChunkSlice slice = resolved.GetSlice(0, kToEnd);
    const Buffer bytes = Buffer::Allocate(slice.chunk->length);
    EXPECT_TRUE(simulator.Run(ReadChunk(slice.chunk, bytes.span())));
    return std::string(AsString(bytes.span().subspan(slice.offset, slice.length)));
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

  bool ShouldSelectSectors(ManifestReader& reader, const std::string& key, uint64_t length) {
    ResolvedExtent resolved;
    EXPECT_TRUE(simulator.Run(reader.SeekExtent(key, resolved, 0, length)));
    return reader.ShouldSelectSectors(resolved.GetSlice(0, length));
  }

  ManifestCache cache_{16 << 20};
  Duration fetch_delay_{};
  bool has_shared_memory_ = false;
  size_t fetched_byte_count_ = 0;
};

TEST_F(ManifestReaderTest, ReadsAStoredVersionWithoutSectorChecksumsAndOneDerivedFromIt) {
  std::string content(1'100'000, '\0');
  for (size_t index = 0; index < content.size(); ++index)
    content[index] = static_cast<char>(index % 251);
  blobs["datasets/small/13/000100000001c9c82597997f25cafe7d/4801a790bc8c9893-0.0"] = content;
  blobs["datasets/small/0a/000100000001c9c82597997f25cafe7d/4801a790bc8c9893-1"] =
      DecodeBase64(kStoredTableBase64);
  const ManifestRoot stored = DecodeBase64(kStoredRootBase64);
  const ManifestRoot derived =
      Merge({{.root = WriteFragment({{"b", content}})}}, stored).value().root;
  for (const ManifestRoot& root : {stored, derived}) {
    ManifestReader reader = OpenManifest(root, cache_);
    EXPECT_TRUE(ReadRange(reader, "a", 0, kToEnd) == content);
    EXPECT_FALSE(ShouldSelectSectors(reader, "a", 100));
  }
  ManifestReader reader = OpenManifest(derived, cache_);
  EXPECT_TRUE(ReadRange(reader, "b", 0, kToEnd) == content);
  EXPECT_TRUE(ShouldSelectSectors(reader, "b", 100));
}

TEST_F(ManifestReaderTest, SelectsSectorsOnlyForSmallPartialReadsWhoseTablesStayCached) {
  const ManifestRoot root = WriteFragment({{"a", GenerateContent(8 << 20, 1)}});
  ManifestReader reader = OpenManifest(root, cache_);
  EXPECT_TRUE(ShouldSelectSectors(reader, "a", kBlockSize + 1));
  EXPECT_FALSE(ShouldSelectSectors(reader, "a", kBlockSize - 1));
  EXPECT_FALSE(ShouldSelectSectors(reader, "a", (kChunkSize / 2) + 1));
  ManifestCache small_cache(kBlockSize);
  ManifestReader small_reader = OpenManifest(root, small_cache);
  EXPECT_FALSE(ShouldSelectSectors(small_reader, "a", kBlockSize + 1));
}

TEST_F(ManifestReaderTest, PrefixIsKnownAbsentOnlyIfNoKeyHasIt) {
  Changes objects;
  for (int index = 0; index < 6000; index += 2) {
    objects.emplace_back(std::format("{:04}/object", index), "");
  }
  ManifestReader reader = OpenReader(objects, cache_);
  ASSERT_GT(reader.root()->summary().height, 0);
  for (const bool has_pages : {false, true}) {
    has_shared_memory_ = has_pages;
    int absent_count = 0;
    for (int index = 0; index < 6100; ++index) {
      const bool is_absent = reader.IsPrefixKnownAbsent(std::format("{:04}/", index));
      EXPECT_TRUE(!is_absent || index % 2 == 1 || index >= 6000) << index;
      absent_count += is_absent ? 1 : 0;
    }
    EXPECT_EQ(absent_count == 3100, has_pages);
    EXPECT_FALSE(reader.IsPrefixKnownAbsent(""));
  }
}

TEST_F(ManifestReaderTest, ReadUsesWholeBlocksInsteadOfWaitingForSectorChecksums) {
  ManifestReader reader = OpenReader({{"a", GenerateContent(32 << 20, 1)}}, cache_);
  ResolvedExtent resolved;
  ASSERT_TRUE(simulator.Run(reader.SeekExtent("a", resolved, 5000, 6000)));
  const ChunkSlice slice = resolved.GetSlice(5000, 6000);
  fetch_delay_ = 1h;
  EXPECT_EQ(simulator.Run(reader.SelectSectors(simulator.clock(), slice)), slice.chunk);
  fetch_delay_ = 1ms;
  const ChunkPtr chunk = simulator.Run(reader.SelectSectors(simulator.clock(), slice));
  EXPECT_EQ(chunk->sectors.begin, kSectorSize);
  EXPECT_EQ(chunk->sectors.end, 2 * kSectorSize);
}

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
  EXPECT_TRUE(LoadMetadata(reader, "small"));
  EXPECT_EQ(read_count, 0);
  EXPECT_TRUE(LoadMetadata(reader, "large"));
  EXPECT_EQ(read_count, 1);
}

TEST_F(ManifestReaderTest, LookupReadsOnlyItsPathAndCachesIt) {
  Changes objects;
  for (int index = 0; index < 50'000; ++index) objects.emplace_back(std::to_string(index), "abc");
  ManifestReader reader = OpenReader(objects, cache_);
  EXPECT_FALSE(reader.FindCachedExtent("31415", 0));
  EXPECT_TRUE(LoadMetadata(reader, "31415"));
  EXPECT_EQ(read_count, reader.root()->summary().height);
  EXPECT_EQ(ReadCachedSlice(reader, "31415"), "abc");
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
  EXPECT_EQ(ReadCachedSlice(OpenManifest(root, cache_), "149500"), "149500");
}

TEST_F(ManifestReaderTest, ReadFetchesOnlyTheTableBlocksOfItsRange) {
  const std::string content = GenerateContent(kMaxSegmentSize, 1);
  const ManifestRoot root = WriteFragment({{"shard", content}});
  ManifestReader reader = OpenManifest(root, cache_);
  for (const size_t offset : {kMaxSegmentSize - 100, kBytesPerTableBlock}) {
    EXPECT_EQ(ReadRange(reader, "shard", offset, 100), content.substr(offset, 100));
    EXPECT_EQ(fetched_byte_count_, kBlockSize);
  }
  EXPECT_EQ(ReadRange(reader, "shard", kBytesPerTableBlock - 1, 2),
            content.substr(kBytesPerTableBlock - 1, 2));
  EXPECT_EQ(fetched_byte_count_, 2 * kBlockSize);

  ManifestCache other_cache(1 << 20);
  read_count = 0;
  ManifestReader other_reader = OpenManifest(root, other_cache);
  EXPECT_TRUE(LoadMetadata(other_reader, "shard"));
  EXPECT_EQ(read_count, 1);
}

TEST_F(ManifestReaderTest, SharedMemoryServesLookupsWithoutAPrivateCache) {
  const std::string content = GenerateContent(5 << 20, 1);
  const ManifestRoot change = WriteFragment({{"150000+", content}, {"150001+", ""}});
  const ManifestRoot root = Merge({{.root = change}}, WriteCompactManifest()).value().root;
  has_shared_memory_ = true;
  ManifestCache empty_cache(0);
  ManifestReader reader = OpenManifest(root, empty_cache);
  for (int number = 100'000; number < 228'000; number += 251) {
    const std::string key = std::to_string(number);
    ASSERT_EQ(ReadCachedSlice(reader, key), key);
    ASSERT_EQ(GetErrorCode(ReadRange(reader, key + "-", 0, 1)), ErrorCode::kNotFound);
  }
  EXPECT_TRUE(ReadRange(reader, "150000+", 0, kToEnd) == content);
  EXPECT_EQ(ReadRange(reader, "150001+", 0, kToEnd), "");
  EXPECT_EQ(fetched_byte_count_, 0);
}

TEST_F(ManifestReaderTest, FrequentlyUsedMetadataMovesToThePrivateCache) {
  Changes objects;
  for (int index = 0; index < 5000; ++index) {
    objects.emplace_back(std::to_string(index), GenerateContent(500, index));
  }
  const ManifestReader reader = OpenReader(objects, cache_);
  has_shared_memory_ = true;
  for (int count = 0; count < 1000; ++count) {
    ResolvedExtent resolved = reader.FindCachedExtent(count % 2 == 0 ? "1234" : "999", 0).value();
    ASSERT_TRUE(reader.FindCachedChecksums(resolved, 0));
  }
  has_shared_memory_ = false;
  EXPECT_EQ(ReadCachedSlice(reader, "1234"), objects[1234].second);
}

TEST_F(ManifestReaderTest, ConsecutiveLookupsOfOneKeyKeepVersionsApart) {
  for (const char* content : {"old", "new"}) {
    EXPECT_EQ(ReadCachedSlice(OpenReader({{"key", content}}, cache_), "key"), content);
  }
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
