// Runs many host agents with real connections for bench/control_plane.py. It reads one command per
// line, "COMMAND START_NS", starts it at that CLOCK_MONOTONIC time, and prints the seconds from
// that time to the end of each operation, and the bytes that each node has received.
#include <CLI/CLI.hpp>
#include <iostream>
#include <list>
#include <ranges>

#include "control/host_agent.h"
#include "control/meta_client.h"
#include "format/blob_name.h"
#include "format/fragment_writer.h"
#include "io/event_loop.h"
#include "simulated_host.h"
#include "source/manifest_io.h"

namespace tidepool {
namespace {

constexpr size_t kOpensPerHost = 8;
constexpr size_t kOtherMemberCount = 2;  // The host and the regional node of `tidepool up`.
constexpr Duration kArrivalSpread = 300ms;
constexpr Duration kHeartbeatHostArrivalSpread = 10s;

struct Options {
  std::vector<Address> metadata;
  std::string directory;
  std::string dataset;
  size_t first_host = 0;
  size_t host_count = 0;
  size_t total_host_count = 0;
  size_t objects_per_host = 0;
  size_t thread_count = 0;
  size_t hosts_per_connection = 1;
  bool sends_only_heartbeats = false;
  bool is_compact = true;
  Security security;
};

class BenchmarkHost {
 public:
  BenchmarkHost(Runtime& runtime, const Options& options, size_t index)
      : runtime_(runtime),
        options_(options),
        member_(MakeMember(index, options.thread_count)),
        name_(member_.name),
        socket_(std::format("unix:{}/{}.sock", options.directory, name_)) {}

  // Starts or restarts the node, and waits until its member list has every host available.
  Task<> Join() {
    server_.reset();
    agent_.reset();
    node_rpc_ = std::make_unique<RpcClient>(runtime_, options_.security);
    const HostAgentOptions options{.metadata = options_.metadata,
                                   .member = member_,
                                   .state_directory = options_.directory + "/" + name_,
                                   .processes = &processes_};
    agent_ = GetValueOrExit(co_await HostAgent::Start(runtime_, *node_rpc_, options));
    server_ = std::make_unique<RpcServer>(runtime_);
    agent_->RegisterMethods(*server_);
    GetValueOrExit(server_->Listen(socket_, {.security = options_.security}));
    co_await agent_->WaitUntilJoined();
    while (agent_->GetMembers()->members.size() < options_.total_host_count + kOtherMemberCount ||
           !std::ranges::all_of(agent_->GetMembers()->members, &Member::is_available)) {
      co_await runtime_.clock().Sleep(50ms);
    }
  }

  // Stops the node gracefully, which marks it unavailable in the member list.
  Task<> Leave() {
    co_await agent_->Leave();
    server_.reset();
    agent_.reset();
  }

  // Since the node's last start.
  [[nodiscard]] uint64_t CountReceivedBytes() const {
    uint64_t byte_count = 0;
    for (const Address& address : options_.metadata) {
      byte_count += node_rpc_->GetProgress(address).received_bytes;
    }
    return byte_count;
  }

  // The host's readers share one client, so only the first open copies the node's member list.
  Task<> Open(std::string named_pin) {
    const OpenRequest request{.dataset = options_.dataset, .named_pin = std::move(named_pin)};
    pins_.push_back(GetValueOrExit(co_await client_.Open(request)).pin);
  }

  Task<> Release() {
    std::string pin = std::move(pins_.back());
    pins_.pop_back();
    GetValueOrExit(co_await client_.Close(options_.dataset, std::move(pin)));
  }

  Task<> OpenAndRelease() {
    co_await Open({});
    co_await Release();
  }

  Task<> WriteFragment() {
    MetaClient client(runtime_, *node_rpc_, {.metadata = options_.metadata});
    draft_ = GetValueOrExit(co_await client.BeginDraft(
        {.dataset = "checkpoint", .name = "step", .token = "after " + draft_.attempt}));
    const auto source = GetValueOrExit(OpenSourceStore(
        runtime_, GetValueOrExit(ApplySourceLocation({}, draft_.source)), options_.security));
    BlobUploader uploader(MakeBlobSink(*source),
                          GenerateBlobPrefix(draft_.dataset, draft_.attempt, runtime_.random()));
    FragmentWriter writer(uploader);
    for (size_t index = 0; index < options_.objects_per_host; ++index) {
      writer.AddPackedObject(std::format("{}/{}", name_, index), AsBytes("x"));
    }
    const ManifestRoot fragment = GetValueOrExit(co_await writer.Finish(MakePageLoader(*source)));
    GetValueOrExit(co_await client.FinishWriter(draft_.dataset, draft_.attempt, name_, fragment));
  }

  Task<> Commit() {
    MetaClient client(runtime_, *node_rpc_, {.metadata = options_.metadata});
    std::vector<std::string> writers;
    for (size_t index = 0; index < options_.total_host_count; ++index) {
      writers.push_back(GetHostName(index));
    }
    GetValueOrExit(co_await client.Commit(draft_.dataset, draft_.attempt, std::move(writers)));
  }

