// A simulated control plane for tests: two metadata nodes, a catalog, a source and host agents.
#pragma once

#include <gmock/gmock.h>

#include <array>
#include <list>
#include <map>
#include <ranges>
#include <set>

#include "control/host_agent.h"
#include "control/meta_client.h"
#include "control/process_table_testing.h"
#include "format/blob_name.h"
#include "format/manifest_testing.h"
#include "format/manifest_walk.h"
#include "meta/records/dataset_state.h"
#include "meta/records/source_records.h"
#include "meta/server/meta_service.h"
#include "meta/testing/breakpoint_testing.h"
#include "source/manifest_io.h"

namespace tidepool {

inline constexpr const char* kDataset = "tokens";
// With a loopback address, a recovery of the emptied etcd waits for no lease.
inline constexpr const char* kEtcdEndpoint = "127.0.0.1:2379";

MATCHER(IsOk, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P(FailsWith, code, "") {
  if (!arg) *result_listener << GetErrorCodeName(arg.error().code) << ": " << arg.error().message;
  return GetErrorCode(arg) == code;
}

inline SimInode::Entries CopyEntries(const SimInode::Entries& entries) {
  SimInode::Entries copy;
  for (const auto& [name, inode] : entries) {
    copy[name] = std::make_shared<SimInode>(*inode);
    copy[name]->entries = CopyEntries(inode->entries);
  }
  return copy;
}

struct FakeProcessTable final : SimulatedProcessTable {
  [[nodiscard]] ProcessIdentity GetOwnIdentity() const override { return {boot_id, 1, 1}; }
  [[nodiscard]] std::optional<ProcessIdentity> FindProcess(int32_t /*pid*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] bool HasExited(const ProcessIdentity& process) const override {
    return process.boot_id != boot_id || exited_pids.contains(process.pid);
  }

  [[nodiscard]] std::string GetMachineId() const override { return machine_id; }

  std::string boot_id;
  std::string machine_id = "uuid";
  std::set<int32_t> exited_pids;
};

class TestCluster {
 public:
  struct MetaNode {
    SimProcess& process;
    Breakpoint breakpoint;
    std::unique_ptr<MetaService> service;
  };

  struct Host {
    SimProcess& process;
    FakeProcessTable processes;
    RpcClient rpc{process, {}};
    std::unique_ptr<HostAgent> agent;
    std::unique_ptr<RpcServer> server;

    void RemoveStateFile(std::string_view name) const {
      EXPECT_THAT(process.machine().file_system().Remove(std::format("/state/{}.state", name)),
                  IsOk());
    }

    void StopNode() {
      server.reset();
      agent.reset();
    }
  };

  // Unless a client has compared the metadata addresses, a new client needs both nodes.
  explicit TestCluster(uint64_t seed = 1, bool compares_addresses = true) : simulator(seed) {
    StartMeta(0);
    StartMeta(1);
    simulator.RunFor(100ms);
    if (compares_addresses)
      Require(AddClient(client_machine, {.metadata = addresses}).GetMembers());
  }

  void StartMeta(size_t index) {
    MetaNode& node = metas[index];
    node.service.reset();
    node.breakpoint.Resume();
    config.listen = addresses[index];
    node.service = Require(MetaService::Start(
        node.process, config,
        {std::make_unique<InterceptedCatalog>(node.process, etcd, node.breakpoint),
         std::make_unique<InterceptedSource>(*source, node.breakpoint)}));
  }

  Host& AddHost(const std::string& name) {
    Host& host = hosts_.emplace_back(simulator.AddMachine(name).AddProcess());
    host.processes.boot_id = "boot-" + name;
    StartNode(host);
    return host;
  }

  void StartNode(Host& host) {
    host.StopNode();
    const std::string& name = host.process.machine().name();
    host.agent = Require(HostAgent::Start(host.process, host.rpc,
                                          {.metadata = addresses,
                                           .member = {.name = name, .addresses = {name + ":7000"}},
                                           .state_directory = "/state",
                                           .processes = &host.processes}));
    host.server = std::make_unique<RpcServer>(host.process);
    host.agent->RegisterMethods(*host.server);
    EXPECT_THAT(host.server->Listen("unix:/node", {}), IsOk());
  }

  MetaClient& AddClient(SimMachine& machine, MetaClientOptions options) {
    SimProcess& process = machine.AddProcess();
    options.host = machine.name();
    return clients_.emplace_back(process, connections_.emplace_back(process, Security{}),
                                 std::move(options));
  }

  MetaClient& AddReader(Host& host, int32_t pid) {
    return AddClient(host.process.machine(), {.metadata = addresses,
                                              .node = "unix:/node",
                                              .process = {host.processes.boot_id, 1, pid},
                                              .processes = &host.processes});
  }

  // Ends `client` like the exit of its process.
  void RemoveClient(const MetaClient& client) {
    clients_.remove_if([&](const MetaClient& other) { return &other == &client; });
  }

  template <typename T>
  T Run(Task<T> task) {
    return simulator.Run(std::move(task));
  }

  // Runs `task`, and ends the test if it fails.
  template <typename T>
  T Require(Task<Result<T>> task) {
    Result<T> result = Run(std::move(task));
    EXPECT_THAT(result, IsOk());
    return std::move(result).value();
  }

  // Runs `task` in the background. Await() returns its result.
  template <typename T>
  std::shared_ptr<std::optional<T>> Start(Task<T> task) {
    auto result = std::make_shared<std::optional<T>>();
    tasks_.Spawn(
        [result, task = std::move(task)]() mutable -> Task<> { result->emplace(co_await task); });
    return result;
  }

  template <typename T>
  T Await(const std::shared_ptr<std::optional<T>>& result) {
    while (!result->has_value()) simulator.RunFor(1ms);
    return **result;
  }

  // Starts `task`, holds metadata node 0 after `step_count` steps, calls `interleave`, and resumes
  // the node. Returns nothing if the task ended in fewer steps.
  template <typename T>
  std::optional<T> InterleaveAtStep(size_t step_count, Task<T> task,
                                    const std::function<void()>& interleave) {
    Breakpoint& breakpoint = metas[0].breakpoint;
    breakpoint.Arm(step_count);
    const auto result = Start(std::move(task));
    while (!breakpoint.is_hit() && !result->has_value()) simulator.RunFor(1ms);
    if (result->has_value()) {
      EXPECT_GE(step_count, 4) << "the task did not use metadata node 0";
      return std::nullopt;
    }
    interleave();
    breakpoint.Resume();
    return Await(result);
  }

  // Uploads `object_count` objects named "PREFIX/INDEX", each with its key as content.
  ManifestRoot WriteFragment(const DraftInfo& draft, const std::string& prefix,
                             size_t object_count = 200) {
    BlobUploader uploader(MakeBlobSink(*source),
                          GenerateBlobPrefix(draft.dataset, draft.attempt, simulator.random()));
    FragmentWriter writer(uploader);
    for (size_t index = 0; index < object_count; ++index) {
      const std::string key = std::format("{}/{}", prefix, index);
      writer.AddPackedObject(key, AsBytes(key));
    }
    return Require(writer.Finish(MakePageLoader(*source)));
  }

  // Returns a draft in which the writer "main" has finished.
  DraftInfo PrepareDraft(const std::string& name, std::optional<uint64_t> base = std::nullopt) {
    DraftInfo draft =
        Require(second.BeginDraft({.dataset = kDataset, .name = name, .base_version = base}));
    Require(second.FinishWriter(kDataset, draft.attempt, "main", WriteFragment(draft, name)));
    return draft;
  }

  uint64_t Publish(const std::string& name, std::optional<uint64_t> base = std::nullopt) {
    return Require(second.Commit(kDataset, PrepareDraft(name, base).attempt, {"main"})).number;
  }

  SimInode::Entries& GetDisk() {
    return source_machine.file_system().Find(config.source.directory).value()->entries;
  }

  std::vector<std::string> ListBlobs() {
    return Require(ListSourceKeys(*source, std::string(kDatasetsPrefix)));
  }

  // Returns whether every blob that the manifest references exists.
  bool IsIntact(const ManifestRoot& root) {
    std::set<std::string> referenced;
    const Status status =
        Run(WalkManifestBlobs(MakePageLoader(*source), root,
                              [&](const std::string& name, uint64_t) { referenced.insert(name); }));
    return status && !referenced.empty() && std::ranges::includes(ListBlobs(), referenced);
  }

  bool IsReadable(uint64_t version) {
    const Result<ReadPlan> plan = Run(second.Open({kDataset, version}));
    return plan && IsIntact(plan->manifest_root) && Run(second.Close(kDataset, plan->pin));
  }

  std::vector<uint64_t> ListVersionNumbers() {
    return Require(second.ListVersions(kDataset)) | std::views::transform(&VersionInfo::number) |
           std::ranges::to<std::vector>();
  }

  // Returns the number of the first commit after the last recovery.
  [[nodiscard]] uint64_t GetFirstVersion() const {
    return DecodeRecord<ClusterRecord>(etcd.data.entries.at(kClusterKey).value)
        .value()
        .epoch.first_version;
  }

  std::vector<PinInfo> ListPins() { return Require(second.ListPins({})); }

  void Adopt(MetaClient& administrator) {
    Require(administrator.AdoptInheritedData(Require(administrator.GetClusterStatus()).epoch_id));
  }

  CollectionReport CollectWithoutAdoption() {
    return Require(second.CollectGarbage(/*is_dry_run=*/false));
  }

