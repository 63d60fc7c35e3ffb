#include "cluster.h"

#include "base/log.h"
#include "base/units.h"
#include "draw.h"
#include "format/blob_name.h"
#include "meta/server/meta_service.h"
#include "node/node.h"
#include "source_server/source_server.h"

namespace tidepool::simulation {
namespace {

constexpr const char* kSocketPath = "/node.sock";

// Records are permanent, unlike blobs.
bool IsRecordPath(std::string_view path) { return path.contains("/control/"); }

// Keeps the server that `start` returns alive until the task is cancelled.
template <typename Server>
Task<> RunServer(Task<Result<std::unique_ptr<Server>>> start) {
  const auto server = co_await start;
  if (server) co_await Waiter();
  LogWarning("server did not start", {{"error", server.error().message}});
}

SourceConfig AddSources(Cluster& cluster) {
  Random& random = cluster.simulator.random();
  SourceConfig source;
  for (size_t count = 1 + (random() % 2); source.endpoints.size() < count;) {
    const std::string name = std::format("source-{}", source.endpoints.size());
    const Duration latency = DrawDuration(random, 100us, 20ms);
    const SourceServerConfig config{
        .listen = name + ":7400",
        .directory = "/source",
        .limits = {.latency_median = latency, .latency_p99 = 4 * latency}};
    source.endpoints.push_back(config.listen);
    cluster.sources.push_back(
        &cluster.AddProgram(name, cluster.AddHost(name), [config](Program& program) {
          return RunServer(SourceServer::Start(program.runtime(), config));
        }));
  }
  return source;
}

void AddMetadataNode(Cluster& cluster, const Address& address, const SourceConfig& source,
                     Duration draft_timeout) {
  const MetaConfig config{.listen = address,
                          .source = source,
                          .member_timeout = DrawDuration(cluster.simulator.random(), 2s, 60s),
                          .source_lease = cluster.source_lease,
                          .gc_interval = DrawDuration(cluster.simulator.random(), 1s, 20s),
                          .draft_timeout = draft_timeout};
  const std::string name = ParseHostPort(address)->host;
  cluster.metadata_nodes.push_back(
      &cluster.AddProgram(name, cluster.AddHost(name), [&cluster, config](Program& program) {
        auto catalog = std::make_unique<MemoryCatalog>(program.runtime(), cluster.catalog);
        return RunServer(
            MetaService::Start(program.runtime(), config, {.catalog = std::move(catalog)}));
      }));
}

void AddCacheNode(Cluster& cluster, const std::string& name, NodeRole role,
                  const SourceConfig& source) {
  Random& random = cluster.simulator.random();
  NodeConfig config;
  config.name = name;
  config.role = role;
  config.metadata = kMetadataAddresses;
  config.listen = name + ":7500";
  config.socket = kSocketPath;
  config.state_directory = "/state";
  config.thread_count = 1 + (random() % 2);
  config.cache.memory_size = config.thread_count * 16 * kMiB;
  config.cache.flash_size = DrawBoolean(random, 0.8) ? 32 * kMiB : 0;
  config.snapshot_memory = 48 * kMiB;
  config.cache.flash_directory = "/flash";
  config.source = source;
  cluster.cache_nodes.push_back(
      &cluster.AddProgram(name, cluster.AddHost(name), [config](Program& program) {
        return RunServer(Node::Start(program.runtime(), config, {.processes = &program.host()}));
      }));
}

}  // namespace

Cluster::Cluster(Simulator& simulator, Duration draft_timeout)
    : simulator(simulator), source_lease(DrawDuration(simulator.random(), 2s, 8s)) {
  source = AddSources(*this);
  for (const Address& address : kMetadataAddresses)
    AddMetadataNode(*this, address, source, draft_timeout);
  for (size_t count = 2 + (simulator.random()() % 6); cache_nodes.size() < count;) {
    AddCacheNode(*this, std::format("host-{}", cache_nodes.size()), NodeRole::kHost, source);
  }
  AddCacheNode(*this, "regional", NodeRole::kRegional, source);
}

Host& Cluster::AddHost(const std::string& name) {
  return hosts.emplace_back(simulator.AddMachine(name, kLinkRate));
}

Program& Cluster::AddProgram(const std::string& name, Host& host, Program::Main main) {
  Program& program = programs.emplace_back(name, host, std::move(main));
  program.Start();
  return program;
}

void Cluster::CutPower(Host& host) {
  for (Program& program : programs) {
    if (&program.host() == &host) program.Kill();
  }
  host.machine().file_system().LosePower(simulator.random());
  host.Reboot();
}

void Cluster::StartPrograms(const Host& host) {
  for (Program& program : programs) {
    if (&program.host() == &host) program.Start();
  }
}

std::set<std::string> Cluster::ListBlobs() const {
  std::set<std::string> blobs = detached_blobs;
  for (const Program* source : sources) {
    for (const auto& [path, inode] : source->host().machine().file_system().ListFiles()) {
      if (const size_t start = path.find(kDatasetsPrefix);
          start != std::string::npos && !IsRecordPath(path)) {
        blobs.insert(path.substr(start));
      }
    }
  }
  return blobs;
}

std::unique_ptr<ClientCore> ConnectClient(Program& program) {
  const std::string& host_name = program.host().machine().name();
  ClientConfig config{.metadata = kMetadataAddresses};
  if (host_name.starts_with("host-")) {
    config.node_socket = kSocketPath;
    config.node_name = host_name;
  }
  return std::make_unique<ClientCore>(
      program.runtime(), config,
      ClientEnvironment{
          .host = host_name, .process = program.identity(), .processes = &program.host()});
}

}  // namespace tidepool::simulation
