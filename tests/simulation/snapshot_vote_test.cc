#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster.h"
#include "snapshot/rank/job_member.h"

namespace tidepool::simulation {
namespace {

// Returns the virtual time from the second rank's vote until both votes return. If `is_node_late`,
// that rank first attaches to the other rank's node, and returns to its own before it votes.
Duration MeasureVote(bool is_node_late) {
  Simulator simulator(1);
  Cluster cluster(simulator);
  for (size_t index = 2; index + 1 < cluster.cache_nodes.size(); ++index)
    cluster.cache_nodes[index]->Kill();
  if (is_node_late) cluster.cache_nodes[1]->Kill();
  simulator.RunFor(10s);
  std::vector<std::unique_ptr<ClientCore>> clients;
  std::vector<std::unique_ptr<JobMember>> members;
  for (uint32_t rank = 0; rank < 2; ++rank) {
    clients.push_back(ConnectClient(
        cluster.AddProgram(std::format("rank-{}", rank), cluster.cache_nodes[rank]->host(),
                           [](Program&) -> Task<> { co_await Waiter(); })));
    const SnapshotJobOptions options{.rank = rank, .rank_count = 2, .attempt_token = "first"};
    members.push_back(simulator.Run(JobMember::Join(*clients.back(), "model", options)).value());
  }
  if (is_node_late) cluster.cache_nodes[1]->Start();
  TimePoint last_vote_time;
  const auto vote = [&](size_t rank) -> Task<Status> {
    EXPECT_TRUE(members[rank]->GetState());
    co_await simulator.clock().Sleep(rank == 0 ? 100ms : 600ms);
    last_vote_time = simulator.clock().Now();
    co_return DiscardValue(co_await members[rank]->Vote(true));
  };
  EXPECT_TRUE(simulator.Run(ForEachConcurrently(2, 2, vote)));
  return simulator.clock().Now() - last_vote_time;
}

// Expected failure: see journal/measurements/snapshot-targets.md.
TEST(SnapshotVoteTest, VoteWaitsForAPollAfterAnotherRankHasDetached) {
  EXPECT_LT(MeasureVote(/*is_node_late=*/false), 100ms);
  const Duration vote_duration = MeasureVote(/*is_node_late=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(vote_duration, 100ms), "vote_duration");
}

}  // namespace
}  // namespace tidepool::simulation
