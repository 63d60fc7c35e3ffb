// Runs the control plane of a large cluster in virtual time, with many source endpoints. It prints
// how long the opens of a restart herd take, and what the source is asked. CPU time is not
// modelled.
#include <CLI/CLI.hpp>
#include <list>
#include <print>

#include "base/log.h"
#include "control/host_agent.h"
#include "control/meta_client.h"
#include "control/process_table_testing.h"
#include "format/blob_name.h"
#include "format/fragment_writer.h"
#include "meta/catalog/memory_catalog.h"
#include "meta/server/meta_service.h"
#include "node/source_monitor.h"
#include "sim/simulator.h"
#include "source/manifest_io.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

constexpr const char* kDataset = "checkpoint";
constexpr Duration kArrivalSpread = 300ms;
constexpr Duration kIdleDuration = 60s;

struct Options {
  size_t host_count = 900;
  size_t endpoint_count = 62;
  uint64_t seed = 1;
};

class IdleProcessTable final : public SimulatedProcessTable {
 public:
  explicit IdleProcessTable(std::string boot_id) : boot_id_(std::move(boot_id)) {}

  [[nodiscard]] ProcessIdentity GetOwnIdentity() const override { return {boot_id_, 1, 1}; }
  [[nodiscard]] std::optional<ProcessIdentity> FindProcess(int32_t /*pid*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] bool HasExited(const ProcessIdentity& /*process*/) const override { return false; }

 private:
  std::string boot_id_;
};

// The control-plane parts of a node, and one reader.
class SimulatedHost {
 public:
  SimulatedHost(SimMachine& machine, std::vector<Address> metadata, SourceConfig source)
      : process_(machine.AddProcess()),
        name_(machine.name()),
        metadata_(std::move(metadata)),
        source_config_(std::move(source)) {}

  Task<> Join() {
    auto source = OpenSourceStore(process_, source_config_).value();
    source_statistics_ = &source->statistics();
    monitor_ = std::make_unique<SourceMonitor>(process_, source_config_, std::move(source));
    const HostAgentOptions options{
        .metadata = metadata_,
        .member = {.name = name_, .addresses = {name_ + ":7500"}},
        .processes = &processes_,
        .needs_source_identity = [this] { return monitor_->needs_identity(); },
        .on_source_identity =
            [this](const std::string& text) {
              monitor_->SetIdentity(ParseSourceIdentity(text).value());
            },
        .on_members_changed =
            [this](const MemberListPtr& list) { monitor_->SetNodeCount(list->members.size()); }};
    agent_ = (co_await HostAgent::Start(process_, rpc_, options)).value();
    agent_->RegisterMethods(server_);
    std::ignore = server_.Listen("unix:/node", {}).value();
    co_await agent_->WaitUntilJoined();
  }

  Task<> Open(std::string named_pin) {
    const OpenRequest request{.dataset = kDataset, .named_pin = std::move(named_pin)};
    std::ignore = (co_await reader_.Open(request)).value();
  }

  [[nodiscard]] uint64_t CountSourceRequests() const {
    return source_statistics_ == nullptr ? 0 : source_statistics_->request_count.value();
  }

 private:
  SimProcess& process_;
  std::string name_;
  std::vector<Address> metadata_;
  SourceConfig source_config_;
  const SourceStatistics* source_statistics_ = nullptr;
  IdleProcessTable processes_{name_};
  RpcClient rpc_{process_, {}};
  std::unique_ptr<SourceMonitor> monitor_;
  std::unique_ptr<HostAgent> agent_;
  RpcServer server_{process_};
  MetaClient reader_{
      process_,
      rpc_,
      {.metadata = metadata_, .node = "unix:/node", .process = processes_.GetOwnIdentity()}};
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : simulator_(options.seed) {
    for (size_t index = 0; index < options.endpoint_count; ++index) StartSourceServer(index);
    for (const Address& address : metadata_) StartMetadataNode(address);
    for (size_t index = 0; index < options.host_count; ++index)
      hosts_.emplace_back(simulator_.AddMachine(std::format("host-{}", index)), metadata_, source_);
  }

  void Run() {
    SimProcess& process = simulator_.AddMachine("login").AddProcess();
    RpcClient rpc(process, {});
    MetaClient client(process, rpc,
                      {.metadata = metadata_, .host = "login", .process = {"login", 1, 1}});
    simulator_.RunFor(30s);
    simulator_.Run(Publish(process, client));
    const auto open = [](SimulatedHost& host) { return host.Open({}); };
    std::println("{:42} {:>9} {:>9} {:>10} {:>9}", "", "median s", "slowest s", "from hosts",
                 "from meta");
    Measure("join", &SimulatedHost::Join);
    Measure("open, directly after the joins", open);
    Measure("idle for a minute",
            [&](SimulatedHost&) { return simulator_.clock().Sleep(kIdleDuration); });
    Measure("open", open);
    for (int round = 0; round < 3; ++round) {
      const ReadPlan plan = simulator_.Run(client.Open({kDataset})).value();
      simulator_.Run(client.Close(kDataset, plan.pin)).value();
      simulator_.RunFor(3s + (round * 1s));
      Measure(std::format("open, {} s after a client without a node", 3 + round), open);
    }
    simulator_.RunFor(10s);
    ++catalog_.restart_counts.front();
    Measure("open, after an etcd member's restart", open);
    simulator_.RunFor(30s);
    Measure("open, creating a named pin", [](SimulatedHost& host) { return host.Open("job"); });
  }

