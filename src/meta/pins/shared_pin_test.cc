#include "control/meta_channel.h"
#include "control/pin_markers.h"
#include "control/pin_session.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class SharedPinTest : public ClusterTest {
 protected:
  SharedPinTest() {
    host.processes.set_listing_delay(25ms);
    Publish("a");
    Run(host.agent->WaitUntilJoined());
    original = Require(parent.Open({kDataset}));
  }

  Task<Result<ReadPlan>> OpenCopy(MetaClient& reader, const ReadPlan& plan) {
    return reader.Open({.dataset = kDataset, .version = 1, .parent_pin = plan.pin});
  }

  void SetMetadataPaused(bool is_paused) {
    for (MetaNode& node : metas) node.process.SetPaused(is_paused);
  }

  // Deletes the version, and expects that `reader`'s `copy` is the last thing that holds it.
  void ExpectHeldUntilClose(MetaClient& reader, const ReadPlan& copy) {
    Delete(1);
    simulator.RunFor(1min);
    EXPECT_EQ(Collect().version_count, 0);
    EXPECT_TRUE(IsIntact(copy.manifest_root));
    Require(reader.Close(kDataset, copy.pin));
    simulator.RunFor(5s);
    EXPECT_THAT(ListPins(), IsEmpty());
    EXPECT_EQ(Collect().version_count, 1);
  }

  Host& host = AddHost("host");
  MetaClient& parent = AddReader(host, 100);
  MetaClient& worker = AddReader(host, 200);
  ReadPlan original;
};

TEST_F(SharedPinTest, WorkersOpenAndCloseWithoutTheMetadataService) {
  SetMetadataPaused(true);
  for (int32_t pid = 201; pid <= 264; ++pid) {
    MetaClient& reader = AddReader(host, pid);
    const ReadPlan copy = Require(OpenCopy(reader, original));
    EXPECT_EQ(copy.version.content_id, original.version.content_id);
    EXPECT_EQ(copy.source, original.source);
    EXPECT_THAT(copy.members->members, SizeIs(1));
    Require(reader.Close(kDataset, copy.pin));
    Require(reader.Close(kDataset, copy.pin));
  }
  SetMetadataPaused(false);
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), SizeIs(1));
}

TEST_F(SharedPinTest, CopyOutlivesTheCloseOfTheOriginal) {
  const ReadPlan copy = Require(OpenCopy(worker, original));
  Require(parent.Close(kDataset, original.pin));
  ExpectHeldUntilClose(worker, copy);
}

TEST_F(SharedPinTest, CopyOfACopyOutlivesBothProcesses) {
  const ReadPlan copy = Require(OpenCopy(worker, original));
  host.processes.exited_pids = {100};
  simulator.RunFor(5s);
  MetaClient& grandchild = AddReader(host, 300);
  const ReadPlan second_copy = Require(OpenCopy(grandchild, copy));
  Require(worker.Close(kDataset, copy.pin));
  ExpectHeldUntilClose(grandchild, second_copy);
}

TEST_F(SharedPinTest, CopyOutlivesACloseWhileTheNodeIsDownAndTheLossOfItsState) {
  const ReadPlan copy = Require(OpenCopy(worker, original));
  host.StopNode();
  host.RemoveStateFile("pins");
  EXPECT_THAT(Run(parent.Close(kDataset, original.pin)), FailsWith(ErrorCode::kUnavailable));
  StartNode(host);
  ExpectHeldUntilClose(worker, copy);
}

TEST_F(SharedPinTest, HandleOfACopyOpensADeletedVersionOnAnotherHost) {
  const ReadPlan copy = Require(OpenCopy(worker, original));
  Delete(1);
  EXPECT_THAT(Run(OpenCopy(client, copy)), IsOk());
}

