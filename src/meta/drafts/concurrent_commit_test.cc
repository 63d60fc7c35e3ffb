#include "meta/catalog/catalog_keys.h"
#include "meta/testing/meta_testing.h"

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
    const DraftInfo draft = cluster.PrepareDraft("rebased");
    cluster.Publish("old");
    cluster.Require(cluster.second.SetRetention(kDataset, 1));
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

// The draft expects the version that is collected, and pins it only with the base `latest`.
TEST(RebaseInterleavingTest, CollectionOfTheExpectedVersionAtAnyStepDamagesNothing) {
  for (const auto base : {std::optional(kLatestVersion), std::optional<uint64_t>()}) {
    std::set<uint64_t> replacement_numbers;
    for (size_t step_count = 0;; ++step_count) {
      TestCluster cluster;
      cluster.Publish("old");
      cluster.Require(cluster.second.SetRetention(kDataset, 1));
      const DraftInfo draft = cluster.PrepareDraft("rebased", base);
      uint64_t replacement = 0;
      const auto result = cluster.InterleaveAtStep(step_count, Commit(cluster.first, draft), [&] {
        replacement = cluster.Publish("replacement");
        cluster.Collect();
      });
      if (!result) break;
      replacement_numbers.insert(replacement);
      // Only a commit without a base and without a number yet can lose its expected version.
      if (base || replacement == 3) {
        ASSERT_THAT(*result, IsOk()) << step_count;
        EXPECT_EQ((*result)->object_count, 2 * kObjectsPerDraft) << step_count;
      } else {
        ASSERT_THAT(*result, FailsWith(ErrorCode::kConflict)) << step_count;
      }
      EXPECT_TRUE(cluster.IsReadable(result->has_value() ? 3 : 2)) << step_count;
    }
    EXPECT_THAT(replacement_numbers, ElementsAre(2, 3));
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
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(3, 6, GetFirstVersion()));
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

TEST_F(RebaseTest, FastCommitsOnAnotherNodeDoNotStarveASlowOne) {
  Publish("first");
  const DraftInfo slow_draft = PrepareDraft("slow", kLatestVersion);
  std::vector<DraftInfo> drafts(100);
  for (size_t index = 0; index < drafts.size(); ++index)
    drafts[index] = PrepareChange(*this, kLatestVersion, std::to_string(index), 1);
  const auto slow_commit = Start(Commit(first, slow_draft));
  for (const DraftInfo& draft : drafts) {
    // The interval has room for a catalog transaction of the slow commit, but not for its merge.
    const auto commit = Start(Commit(second, draft));
    for (int step_count = 0; step_count < 10 || !commit->has_value(); ++step_count) {
      metas[0].breakpoint.Arm(0);  // Delays each step of the slow commit.
      simulator.RunFor(5ms);
      metas[0].breakpoint.Resume();
    }
  }
  EXPECT_LT(Await(slow_commit).value().number, drafts.size());
}

TEST(ConflictTest, PausedCommitNeverBlocksOthersWithItsReservation) {
  size_t reservation_count = 0;
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("first");
    const DraftInfo draft = cluster.PrepareDraft("paused", kLatestVersion);
    Breakpoint& breakpoint = cluster.metas[0].breakpoint;
    breakpoint.Arm(16);  // Within the merge.
    const auto result = cluster.Start(Commit(cluster.first, draft));
    while (!breakpoint.is_hit()) cluster.simulator.RunFor(1ms);
    cluster.Publish("winner", kLatestVersion);
    breakpoint.Resume();
    breakpoint.Arm(step_count);
    while (!breakpoint.is_hit() && !result->has_value()) cluster.simulator.RunFor(1ms);
    if (result->has_value()) break;
    const std::string& head = cluster.etcd.data.entries.at(GetDatasetHeadKey(kDataset)).value;
    reservation_count += head.contains(draft.attempt) ? 1 : 0;
    cluster.Publish("waiter", kLatestVersion);
    breakpoint.Resume();
    ASSERT_THAT(cluster.Await(result), IsOk()) << step_count;
    EXPECT_EQ(cluster.Require(cluster.second.ListVersions(kDataset)).back().object_count,
              4 * kObjectsPerDraft);
  }
  EXPECT_GT(reservation_count, 0);
}

