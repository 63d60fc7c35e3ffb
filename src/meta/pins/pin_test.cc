#include <gtest/gtest-spi.h>

#include "control/meta_channel.h"
#include "meta/catalog/catalog_keys.h"
#include "meta/server/epoch_services.h"
#include "meta/testing/meta_testing.h"

namespace tidepool {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

class PinTest : public ClusterTest {
 protected:
  PinTest() {
    Publish("a");
    Run(host.agent->WaitUntilJoined());
  }

  Host& host = AddHost("host");
  MetaClient& reader = AddReader(host, 100);
};

TEST_F(PinTest, NamedPinKeepsItsVersionWhileLatestMoves) {
  const OpenRequest request{.dataset = kDataset, .named_pin = "run"};
  Require(reader.Close(kDataset, Require(reader.Open(request)).pin));
  Publish("b");
  Delete(1);
  EXPECT_EQ(Collect().version_count, 0);
  EXPECT_EQ(Require(client.Open(request)).version.number, 1);
  EXPECT_THAT(Run(client.Open({kDataset, 2, "run"})), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(Run(client.CreatePin(kDataset, 1, "late")), FailsWith(ErrorCode::kNotFound));

  Require(client.ReleasePin(kDataset, "run"));
  EXPECT_THAT(Run(client.ReleasePin(kDataset, "run")), FailsWith(ErrorCode::kNotFound));
  EXPECT_EQ(Require(reader.Open(request)).version.number, 2);
}

TEST_F(PinTest, HandleOpensADeletedVersionOnlyWhileItsPinExists) {
  const ReadPlan parent = Require(reader.Open({kDataset}));
  Delete(1);
  const OpenRequest request{.dataset = kDataset, .version = 1, .parent_pin = parent.pin};
  const ReadPlan child = Require(client.Open(request));
  Require(reader.Close(kDataset, parent.pin));
  EXPECT_THAT(Run(client.Open(request)), FailsWith(ErrorCode::kNotFound));
  Collect();
  EXPECT_TRUE(IsIntact(child.manifest_root));
}

TEST_F(PinTest, ConcurrentOpensShareCatalogRecords) {
  std::vector<Task<Result<ReadPlan>>> opens;
  for (int32_t pid = 1; pid <= 16; ++pid) opens.push_back(AddReader(host, pid).Open({kDataset}));
  for (const Result<ReadPlan>& plan : Run(WhenAll(std::move(opens)))) {
    EXPECT_THAT(plan.value().members->members, ElementsAre(Field(&Member::name, "host")));
  }
  EXPECT_THAT(ListPins(), SizeIs(16));
  const auto is_group = [](const auto& entry) {
    return entry.first.starts_with(kAllPinGroupsPrefix);
  };
  EXPECT_LE(std::ranges::count_if(etcd.data.entries, is_group), 2);
}

TEST_F(PinTest, PartitionedReaderKeepsItsPinThroughClockJumps) {
  const ReadPlan plan = Require(reader.Open({kDataset}));
  simulator.RunFor(10s);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::is_stale, false)));
  simulator.network().Block("host", "*");
  Delete(1);
  for (MetaNode& node : metas) node.process.clock().ShiftWallTime(24h * 365);
  simulator.RunFor(30min);
  EXPECT_EQ(Collect().version_count, 0);
  EXPECT_TRUE(IsIntact(plan.manifest_root));
  EXPECT_THAT(ListPins(),
              ElementsAre(AllOf(Field(&PinInfo::is_stale, true),
                                Field(&PinInfo::held_bytes, plan.version.total_bytes))));

  EXPECT_THAT(Run(client.ReleaseHost("typo")), FailsWith(ErrorCode::kNotFound));
  Require(client.ReleaseHost("host"));
  EXPECT_EQ(Collect().version_count, 1);
  EXPECT_THAT(ListBlobs(), IsEmpty());
}