TEST_F(SharedPinTest, OpenWaitsForANodeThatRestartsWithoutTheMetadataService) {
  simulator.RunFor(1s);
  SetMetadataPaused(true);
  host.StopNode();
  const auto opened = Start(OpenCopy(worker, original));
  simulator.RunFor(3s);
  StartNode(host);
  const Result<ReadPlan> copy = Await(opened);
  ASSERT_THAT(copy, IsOk());
  SetMetadataPaused(false);
  host.processes.exited_pids = {100};
  ExpectHeldUntilClose(worker, *copy);
}

TEST_F(SharedPinTest, ReleasedPinInAnOutdatedStateFileIsNotShared) {
  host.process.machine().file_system().conditions().is_full = true;
  Require(parent.Close(kDataset, original.pin));
  Delete(1);
  EXPECT_EQ(Collect().version_count, 1);
  SetMetadataPaused(true);
  StartNode(host);
  EXPECT_THAT(Run(OpenCopy(worker, original)), FailsWith(ErrorCode::kDeadlineExceeded));
  SetMetadataPaused(false);
  simulator.RunFor(15s);
  EXPECT_THAT(Run(OpenCopy(worker, original)), FailsWith(ErrorCode::kNotFound));
}

TEST_F(SharedPinTest, MarkedPinOutlivesAStateThatCountsItAsReleased) {
  Require(parent.Close(kDataset, original.pin));
  host.StopNode();
  MetaChannel service(host.process, host.rpc, addresses, 10s);
  const PinMarkers markers(host.process, host.processes);
  const PinSession::Options options{
      .host = "host", .boot_ids = {host.processes.boot_id}, .markers = &markers};
  for (const PinRole role : {PinRole::kHolder, PinRole::kSharer}) {
    PinSession session(host.process, service, options);
    const wire::HolderT holder = EncodeHolder(host.processes.GetOwnIdentity(), "");
    const std::string pin =
        Require(session.Open({.dataset = kDataset, .version = 1, .holders = {holder}})).pin;
    Marker marker = host.processes.AddMarker(ComputeMarkerId(pin, role)).value();
    wire::HostPinsT state = session.ExportState();
    state.groups.clear();
    PinSession restarted(host.process, service, options);
    restarted.ImportState(state, markers);
    for (const size_t expected_count : {1, 0}) {
      Require(restarted.Synchronize());
      simulator.RunFor(1s);
      EXPECT_THAT(ListPins(), SizeIs(expected_count));
      marker.reset();
    }
  }
}

TEST_F(SharedPinTest, CopyOutlivesAListingThatSkipsItsMarker) {
  const ReadPlan copy = Require(OpenCopy(worker, original));
  host.processes.set_unlisted_id(ComputeMarkerId(original.pin, PinRole::kSharer));
  host.processes.exited_pids = {100};
  ExpectHeldUntilClose(worker, copy);
}

TEST_F(SharedPinTest, SecondNodeWithTheSameNameReleasesNoSharedPin) {
  SimProcess& process = host.process.machine().AddProcess();
  RpcClient rpc(process, {});
  const auto second_node =
      Require(HostAgent::Start(process, rpc,
                               {.metadata = addresses,
                                .member = {.name = "host", .addresses = {"host:7001"}},
                                .processes = &host.processes}));
  simulator.RunFor(15s);
  const ReadPlan copy = Require(OpenCopy(worker, original));
  host.processes.exited_pids = {100};
  ExpectHeldUntilClose(worker, copy);
}

TEST_F(SharedPinTest, SecondNodeWithTheSameNameDoesNotReportForAPausedOne) {
  SimProcess& process = host.process.machine().AddProcess();
  RpcClient rpc(process, {});
  const auto second_node =
      Require(HostAgent::Start(process, rpc,
                               {.metadata = addresses,
                                .member = {.name = "host", .addresses = {"host:7001"}},
                                .processes = &host.processes}));
  simulator.RunFor(15s);
  const ReadPlan plan = Require(worker.Open({kDataset, Publish("b")}));
  host.process.SetPaused(true);
  etcd.Restart({});
  Require(client.Recover());
  simulator.RunFor(1min);  // The second node takes the name.
  Delete(2);
  Collect();
  EXPECT_TRUE(IsIntact(plan.manifest_root));
}

