#include "client/manifest/object_listing.h"

#include <gmock/gmock.h>

#include <set>

#include "format/manifest_testing.h"

namespace tidepool {
namespace {

class ObjectListingTest : public testing::Test, public MemoryBlobStore {
 protected:
  std::string GenerateText(size_t length) {
    std::string text;
    while (text.size() < length) text += "ab/\xff"[simulator.random()() % 4];
    return text;
  }

  // Returns the keys and common prefixes of every page.
  std::multiset<std::string> ListAllPages(const ManifestPagePtr& root, ListOptions options) {
    std::multiset<std::string> results;
    while (true) {
      const ListPage page = simulator.Run(ListObjects(loader, root, options)).value();
      EXPECT_LE(page.objects.size() + page.common_prefixes.size(), options.limit);
      for (const ObjectInfo& object : page.objects) results.insert(object.key);
      results.insert_range(page.common_prefixes);
      if (!page.next_start_after) return results;
      options.start_after = *page.next_start_after;
    }
  }

  static std::multiset<std::string> ListModel(const Changes& objects, const ListOptions& options) {
    std::multiset<std::string> results;
    for (const auto& [key, content] : objects) {
      const size_t index = key.find(options.delimiter, options.prefix.size());
      const bool is_collapsed = !options.delimiter.empty() && index != std::string::npos;
      const std::string result =
          is_collapsed ? key.substr(0, index + options.delimiter.size()) : key;
      if (key.starts_with(options.prefix) && result > options.start_after &&
          !results.contains(result)) {
        results.insert(result);
      }
    }
    return results;
  }
};

TEST_F(ObjectListingTest, PagesMatchModel) {
  Changes objects;
  for (size_t index = 0; index < 3000; ++index)
    objects.emplace_back(GenerateText(1 + (index % 9)), "");
  const ManifestPagePtr root = ManifestPage::ParseRoot(WriteFragment(objects)).value();
  Random& random = simulator.random();
  for (int iteration = 0; iteration < 200; ++iteration) {
    const ListOptions options{.prefix = GenerateText(random() % 3),
                              .start_after = GenerateText(random() % 5),
                              .delimiter = GenerateText(random() % 3),
                              .limit = size_t{1} << (random() % 11)};
    ASSERT_EQ(ListAllPages(root, options), ListModel(objects, options)) << iteration;
  }
}

TEST_F(ObjectListingTest, SkipsLeavesInsideACommonPrefix) {
  Changes objects;
  for (int index = 0; index < 40'000; ++index)
    objects.emplace_back(std::format("{}/{}", index % 2, index), "");
  const ManifestPagePtr root = ManifestPage::ParseRoot(WriteFragment(objects)).value();
  EXPECT_THAT(ListAllPages(root, {.delimiter = "/"}), testing::ElementsAre("0/", "1/"));
  EXPECT_LE(read_count, 6);
}

}  // namespace
}  // namespace tidepool