TEST_F(PinTest, PinsSurviveNodeRestartsAndEndWithTheirProcesses) {
  const ReadPlan plan = Require(reader.Open({kDataset}));
  Require(AddReader(host, 200).Open({kDataset}));
  host.StopNode();
  host.processes.exited_pids = {200};
  StartNode(host);
  simulator.RunFor(1s);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plan.pin)));

  host.RemoveStateFile("pins");
  StartNode(host);
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), SizeIs(1));
  host.processes.exited_pids.insert(100);
  simulator.RunFor(1s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, RebootReleasesPinsButAReusedNodeNameDoesNot) {
  Require(reader.Open({kDataset}));
  RemoveClient(reader);
  host.RemoveStateFile("pins");
  host.processes.boot_id = "rebooted";
  StartNode(host);
  simulator.RunFor(9s);  // The node excludes a running copy for 10 s.
  EXPECT_THAT(ListPins(), SizeIs(1));
  simulator.RunFor(2s);
  EXPECT_THAT(ListPins(), IsEmpty());

  Require(AddReader(host, 200).Open({kDataset}));
  simulator.RunFor(1s);
  host.RemoveStateFile("pins");
  host.RemoveStateFile("boots");
  host.processes.boot_id = "another machine";
  StartNode(host);
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::is_stale, true)));
}

class CopiedStateTest : public PinTest {
 protected:
  CopiedStateTest() {
    Require(reader.Open({kDataset}));
    Delete(1);
    copy_processes.boot_id = "copy";
  }

  // The second agent loads the same files under another boot id, and then overwrites them.
  void StartCopy(const Address& address) {
    copy.reset();
    copy = Require(HostAgent::Start(host.process, host.rpc,
                                    {.metadata = addresses,
                                     .member = {.name = "host", .addresses = {address}},
                                     .state_directory = "/state",
                                     .processes = &copy_processes}));
    simulator.RunFor(1min);
  }

  FakeProcessTable copy_processes;
  std::unique_ptr<HostAgent> copy;
};

TEST_F(CopiedStateTest, CopyOfARunningNodeReleasesNoPin) {
  StartCopy("host:7000");
  EXPECT_EQ(Collect().version_count, 0);

  host.StopNode();
  StartCopy("host:7000");
  EXPECT_EQ(Collect().version_count, 0);
  Require(client.Recover());
  simulator.RunFor(1min);
  EXPECT_EQ(Collect().version_count, 0);
}

TEST_F(CopiedStateTest, CopyOfAStoppedNodeAtAnotherAddressReleasesNoPin) {
  host.StopNode();
  StartCopy("copy:7000");
  EXPECT_EQ(Collect().version_count, 0);
}

TEST_F(CopiedStateTest, CopyOfAStoppedNodeWithAnotherUuidLeavesStalePins) {
  host.StopNode();
  copy_processes.machine_id = "copy";
  StartCopy("host:7000");
  EXPECT_EQ(Collect().version_count, 0);
  Require(client.ReleaseHost("host"));
  EXPECT_EQ(Collect().version_count, 1);
}

// A known issue: the copy has the state and the identity that the machine has after a reboot.
TEST_F(CopiedStateTest, CopyOfAStoppedNodeWithTheSameUuidEqualsAReboot) {
  host.StopNode();
  RemoveClient(reader);  // It is paused, so it replaces no pin.
  StartCopy("host:7000");
  const uint64_t collected_count = Collect().version_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(collected_count, 0), "collected_count");
}

TEST_F(CopiedStateTest, CopyOfAStoppedNodeWithoutAReadableUuidLeavesStalePins) {
  host.processes.machine_id = copy_processes.machine_id = "";
  StartNode(host);
  simulator.RunFor(1s);
  host.StopNode();
  StartCopy("host:7000");
  EXPECT_EQ(Collect().version_count, 0);
  Require(client.ReleaseHost("host"));
  EXPECT_EQ(Collect().version_count, 1);
}

TEST_F(PinTest, AnyNumberOfClosesApplyWhenTheNodeReturns) {
  std::vector<std::string> pins(2 * kMaxAbandonedOpenCount + 10);
  for (std::string& pin : pins) pin = Require(reader.Open({kDataset})).pin;
  host.StopNode();
  for (const std::string& pin : pins | std::views::drop(1))
    ASSERT_THAT(Run(reader.Close(kDataset, pin)), FailsWith(ErrorCode::kUnavailable));
  StartNode(host);
  simulator.RunFor(20s);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, pins.front())));
}