 private:
  void StartSourceServer(size_t index) {
    const std::string name = std::format("source-{}", index);
    const SourceServerConfig config{.listen = name + ":7400",
                                    .directory = "/source",
                                    .limits = {.latency_median = 20ms, .latency_p99 = 100ms}};
    source_.endpoints.push_back(config.listen);
    source_servers_.push_back(
        simulator_.Run(SourceServer::Start(simulator_.AddMachine(name).AddProcess(), config))
            .value());
  }

  void StartMetadataNode(const Address& address) {
    SimProcess& process = simulator_.AddMachine(ParseHostPort(address)->host).AddProcess();
    auto source = OpenSourceStore(process, source_).value();
    metadata_statistics_.push_back(&source->statistics());
    metadata_nodes_.push_back(
        simulator_
            .Run(MetaService::Start(
                process, {.listen = address, .source = source_, .gc_interval = 0s},
                {std::make_unique<MemoryCatalog>(process, catalog_), std::move(source)}))
            .value());
  }

  Task<> Publish(Runtime& runtime, MetaClient& client) {
    const DraftRequest request{.dataset = kDataset, .name = "step"};
    const DraftInfo draft = (co_await client.BeginDraft(request)).value();
    const auto source = OpenSourceStore(runtime, source_).value();
    BlobUploader uploader(MakeBlobSink(*source),
                          GenerateBlobPrefix(kDataset, draft.attempt, runtime.random()));
    FragmentWriter writer(uploader);
    writer.AddPackedObject("weights", AsBytes("x"));
    const ManifestRoot fragment = (co_await writer.Finish(MakePageLoader(*source))).value();
    (co_await client.FinishWriter(kDataset, draft.attempt, "main", fragment)).value();
    const std::vector<std::string> writers = {"main"};
    std::ignore = (co_await client.Commit(kDataset, draft.attempt, writers)).value();
  }

  // Returns the requests of the hosts, and those of the metadata nodes.
  [[nodiscard]] std::pair<uint64_t, uint64_t> CountSourceRequests() const {
    std::pair<uint64_t, uint64_t> counts;
    for (const SimulatedHost& host : hosts_) counts.first += host.CountSourceRequests();
    for (const SourceStatistics* statistics : metadata_statistics_)
      counts.second += statistics->request_count.value();
    return counts;
  }

  // Starts `operation` on every host within kArrivalSpread.
  void Measure(std::string_view label, const std::function<Task<>(SimulatedHost&)>& operation) {
    Clock& clock = simulator_.clock();
    const auto initial_counts = CountSourceRequests();
    std::uniform_int_distribution<Duration::rep> delay(0, kArrivalSpread.count());
    std::vector<double> durations;
    TaskGroup group;
    for (SimulatedHost& host : hosts_) {
      group.Spawn([&]() -> Task<> {
        co_await clock.Sleep(Duration(delay(simulator_.random())));
        const TimePoint start = clock.Now();
        co_await operation(host);
        durations.push_back(ToSeconds(clock.Now() - start));
      });
    }
    simulator_.Run(group.Join());
    std::ranges::sort(durations);
    const auto counts = CountSourceRequests();
    std::println("{:42} {:9.3f} {:9.3f} {:10} {:9}", label, durations[durations.size() / 2],
                 durations.back(), counts.first - initial_counts.first,
                 counts.second - initial_counts.second);
  }

  Simulator simulator_;
  MemoryCatalogServer catalog_;
  SourceConfig source_;
  std::vector<Address> metadata_ = {"meta-0:7600", "meta-1:7600", "meta-2:7600"};
  std::vector<std::unique_ptr<SourceServer>> source_servers_;
  std::vector<std::unique_ptr<MetaService>> metadata_nodes_;
  std::vector<const SourceStatistics*> metadata_statistics_;
  std::list<SimulatedHost> hosts_;
};

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) {
  tidepool::Options options;
  CLI::App app("Simulates the opens of a restart herd, and counts the requests to the source.");
  app.add_option("--hosts", options.host_count)->check(CLI::PositiveNumber);
  app.add_option("--endpoints", options.endpoint_count)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  tidepool::SetDefaultLogLevel(tidepool::LogLevel::kOff);
  tidepool::Benchmark(options).Run();
}
