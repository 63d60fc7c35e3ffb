#include "client/manifest/manifest_diff.h"

#include <gmock/gmock.h>

#include <set>

#include "format/manifest_testing.h"

namespace tidepool {
namespace {

using Objects = std::map<std::string, std::string>;

class ManifestDiffTest : public testing::Test, public MemoryBlobStore {
 protected:
  static Objects MakeObjects(size_t object_count) {
    Objects objects;
    for (size_t index = 0; index < object_count; ++index) objects[std::to_string(index)] = "old";
    return objects;
  }

  // Each manifest is written whole, so it shares no page with another.
  ManifestPagePtr WriteManifest(const Objects& objects) {
    return ManifestPage::ParseRoot(WriteFragment({objects.begin(), objects.end()})).value();
  }

  // Returns "-KEY", "+KEY" or "-+KEY" for each change.
  std::vector<std::string> Diff(const Objects& old_objects, const Objects& new_objects,
                                const std::string& prefix = "") {
    const ManifestPagePtr old_root = WriteManifest(old_objects);
    const ManifestPagePtr new_root = WriteManifest(new_objects);
    const PageLoader recording_loader = [&](PageReference reference) {
      loaded_pages.emplace(reference.blob, reference.offset);
      return loader(std::move(reference));
    };
    std::vector<std::string> changes;
    for (DiffOptions options{.prefix = prefix};;) {
      const DiffPage page =
          simulator.Run(DiffManifests(recording_loader, old_root, new_root, options)).value();
      for (const ObjectChange& change : page.changes) {
        changes.push_back(std::format("{}{}{}", change.old_object ? "-" : "",
                                      change.new_object ? "+" : "", change.key));
      }
      if (!page.next_start_after) return changes;
      options.start_after = *page.next_start_after;
    }
  }

  std::set<std::pair<std::string, uint64_t>> loaded_pages;
};

TEST_F(ManifestDiffTest, MatchesTheModel) {
  const Objects old_objects = MakeObjects(6000);
  for (const size_t change_count : {0, 1, 30, 12'000}) {
    Objects new_objects = old_objects;
    std::set<std::string> keys;
    for (size_t index = 0; index < change_count; ++index) {
      const std::string key = std::to_string(simulator.random()() % 9000);
      keys.insert(key);
      new_objects[key] = "new";
      if (index % 3 == 2) new_objects.erase(key);
    }
    for (const std::string prefix : {"", "1", "77", "x"}) {
      std::vector<std::string> expected;
      for (const std::string& key : keys) {
        const std::string signs =
            std::string(old_objects.count(key), '-') + std::string(new_objects.count(key), '+');
        if (!signs.empty() && key.starts_with(prefix)) expected.push_back(signs + key);
      }
      EXPECT_EQ(Diff(old_objects, new_objects, prefix), expected) << change_count << prefix;
    }
  }
}

TEST_F(ManifestDiffTest, ComparesWithAnEmptyManifest) {
  EXPECT_THAT(Diff({}, {{"a", ""}}), testing::ElementsAre("+a"));
  EXPECT_THAT(Diff({{"a", ""}}, {}), testing::ElementsAre("-a"));
}

TEST_F(ManifestDiffTest, LoadsFewPagesAlthoughEveryLeafIsShifted) {
  const Objects old_objects = MakeObjects(100'000);
  Objects new_objects = old_objects;
  new_objects["00"] = "new";
  EXPECT_THAT(Diff(old_objects, new_objects), testing::ElementsAre("+00"));
  EXPECT_LE(loaded_pages.size(), 24);
}

}  // namespace
}  // namespace tidepool
