#include "format/manifest_comparison.h"

#include <gmock/gmock.h>

#include <format>

#include "format/manifest_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ManifestComparisonTest : public testing::Test, public MemoryBlobStore {
 protected:
  std::vector<uint32_t> ListUnsharedLengths(const ManifestRoot& root, const ManifestRoot& other) {
    std::vector<uint32_t> lengths;
    const auto add_extent = [&](Extent extent) -> Task<Status> {
      EXPECT_NE(extent.segment, nullptr);
      lengths.push_back(extent.length);
      co_return {};
    };
    EXPECT_TRUE(simulator.Run(VisitUnsharedExtents(loader, root, other, add_extent)).has_value());
    return lengths;
  }

  ManifestRoot WriteNumberedKeys(size_t count) {
    Changes changes;
    for (size_t index = 0; index < count; ++index)
      changes.emplace_back(std::format("{:0100}", index), "x");
    return WriteFragment(changes);
  }
};

TEST_F(ManifestComparisonTest, VisitsOnlyChangedExtentsAndReadsFewPages) {
  const ManifestRoot base = WriteCompactManifest();
  const ManifestRoot changes = WriteFragment(
      {{"0", "a"}, {"150000", "bb"}, {"180000", std::nullopt}, {"3", "ccc"}, {"empty", ""}});
  const ManifestRoot root = Merge({{.root = changes}}, base).value().root;

  read_count = 0;
  EXPECT_THAT(ListUnsharedLengths(base, base), IsEmpty());
  EXPECT_EQ(read_count, 0);
  EXPECT_EQ(ListUnsharedLengths(base, WriteFragment({{"other", "x"}})).size(), 128'000);
  const size_t page_count = std::exchange(read_count, 0);
  EXPECT_THAT(ListUnsharedLengths(root, base), ElementsAre(1, 2, 3));
  EXPECT_LT(read_count, page_count / 2);
  EXPECT_THAT(ListUnsharedLengths(base, root), ElementsAre(6, 6));
}

TEST_F(ManifestComparisonTest, EqualContentInOtherBlobsIsNotShared) {
  EXPECT_EQ(ListUnsharedLengths(WriteNumberedKeys(5000), WriteNumberedKeys(5000)).size(), 5000);
}

TEST_F(ManifestComparisonTest, DamagedOtherManifestSharesNothing) {
  const ManifestRoot other = WriteNumberedKeys(5000);
  for (auto& [name, content] : blobs) content.assign(content.size(), '\0');
  const ManifestRoot root = WriteNumberedKeys(5000);
  EXPECT_EQ(ListUnsharedLengths(root, other).size(), 5000);
  EXPECT_EQ(ListUnsharedLengths(root, "damaged").size(), 5000);

  const auto ignore_extent = [](Extent) -> Task<Status> { co_return {}; };
  EXPECT_EQ(GetErrorCode(simulator.Run(VisitUnsharedExtents(loader, other, root, ignore_extent))),
            ErrorCode::kChecksumMismatch);
}

}  // namespace
}  // namespace tidepool
