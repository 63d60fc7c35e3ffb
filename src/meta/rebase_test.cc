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

}  // namespace
}  // namespace tidepool
