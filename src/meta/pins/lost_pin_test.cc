#include <gtest/gtest-spi.h>

#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// A reader holds a pin on the deleted version 1 through its host's node.
class LostPinTest : public ClusterTest {
 protected:
  LostPinTest() {
    Publish("a");
    Run(host.agent->WaitUntilJoined());
    plan = Require(reader.Open({kDataset}));
    Delete(1);
  }

  void LoseCatalog() {
    etcd.Restart({});
    Require(client.Recover());
  }

  void LoseNodeState() {
    host.RemoveStateFile("pins");
    StartNode(host);
  }

  void LoseCatalogAndNodeState() {
    host.StopNode();
    etcd.Restart({});
    LoseNodeState();
    Require(client.Recover());
  }

  void EndWaitAndCollect() {
    simulator.RunFor(15s);
    Require(client.ReleaseHost("host", /*only_if_awaited=*/true));
    Collect();
  }

  Host& host = AddHost("host");
  MetaClient& reader = AddReader(host, 100);
  ReadPlan plan;
};

TEST_F(LostPinTest, ReaderReplacesAPinThatItsNodeAndTheCatalogHaveLost) {
  LoseCatalogAndNodeState();
  EndWaitAndCollect();
  EXPECT_TRUE(IsIntact(plan.manifest_root));
  ASSERT_THAT(ListPins(), SizeIs(1));

  Require(reader.Close(kDataset, plan.pin));
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(LostPinTest, ReaderReplacesALostPinWhileItsNodeIsDown) {
  host.StopNode();
  LoseCatalog();
  EndWaitAndCollect();
  EXPECT_TRUE(IsIntact(plan.manifest_root));

  StartNode(host);
  simulator.RunFor(15s);
  Require(reader.Close(kDataset, plan.pin));
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(LostPinTest, ProcessReplacesALostPinThatItShares) {
  MetaClient& worker = AddReader(host, 101);
  const ReadPlan copy =
      Require(worker.Open({.dataset = kDataset, .version = 1, .parent_pin = plan.pin}));
  Require(reader.Close(kDataset, plan.pin));
  LoseCatalogAndNodeState();
  EndWaitAndCollect();
  EXPECT_TRUE(IsIntact(plan.manifest_root));

  Require(worker.Close(kDataset, copy.pin));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(LostPinTest, ReaderReplacesALostReplacement) {
  for (int loss_index = 0; loss_index < 2; ++loss_index) {
    host.StopNode();
    LoseCatalog();
    LoseNodeState();
    EndWaitAndCollect();
    EXPECT_TRUE(IsIntact(plan.manifest_root));
  }
  Require(reader.Close(kDataset, plan.pin));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(LostPinTest, OnlyAHandleFromAfterTheReplacementOpensTheDeletedVersion) {
  LoseCatalogAndNodeState();
  EndWaitAndCollect();
  simulator.RunFor(
      3s);  // The other metadata node polls the pin session table, and sees the end of the wait.
  const auto open_copy = [&](const std::string& pin) {
    return Run(AddReader(host, 101).Open({.dataset = kDataset, .version = 1, .parent_pin = pin}));
  };
  const std::string* replacement = plan.pin_replacement->FindNewestPin();
  ASSERT_NE(replacement, nullptr);
  EXPECT_THAT(open_copy(*replacement), IsOk());
  // A known issue.
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(open_copy(plan.pin), IsOk()), "deleted");
}

TEST_F(LostPinTest, OutageOfTheNodeAloneCreatesNoPin) {
  host.StopNode();
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), SizeIs(1));
}

TEST_F(LostPinTest, ReleasedPinIsNotReplaced) {
  Require(reader.Open({kDataset, Publish("b")}));
  host.StopNode();
  simulator.RunFor(10s);
  Require(client.ReleaseHost("host"));
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(ClusterTest, OpenFailsIfItsNamedPinHasACollectedVersion) {
  Publish("a");
  Require(client.CreatePin(kDataset, 1, "run"));
  const EpochRecord epoch = Require(ReadCurrentEpoch(*source)).value_or(EpochRecord{});
  const VersionRecord collected{.number = 1, .state = VersionState::kCollecting};
  Require(WriteSourceRecord(*source, GetRecordPath(kDataset, collected).Format(epoch), collected));
  Require(client.Recover());

  EXPECT_THAT(Run(WithTimeout(simulator.clock(), 5s, client.Open({kDataset, 1, "run"}))),
              FailsWith(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace tidepool
