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
      SummarizeActivity({.nodes = {MakeNode("host-0", first.Serialize(kStart + 2s)),
                                   MakeNode("host-1", second.Serialize(kStart + 2s)),
                                   MakeNode("host-2", "not a serialized activity"),
                                   MakeNode("host-9", first.Serialize(kStart + 2s), 4s)}});

  EXPECT_EQ(activity.latency.GetSampleCount(), 2U);
  EXPECT_EQ(activity.EstimateLatency(0.999), 350ms);
  EXPECT_THAT(
      DiagnoseDelays(activity),
      testing::ElementsAre(
          "The source tier is saturated, or slow to reach from 1 node: host-0. 1 read queued, the "
          "oldest for 2.00 s.",
          "Peer host-9 stalled the reads of 2 nodes for up to 300 ms, 2.00 s ago.",
          "No heartbeat from 1 node: host-9.",
          "The slowest read took 350 ms on host-1, from the regional tier through regional, 3.00 s "
          "ago."));
}

// Returns the rates of the tiers, for reports that cover 5 s.
std::vector<double> GetTierRates(ActivityRecorder& reader, ActivityRecorder& owner) {
  const ClusterActivity activity =
      SummarizeActivity({.nodes = {MakeNode("reader", reader.Serialize(kStart)),
                                   MakeNode("owner", owner.Serialize(kStart))}});
  std::vector<double> rates;
  rates.reserve(activity.tiers.size());
  for (const TierActivity& tier : activity.tiers) rates.push_back(tier.bytes_per_second);
  return rates;
}

TEST(ClusterActivityTest, AttributesPrefetchedBytesToTheTierThatHeldThem) {
  ActivityRecorder reader;
  ActivityRecorder owner;
  reader.RecordPrefetch(kStart, Tier::kFlash, 100);
  reader.RecordPrefetch(kStart, Tier::kPeer, 300);
  reader.RecordLocalHits(kStart, 1000);
  EXPECT_THAT(GetTierRates(reader, owner), testing::ElementsAre(120, 20, 60, 0, 0));
}

TEST(ClusterActivityTest, AttributesBytesThatAnOwnerLoadedInAdvanceToTheSource) {
  Counter source_bytes;
  ActivityRecorder reader;
  ActivityRecorder owner(&source_bytes);
  source_bytes.Add(250);
  reader.RecordPrefetch(kStart, Tier::kPeer, 1000);
  reader.RecordLocalHits(kStart, 1000);
  EXPECT_THAT(GetTierRates(reader, owner), testing::ElementsAre(0, 0, 150, 0, 50));
  source_bytes.Add(1750);
  EXPECT_THAT(GetTierRates(reader, owner), testing::ElementsAre(0, 0, 0, 0, 400));
}

TEST(ClusterActivityTest, AttributesFirstReadsOfEarlierLoadsToAnIdleSource) {
  ActivityRecorder reader;
  ActivityRecorder owner;
  reader.RecordPrefetch(kStart, Tier::kSource, 750);
  reader.RecordLocalHits(kStart, 1000);
  EXPECT_THAT(GetTierRates(reader, owner), testing::ElementsAre(50, 0, 0, 0, 150));
}

TEST(ClusterActivityTest, RemembersTheWaitOfACancelledSourceRead) {
  ActivityRecorder recorder;
  auto source_read = recorder.TrackSourceRead(kStart);
  std::ignore = recorder.Serialize(kStart + 3s);
  source_read.reset();
  EXPECT_THAT(
      DiagnoseDelays(
          SummarizeActivity({.nodes = {MakeNode("host-0", recorder.Serialize(kStart + 9s))}})),
      testing::ElementsAre(
          "The source tier delayed a read for at least 3.00 s, 7.00 s ago, on 1 node: host-0."));
}

TEST(ClusterActivityTest, MergesClientsIntoTheirHostAndExpiresTheirRates) {
  ActivityRecorder node;
  node.RecordRead(kStart, Tier::kPeer, "host-2", 500, 5ms);
  ActivityRecorder client;
  client.RecordStall(kStart, "host-0", 40ms);
  client.RecordRead(kStart, Tier::kPeer, "host-1", 1000, 45ms);
  ClusterStatus status{.nodes = {MakeNode("host-0", node.Serialize(kStart))},
                       .clients = {{"host-0", true, 2s, client.Serialize(kStart)}}};

  EXPECT_EQ(SummarizeActivity(status).hosts.at(0).bytes_per_second, 300);
  status.clients.front().report_age = 20s;
  EXPECT_EQ(SummarizeActivity(status).bytes_per_second, 100);
  EXPECT_THAT(
      DiagnoseDelays(SummarizeActivity(status)),
      testing::ElementsAre(
          "The node of host-0 stalled its own host's readers for up to 40.0 ms, 20.0 s ago.",
          "Local readers bypassed 1 node: host-0.",
          "The slowest read took 45.0 ms on host-0, from the peer tier through host-1, 20.0 s "
          "ago."));
}

}  // namespace
}  // namespace tidepool