// Release 3cccc37 stored only a writer's fragment, and neither a last writer nor an expected
// version.
TEST_F(RebaseTest, StoredDraftWithoutExpectationsExpectsItsBase) {
  Publish("first");
  const auto prepare_stored_draft = [&](const std::string& name) {
    DraftInfo draft = Require(second.BeginDraft({.dataset = kDataset, .base_version = 1}));
    const ManifestRoot fragment = WriteFragment(draft, name);
    Require(second.FinishWriter(kDataset, draft.attempt, "main", fragment));
    etcd.data.entries.at(GetWriterKey(draft.attempt, "main")).value = fragment;
    etcd.data.entries.erase(GetLastWriterKey(draft.attempt));
    for (auto& [key, entry] : etcd.data.entries) {
      constexpr std::string_view kField = R"("expected_version":1,)";
      if (const size_t offset = entry.value.find(kField); offset != std::string::npos)
        entry.value.erase(offset, kField.size());
    }
    Require(second.FinishWriter(kDataset, draft.attempt, "main", fragment));  // A retry.
    return draft;
  };
  const DraftInfo earlier = prepare_stored_draft("earlier");
  const DraftInfo later = prepare_stored_draft("later");
  StartMeta(0);
  StartMeta(1);
  EXPECT_EQ(Require(Commit(client, earlier, {})).object_count, 2 * kObjectsPerDraft);
  EXPECT_TRUE(IsReadable(2));
  EXPECT_THAT(Run(Commit(client, later, {})), FailsWith(ErrorCode::kConflict));
}

TEST_F(RebaseTest, ExpectationOfACollectedVersionConflicts) {
  Publish("first");
  const DraftInfo draft = PrepareChange(*this, std::nullopt, "own", 1, {"first/"});
  Delete(1);
  Collect();
  EXPECT_THAT(Run(Commit(client, draft, {})), FailsWith(ErrorCode::kConflict));
}

TEST_F(RebaseTest, CommitWithoutChangesAndBaseIsRefused) {
  const auto commit_empty_draft = [&] {
    return Run(Commit(client, PrepareChange(*this, std::nullopt, "none", 0)));
  };
  EXPECT_THAT(commit_empty_draft(), FailsWith(ErrorCode::kInvalidArgument));
  const uint64_t number = Publish("retained");
  Require(client.SetRetention(kDataset, 1));
  EXPECT_THAT(commit_empty_draft(), FailsWith(ErrorCode::kInvalidArgument));
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(number));
}

// Lets a started commit of `draft` on node 0 lose a race during a source outage, and returns once
// it has a reservation.
void WaitForReservationAfterOutage(TestCluster& cluster, const DraftInfo& draft) {
  Breakpoint& breakpoint = cluster.metas[0].breakpoint;
  breakpoint.Arm(16);  // Within the merge.
  while (!breakpoint.is_hit()) cluster.simulator.RunFor(1ms);
  breakpoint.is_source_silent = true;
  breakpoint.Resume();
  cluster.simulator.RunFor(20s);
  cluster.Publish("winner", kLatestVersion);
  breakpoint.is_source_silent = false;
  breakpoint.Resume();
  const TimePoint deadline = cluster.simulator.clock().Now() + 1s;
  while (!cluster.etcd.data.entries.at(GetDatasetHeadKey(kDataset)).value.contains(draft.attempt)) {
    ASSERT_LT(cluster.simulator.clock().Now(), deadline);
    cluster.simulator.RunFor(100us);
  }
}

TEST_F(RebaseTest, RefusedCommitReleasesItsReservation) {
  Publish("first");
  const DraftInfo draft = PrepareDraft("refused", kLatestVersion);
  const ManifestRoot fragment = WriteFragment(draft, "omitted");
  const auto commit = Start(Commit(first, draft));
  WaitForReservationAfterOutage(*this, draft);
  metas[0].breakpoint.Arm(0);
  Require(second.FinishWriter(kDataset, draft.attempt, "omitted", fragment));
  metas[0].breakpoint.Resume();
  EXPECT_THAT(Await(commit), FailsWith(ErrorCode::kInvalidArgument));
  EXPECT_THAT(Run(WithTimeout(simulator.clock(), 2s, Commit(second, PrepareDraft("next")))),
              IsOk());
}

TEST_F(RebaseTest, SourceOutageDoesNotExtendTheReservationOfAPausedCommit) {
  Publish("first");
  const DraftInfo draft = PrepareDraft("paused", kLatestVersion);
  Start(Commit(first, draft));
  WaitForReservationAfterOutage(*this, draft);
  metas[0].breakpoint.Arm(0);
  EXPECT_THAT(Run(WithTimeout(simulator.clock(), 10s, Commit(second, PrepareDraft("next")))),
              IsOk());
}