TEST_F(PinTest, PinThatAnOperatorHasReleasedIsNotRegisteredAgain) {
  Require(client.ReleasePin(kDataset, Require(reader.Open({kDataset})).pin));
  Require(first.Open({kDataset}));
  Require(client.ReleaseHost("direct:client", /*only_if_awaited=*/false, /*is_forced=*/true));
  etcd.Restart(etcd.data);
  simulator.RunFor(20s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, ReleaseOfAnotherMachinesDirectPinsMustBeForced) {
  Require(AddClient(simulator.AddMachine("laptop"), {.metadata = addresses}).Open({kDataset}));
  simulator.network().Block("laptop", "*");
  simulator.RunFor(1min);
  EXPECT_THAT(Run(reader.ReleaseHost("direct:laptop")), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(ListPins(), SizeIs(1));
  Require(reader.ReleaseHost("direct:laptop", /*only_if_awaited=*/false, /*is_forced=*/true));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, KeysOfReleasedPinsAreErasedAfterTheirVersionIsCollected) {
  const auto count_keys = [&] {
    return std::ranges::count_if(etcd.data.entries | std::views::keys, [](const std::string& key) {
      return key.starts_with(GetReleasedGroupKey());
    });
  };
  Require(client.ReleasePin(kDataset, Require(reader.Open({kDataset})).pin));
  Require(first.Open({kDataset}));
  Require(client.ReleaseHost("direct:client", /*only_if_awaited=*/false, /*is_forced=*/true));
  simulator.RunFor(2 * kTombstoneLifetime);
  EXPECT_EQ(count_keys(), 2);
  Delete(1);
  Collect();
  simulator.RunFor(2 * kTombstoneLifetime);
  EXPECT_EQ(count_keys(), 0);
}

TEST_F(PinTest, DelayedTransactionDoesNotRecreateADirectPin) {
  std::vector<CatalogTransaction>& transactions = etcd.received_transactions.emplace();
  const ReadPlan plan = Require(client.Open({kDataset}));
  const std::vector<CatalogTransaction> duplicates = transactions;
  Require(client.Close(kDataset, plan.pin));
  Run(client.EndSession());
  for (const CatalogTransaction& duplicate : duplicates)
    ASSERT_THAT(etcd.data.Apply(duplicate), IsOk());
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, OnlyASessionWithoutPinsEnds) {
  MetaClient& holder = AddClient(simulator.AddMachine("holder"), {.metadata = addresses});
  Require(holder.Open({kDataset}));
  Require(client.Close(kDataset, Require(client.Open({kDataset})).pin));
  Run(holder.EndSession());
  Run(client.EndSession());
  for (const char* machine : {"holder", "client"}) simulator.network().Block(machine, "*");
  etcd.Restart(etcd.data);
  simulator.RunFor(5s);
  EXPECT_THAT(Require(reader.GetClusterStatus()).awaited_hosts, ElementsAre("direct:holder"));
}

// A server of e71df29 drops the fields that it does not know.
TEST_F(PinTest, ServerThatIgnoresTheDraftNameCreatesNoPin) {
  Publish("b");
  MetaChannel service(host.process, host.rpc, addresses, 10s);
  RpcServer server(host.process);
  RegisterControlMethod(server, kConfirmCluster,
                        [&](wire::ClusterIdentityT request, const PeerIdentity&) {
                          return service.Call(kConfirmCluster, std::move(request));
                        });
  RegisterControlMethod(server, kCreateNamedPin,
                        [&](wire::NamedPinRequestT request, const PeerIdentity&) {
                          request.draft.clear();
                          return service.Call(kCreateNamedPin, std::move(request));
                        });
  ASSERT_THAT(server.Listen("host:7600", {}), IsOk());
  MetaClient& upgraded = AddClient(client_machine, {.metadata = {"host:7600"}});
  EXPECT_THAT(Run(upgraded.CreatePin(kDataset, kLatestVersion, "run", "a")),
              FailsWith(ErrorCode::kNotFound));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, ReleaseOfALostHostKeepsThePinsOfItsReplacement) {
  Require(reader.Open({kDataset}));
  simulator.RunFor(1s);
  host.RemoveStateFile("pins");
  host.RemoveStateFile("boots");
  host.processes.boot_id = "replacement";
  StartNode(host);
  const ReadPlan plan = Require(AddReader(host, 200).Open({kDataset}));
  simulator.RunFor(10s);
  Require(client.ReleaseHost("host"));
  EXPECT_THAT(Run(client.ReleaseHost("host")), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plan.pin)));
}

