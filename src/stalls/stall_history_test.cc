#include "stalls/stall_history.h"

#include <gmock/gmock.h>

#include <format>

#include "read/tier.h"
#include "sim/simulator.h"
#include "stalls/stall_protocol.h"

namespace tidepool {
namespace {

using wire::DelayKind;

class StallHistoryTest : public testing::Test {
 protected:
  void Report(wire::DelayEventT event, Duration duration, Duration age = 0s) {
    event.duration_ns = duration.count();
    event.age_ns = age.count();
    history.AddReport({.events = {event}});
  }

  void ReportWait(const std::string& host, Duration duration, Duration age = 0s) {
    Report({.kind = DelayKind::Read, .host = host, .job = "train"}, duration, age);
  }

  void ReportFetch(const std::string& host, Tier tier, const std::string& server, Duration duration,
                   DelayKind kind = DelayKind::Fetch) {
    Report({.kind = kind, .host = host, .server = server, .tier = std::to_underlying(tier)},
           duration);
  }

  void ReportSilence(const std::string& host, const std::string& server, Duration duration) {
    Report({.kind = DelayKind::Silence, .host = host, .server = server}, duration);
  }

  wire::StallListT ListStalls(Duration max_age = 24h, Duration min_age = 0s) {
    return history.ListStalls(
        {.min_age_ns = min_age.count(), .max_age_ns = max_age.count(), .row_limit = 1000});
  }

  Duration GetLostTime(Duration max_age = 24h, Duration min_age = 0s) {
    Duration total{};
    for (const wire::JobStallsT& job : ListStalls(max_age, min_age).jobs)
      total += Duration(std::ranges::fold_left(job.lost_time_ns, int64_t{0}, std::plus()));
    return total;
  }

  // Returns the cause and server of the longest stall, hours later.
  std::string DescribeWorstStall() {
    simulator.RunFor(2h);
    const wire::StallT stall = ListStalls().jobs.at(0).worst_stalls.at(0);
    return std::format("{} {}", kStallCauseNames.at(stall.cause), stall.server);
  }

