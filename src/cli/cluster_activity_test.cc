#include "cli/cluster_activity.h"

#include <gmock/gmock.h>

#include "read/activity.h"

namespace tidepool {
namespace {

constexpr TimePoint kStart{1000s};

NodeInfo MakeNode(std::string name, std::string activity,
                  std::chrono::milliseconds heartbeat_age = 1s) {
  return {.name = std::move(name),
          .is_alive = true,
          .heartbeat_age = heartbeat_age,
          .activity = std::move(activity)};
}

TEST(ClusterActivityTest, NamesEachCauseOfDelay) {
  ActivityRecorder first;
  first.RecordRead(kStart, Tier::kPeer, "host-2", 100, 80ms);
  first.RecordStall(kStart, "host-9", 60ms);
  const auto source_read = first.TrackSourceRead(kStart);
  ActivityRecorder second;
  second.RecordRead(kStart, Tier::kRegional, "regional", 100, 350ms);
  second.RecordStall(kStart + 1s, "host-9", 300ms);

  const ClusterActivity activity =
      SummarizeActivity({MakeNode("host-0", first.Serialize(kStart + 2s)),
                         MakeNode("host-1", second.Serialize(kStart + 2s)),
                         MakeNode("host-2", "not a serialized activity"),
                         MakeNode("host-9", first.Serialize(kStart + 2s), 4s)});

  EXPECT_EQ(activity.latency.GetSampleCount(), 2U);
  EXPECT_EQ(activity.EstimateLatency(0.999), 350ms);
  EXPECT_THAT(
      DiagnoseDelays(activity),
      testing::ElementsAre(
          "The source tier is saturated or unreachable: 1 read queued, the oldest for 2.00 s.",
          "Peer host-9 stalled the reads of 2 nodes for up to 300 ms, 2.00 s ago.",
          "No heartbeat from 1 node: host-9.",
          "The slowest read took 350 ms on host-1, from the regional tier through regional, 3.00 s "
          "ago."));
}

TEST(ClusterActivityTest, RemembersTheWaitOfACancelledSourceRead) {
  ActivityRecorder recorder;
  auto source_read = recorder.TrackSourceRead(kStart);
  std::ignore = recorder.Serialize(kStart + 3s);
  source_read.reset();
  EXPECT_THAT(
      DiagnoseDelays(SummarizeActivity({MakeNode("host-0", recorder.Serialize(kStart + 9s))})),
      testing::ElementsAre("The source tier delayed a read for at least 3.00 s, 7.00 s ago."));
}

}  // namespace
}  // namespace tidepool
