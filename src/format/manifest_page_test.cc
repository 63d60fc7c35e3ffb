#include "format/manifest_page.h"

#include <gmock/gmock.h>

#include "base/base64.h"
#include "base/serialization.h"
#include "format/manifest_generated.h"
#include "format/manifest_testing.h"
#include "format/manifest_walk.h"
#include "format/page_compression.h"

namespace tidepool {
namespace {

// Pages written before format version 2 existed: a leaf, and a root that references it in the blob
// "leaf".
constexpr std::string_view kVersion1LeafBase64 =
    "BAAAANb+//8BAAAAmAAAABQAAAAEAAAAAgAAAPwAAACoAAAAAwAAAAAAAAAAAAAAwpTTOAWABi0AAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAAAFAAAAAAAKIekD9C0bEcAAAAAAAAAAAAAFAAAAAAAAAAAAAAAAAABwAAAAAAAABkqs9qGrPyVQAA"
    "AAAAAAAABwAAAAEAAAAAAAAAAAAAAAAAAAADAAAA/AAAAOwAAABIAAAAAAASABQAAAAEAAAAAAAIAAwAEAASAAAAIAAA"
    "AAcAAAAAAAABBAAAAAEAAABhTFAlX10VlgAAAAAGAAAAYmxvYi0yAAAFAAAAc21hbGwAAAAUABYAAAAEAAAAAAAIAAwA"
    "AAAQABQAAABwAAAAAABQAAAAAAEUAAAAAAAOABQABAAAAAgADAAQAA4AAABAAAAAAAoAACwAAAAEAAAAIAAAAEkz9Ml5"
    "Qpv6ItuXraPBHIRZ47JaSNPRHzVQEbRW0p8/AQAAAGOWFMegeyw8BgAAAGJsb2ItMQAABgAAAGJsb2ItMAAABQAAAGxh"
    "cmdlAAAABQAAAGVtcHR5AAAA";
constexpr std::string_view kVersion1RootBase64 =
    "FAAAABAAEAAEAAgAAAAAAAAADAAQAAAAAQAAAAEAAAAEAAAAAQAAABQAAAAQADIABAAAAAgAAAAMACwAEAAAAJwAAACM"
    "AAAAAwAAAAAAAAAHAFAAAAAAAAAAAAAAAAAArBD2vQRtBRMUAAAAAAAOABQABAAAAAgADAAQAA4AAABEAAAAsAEAACwA"
    "AAAEAAAAIAAAAEq2AyOGzADR7jg1OAFO0fSErEw8uoW0i2oJJKZmIiBMAQAAANzFZ4V17gnSAAAAAAQAAABsZWFmAAAA"
    "AAUAAABzbWFsbAAAAAUAAABlbXB0eQAAAA==";

using PageEdit = std::function<void(wire::ManifestPageT&)>;

ManifestRoot EditPage(const ManifestRoot& root, const PageEdit& edit) {
  auto page = Deserialize<wire::ManifestPageT>(AsBytes(root)).value();
  edit(page);
  return ManifestRoot(AsString(Serialize(page).span()));
}

class ManifestPageTest : public testing::Test, public MemoryBlobStore {
 protected:
  ManifestRoot WriteLeaf() {
    return WriteFragment({{"a", "content"}, {"b", ""}, {"c", GenerateContent(5 << 20, 1)}});
  }

  ManifestRoot WriteIndex() {
    Changes changes;
    for (int index = 0; index < 2000; ++index) changes.emplace_back(std::to_string(index), "");
    return WriteFragment(changes);
  }