  Simulator simulator{1};
  StallHistory history{simulator.clock()};
};

TEST_F(StallHistoryTest, OverlappingWaitsOfAllHostsCountOnce) {
  for (int index = 0; index < 16384; ++index) ReportWait(std::format("host-{}", index), 100ms, 1s);
  ReportWait("slowest", 300ms, 950ms);
  ReportWait("other", 50ms);
  EXPECT_EQ(GetLostTime(), 350ms);
  simulator.RunFor(8h);
  EXPECT_EQ(GetLostTime(), 350ms);
  EXPECT_EQ(ListStalls().jobs.at(0).worst_stalls.at(0).host, "slowest");
  EXPECT_EQ(GetLostTime(7h), 0s);
  EXPECT_EQ(GetLostTime(24h, 9h), 0s);
}

TEST_F(StallHistoryTest, MetricLabelsAreUtf8AndTheReportedNameSelectsItsJob) {
  std::string long_name;
  while (long_name.size() <= kMaxDelayNameSize) long_name += "é";
  const std::string truncated_name = long_name.substr(0, kMaxDelayNameSize);
  Report({.kind = DelayKind::Read, .host = "host\xff", .job = truncated_name}, 200ms);
  ReportSilence("host\xff", "node\xfe", 200ms);
  simulator.RunFor(StallHistory::kSettlingDelay + 10s);

  MetricsWriter writer;
  history.WriteMetrics(writer);
  const std::string labels = std::format(
      "training_job=\"{}\uFFFD\",cause=\"silent_peer\",host=\"host\uFFFD\",server=\"node\uFFFD\"",
      long_name.substr(0, kMaxDelayNameSize - 1));
  EXPECT_THAT(writer.Serialize(), testing::HasSubstr(labels));
  EXPECT_EQ(history.ListStalls({.job = long_name, .max_age_ns = Duration(1h).count()}).jobs.size(),
            1);
}

TEST_F(StallHistoryTest, NamesASilentPeerThatAHedgeHasPassed) {
  const TimePoint start = simulator.clock().Now();
  simulator.RunFor(30ms);
  DelayBuffer buffer;
  buffer.AddDelay({{.kind = DelayKind::Silence, .server = "owner"}, start, start + 10ms});
  buffer.AddDelay({{.kind = DelayKind::Read, .job = "train"}, start, start + 30ms});
  history.AddReport(buffer.TakeReport(simulator.clock().Now(), "reader"));
  EXPECT_EQ(DescribeWorstStall(), "silent_peer owner");
}

TEST_F(StallHistoryTest, FollowsAFetchToTheSilentNodeBehindItsOwner) {
  ReportWait("reader", 200ms);
  ReportFetch("reader", Tier::kSource, "owner", 200ms);
  simulator.RunFor(3s);
  Report({.kind = DelayKind::Silence, .host = "owner", .server = "regional"}, 150ms, 3050ms);
  EXPECT_EQ(DescribeWorstStall(), "silent_peer regional");
}

TEST_F(StallHistoryTest, ShortSilenceDoesNotExplainALongSourceRead) {
  ReportWait("reader", 5s);
  ReportFetch("reader", Tier::kSource, "owner", 5s);
  ReportSilence("reader", "reader", 40ms);
  ReportSilence("owner", "regional", 40ms);
  EXPECT_EQ(DescribeWorstStall(), "source owner");
}

TEST_F(StallHistoryTest, FollowsTheHopWaitsOfATimedOutReadToTheSource) {
  ReportWait("reader", 500ms);
  ReportFetch("reader", Tier::kPeer, "owner", 490ms, DelayKind::HopWait);
  ReportFetch("owner", Tier::kRegional, "regional", 480ms, DelayKind::HopWait);
  ReportFetch("regional", Tier::kSource, "", 470ms, DelayKind::HopWait);
  EXPECT_EQ(DescribeWorstStall(), "source ");
}

TEST_F(StallHistoryTest, ShortHopWaitOfAPeerDoesNotExplainItsDelay) {
  ReportWait("reader", 500ms);
  ReportFetch("reader", Tier::kPeer, "owner", 490ms, DelayKind::HopWait);
  ReportFetch("owner", Tier::kSource, "", 100ms, DelayKind::HopWait);
  EXPECT_EQ(DescribeWorstStall(), "slow_peer owner");
}

TEST_F(StallHistoryTest, HopWaitOfAnotherHostDoesNotExplainAWait) {
  ReportWait("reader", 500ms);
  ReportFetch("other", Tier::kSource, "", 500ms, DelayKind::HopWait);
  EXPECT_EQ(DescribeWorstStall(), "transfer ");
}

TEST_F(StallHistoryTest, QueryNamesTheRemedyForAServerThatLacksTheMethod) {
  RpcServer server(simulator.AddMachine("meta").AddProcess());
  ASSERT_TRUE(server.Listen("meta:7600", {}));
  RpcClient rpc(simulator.AddMachine("client").AddProcess(), {});
  const Result<StallReport> report = simulator.Run(FetchStalls(rpc, {"meta:7600"}, {}));
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, testing::HasSubstr("upgrade the metadata nodes"));
}

TEST_F(StallHistoryTest, PausedHostDoesNotBlameItsPeers) {
  ReportWait("reader", 2s);
  ReportFetch("reader", Tier::kPeer, "owner", 2s);
  ReportSilence("reader", "owner", 2s);
  ReportSilence("reader", "reader", 2s);
  EXPECT_EQ(DescribeWorstStall(), "host_node reader");
}

TEST_F(StallHistoryTest, LongWaitIsOneStallAndIsInTheMetricsWhileItLasts) {
  for (Duration duration = 3s; duration <= 10min; duration += 3s) {
    simulator.RunFor(3s);
    ReportWait("reader", duration);
    Report({.kind = DelayKind::SourceQueue, .host = "owner"}, duration);
  }
  MetricsWriter writer;
  history.WriteMetrics(writer);
  EXPECT_THAT(writer.Serialize(),
              testing::ContainsRegex("lost_seconds_total.*\"source\". 5[0-9][0-9]"));
  EXPECT_EQ(DescribeWorstStall(), "source ");
  EXPECT_EQ(ListStalls().jobs.at(0).worst_stalls.size(), 1);
  EXPECT_EQ(GetLostTime(), 10min);
}

TEST_F(StallHistoryTest, FullRecordKeepsTheTotalTheWorstStallAndTheRestarts) {
  Report({.kind = DelayKind::Restore, .job = "train", .detail = "version 3"}, 20ms, 10s);
  ReportWait("slowest", 1s);
  constexpr int kStepCount = 3 * StallHistory::kMaxStallCount;
  for (int step = 0; step < kStepCount; ++step) {
    simulator.RunFor(2s);
    ReportWait("reader", 30ms);
  }
  simulator.RunFor(2h);
  const wire::JobStallsT job = ListStalls().jobs.at(0);
  EXPECT_EQ(job.worst_stalls.at(0).host, "slowest");
  EXPECT_EQ(job.restarts.at(0).detail, "version 3");
  EXPECT_NEAR(ToSeconds(GetLostTime()), 1.02 + (kStepCount * 0.03), 1e-6);
  simulator.RunFor(StallHistory::kRetention);
  EXPECT_THAT(ListStalls(StallHistory::kRetention).jobs, testing::IsEmpty());
}

TEST_F(StallHistoryTest, BoundsItsJobsAndIgnoresInvalidEvents) {
  ReportWait(std::string(256, 'x'), 1s);
  ReportWait("reader", Duration::max());
  ReportWait("reader", 1s, -1s);
  Report({.kind = DelayKind::Fetch, .tier = 200}, 1s);
  EXPECT_EQ(GetLostTime(), 0s);
  for (size_t index = 0; index < 2 * StallHistory::kMaxJobCount; ++index)
    Report({.kind = DelayKind::Open, .job = std::to_string(index)}, 1s);
  EXPECT_EQ(ListStalls().jobs.size(), StallHistory::kMaxJobCount);
}

}  // namespace
}  // namespace tidepool