 private:
  Runtime& runtime_;
  const Options& options_;
  Member member_;
  std::string name_;
  Address socket_;
  HostProcessTable processes_{GenerateId(runtime_.random())};
  std::unique_ptr<RpcClient> node_rpc_;
  std::unique_ptr<HostAgent> agent_;
  std::unique_ptr<RpcServer> server_;
  RpcClient client_rpc_{runtime_, options_.security};
  MetaClient client_{
      runtime_,
      client_rpc_,
      {.metadata = options_.metadata, .node = socket_, .process = processes_.GetOwnIdentity()}};
  std::vector<std::string> pins_;
  DraftInfo draft_;
};

std::vector<Task<>> MakeOperations(std::list<BenchmarkHost>& hosts, const std::string& command) {
  std::vector<Task<>> operations;
  if (command == "open-one") operations.push_back(hosts.front().Open({}));
  if (command == "release-one") operations.push_back(hosts.front().Release());
  if (command == "commit") operations.push_back(hosts.front().Commit());
  for (BenchmarkHost& host : hosts) {
    if (command == "write") operations.push_back(host.WriteFragment());
    if (command == "leave") operations.push_back(host.Leave());
    if (command == "connect") operations.push_back(host.OpenAndRelease());
    if (command == "join") operations.push_back(host.Join());
    for (size_t index = 0; index < kOpensPerHost; ++index) {
      if (command == "open") operations.push_back(host.Open({}));
      if (command == "open-named") operations.push_back(host.Open("job"));
      if (command == "release") operations.push_back(host.Release());
    }
  }
  return operations;
}

Task<> RunCommands(Runtime& runtime, const Options& options) {
  Clock& clock = runtime.clock();
  std::list<BenchmarkHost> hosts;
  std::list<HeartbeatHost> heartbeat_hosts;
  std::shared_ptr<RpcClient> rpc;
  for (size_t index = 0; index < options.host_count; ++index) {
    if (!options.sends_only_heartbeats) {
      hosts.emplace_back(runtime, options, options.first_host + index);
      continue;
    }
    if (index % options.hosts_per_connection == 0)
      rpc = std::make_shared<RpcClient>(runtime, options.security);
    heartbeat_hosts.emplace_back(runtime, rpc, options.metadata,
                                 MakeMember(options.first_host + index, options.thread_count),
                                 options.is_compact);
  }
  std::string command;
  int64_t start_ns = 0;
  while (co_await runtime.RunBlocking([&] { return !(std::cin >> command >> start_ns).fail(); })) {
    const TimePoint start{Duration(start_ns)};
    std::vector<Task<>> operations = MakeOperations(hosts, command);
    for (HeartbeatHost& host : heartbeat_hosts)
      operations.push_back(command == "join" ? host.Start() : host.Stop());
    const Duration spread = hosts.empty() ? kHeartbeatHostArrivalSpread : kArrivalSpread;
    std::uniform_int_distribution<Duration::rep> delay(0,
                                                       operations.size() > 1 ? spread.count() : 0);
    std::vector<double> end_times;
    TaskGroup group;
    for (Task<>& operation : operations) {
      group.Spawn([&]() -> Task<> {
        co_await clock.SleepUntil(start + Duration(delay(runtime.random())));
        co_await operation;
        end_times.push_back(ToSeconds(clock.Now() - start));
      });
    }
    co_await group.Join();
    const auto received_bytes = hosts | std::views::transform(&BenchmarkHost::CountReceivedBytes);
    std::cout << std::format(R"({{"end_times":{},"received_bytes":{}}})"
                             "\n",
                             end_times, received_bytes)
              << std::flush;
  }
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) {
  tidepool::Options options;
  CLI::App app;
  app.add_option("--metadata", options.metadata)->required();
  app.add_option("--directory", options.directory)->required();
  app.add_option("--dataset", options.dataset)->required();
  app.add_option("--first-host", options.first_host)->required();
  app.add_option("--host-count", options.host_count)->required();
  app.add_option("--total-host-count", options.total_host_count)->required();
  app.add_option("--objects-per-host", options.objects_per_host)->required();
  app.add_option("--thread-count", options.thread_count)->required();
  app.add_flag("--only-heartbeats", options.sends_only_heartbeats);
  app.add_option("--hosts-per-connection", options.hosts_per_connection);
  app.add_flag("!--old-nodes", options.is_compact);
  tidepool::SecurityConfig security;
  app.add_option("--ca-file", security.ca_file);
  app.add_option("--certificate-file", security.certificate_file);
  app.add_option("--key-file", security.key_file);
  CLI11_PARSE(app, argc, argv);
  options.security = tidepool::GetValueOrExit(tidepool::LoadSecurity(security));
  const auto loop = tidepool::EventLoop::Create({.worker_count = 3});
  loop->Run(tidepool::RunCommands(*loop, options));
}
