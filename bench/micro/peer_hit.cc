// Peer hits from the memory of a real node over loopback, beside raw TCP that sends as much memory.
// The first argument is the number of streams: node threads, reader threads and connections.
//
// The TLS cases run if TIDEPOOL_CREDENTIALS names a directory made by `tidepool init`.

#include <benchmark/benchmark.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <functional>
#include <thread>
#include <vector>

#include "cache/test_chunk.h"
#include "node/node.h"
#include "node/shard_runner.h"
#include "peer_setup.h"

namespace tidepool {
namespace {

namespace asio = boost::asio;

constexpr size_t kChunkCount = 1024;
constexpr size_t kReadsPerStream = 2048;
constexpr size_t kReadConcurrency = 4;

// Each iteration runs `read_stream` once for each stream index, on a thread of its own.
void MeasureStreams(benchmark::State& state, const std::function<void(size_t)>& read_stream) {
  for ([[maybe_unused]] auto iteration : state) {
    std::vector<std::jthread> threads;
    threads.reserve(state.range(0));
    for (int64_t index = 0; index < state.range(0); ++index) {
      threads.emplace_back(read_stream, index);
    }
  }
  const auto byte_count =
      state.iterations() * state.range(0) * int64_t{kReadsPerStream * kChunkSize};
  state.SetBytesProcessed(byte_count);
}

void MeasureRawTcp(benchmark::State& state) {
  const std::vector<std::byte> content(kChunkCount * kChunkSize, std::byte{1});
  MeasureStreams(state, [&](size_t stream_index) {
    asio::io_context context;
    asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    // Pacing congestion controls, such as BBR, are slower on loopback.
    const std::string_view algorithm = "cubic";
    setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
               algorithm.size());
    asio::ip::tcp::socket receiver(context);
    receiver.connect(acceptor.local_endpoint());
    const std::jthread sender([&, socket = acceptor.accept()]() mutable {
      Random random(stream_index);
      for (size_t count = 0; count < kReadsPerStream; ++count) {
        asio::write(socket,
                    asio::buffer(&content[random() % kChunkCount * kChunkSize], kChunkSize));
      }
    });
    std::vector<std::byte> output(kChunkSize);
    for (size_t count = 0; count < kReadsPerStream; ++count) {
      asio::read(receiver, asio::buffer(output));
    }
  });
}

void FillAndMeasure(benchmark::State& state, const NodeConfig& config, const Member& owner) {
  std::vector<std::vector<ChunkPtr>> chunks_by_shard(config.thread_count);
  PeerReader publisher(config, owner);
  for (size_t seed = 0; seed < kChunkCount; ++seed) {
    const TestChunk data = MakeTestChunk(seed);
    publisher.loop->Run(publisher.engine.Fill(data.chunk, data.bytes)).value();
    chunks_by_shard[GetShardIndex(*data.chunk,
                                  ComputeStripeSize(config.cache.memory_size / config.thread_count),
                                  config.thread_count)]
        .push_back(data.chunk);
  }
  MeasureStreams(state, [&](size_t stream_index) {
    PeerReader reader(config, owner);
    const std::vector<ChunkPtr>& chunks = chunks_by_shard[stream_index];
    std::vector<std::byte> output(kChunkSize);
    const auto read_chunk = [&](size_t index) {
      return reader.engine.Read(chunks[index % chunks.size()], 0, output);
    };
    reader.loop->Run(ForEachConcurrently(kReadsPerStream, kReadConcurrency, read_chunk)).value();
  });
}

void MeasurePeerHits(benchmark::State& state) {
  const auto configs = MakePeerConfigs(state.range(0), 2 * kChunkCount * kChunkSize,
                                       /*uses_tls=*/state.range(1) != 0);
  if (!configs) {
    state.SkipWithMessage(configs.error().message);
    return;
  }
  const std::unique_ptr<EventLoop> loop = CreateShardEventLoop();
  const auto node =
      loop->Run(Node::Start(*loop, configs->node, {.event_loop = loop.get()})).value();
  loop->Run(loop->RunOnWorker([&] { FillAndMeasure(state, configs->reader, node->member()); }));
}

void UseProcessTimes(benchmark::Benchmark* benchmark) {
  benchmark->UseRealTime()->MeasureProcessCPUTime()->Iterations(1)->Unit(benchmark::kMillisecond);
}

BENCHMARK(MeasureRawTcp)->ArgName("streams")->ArgsProduct({{1, 2, 4, 8}})->Apply(UseProcessTimes);
BENCHMARK(MeasurePeerHits)
    ->ArgNames({"streams", "tls"})
    ->ArgsProduct({{1, 2, 4, 8}, {0, 1}})
    ->Apply(UseProcessTimes);

}  // namespace
}  // namespace tidepool

BENCHMARK_MAIN();