TEST_F(SharedPinTest, CopyOutlivesTheReleaseByAClientThatKnowsNoSharing) {
  Require(parent.Close(kDataset, original.pin));
  MetaClient& unaware = AddClient(
      host.process.machine(),
      {.metadata = addresses, .node = "unix:/node", .process = {host.processes.boot_id, 1, 300}});
  const ReadPlan plan = Require(unaware.Open({kDataset}));
  const ReadPlan copy = Require(OpenCopy(worker, plan));
  Require(unaware.ReleasePin(kDataset, plan.pin));
  ExpectHeldUntilClose(worker, copy);
}

TEST_F(SharedPinTest, OperatorReleasesAPinThatIsShared) {
  Require(OpenCopy(worker, original));
  Require(client.ReleasePin(kDataset, original.pin));
  Delete(1);
  simulator.RunFor(15s);
  EXPECT_THAT(Run(OpenCopy(AddReader(host, 300), original)), FailsWith(ErrorCode::kNotFound));
}

TEST_F(SharedPinTest, CopyThatRacesTheCloseOfTheOriginalIsPinnedOrRefused) {
  Require(parent.Close(kDataset, original.pin));
  std::set<bool> outcomes;
  for (Duration delay = 0ms; delay < 50ms; delay += 1ms) {
    const uint64_t number = Publish(std::to_string(delay.count()));
    const ReadPlan plan = Require(parent.Open({kDataset, number}));
    const OpenRequest request{.dataset = kDataset, .version = number, .parent_pin = plan.pin};
    // An earlier copy makes the node list the markers before the release.
    Require(worker.Close(kDataset, Require(worker.Open(request)).pin));
    Delete(number);
    const auto closed = Start(parent.Close(kDataset, plan.pin));
    simulator.RunFor(delay);
    const Result<ReadPlan> copy = Run(worker.Open(request));
    EXPECT_THAT(Await(closed), IsOk());
    outcomes.insert(copy.has_value());
    if (!copy) continue;
    simulator.RunFor(5s);
    Collect();
    EXPECT_TRUE(IsIntact(copy->manifest_root));
    Require(worker.Close(kDataset, copy->pin));
  }
  EXPECT_THAT(outcomes, SizeIs(2));
  simulator.RunFor(5s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(SharedPinTest, MarkerThatASandboxHidesIsNoProofOfAnExit) {
  FakeProcessTable sandbox;
  sandbox.boot_id = "sandbox";
  SimProcess& process = host.process.machine().AddProcess();
  RpcClient rpc(process, {});
  MetaClient reader(process, rpc,
                    {.metadata = addresses,
                     .node = "unix:/node",
                     .process = {sandbox.boot_id, 1, 300},
                     .processes = &sandbox});
  const ReadPlan plan = Require(reader.Open({kDataset}));
  ASSERT_EQ(plan.node_name, "host");
  Require(parent.Close(kDataset, original.pin));
  ExpectHeldUntilClose(reader, plan);
}

TEST_F(SharedPinTest, NodeOfAnotherMachineCannotReportForAPausedOne) {
  host.process.SetPaused(true);
  etcd.Restart({});
  Require(client.Recover());
  SimProcess& process = client_machine.AddProcess();
  RpcClient rpc(process, {});
  MetaChannel channel(process, rpc, addresses, 10s);
  const std::string session_id(GetSessionId(ParseProcessPinName(original.pin)->group_id));
  wire::HostPinsT report{.host = "host", .boot_ids = {"other"}};
  report.round_id = Require(channel.Call(kSynchronizePins, report)).round_id;
  report.session_id = session_id;
  report.ended_session_ids = {session_id};
  report.is_complete = true;
  Require(channel.Call(kSynchronizePins, report));
  EXPECT_THAT(Require(client.GetClusterStatus()).awaited_hosts, testing::ElementsAre("host"));
}

}  // namespace
}  // namespace tidepool
