#include "meta/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;

constexpr uint64_t kObjectsPerDraft = 200;
constexpr CommitOptions kPartial{.should_rebase = true, .is_partial = true};

Task<Result<VersionInfo>> Commit(MetaClient& client, const DraftInfo& draft,
                                 CommitOptions options = {.should_rebase = true}) {
  return client.Commit(kDataset, draft.attempt, {"main"}, options);
}

using RebaseTest = ClusterTest;

TEST_F(RebaseTest, ConcurrentCommitsKeepAllObjects) {
  std::vector<DraftInfo> drafts;
  for (const char name : std::string_view("abcdefgh")) drafts.push_back(PrepareDraft({name}));
  std::vector<std::shared_ptr<std::optional<Result<VersionInfo>>>> commits;
  commits.reserve(drafts.size());
  for (const DraftInfo& draft : drafts)
    commits.push_back(Start(Commit(commits.size() % 2 == 0 ? first : second, draft)));
  for (const auto& commit : commits) {
    const VersionInfo version = Await(commit).value();
    EXPECT_EQ(version.object_count, version.number * kObjectsPerDraft);
  }
  EXPECT_TRUE(IsReadable(drafts.size()));
}

TEST(RebaseInterleavingTest, SurvivesTheCollectionOfItsBaseAtAnyStep) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("old");
    cluster.Require(cluster.second.SetRetention(kDataset, 1));
    const DraftInfo draft = cluster.PrepareDraft("rebased");
    uint64_t replacement = 0;
    const auto result = cluster.InterleaveAtStep(step_count, Commit(cluster.first, draft), [&] {
      replacement = cluster.Publish("replacement");
      cluster.Collect();
    });
    if (!result) break;
    ASSERT_THAT(*result, IsOk()) << step_count;
    EXPECT_EQ((*result)->object_count, 2 * kObjectsPerDraft);
    EXPECT_TRUE(cluster.IsReadable(std::max(replacement, (*result)->number))) << step_count;
  }
}

TEST_F(RebaseTest, DeletedVersionIsNotTheBase) {
  Publish("a");
  Delete(Publish("b", 1));
  EXPECT_EQ(Require(Commit(client, PrepareDraft("c"))).object_count, 2 * kObjectsPerDraft);
}

TEST_F(RebaseTest, OverwriteCanBeRefused) {
  Publish("a");
  const CommitOptions options{.should_rebase = true, .allows_overwrite = false};
  EXPECT_THAT(Run(Commit(client, PrepareDraft("a"), options)),
              FailsWith(ErrorCode::kAlreadyExists));
  EXPECT_EQ(Require(Commit(client, PrepareDraft("b"), options)).number, 2);
}

TEST_F(RebaseTest, RetentionAlsoKeepsTheNewestCompleteVersions) {
  for (const std::string name : {"a", "b", "c"}) Publish(name);
  Require(client.SetRetention(kDataset, 2));
  for (const std::string name : {"d", "e", "f"})
    EXPECT_TRUE(Require(Commit(client, PrepareDraft(name), kPartial)).is_partial);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(2, 3, 5, 6));
  Require(client.Recover());
  Publish("g");
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(3, 6, 7));
}

TEST_F(RebaseTest, VersionDerivedFromAPartialOneIsPartial) {
  Publish("complete");
  Require(client.SetRetention(kDataset, 1));
  Require(Commit(client, PrepareDraft("shard"), kPartial));
  Publish("log", kLatestVersion);
  Publish("rollback", 3);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 4));
  Require(Commit(client, PrepareDraft("metadata", kLatestVersion), {.is_partial = false}));
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(5));
}

// Returns a finished draft that writes `object_count` objects below `prefix`.
DraftInfo PrepareChange(TestCluster& cluster, std::optional<uint64_t> base,
                        const std::string& prefix, size_t object_count,
                        std::vector<std::string> unchanged_patterns = {}) {
  DraftInfo draft =
      cluster.Require(cluster.second.BeginDraft({.dataset = kDataset, .base_version = base}));
  cluster.Require(cluster.second.FinishWriter(kDataset, draft.attempt, "main",
                                              cluster.WriteFragment(draft, prefix, object_count),
                                              std::move(unchanged_patterns)));
  return draft;
}

struct ConflictCase {
  std::optional<uint64_t> base;
  std::string prefix;
  std::vector<std::string> unchanged_patterns;
};

// The other commit adds "other/0".
TEST(ConflictTest, CommitThatIsDelayedAtAnyStepNeverFollowsAConflictingOne) {
  for (const ConflictCase& test_case : {ConflictCase{kLatestVersion, "other", {}},
                                        {kLatestVersion, "other/0", {}},
                                        {kLatestVersion, "own", {"other/"}},
                                        {std::nullopt, "own", {"other/"}},
                                        {1, "own", {}}}) {
    size_t conflict_count = 0;
    for (size_t step_count = 0;; ++step_count) {
      TestCluster cluster;
      cluster.Publish("first");
      const DraftInfo draft =
          PrepareChange(cluster, test_case.base, test_case.prefix, 1, test_case.unchanged_patterns);
      const DraftInfo other = PrepareChange(cluster, kLatestVersion, "other", 1);
      Result<VersionInfo> other_result;
      const auto result = cluster.InterleaveAtStep(
          step_count, Commit(cluster.first, draft, {}),
          [&] { other_result = cluster.Run(Commit(cluster.second, other, {})); });
      if (!result) break;
      if (*result) {
        EXPECT_EQ((*result)->number, 2) << step_count;
        continue;
      }
      ++conflict_count;
      EXPECT_THAT(*result, FailsWith(ErrorCode::kConflict));
      EXPECT_EQ(other_result.value().number, 2);
      // A duplicate of the refused request fails even when its expectation holds again.
      cluster.Delete(2);
      EXPECT_THAT(cluster.Run(Commit(cluster.second, draft, {})), FailsWith(ErrorCode::kConflict));
    }
    EXPECT_GT(conflict_count, 0);
  }
}

TEST(ConflictTest, WriterThatFinishesAtAnyStepIsCommittedOrRefused) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("step");
    const ManifestRoot fragment = cluster.WriteFragment(draft, "omitted");
    Status finished;
    const auto result = cluster.InterleaveAtStep(step_count, Commit(cluster.first, draft, {}), [&] {
      finished =
          cluster.Run(cluster.second.FinishWriter(kDataset, draft.attempt, "omitted", fragment));
    });
    if (!result) break;
    ASSERT_NE(result->has_value(), finished.has_value()) << step_count;
    if (!finished) continue;
    EXPECT_THAT(*result, FailsWith(ErrorCode::kInvalidArgument));
    EXPECT_EQ(cluster.Require(cluster.second.Commit(kDataset, draft.attempt, {"main", "omitted"}))
                  .object_count,
              2 * kObjectsPerDraft);
  }
}

TEST_F(RebaseTest, ExpectationOfACollectedVersionConflicts) {
  Publish("first");
  const DraftInfo draft = PrepareChange(*this, std::nullopt, "own", 1, {"first/"});
  Delete(1);
  Collect();
  EXPECT_THAT(Run(Commit(client, draft, {})), FailsWith(ErrorCode::kConflict));
}

}  // namespace
}  // namespace tidepool
