#include <gtest/gtest-spi.h>

#include "meta/records/pin_session_table.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class SourceLeaseTest : public ClusterTest {
 protected:
  SourceLeaseTest() {
    RestartEtcdAt({kEtcdEndpoint, "etcd:2379"});
    Publish("a");
    Require(client.CreatePin(kDataset, 1, "run"));
    Run(host.agent->WaitUntilJoined());
    simulator.RunFor(5s);
  }

  void SetSourceSilent(bool is_silent) {
    for (MetaNode& node : metas) {
      node.breakpoint.is_source_silent = is_silent;
      node.breakpoint.Resume();
    }
  }

  void RestartEtcdAt(std::vector<Address> endpoints) {
    for (MetaNode& node : metas) node.service.reset();
    config.etcd.endpoints = std::move(endpoints);
    etcd.Restart(etcd.data);
    for (const size_t index : {0, 1}) StartMeta(index);
    simulator.RunFor(10s);
  }

  void RestartWithLease(size_t index, Duration lease) {
    config.source_lease = lease;
    StartMeta(index);
    simulator.RunFor(3s);
  }

  // Starts a second cluster, of one metadata node, on the same source and at equal etcd endpoints.
  void StartOtherMeta(Duration lease) {
    other_service.reset();
    MetaConfig other_config = config;
    other_config.listen = "other:7600";
    other_config.source_lease = lease;
    other_service = Require(
        MetaService::Start(other_process, other_config,
                           {std::make_unique<MemoryCatalog>(other_process, other_etcd),
                            std::make_unique<InterceptedSource>(*source, other_breakpoint)}));
  }

  Duration MeasureRecovery(MetaClient& administrator) {
    const TimePoint start = other_process.clock().Now();
    Require(administrator.Recover());
    return other_process.clock().Now() - start;
  }

  void ExpectNoStaleAnswerAfterTakeover() {
    Require(other_client.Recover());
    Require(other_client.DeleteVersion(kDataset, 1));
    EXPECT_THAT(Run(short_timeout_client.ListVersions(kDataset)),
                FailsWith(ErrorCode::kUnavailable));
    EXPECT_THAT(Run(reader.Open({kDataset})), FailsWith(ErrorCode::kUnavailable));
  }

  Host& host = AddHost("host");
  MetaClient& reader = AddReader(host, 100);
  MetaClient& short_timeout_client =
      AddClient(client_machine, {.metadata = {addresses[0]}, .retry_timeout = 2s});
  SimProcess& other_process = simulator.AddMachine("other").AddProcess();
  MemoryCatalogServer other_etcd{.restart_counts = {100, 100, 100}};
  Breakpoint other_breakpoint;
  std::unique_ptr<MetaService> other_service;
  MetaClient& other_client = AddClient(client_machine, {.metadata = {"other:7600"}});
};

