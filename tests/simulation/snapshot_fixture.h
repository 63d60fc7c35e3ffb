#pragma once

#include <gtest/gtest.h>

#include "cluster.h"
#include "snapshot/rank/job_member.h"

namespace tidepool::simulation {

// Two ranks on two hosts of a cluster whose nodes each have a snapshot_memory of 48 MiB.
class SnapshotFixture : public ::testing::Test {
 protected:
  static constexpr uint32_t kRankCount = 2;

  explicit SnapshotFixture(Duration draft_timeout = kDraftTimeout)
      : cluster(simulator, draft_timeout) {}

  // Starts the ranks beside `idle_host_count` hosts without a rank. The other host nodes exit.
  void StartJob(size_t idle_host_count, uint64_t part_size, bool should_reserve = true) {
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
    if (should_reserve) {
      for (const auto& member : members) member->Reserve(part_size);
    }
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
  Cluster cluster;
  std::vector<std::unique_ptr<ClientCore>> clients;
  std::vector<std::unique_ptr<JobMember>> members;

 private:
  uint64_t part_size_ = 0;
};

}  // namespace tidepool::simulation
