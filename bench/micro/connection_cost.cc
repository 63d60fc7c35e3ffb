// The CPU time and resident memory that a node process spends on each peer connection: to accept
// it, while it is idle, and while it is blocked by a peer that requests chunks and does not read
// them.
//
// The TLS case runs if TIDEPOOL_CREDENTIALS names a directory made by `tidepool init`. The limit on
// open files must exceed the number of connections.

#include <benchmark/benchmark.h>
#include <unistd.h>

#include <array>
#include <list>
#include <thread>

#include "base/serialization.h"
#include "cache/test_chunk.h"
#include "child_process.h"
#include "node/node.h"
#include "node/shard_runner.h"
#include "peer_setup.h"
#include "read/protocol.h"
#include "read/routing/router.h"

namespace tidepool {
namespace {

constexpr size_t kConnectConcurrency = 16;

void ServeNode(const NodeConfig& config, int address_pipe) {
  const std::unique_ptr<EventLoop> loop = CreateShardEventLoop();
  const auto node = loop->Run(Node::Start(*loop, config, {.event_loop = loop.get()})).value();
  const Address& address = node->member().addresses.front();
  if (write(address_pipe, address.data(), address.size()) > 0) loop->Run(Event().Wait());
}

// Returns the node's process and address.
std::pair<std::unique_ptr<ChildProcess>, Address> StartNode(const NodeConfig& config) {
  std::array<int, 2> pipe_ends{};
  if (pipe(pipe_ends.data()) != 0) throw std::runtime_error("cannot create a pipe");
  const FileDescriptor input(pipe_ends[0]);
  FileDescriptor output(pipe_ends[1]);
  auto process = std::make_unique<ChildProcess>([&] { ServeNode(config, output.get()); });
  output.reset();
  std::array<char, 64> address{};
  if (read(input.get(), address.data(), address.size() - 1) <= 0) {
    throw std::runtime_error("the node did not start");
  }
  return {std::move(process), address.data()};
}

void MeasureConnections(benchmark::State& state) {
  const auto configs = MakePeerConfigs(1, 64 * kMiB, /*uses_tls=*/state.range(1) != 0);
  if (!configs) {
    state.SkipWithMessage(configs.error().message);
    return;
  }
  const auto [node, address] = StartNode(configs->node);
  PeerReader publisher(configs->reader, {.name = "node", .addresses = {address}, .capacity = 1});
  EventLoop& loop = *publisher.loop;
  const TestChunk data = MakeTestChunk(0);
  loop.Run(publisher.engine.Fill(data.chunk, data.bytes)).value();

  const Security security = LoadSecurity(configs->reader.security).value();
  const auto connection_count = static_cast<double>(state.range(0));
  const double initial_kib = node->GetResidentKib();
  const Duration initial_cpu_time = node->GetCpuTime();
  std::list<RpcClient> peers;
  const auto connect_peer = [&](size_t) -> Task<Status> {
    RpcClient& peer = peers.emplace_back(loop, security);
    const auto reply = co_await peer.CallUnary(address, kProbeMethod, {}, 1min);
    co_return reply.transform([](const Message&) {});
  };
  for ([[maybe_unused]] auto iteration : state) {
    loop.Run(ForEachConcurrently(state.range(0), kConnectConcurrency, connect_peer)).value();
  }
  state.counters["accept_cpu_us"] =
      ToSeconds(node->GetCpuTime() - initial_cpu_time) * 1e6 / connection_count;
  state.counters["idle_kib"] = (node->GetResidentKib() - initial_kib) / connection_count;

  wire::FetchRequestT request =
      MakeFetchRequest(*data.chunk, ToBlockMask(data.chunk->all_blocks()), {}, loop.clock().Now());
  request.level = kOwnerLevel;
  std::list<ClientCall> calls;
  for (RpcClient& peer : peers) {
    calls.push_back(peer.StartCall(address, kFetchMethod, {Serialize(request)}));
  }
  RunReadyTasks();  // Sends the requests. Without a poll, no reply is read.
  std::this_thread::sleep_for(3s);
  state.counters["blocked_kib"] = (node->GetResidentKib() - initial_kib) / connection_count;
}

BENCHMARK(MeasureConnections)
    ->ArgNames({"connections", "tls"})
    ->ArgsProduct({{4096}, {0, 1}})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace tidepool

BENCHMARK_MAIN();