  static void ExpectMalformed(const ManifestRoot& root, const std::vector<PageEdit>& edits) {
    ASSERT_TRUE(ManifestPage::ParseRoot(EditPage(root, [](auto&) {})));
    for (size_t index = 0; index < edits.size(); ++index) {
      EXPECT_EQ(GetErrorCode(ManifestPage::ParseRoot(EditPage(root, edits[index]))),
                ErrorCode::kMalformedData)
          << "edit " << index;
    }
  }
};

TEST_F(ManifestPageTest, ReadsAndExtendsAStoredVersion1Manifest) {
  blobs["leaf"] = DecodeBase64(kVersion1LeafBase64);
  const ManifestRoot root = DecodeBase64(kVersion1RootBase64);
  const ManifestPagePtr index = ManifestPage::ParseRoot(root).value();
  const ManifestPagePtr leaf = simulator.Run(LoadPage(index->children()[0].reference)).value();
  EXPECT_EQ(leaf->FindExtent({"empty", 0}).value().segment, nullptr);
  const Extent large = leaf->FindExtent({"large", 0}).value();
  EXPECT_EQ(large.object_size, 5 << 20);
  EXPECT_EQ(large.segment->checksum_table.value().blob, "blob-1");
  const Extent small = leaf->FindExtent({"small", 0}).value();
  EXPECT_EQ(small.segment->GetPartName(0), "blob-2.0");
  EXPECT_THAT(small.segment->checksums, testing::ElementsAre(ComputeChecksum(AsBytes("content"))));
  EXPECT_EQ(Merge({{.root = WriteFragment({{"new", "x"}})}}, root).value().totals.object_count, 4);
}

TEST_F(ManifestPageTest, RejectsCompressedPagesThatAreOversizedOrNested) {
  auto compress = [](const std::string& page) {
    return std::string(AsString(CompressPage(AsBytes(page)).span()));
  };
  const ManifestRoot leaf = WriteLeaf();
  EXPECT_EQ(ManifestPage::ParseRoot(compress(leaf)).value()->extent_count(), 3);
  for (const std::string& page : {compress(leaf), leaf + std::string(kMaxPageSize, '\0')}) {
    EXPECT_EQ(GetErrorCode(ManifestPage::ParseRoot(compress(page))), ErrorCode::kMalformedData);
  }
}

TEST_F(ManifestPageTest, RejectsInconsistentLeaves) {
  ExpectMalformed(
      WriteLeaf(),
      {[](auto& page) { page.format_version = 4; }, [](auto& page) { page.height = 1; },
       [](auto& page) { page.keys.pop_back(); }, [](auto& page) { page.keys[1] = "a"; },
       [](auto& page) { page.keys[0] = ""; }, [](auto& page) { page.segments.pop_back(); },
       [](auto& page) { page.segments[0]->length = 6; },
       [](auto& page) { page.segments[0]->part_size = 1; },
       [](auto& page) { page.segments[0]->checksums.push_back(0); },
       [](auto& page) { page.segments[1]->checksum_table->length -= 8; },
       [](auto& page) { page.extents[0] = {7, 0, UINT64_MAX, 7, 0, 0, false, 0}; },
       [](auto& page) { page.extents[0] = {7, 0, 0, 7, 0, UINT32_MAX, false, 0}; },
       [](auto& page) { page.extents[0] = {7, 0, 0, 7, 0, 0, false, 1}; }});
}

TEST_F(ManifestPageTest, RejectsInconsistentIndexes) {
  ExpectMalformed(
      WriteIndex(),
      {[](auto& page) { page.height = 1000; }, [](auto& page) { page.children.clear(); },
       [](auto& page) { std::swap(page.children[0], page.children[1]); },
       [](auto& page) { page.children[0]->last_key = "z"; },
       [](auto& page) { page.children[0]->reference->length = 1 << 30; },
       [](auto& page) { page.children[0]->reference->sha256.pop_back(); }});
}

TEST_F(ManifestPageTest, RejectsChildThatContradictsItsParent) {
  auto walk_edited = [&, root = WriteIndex()](const PageEdit& edit) {
    return GetErrorCode(
        simulator.Run(WalkManifestBlobs(loader, EditPage(root, edit), [](auto&, auto) {})));
  };
  EXPECT_EQ(walk_edited([](auto& page) { page.height = 2; }), ErrorCode::kMalformedData);
  EXPECT_EQ(walk_edited([](auto& page) { page.children[1]->reference->sha256[0] ^= 1; }),
            ErrorCode::kChecksumMismatch);
}

TEST_F(ManifestPageTest, MutatedPagesAreRefusedOrStayInBounds) {
  Random random(1);
  for (const ManifestRoot& root : {WriteLeaf(), WriteIndex()}) {
    for (int iteration = 0; iteration < 20'000; ++iteration) {
      ManifestRoot mutated =
          root.substr(0, iteration % 8 == 0 ? 1 + (random() % root.size()) : root.size());
      for (int count = 0; count < 2; ++count)
        mutated[random() % mutated.size()] = static_cast<char>(random());
      const Result<ManifestPagePtr> page = ManifestPage::ParseRoot(mutated);
      for (size_t index = 0; page && index < (*page)->extent_count(); ++index) {
        const Extent extent = (*page)->GetExtent(index);
        if (extent.segment == nullptr) continue;
        ASSERT_LE(uint64_t{extent.segment_offset} + extent.length, extent.segment->length);
      }
    }
  }
}

}  // namespace
}  // namespace tidepool