  // It first adopts what a recovery has inherited, so that only pins and marks protect a blob.
  CollectionReport Collect() {
    const auto epoch = Run(ReadCurrentEpoch(*source)).value_or(std::nullopt);
    if (epoch && epoch->IsRecovered()) Adopt(second);
    return CollectWithoutAdoption();
  }

  void Delete(uint64_t version) { Require(second.DeleteVersion(kDataset, version)); }

  Simulator simulator;
  MemoryCatalogServer etcd;
  MetaConfig config{.source = {.directory = "/source"},
                    .etcd = {.endpoints = {kEtcdEndpoint}},
                    .gc_interval = 0s};
  SimMachine& source_machine = simulator.AddMachine("source");
  std::unique_ptr<SourceStore> source = OpenSource();
  std::vector<Address> addresses = {"meta-0:7600", "meta-1:7600"};
  std::array<MetaNode, 2> metas{{{simulator.AddMachine("meta-0").AddProcess()},
                                 {simulator.AddMachine("meta-1").AddProcess()}}};
  SimMachine& client_machine = simulator.AddMachine("client");

 private:
  std::unique_ptr<SourceStore> OpenSource() {
    EXPECT_THAT(source_machine.file_system().CreateDirectories(config.source.directory), IsOk());
    return OpenSourceStore(source_machine.AddProcess(), config.source).value();
  }

  std::list<Host> hosts_;
  std::list<RpcClient> connections_;
  std::list<MetaClient> clients_;
  TaskGroup tasks_;

 public:
  // Clients without a node, of metadata node 0, of node 1, and of both.
  MetaClient& first = AddClient(client_machine, {.metadata = {addresses[0]}});
  MetaClient& second = AddClient(client_machine, {.metadata = {addresses[1]}});
  MetaClient& client = AddClient(client_machine, {.metadata = addresses});
};

class ClusterTest : public TestCluster, public testing::Test {
 protected:
  using TestCluster::Run;
  using TestCluster::TestCluster;
};

}  // namespace tidepool
