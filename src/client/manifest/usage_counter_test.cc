#include "client/manifest/usage_counter.h"

#include <gmock/gmock.h>

#include "format/manifest_testing.h"

namespace tidepool {
namespace {

TEST(UsageCounterTest, MatchesLinkedSegmentsAndSkipsSharedPages) {
  MemoryBlobStore store;
  std::map<std::pair<std::string, uint64_t>, Result<ManifestPagePtr>> cache;
  size_t leaf_load_count = 0;
  const PageLoader loader = [&](PageReference reference) -> Task<Result<ManifestPagePtr>> {
    const std::pair id(reference.blob, reference.offset);
    if (!cache.contains(id)) cache.emplace(id, co_await store.loader(reference));
    const Result<ManifestPagePtr>& page = cache.at(id);
    if (page && (*page)->extent_count() > 0) ++leaf_load_count;
    co_return page;
  };
  UsageCounter counter;
  const auto add_version = [&](const ManifestRoot& root, uint64_t number) {
    const ManifestPagePtr page = ManifestPage::ParseRoot(root).value();
    EXPECT_TRUE(store.simulator.Run(counter.AddVersion(loader, page, number)));
  };
  const auto replace_object = [&](const ManifestRoot& base, const std::string& content) {
    return store.Merge({{"main", store.WriteFragment({{"100000", content}})}}, base).value().root;
  };

  const ManifestRoot first = store.WriteCompactManifest();
  add_version(first, 1);
  EXPECT_EQ(counter.GetUniqueBytes(1), 128'000 * 6);
  const ManifestRoot second = replace_object(first, "12");
  add_version(second, 2);
  leaf_load_count = 0;
  add_version(replace_object(second, "123"), 3);
  EXPECT_LE(leaf_load_count, 4);
  EXPECT_EQ(counter.GetUniqueBytes(1), 6);
  EXPECT_EQ(counter.GetUniqueBytes(2), 2);
  EXPECT_EQ(counter.GetUniqueBytes(3), 3);
}

}  // namespace
}  // namespace tidepool
