#include "simulation.h"

#include <functional>
#include <ranges>

#include "draw.h"
#include "faults.h"
#include "workloads.h"

namespace tidepool::simulation {
namespace {

// It leaves time for reads between recoveries, which wait for the lease.
constexpr Duration kFaultPhaseDuration = 125s;
constexpr Duration kSettleTime = 15s;
constexpr Duration kVerificationTimeout = 5min;

void AddClients(Cluster& cluster, Oracle& oracle) {
  Random& random = cluster.simulator.random();
  std::vector<Host*> hosts = {&cluster.AddHost("workstation")};  // It has no node.
  for (const Program* node :
       cluster.cache_nodes | std::views::take(cluster.cache_nodes.size() - 1)) {
    hosts.push_back(&node->host());
  }
  auto add_clients = [&](std::string_view role, size_t count, auto main) {
    for (size_t index = 0; index < count; ++index) {
      Host& host = *DrawElement(random, hosts);
      const std::string name = std::format("{}-{} on {}", role, index, host.machine().name());
      cluster.clients.push_back(
          &cluster.AddProgram(name, host, std::bind_front(main, std::ref(oracle))));
    }
  };
  add_clients("publisher", 2, RunPublisher);
  add_clients("reader", 4 + (random() % 5), RunReader);
  add_clients("administrator", 1 + (random() % 2), RunAdministrator);
}

Task<Status> VerifyEveryVersion(Oracle& oracle, Program& program, ClientCore& client) {
  const auto cluster_status = co_await client.meta().GetClusterStatus();
  if (!cluster_status) co_return std::unexpected(cluster_status.error());
  if (cluster_status->needs_recovery) {
    const auto report = co_await client.meta().Recover();
    if (!report) co_return AddContext(report.error(), "recover");
    co_await program.runtime().clock().Sleep(kSettleTime);
  }
  for (const std::string& dataset : kDatasets) {
    for (const uint64_t version : oracle.GetVersions(dataset) | std::views::keys) {
      const OpenRequest request{.dataset = dataset, .version = version};
      const Status status = co_await VerifyVersion(oracle, program, client, request);
      if (!status) co_return AddContext(status.error(), std::format("{}@{}", dataset, version));
    }
  }
  co_return Status{};
}

// Deletes every version and releases the pins that only an operator can release.
Task<Status> DeleteEverything(MetaClient& meta) {
  const auto cluster_status = co_await meta.GetClusterStatus();
  if (!cluster_status) co_return std::unexpected(cluster_status.error());
  Status status;
  for (const std::string& host : cluster_status->awaited_hosts) {
    if (status) status = co_await meta.ReleaseHost(host, /*only_if_awaited=*/true);
  }
  const auto pins = co_await meta.ListPins("");
  if (!pins) co_return std::unexpected(pins.error());
  for (const PinInfo& pin : *pins) {
    if (status && (pin.is_named || pin.is_stale))
      status = co_await meta.ReleasePin(pin.dataset, pin.name);
  }
  for (const std::string& dataset : kDatasets) {
    const auto versions = co_await meta.ListVersions(dataset);
    for (const VersionInfo& version : versions.value_or(std::vector<VersionInfo>())) {
      if (status) status = co_await meta.DeleteVersion(dataset, version.number);
    }
  }
  co_return status;
}

Task<Result<CollectionReport>> AdoptAndCollect(Oracle& oracle, MetaClient& meta) {
  const auto cluster_status = co_await meta.GetClusterStatus();
  if (!cluster_status) co_return std::unexpected(cluster_status.error());
  const Status adopted = co_await AdoptInheritedData(oracle, meta, cluster_status->epoch_id);
  if (!adopted && adopted.error().message.contains("--accept-loss")) {
    // A change that a recovery has refused has written its record late. The caller tries again.
    const auto report = co_await meta.Recover(/*accepts_loss=*/true);
    if (!report) co_return AddContext(report.error(), "merge");
    oracle.RecordEvent("merge");
    if (report->version_count != 0) oracle.ReportViolation("a merge has made a version visible");
    std::ignore = co_await DeleteEverything(meta);
  }
  if (!adopted) co_return AddContext(adopted.error(), "adopt");
  co_return co_await meta.CollectGarbage(/*is_dry_run=*/false);
}

Task<Status> WaitForCollection(Cluster& cluster, Oracle& oracle, MetaClient& meta) {
  Clock& clock = cluster.simulator.clock();
  const TimePoint deadline = clock.Now() + (3 * kDraftTimeout);
  Result<CollectionReport> collection;
  while (!cluster.ListBlobs().empty() && clock.Now() < deadline) {
    co_await clock.Sleep(5s);
    collection = co_await AdoptAndCollect(oracle, meta);
  }
  const auto blobs = cluster.ListBlobs();
  if (blobs.empty()) co_return Status{};
  if (!collection) co_return std::unexpected(collection.error());
  if (const auto pins = co_await meta.ListPins(""); pins && !pins->empty()) {
    co_return MakeError(ErrorCode::kInternal, "the pin of the exited process {} remains",
                        pins->front().holder);
  }
  co_return MakeError(ErrorCode::kInternal, "{} blobs were never collected, such as {}",
                      blobs.size(), *blobs.begin());
}

Task<Status> VerifyAndDeleteEverything(Cluster& cluster, Oracle& oracle, Program& program) {
  Clock& clock = program.runtime().clock();
  const auto client = ConnectClient(program);
  co_await clock.Sleep(kSettleTime);
  Status status = co_await VerifyEveryVersion(oracle, program, *client);
  if (status) status = co_await DeleteEverything(client->meta());
  if (status) status = co_await WaitForCollection(cluster, oracle, client->meta());
  co_return status;
}

void RunFinalChecks(Cluster& cluster, Oracle& oracle) {
  Simulator& simulator = cluster.simulator;
  oracle.RecordEvent("final_power_loss");
  for (Host& host : cluster.hosts) cluster.CutPower(host);
  if (DrawBoolean(simulator.random(), 0.3)) cluster.catalog.data = {};
  for (Program& program : cluster.programs) {
    if (!std::ranges::contains(cluster.clients, &program)) program.Start();
  }

  Program& verifier = cluster.AddProgram("verifier", cluster.cache_nodes.front()->host(),
                                         [](Program&) -> Task<> { co_await Waiter(); });
  const Status status =
      simulator.Run(WithTimeout(simulator.clock(), kVerificationTimeout,
                                VerifyAndDeleteEverything(cluster, oracle, verifier)));
  if (!status) oracle.ReportViolation("the repaired cluster failed: " + status.error().message);
}

}  // namespace

SimulationReport RunSimulation(uint64_t seed, std::string_view fault_name) {
  Simulator simulator(seed);
  std::optional<Cluster> cluster;
  Oracle oracle(simulator.clock(), [&] { return cluster->ListBlobs(); });
  cluster.emplace(simulator);
  AddClients(*cluster, oracle);
  simulator.Run(InjectFaults(*cluster, oracle, kFaultPhaseDuration, fault_name));
  oracle.RecordEvent("faults_repaired");
  simulator.Run(oracle.WaitForPendingReads());
  RunFinalChecks(*cluster, oracle);
  cluster.reset();
  return {.violations = oracle.violations(),
          .event_counts = oracle.event_counts(),
          .trace_hash = simulator.network().trace_hash()};
}

}  // namespace tidepool::simulation
