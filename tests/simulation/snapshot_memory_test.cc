#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/units.h"
#include "cluster.h"
#include "snapshot/rank/job_member.h"

namespace tidepool::simulation {
namespace {

// Two ranks on two hosts of a cluster whose nodes each have a snapshot_memory of 48 MiB.
class SnapshotMemoryTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kRankCount = 2;

  // Starts the ranks beside `idle_host_count` hosts without a rank. The other host nodes exit.
  void StartJob(size_t idle_host_count, uint64_t part_size) {
    ASSERT_GT(cluster.cache_nodes.size(), kRankCount + idle_host_count);
    for (size_t index = kRankCount + idle_host_count; index + 1 < cluster.cache_nodes.size();
         ++index)
      cluster.cache_nodes[index]->Kill();
    simulator.RunFor(10s);
    part_size_ = part_size;
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      clients.push_back(ConnectClient(
          cluster.AddProgram(std::format("rank-{}", rank), cluster.cache_nodes[rank]->host(),
                             [](Program&) -> Task<> { co_await Waiter(); })));
      const SnapshotJobOptions options{
          .rank = rank, .rank_count = kRankCount, .attempt_token = "first"};
      members.push_back(simulator.Run(JobMember::Join(*clients.back(), "model", options)).value());
    }
    const auto vote = [&](size_t rank) -> Task<Status> {
      EXPECT_TRUE(members[rank]->GetState());
      co_return DiscardValue(co_await members[rank]->Vote(true));
    };
    ASSERT_TRUE(simulator.Run(ForEachConcurrently(kRankCount, kRankCount, vote)));
    for (const auto& member : members) member->Reserve(part_size);
    simulator.RunFor(1s);
  }

  // Returns the step of the newest snapshot after `duration`.
  std::optional<uint64_t> SaveStep(uint64_t step, bool is_durable = false, Duration duration = 1s) {
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      const ObjectLayout layout = ComputeObjectLayout({{std::to_string(rank), part_size_}}).value();
      EXPECT_TRUE(simulator.Run(
          members[rank]->BeginSave({.step = step, .is_durable = is_durable}, layout)));
      members[rank]->SubmitSave(step);
    }
    simulator.RunFor(duration);
    return members.front()->GetStatus().value().snapshot_step;
  }

  Simulator simulator{1};
  Cluster cluster{simulator};
  std::vector<std::unique_ptr<ClientCore>> clients;
  std::vector<std::unique_ptr<JobMember>> members;

 private:
  uint64_t part_size_ = 0;
};

TEST_F(SnapshotMemoryTest, CopiesLeaveMemoryForTheSnapshotsDuringAnUpload) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/3, 15 * kMiB));
  for (Program* source : cluster.sources) source->SetPaused(true);
  EXPECT_EQ(SaveStep(1, /*is_durable=*/true), 1);
  for (uint64_t step = 2; step <= 5; ++step) EXPECT_EQ(SaveStep(step), step);
  EXPECT_EQ(members.front()->GetStatus()->durable_version, 0);

  for (Program* source : cluster.sources) source->SetPaused(false);
  EXPECT_EQ(simulator.Run(members.front()->WaitForVersion()), 1);
}

// Expected failure: see journal/design/snapshot-memory.md.
TEST_F(SnapshotMemoryTest, HedgedCopyTakesTheStagingReserve) {
  constexpr size_t kIdleHostCount = 3;
  ASSERT_NO_FATAL_FAILURE(StartJob(kIdleHostCount, 15 * kMiB));
  const auto idle_nodes = std::span(cluster.cache_nodes).subspan(kRankCount, kIdleHostCount);
  for (Program* source : cluster.sources) source->SetPaused(true);
  for (Program* node : idle_nodes) node->SetPaused(true);
  SaveStep(1, /*is_durable=*/true, 600ms);
  for (Program* node : idle_nodes) node->SetPaused(false);
  simulator.RunFor(1s);
  ASSERT_EQ(SaveStep(2), 2);
  const std::optional<uint64_t> snapshot_step = SaveStep(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(snapshot_step, 3), "snapshot_step");
}

TEST_F(SnapshotMemoryTest, CopiesUseTheStagingReserveIfNoNodeHasOtherMemory) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/0, 11 * kMiB));
  for (uint64_t step = 1; step <= 5; ++step) EXPECT_EQ(SaveStep(step), step);
}

}  // namespace
}  // namespace tidepool::simulation
