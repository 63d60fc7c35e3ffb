#include "format/commit_validation.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "format/manifest_testing.h"

namespace tidepool {
namespace {

using Objects = std::map<std::string, std::optional<std::string>>;

class CommitValidationTest : public testing::Test, public MemoryBlobStore {
 protected:
  // Some keys are directories of others, and '.' sorts between a name and its directory.
  std::string DrawKey() {
    Random& random = simulator.random();
    std::string key = std::to_string(random() % 60);
    while (random() % 4 != 0 && key.size() < 8)
      key += std::format("{}{}", random() % 3 == 0 ? '.' : '/', random() % 5);
    return key;
  }

  Objects DrawChanges(size_t count) {
    Objects changes;
    while (changes.size() < count) {
      const uint64_t content = simulator.random()() % 4;
      changes[DrawKey()] = content == 0 ? std::nullopt : std::optional(std::to_string(content));
    }
    return changes;
  }

  static Objects ApplyChanges(Objects objects, const Objects& changes) {
    for (const auto& [key, content] : changes) objects[key] = content;
    std::erase_if(objects, [](const auto& entry) { return !entry.second; });
    return objects;
  }

  ManifestRoot WriteObjects(const Objects& objects) {
    return WriteFragment({objects.begin(), objects.end()});
  }

  static Objects SelectMatches(Objects objects, const std::string& pattern) {
    std::erase_if(objects, [&](const auto& entry) {
      return !(entry.first + kKeyTerminator).starts_with(pattern);
    });
    return objects;
  }

  static bool HasNameCollision(const Objects& objects, const std::string& key) {
    return std::ranges::any_of(objects, [&](const auto& entry) {
      return entry.first.starts_with(key + '/') || key.starts_with(entry.first + '/');
    });
  }
};

TEST_F(CommitValidationTest, AgreesWithAModel) {
  std::map<bool, size_t> outcome_counts;
  for (int round = 0; round < 300; ++round) {
    const Objects expected = ApplyChanges({}, DrawChanges(round % 3 == 0 ? 1500 : 60));
    const Objects newest = ApplyChanges(expected, DrawChanges(30));
    const Objects changes = DrawChanges(2);
    const Objects merged = ApplyChanges(newest, changes);
    const std::string pattern = round % 2 == 0 ? DrawKey() : DrawKey() + kKeyTerminator;

    CommitInputs inputs{.unchanged_patterns = {pattern},
                        .expected = WriteObjects(expected),
                        .newest = WriteObjects(newest),
                        .merged = WriteObjects(merged),
                        .is_rebased = true};
    inputs.parent = inputs.newest;
    bool is_valid = SelectMatches(expected, pattern) == SelectMatches(newest, pattern);
    for (const auto& [key, content] : changes) {
      inputs.fragments.push_back({.root = WriteObjects({{key, content}})});
      is_valid &= SelectMatches(expected, key + kKeyTerminator) ==
                  SelectMatches(newest, key + kKeyTerminator);
      is_valid &= !content || newest.contains(key) || !HasNameCollision(merged, key);
    }
    const Status status = simulator.Run(ValidateCommit(loader, inputs));
    ASSERT_EQ(status.has_value(), is_valid) << "round " << round;
    EXPECT_TRUE(is_valid || status.error().code == ErrorCode::kConflict);
    ++outcome_counts[is_valid];
  }
  EXPECT_GT(outcome_counts[true], 20);
  EXPECT_GT(outcome_counts[false], 20);
}

TEST_F(CommitValidationTest, PrefixReadsOnlyThePagesAtItsEnds) {
  Objects objects;
  for (int index = 0; index < 50'000; ++index) objects[std::format("data/{}", index)] = "";
  CommitInputs inputs{.unchanged_patterns = {"data/"}, .expected = WriteObjects(objects)};
  inputs.newest = WriteObjects(ApplyChanges(objects, {{"log", "line"}}));
  EXPECT_TRUE(simulator.Run(ValidateCommit(loader, inputs)));
  EXPECT_LE(read_count, 8);
  inputs.newest = WriteObjects(ApplyChanges(objects, {{"data/25000", "changed"}}));
  EXPECT_EQ(GetErrorCode(simulator.Run(ValidateCommit(loader, inputs))), ErrorCode::kConflict);
}

TEST_F(CommitValidationTest, ScatteredKeysAreMergedAndValidatedInFewRoundTrips) {
  // The long keys make a manifest of several levels. Each is in a directory of its own.
  const auto format_key = [](size_t index) { return std::format("{:06}/{:0900}", index, 0); };
  Changes objects;
  for (size_t index = 0; index < 100'000; ++index) objects.emplace_back(format_key(2 * index), "");
  const ManifestRoot base = WriteFragment(objects);
  for (const size_t writer_count : {1, 16}) {
    std::vector<Changes> changes(writer_count);
    for (size_t index = 0; index < 1000; ++index)
      changes[index % writer_count].emplace_back(format_key((200 * index) + 1), "new");
    CommitInputs inputs{.expected = base, .newest = base, .parent = base, .is_rebased = true};
    for (const Changes& writer_changes : changes)
      inputs.fragments.push_back({.root = WriteFragment(writer_changes)});

    const TimePoint start_time = simulator.clock().Now();
    read_count = 0;
    const MergedManifest merged = Merge(inputs.fragments, base).value();
    EXPECT_EQ(merged.totals.object_count, 101'000);
    inputs.merged = merged.root;
    EXPECT_TRUE(simulator.Run(ValidateCommit(loader, inputs)));
    EXPECT_LT((simulator.clock().Now() - start_time) / kRoundTrip, 150) << writer_count;
    EXPECT_LT(read_count, 4500) << writer_count;
  }
}

}  // namespace
}  // namespace tidepool