TEST_F(RebaseTest, RebaseConflictsOnceItsExpectedVersionIsCollected) {
  Publish("removed");
  const DraftInfo draft = PrepareChange(*this, std::nullopt, "removed", 1);
  Require(client.SetRetention(kDataset, 1));
  Publish("successor");
  Collect();
  EXPECT_THAT(Run(Commit(client, draft)), FailsWith(ErrorCode::kConflict));
}

TEST_F(RebaseTest, RetentionOfADelayedCommitSparesItsSuccessor) {
  Publish("first");
  Require(client.SetRetention(kDataset, 2));
  const DraftInfo harmless = PrepareDraft("harmless");
  const DraftInfo delayed = PrepareDraft("delayed");
  Publish("successor");
  EXPECT_THAT(Run(Commit(client, harmless, {})), IsOk());
  EXPECT_THAT(Run(Commit(client, delayed, {})), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(2, 3));
  EXPECT_EQ(Publish("delayed"), 4);
}

TEST_F(RebaseTest, PublicationTimeIncreasesAfterAClockStep) {
  const VersionInfo earlier = Require(Commit(first, PrepareDraft("a")));
  metas[0].process.clock().ShiftWallTime(-10s);
  EXPECT_GT(Require(Commit(first, PrepareDraft("b"))).published_at, earlier.published_at);
}

TEST(ConflictTest, WriterThatFinishesBetweenPagesOfTheScanIsNotOmitted) {
  // The later steps follow the scan.
  for (size_t step_count = 0; step_count < 16; ++step_count) {
    TestCluster cluster;
    const DraftInfo draft = cluster.PrepareDraft("step");
    const ManifestRoot empty_fragment = cluster.WriteFragment(draft, "empty", 0);
    const auto finish_writer = [&](const std::string& name, const ManifestRoot& fragment) {
      return cluster.Run(cluster.second.FinishWriter(kDataset, draft.attempt, name, fragment));
    };
    for (size_t index = 0; index < kCatalogPageSize; ++index)
      ASSERT_THAT(finish_writer(std::format("rank-{}", index), empty_fragment), IsOk());
    Status finished;
    const auto result = cluster.InterleaveAtStep(
        step_count, cluster.first.Commit(kDataset, draft.attempt, {"main", "rank-last"}), [&] {
          finished = finish_writer("extra", cluster.WriteFragment(draft, "extra", 1));
          std::ignore = finish_writer("rank-last", empty_fragment);
        });
    if (!result) break;
    EXPECT_FALSE(result->has_value() && finished.has_value()) << step_count;
  }
}

TEST(ConflictTest, CommitDoesNotBuildOnAVersionWhoseDeletionHasStarted) {
  size_t pending_count = 0;
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("first");
    const DraftInfo draft = cluster.PrepareDraft("added", kLatestVersion);
    const VersionRecord deleted{.number = cluster.Publish("deleted", kLatestVersion)};
    const auto commit_draft = [&] {
      if (!cluster.etcd.data.entries.at(GetKeyOfRecord(kDataset, deleted))
               .value.contains("deleting"))
        return;
      ++pending_count;
      EXPECT_EQ(cluster.Require(Commit(cluster.second, draft)).object_count, 2 * kObjectsPerDraft);
    };
    if (!cluster.InterleaveAtStep(step_count, cluster.first.DeleteVersion(kDataset, 2),
                                  commit_draft))
      break;
  }
  EXPECT_GT(pending_count, 0);
}

TEST_F(RebaseTest, RecoveryFindsNoCommitThatFollowsAnUnrecordedOne) {
  Publish("first");
  const std::array drafts = {PrepareDraft("unrecorded", kLatestVersion),
                             PrepareDraft("rebased", kLatestVersion)};
  for (MetaNode& meta : metas)
    meta.breakpoint.held_key_part = "versions/" + FormatSequenceNumber(2) + ".1";
  Start(Commit(first, drafts.front()));
  simulator.RunFor(200ms);
  Start(Commit(second, drafts.back()));
  simulator.RunFor(1s);
  Require(client.Recover());
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1));
}