TEST_F(PinTest, OpenBypassesAPausedNodeWhichLaterWatchesThePin) {
  host.process.SetPaused(true);
  const ReadPlan plan = Require(reader.Open({kDataset}));
  host.process.SetPaused(false);
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::name, plan.pin)));
  host.processes.exited_pids = {100};
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, RequestAbandonedAtAPausedNodeNeverCreatesTheNamedPinAgain) {
  const auto plan = Start(reader.Open({.dataset = kDataset, .named_pin = "run"}));
  simulator.RunFor(500us);
  host.process.SetPaused(true);
  Require(client.Close(kDataset, Await(plan).value().pin));
  Require(client.ReleasePin(kDataset, "run"));
  host.process.SetPaused(false);
  simulator.RunFor(30s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, FirstOpenThatIsCancelledAtAnyTimeLeavesNoPin) {
  etcd.max_delay = 0s;
  size_t success_count = 0;
  for (Duration timeout = 1us; success_count < 200; timeout += 1us) {
    // The first open of a client also copies the member list, after it has received its pin.
    if (Run(WithTimeout(simulator.clock(), timeout, AddReader(host, 100).Open({kDataset}))))
      ++success_count;
    simulator.RunFor(10ms);
  }
  simulator.RunFor(5s);
  EXPECT_EQ(ListPins().size(), success_count);
}

TEST_F(PinTest, OpenFailsOverFromEitherPausedMetadataNode) {
  for (MetaNode& node : metas) {
    node.process.SetPaused(true);
    const ReadPlan plan = Require(WithTimeout(simulator.clock(), 2s, reader.Open({kDataset})));
    Require(reader.Close(kDataset, plan.pin));
    node.process.SetPaused(false);
  }
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, ReleaseDuringACatalogOutageCompletesLater) {
  const ReadPlan plan = Require(reader.Open({kDataset}));
  etcd.request_loss_probability = 1;
  EXPECT_THAT(Run(reader.Close(kDataset, plan.pin)), FailsWith(ErrorCode::kUnavailable));
  etcd.request_loss_probability = 0;
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, CloseWhileTheNodeIsDownTakesEffectWithoutTheClient) {
  SimProcess& process = host.process.machine().AddProcess();
  RpcClient rpc(process, {});
  {
    MetaClient temporary(process, rpc,
                         {.metadata = addresses,
                          .node = "unix:/node",
                          .process = {host.processes.boot_id, 1, 200},
                          .processes = &host.processes});
    const ReadPlan plan = Require(temporary.Open({kDataset}));
    host.StopNode();
    EXPECT_THAT(Run(temporary.Close(kDataset, plan.pin)), FailsWith(ErrorCode::kUnavailable));
  }
  StartNode(host);
  simulator.RunFor(15s);
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, HostThatOneMetadataNodeHearsKeepsItsPins) {
  Require(reader.Open({kDataset}));
  for (const char* name : {"meta-0", "meta-1"}) {
    simulator.network().Block("host", name);
    simulator.RunFor(1min);
    EXPECT_THAT(Run(client.ReleaseHost("host")), FailsWith(ErrorCode::kConflict));
    simulator.network().Unblock("host", name);
    simulator.RunFor(1min);
  }
  EXPECT_THAT(ListPins(), SizeIs(1));
}

TEST_F(PinTest, PinIsListedAsStaleOnlyOnceItCanBeReleased) {
  Require(reader.Open({kDataset}));
  for (const char* name : {"meta-0", "meta-1"}) {
    simulator.network().Block("host", name);
    simulator.RunFor(1min);
    EXPECT_FALSE(Require(client.ListPins({})).at(0).is_stale) << name;
    simulator.network().Unblock("host", name);
    simulator.RunFor(1min);
  }
  simulator.network().Block("host", "*");
  while (!Require(client.ListPins({})).at(0).is_stale) simulator.RunFor(10ms);
  EXPECT_THAT(Run(client.ReleaseHost("host")), IsOk());
}

TEST_F(PinTest, HostReleaseRequiresAnAnswerOfEveryMetadataNode) {
  Require(reader.Open({kDataset}));
  simulator.network().Block("host", "meta-0");
  simulator.network().Block("client", "meta-1");
  simulator.RunFor(1min);
  EXPECT_THAT(Run(client.ReleaseHost("host")), FailsWith(ErrorCode::kUnavailable));
  EXPECT_THAT(Require(first.ListPins({})), SizeIs(1));

  Require(client.Open({kDataset}));  // Heartbeats say nothing about direct pins.
  EXPECT_THAT(
      Run(client.ReleaseHost("direct:client", /*only_if_awaited=*/false, /*is_forced=*/true)),
      IsOk());
}

TEST_F(PinTest, NamedPinIsListedOnlyOnceTheSourceHasItsRecord) {
  source_machine.file_system().conditions().is_full = true;
  EXPECT_FALSE(Run(client.CreatePin(kDataset, 1, "run")));
  EXPECT_THAT(ListPins(), IsEmpty());
  source_machine.file_system().conditions().is_full = false;
  Require(client.CreatePin(kDataset, 1, "run"));
  EXPECT_THAT(ListPins(), SizeIs(1));
}

TEST(NamedPinTest, ListHasEveryCreationThatHasChosenItsVersion) {
  for (size_t step_count = 0;; ++step_count) {
    TestCluster cluster;
    cluster.Publish("a");
    bool is_listed = false;
    const auto pin = cluster.InterleaveAtStep(
        step_count, cluster.first.CreatePin(kDataset, kLatestVersion, "run"), [&] {
          is_listed = !cluster.ListPins().empty();
          cluster.Publish("b");
        });
    if (!pin) break;
    EXPECT_EQ(pin->value().version, is_listed ? 1 : 2) << step_count;
  }
}

TEST_F(PinTest, PendingPinOfAnEarlierVersionIsNeitherReportedNorDenied) {
  Publish("b");
  source_machine.file_system().conditions().is_full = true;
  EXPECT_FALSE(Run(client.CreatePin(kDataset, 1, "run")));
  EXPECT_TRUE(Run(client.ListPins(kDataset)).error_or(Error{}).IsRetryable());
  EXPECT_TRUE(Run(client.CreatePin(kDataset, 2, "run")).error_or(Error{}).IsRetryable());
  source_machine.file_system().conditions().is_full = false;
  EXPECT_THAT(Run(client.CreatePin(kDataset, 2, "run")), FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(ListPins(), SizeIs(1));
}

TEST_F(PinTest, PendingPinsOfManyDatasetsDoNotFailTheList) {
  std::vector<Task<Result<PinInfo>>> creations;
  for (int index = 0; index < 20; ++index) {
    const std::string dataset = std::format("dataset-{}", index);
    const DraftInfo draft = Require(client.BeginDraft({.dataset = dataset}));
    Require(client.FinishWriter(dataset, draft.attempt, "main", WriteFragment(draft, "a")));
    Require(client.Commit(dataset, draft.attempt, {"main"}));
    creations.push_back(client.CreatePin(dataset, 1, "run"));
  }
  source_machine.file_system().conditions().latency = 1h;
  std::ignore = Run(WhenAll(std::move(creations)));
  EXPECT_THAT(Run(client.ListPins({})), IsOk());
}

TEST_F(PinTest, ReleaseForOneVersionSparesAPinThatHasMoved) {
  Publish("b");
  Require(client.CreatePin(kDataset, 2, "run"));
  EXPECT_THAT(Run(client.ReleaseVersionPin(kDataset, 1, "run")), FailsWith(ErrorCode::kNotFound));
  EXPECT_EQ(Require(client.ReleaseVersionPin(kDataset, 2, "run")).version, 2);
}

TEST_F(PinTest, OpenOfOtherContentCreatesNoNamedPin) {
  EXPECT_THAT(Run(reader.Open({.dataset = kDataset, .named_pin = "run", .content_id = "other"})),
              FailsWith(ErrorCode::kConflict));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, FullSourceRefusesOnlyHostsThatARecoveryWouldNotKnow) {
  source_machine.file_system().conditions().is_full = true;
  EXPECT_THAT(Run(reader.Open({kDataset})), IsOk());
  EXPECT_TRUE(Run(client.Open({kDataset})).error_or(Error{}).IsRetryable());
  source_machine.file_system().conditions().is_full = false;
  EXPECT_THAT(Run(client.Open({kDataset})), IsOk());
}

TEST_F(PinTest, OpenBypassesANodeThatCannotSaveThePin) {
  host.process.machine().file_system().conditions().is_full = true;
  EXPECT_THAT(Run(reader.Open({kDataset})), IsOk());
  StartNode(host);
  simulator.RunFor(1min);
  EXPECT_THAT(ListPins(), ElementsAre(Field(&PinInfo::holder, "direct:host pid 100")));
}

TEST_F(PinTest, OnlyTheOwnerOrAnAdministratorReleasesAPin) {
  SimProcess& process = client_machine.AddProcess();
  MemoryCatalog catalog(process, etcd);
  EpochServices services(process, config, catalog, *source, *Require(ReadCurrentEpoch(*source)));
  const PeerIdentity owner{.roles = {Role::kReader}, .name = "owner"};
  const PeerIdentity other{.roles = {Role::kReader, Role::kPublisher}, .name = "other"};
  const PeerIdentity admin{.roles = {Role::kAdmin}, .name = "admin"};
  const std::string id = GenerateId(process.random());

  Require(services.named_pins.CreatePin(
      {.dataset = kDataset, .name = "run", .id = id, .owner = "other", .release_count = 0}, owner));
  const wire::NamedReleaseRequestT named{.dataset = kDataset, .id = id, .request_id = id};
  EXPECT_THAT(Run(services.named_pins.ReleasePin(named, other)),
              FailsWith(ErrorCode::kPermissionDenied));
  Require(services.process_pins.OpenVersion(
      {.dataset = kDataset, .id = id, .host = "host", .holders = {{.owner = "other"}}}, owner));
  const wire::ReleaseRequestT unnamed{.dataset = kDataset, .pins = {FormatProcessPinName(id, 0)}};
  EXPECT_THAT(Run(services.process_pins.ReleasePins(unnamed, other)),
              FailsWith(ErrorCode::kPermissionDenied));
  EXPECT_THAT(ListPins(), SizeIs(2));

  Require(services.named_pins.ReleasePin(named, admin));
  Require(services.process_pins.ReleasePins(unnamed, owner));
  EXPECT_THAT(ListPins(), IsEmpty());
}

TEST_F(PinTest, OnlyTheOwnerEndsASession) {
  SimProcess& process = client_machine.AddProcess();
  MemoryCatalog catalog(process, etcd);
  EpochServices services(process, config, catalog, *source, *Require(ReadCurrentEpoch(*source)));
  const PeerIdentity owner{.roles = {Role::kReader}, .name = "owner"};
  const PeerIdentity other{.roles = {Role::kReader}, .name = "other"};
  const std::string id = "0123456789abcdef";
  Require(services.process_pins.OpenVersion(
      {.dataset = kDataset, .id = id + "-1", .host = "laptop", .is_direct = true, .holders = {{}}},
      owner));

  Require(services.deactivator.EndSession({.session_id = id}, other));
  EXPECT_NE(services.context.session_table.current().FindSession(id), nullptr);
  Require(services.deactivator.EndSession({.session_id = id}, owner));
  EXPECT_EQ(services.context.session_table.current().FindSession(id), nullptr);
}

TEST(PinRaceTest, OpenRacingDeleteAndCollectionGetsAnIntactVersionOrNotFound) {
  for (const char* named_pin : {"", "run"}) {
    std::set<bool> outcomes;
    for (size_t step = 0;; ++step) {
      SCOPED_TRACE(std::format("pin '{}', step {}", named_pin, step));
      TestCluster cluster;
      cluster.Publish("a");
      const auto plan =
          cluster.InterleaveAtStep(step, cluster.first.Open({kDataset, 1, named_pin}), [&] {
            cluster.Delete(1);
            cluster.Collect();
          });
      if (!plan) break;
      outcomes.insert(plan->has_value());
      EXPECT_TRUE(*plan ? cluster.IsIntact((*plan)->manifest_root)
                        : GetErrorCode(*plan) == ErrorCode::kNotFound);
    }
    EXPECT_THAT(outcomes, ElementsAre(false, true));
  }
}

TEST(PinRaceTest, RanksAgreeOnANamedPinWhileLatestMoves) {
  const OpenRequest request{.dataset = kDataset, .named_pin = "run"};
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("a");
    uint64_t other_version = 0;
    const auto plan = cluster.InterleaveAtStep(step, cluster.first.Open(request), [&] {
      cluster.Publish("b");
      other_version = cluster.Require(cluster.second.Open(request)).version.number;
    });
    if (!plan) break;
    EXPECT_EQ(plan->value().version.number, other_version) << "step " << step;
  }
}

TEST(PinRaceTest, OpenDoesNotUndoTheReleaseOfTheNamedPinThatItCreated) {
  for (size_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    TestCluster cluster;
    cluster.Publish("a");
    bool is_released = false;
    const auto plan = cluster.InterleaveAtStep(step, cluster.first.Open({kDataset, 1, "run"}), [&] {
      is_released = cluster.Run(cluster.second.ReleasePin(kDataset, "run")).has_value();
    });
    if (!plan) break;
    EXPECT_THAT(*plan, IsOk());
    EXPECT_NE(std::ranges::any_of(cluster.ListPins(), &PinInfo::is_named), is_released);
  }
}

TEST(PinRaceTest, NodeKilledAtEveryStepOfAnOpenLeavesNoPin) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("a");
    TestCluster::Host& host = cluster.AddHost("host");
    MetaClient& reader = cluster.AddReader(host, 100);
    cluster.simulator.RunFor(1s);
    const auto plan = cluster.Start(reader.Open({kDataset}));
    cluster.simulator.RunFor(step * 200us);
    if (plan->has_value()) break;
    host.StopNode();
    const ReadPlan opened = cluster.Await(plan).value();
    // If the node had already sent its reply, the close takes effect when the node returns.
    const Status closed = cluster.Run(reader.Close(kDataset, opened.pin));
    if (opened.node_name.empty()) {
      EXPECT_THAT(closed, IsOk()) << "step " << step;
    } else {
      EXPECT_THAT(closed, FailsWith(ErrorCode::kUnavailable)) << "step " << step;
    }
    cluster.StartNode(host);
    cluster.simulator.RunFor(15s);
    EXPECT_THAT(cluster.ListPins(), IsEmpty()) << "step " << step;
  }
}

TEST(PinRaceTest, ExactlyOneOfTwoDeletionsSucceeds) {
  for (size_t step = 0;; ++step) {
    TestCluster cluster;
    cluster.Publish("a");
    Status other;
    const auto status =
        cluster.InterleaveAtStep(step, cluster.first.DeleteVersion(kDataset, 1), [&] {
          other = cluster.Run(cluster.second.DeleteVersion(kDataset, 1));
          EXPECT_THAT(cluster.ListVersionNumbers(), IsEmpty());
        });
    if (!status) break;
    EXPECT_NE(status->has_value(), other.has_value()) << "step " << step;
  }
}

}  // namespace
}  // namespace tidepool
