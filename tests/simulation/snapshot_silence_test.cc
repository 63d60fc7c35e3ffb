// A node that is silent for less than kNodeSilenceTimeout costs no snapshot.
#include <gmock/gmock.h>

#include "base/units.h"
#include "snapshot_fixture.h"

namespace tidepool::simulation {
namespace {

class SnapshotSilenceTest : public SnapshotFixture {
 protected:
  // Pauses the first rank's node, which also receives the copy of the second rank's part.
  void PauseNode(Duration duration) {
    cluster.cache_nodes.front()->SetPaused(true);
    resumption_.Spawn([this, duration]() -> Task<> {
      co_await simulator.clock().Sleep(duration);
      cluster.cache_nodes.front()->SetPaused(false);
    });
  }

 private:
  TaskGroup resumption_;
};

TEST_F(SnapshotSilenceTest, SaveIntoALeasedBufferDoesNotWaitAndCompletes) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/0, kMiB));
  PauseNode(4s);
  simulator.RunFor(2s);
  const TimePoint start_time = simulator.clock().Now();
  EXPECT_EQ(SaveStep(1, /*is_durable=*/false, 0s), std::nullopt);
  EXPECT_EQ(simulator.clock().Now(), start_time);
  EXPECT_EQ(simulator.Run(members.front()->WaitForSnapshot())->snapshot_step, 1);
}

TEST_F(SnapshotSilenceTest, SaveWithoutABufferWaitsForItsNode) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/0, kMiB, /*should_reserve=*/false));
  PauseNode(4s);
  EXPECT_EQ(SaveStep(1), 1);
}

TEST_F(SnapshotSilenceTest, SaveWithoutABufferWaitsNoLongerThanTheSession) {
  ASSERT_NO_FATAL_FAILURE(StartJob(/*idle_host_count=*/1, kMiB, /*should_reserve=*/false));
  PauseNode(1min);
  const TimePoint start_time = simulator.clock().Now();
  EXPECT_EQ(SaveStep(1, /*is_durable=*/false, 0s), std::nullopt);
  EXPECT_LE(simulator.clock().Now() - start_time, 5100ms);
  simulator.RunFor(3s);
  EXPECT_EQ(SaveStep(2), 2);
}

}  // namespace
}  // namespace tidepool::simulation