TEST(ConflictTest, ReadErrorAtAnyStepLeavesTheDraftOpen) {
  size_t failure_count = 0;
  for (size_t step_count = 0;; step_count += 2) {
    TestCluster cluster;
    cluster.Publish("first");
    const DraftInfo draft = cluster.PrepareDraft("second", kLatestVersion);
    const auto result = cluster.InterleaveAtStep(step_count, Commit(cluster.first, draft), [&] {
      cluster.metas[0].breakpoint.fails_reads = true;
    });
    if (!result) break;
    failure_count += result->has_value() ? 0 : 1;
    EXPECT_TRUE(result->has_value() || result->error().IsRetryable()) << step_count;
    EXPECT_THAT(cluster.Run(Commit(cluster.second, draft)), IsOk()) << step_count;
  }
  EXPECT_GT(failure_count, 0);
}

TEST_F(RebaseTest, QueuedCommitsEndWithinTheRetryTimeout) {
  std::vector<DraftInfo> drafts;
  for (const char name : std::string_view("abcde")) drafts.push_back(PrepareDraft({name}));
  metas[0].breakpoint.is_source_silent = true;
  const auto commits =
      drafts |
      std::views::transform([&](const DraftInfo& draft) { return Start(Commit(first, draft)); }) |
      std::ranges::to<std::vector>();
  simulator.RunFor(config.source.retry_timeout + 2s);
  for (const auto& commit : commits) {
    ASSERT_TRUE(commit->has_value());
    EXPECT_THAT(**commit, FailsWith(ErrorCode::kDeadlineExceeded));
  }
  for (const DraftInfo& draft : drafts) EXPECT_THAT(Run(Commit(second, draft)), IsOk());
}

TEST_F(RebaseTest, RecordOfARefusedDraftStaysSmall) {
  const std::string prefix(1000, '\xff');
  Require(Commit(client, PrepareChange(*this, std::nullopt, prefix, 1)));
  const DraftInfo draft = PrepareChange(*this, kLatestVersion, prefix + "/0", 1);
  EXPECT_THAT(Run(Commit(client, draft)), FailsWith(ErrorCode::kConflict));
  const std::string key = GetKeyOfRecord(kDataset, DraftRecord{.attempt = draft.attempt});
  EXPECT_LT(etcd.data.entries.at(key).value.size(), 2048);
}

TEST_F(RebaseTest, ClientLeavesAMetadataNodeThatCannotReachTheSource) {
  for (MetaNode& meta : metas) {
    const DraftInfo draft = PrepareDraft("step");
    meta.breakpoint.is_source_silent = true;
    EXPECT_THAT(Run(WithTimeout(simulator.clock(), 5s, Commit(client, draft, {}))), IsOk());
    meta.breakpoint.is_source_silent = false;
    meta.breakpoint.Resume();
  }
}

TEST_F(RebaseTest, OpenAfterAnElectionNeedsNoWatermarkForARecordedDeletion) {
  Publish("old");
  Publish("new");
  Require(first.Open({kDataset}));  // Adds the client to the pin session table.
  const auto hold_writes = [&](const std::string& key_part) {
    for (MetaNode& meta : metas) {
      meta.breakpoint.held_key_part = key_part;
      meta.breakpoint.Resume();
    }
  };
  hold_writes("control/endpoints/");
  const auto deletion = Start(second.DeleteVersion(kDataset, 1));
  simulator.RunFor(1s);
  ++etcd.term;
  EXPECT_EQ(Require(first.Open({kDataset})).version.number, 2);
  simulator.RunFor(5s);
  EXPECT_FALSE(deletion->has_value()) << "it was acknowledged without a stamp";
  hold_writes("");
  EXPECT_THAT(Await(deletion), IsOk());
}

TEST_F(RebaseTest, RollbackToAVersionWithAMissingBlobIsRefused) {
  Require(Commit(client, PrepareChange(*this, std::nullopt, "damaged", 1)));
  for (const std::string& blob : ListBlobs()) Require(source->Delete(blob));
  Publish("intact");
  EXPECT_THAT(Run(Commit(client, PrepareChange(*this, 1, "none", 0), {})),
              FailsWith(ErrorCode::kConflict));
}

TEST_F(RebaseTest, PartialVersionsDoNotStarveASnapshotUnderARetention) {
  Publish("first");
  Require(client.SetRetention(kDataset, 1));
  const DraftInfo snapshot = PrepareDraft("snapshot");
  Require(Commit(client, PrepareDraft("log", kLatestVersion), kPartial));
  EXPECT_THAT(Run(Commit(client, snapshot, {})), IsOk());
}

}  // namespace
}  // namespace tidepool