TEST_F(SourceLeaseTest, OnlyLatestAndListingsFailAfterTheLease) {
  SetSourceSilent(true);
  simulator.RunFor(115s);
  EXPECT_THAT(Run(reader.Open({kDataset})), IsOk());
  EXPECT_THAT(Run(client.ListDatasets()), IsOk());

  simulator.RunFor(5s);
  const Result<ReadPlan> latest = Run(reader.Open({kDataset}));
  ASSERT_THAT(latest, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(reader.Open({.dataset = kDataset, .draft = "a"})),
              FailsWith(ErrorCode::kUnavailable));
  const auto datasets = Run(client.ListDatasets());
  ASSERT_THAT(datasets, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(datasets.error().message, HasSubstr("source_lease"));
  EXPECT_THAT(Run(client.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Run(client.ListPins({})), FailsWith(ErrorCode::kUnavailable));
  // A cluster that has taken over may have published this number.
  const Result<ReadPlan> unknown = Run(reader.Open({kDataset, 2}));
  ASSERT_FALSE(unknown);
  EXPECT_TRUE(unknown.error().IsRetryable()) << unknown.error().message;
  EXPECT_THAT(Run(reader.Open({kDataset, 1})), IsOk());
  EXPECT_THAT(Run(reader.Open({.dataset = kDataset, .named_pin = "run"})), IsOk());

  SetSourceSilent(false);
  EXPECT_THAT(Run(reader.Open({kDataset})), IsOk());
}

TEST_F(SourceLeaseTest, LeaseCountsFromTheStartOfThePinSessionTableRead) {
  SetSourceSilent(true);
  simulator.RunFor(100s);
  // The pending read succeeds, and the source answers no later one.
  SetSourceSilent(false);
  simulator.RunFor(1ns);
  SetSourceSilent(true);

  simulator.RunFor(15s);
  EXPECT_THAT(Run(short_timeout_client.ListVersions(kDataset)), IsOk());
  simulator.RunFor(10s);
  EXPECT_THAT(Run(short_timeout_client.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(SourceLeaseTest, IsolatedClusterGivesNoStaleAnswerAfterATakeover) {
  StartOtherMeta(2s);
  SetSourceSilent(true);
  ExpectNoStaleAnswerAfterTakeover();
}

TEST_F(SourceLeaseTest, IsolatedClusterResolvesNoBaseAndDeniesNothingAfterATakeover) {
  StartOtherMeta(2s);
  SetSourceSilent(true);
  Require(other_client.Recover());
  Require(other_client.BeginDraft({.dataset = "new"}));
  Require(other_client.CreatePin(kDataset, 1, "new"));

  MetaClient& stale = short_timeout_client;
  const auto is_refused = FailsWith(ErrorCode::kUnavailable);
  EXPECT_THAT(Run(stale.BeginDraft({.dataset = kDataset, .base_version = kLatestVersion})),
              is_refused);
  EXPECT_THAT(Run(stale.BeginDraft({.dataset = kDataset, .base_draft = "a"})), is_refused);
  EXPECT_THAT(Run(stale.BeginDraft({.dataset = kDataset, .base_version = 2})), is_refused);
  EXPECT_THAT(Run(stale.CreatePin(kDataset, 2, "other")), is_refused);
  EXPECT_THAT(Run(stale.ReleasePin(kDataset, "new")), is_refused);
  EXPECT_THAT(Run(stale.DeleteVersion(kDataset, 2)), is_refused);
  EXPECT_THAT(Run(stale.SetRetention("new", 1)), is_refused);
}

TEST_F(SourceLeaseTest, WaitOutlastsARenewalJustBeforeTheClaim) {
  StartOtherMeta(2s);
  SetSourceSilent(true);
  other_breakpoint.held_key_part = "/recovery";  // It follows the takeover request.
  const auto recovery = Start(other_client.Recover());
  simulator.RunFor(3min);
  // The nodes read the source again, and their objection is too late.
  SetSourceSilent(false);
  simulator.RunFor(3s);
  SetSourceSilent(true);
  other_breakpoint.held_key_part.clear();
  other_breakpoint.Resume();
  ASSERT_THAT(Await(recovery), IsOk());
  Require(other_client.DeleteVersion(kDataset, 1));
  EXPECT_THAT(Run(short_timeout_client.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(SourceLeaseTest, InterruptedRecoveryWaitsAgain) {
  StartOtherMeta(2s);
  SetSourceSilent(true);
  ASSERT_THAT(Run(WithTimeout(other_process.clock(), 20s, other_client.Recover())),
              FailsWith(ErrorCode::kDeadlineExceeded));
  StartOtherMeta(2s);
  ExpectNoStaleAnswerAfterTakeover();
}

TEST_F(SourceLeaseTest, RecoveryWaitsForTheLongestLeaseOfTheEpoch) {
  RestartWithLease(0, 10min);
  RestartWithLease(1, 2s);
  StartOtherMeta(2s);
  SetSourceSilent(true);
  ExpectNoStaleAnswerAfterTakeover();
}

TEST_F(SourceLeaseTest, RecoveryInTheSameEtcdDoesNotWaitAndAppliesAShorterLease) {
  RestartWithLease(0, 2s);
  RestartWithLease(1, 2s);
  EXPECT_LT(MeasureRecovery(client), 10s);

  for (MetaNode& node : metas) node.service.reset();
  StartOtherMeta(2s);
  EXPECT_LT(MeasureRecovery(other_client), 15s);
}

TEST_F(SourceLeaseTest, RecoveryOfAnEmptiedEtcdWaitsUnlessItsEndpointsAreLoopback) {
  etcd.Restart({});
  EXPECT_GT(MeasureRecovery(client), config.source_lease);

  RestartEtcdAt({kEtcdEndpoint});
  etcd.Restart({});
  EXPECT_LT(MeasureRecovery(client), 10s);
}

TEST_F(SourceLeaseTest, SuspensionOfTheMachineEndsTheLease) {
  Duration suspended_time{};
  MetaNode& node = metas[0];
  node.service.reset();
  config.listen = addresses[0];
  node.service = Require(MetaService::Start(
      node.process, config,
      {std::make_unique<MemoryCatalog>(node.process, etcd),
       std::make_unique<InterceptedSource>(*source, node.breakpoint),
       [&] { return node.process.clock().Now().time_since_epoch() + suspended_time; }}));
  simulator.RunFor(3s);
  SetSourceSilent(true);
  simulator.RunFor(1s);
  EXPECT_THAT(Require(short_timeout_client.ListVersions(kDataset)), SizeIs(1));
  suspended_time = 2min;
  EXPECT_THAT(Run(short_timeout_client.ListVersions(kDataset)), FailsWith(ErrorCode::kUnavailable));
  node.service.reset();
}

TEST_F(SourceLeaseTest, HighestNumberNeedsNoLease) {
  SetSourceSilent(true);
  simulator.RunFor(3min);
  EXPECT_EQ(Run(short_timeout_client.GetHighestNumber(kDataset)), 1);
  EXPECT_THAT(Run(short_timeout_client.ListDrafts(kDataset)), FailsWith(ErrorCode::kUnavailable));
}

TEST_F(SourceLeaseTest, EveryNodeReportsAWaitingRecoveryAndASecondOneDoesNotRestartIt) {
  etcd.Restart({});
  const auto recovery = Start(first.Recover());
  simulator.RunFor(100s);
  for (MetaClient* observer : {&first, &second}) {
    EXPECT_THAT(Require(observer->GetClusterStatus()).problems,
                testing::ElementsAre(HasSubstr("a recovery is in progress")));
  }
  const Result<ReadPlan> plan = Run(short_timeout_client.Open({kDataset}));
  ASSERT_THAT(plan, FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(plan.error().message, HasSubstr("a recovery is in progress"));

  EXPECT_LT(MeasureRecovery(second), 1min);
  EXPECT_THAT(Await(recovery), IsOk());
}

TEST_F(SourceLeaseTest, InterruptedRecoveryIsNotReportedAsInProgress) {
  etcd.Restart({});
  std::ignore = Run(WithTimeout(other_process.clock(), 20s, first.Recover()));
  StartMeta(0);
  simulator.RunFor(10s);
  const ClusterStatus status = Require(second.GetClusterStatus());
  EXPECT_TRUE(status.needs_recovery);
  EXPECT_THAT(status.problems, testing::IsEmpty());
}

// A known issue: the delay of that write counts as the source's latency.
TEST_F(SourceLeaseTest, OutageOfTheTakeoverRequestProlongsTheWaitForARefusal) {
  RestartEtcdAt({kEtcdEndpoint});
  etcd.Restart({});
  simulator.RunFor(5s);
  metas[0].breakpoint.held_key_part = "control/roster/";
  const auto recovery = Start(first.Recover());
  simulator.RunFor(20s);
  metas[0].breakpoint.held_key_part.clear();
  metas[0].breakpoint.Resume();
  simulator.RunFor(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(recovery->has_value()), "recovery");
  simulator.RunFor(2min);
  ASSERT_TRUE(recovery->has_value());
  EXPECT_THAT(Await(recovery), IsOk());
}

// A known issue. The nodes of 1f1213b record no lease, and a recovery cannot reach their etcd here.
TEST_F(SourceLeaseTest, IsolatedClusterWithoutALeaseGivesAStaleAnswer) {
  SetSourceSilent(true);
  PinSessionTableStore session_table(*source);
  Require(session_table.Refresh());
  Require(session_table.Update(
      [](PinSessionTable& next) { return std::exchange(next.header.lease_ms, 0) != 0; }));
  StartOtherMeta(2s);
  Require(other_client.Recover());
  Require(other_client.DeleteVersion(kDataset, 1));
  const auto versions = Run(short_timeout_client.ListVersions(kDataset));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(versions, FailsWith(ErrorCode::kUnavailable)), "versions");
}

}  // namespace
}  // namespace tidepool
