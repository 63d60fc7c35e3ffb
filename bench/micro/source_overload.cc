// The read rate of a TLS source server on one core, when new hosts request ten times its peak rate.
//
// The peak is the best rate of the same number of connected hosts in closed loops. Eight hosts
// reach a higher one, because their requests and replies share system calls. The burst begins with
// every host's first contact, and its rate is measured over a window that includes the handshakes.
//
// With a nonzero `timeout_ms`, the hosts cancel each read that takes longer, which is nearly all of
// them. Eight hosts of another job then show how much of the server's capacity that leaves.
//
// TIDEPOOL_CREDENTIALS must name a directory made by `tidepool init`. The limit on open files must
// exceed the number of hosts.

#include <benchmark/benchmark.h>
#include <sched.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.h"
#include "child_process.h"
#include "http/http_client.h"
#include "peer_setup.h"
#include "source_server/source_server.h"

namespace tidepool {
namespace {

constexpr size_t kReadSize = 16 * kKiB;
constexpr size_t kBlockCount = 1024;
constexpr size_t kClientThreadCount = 8;
constexpr Duration kPeakWindow = 2s;
constexpr Duration kBurstWindow = 5s;  // The burst lasts for two of them.
constexpr double kBurstFactor = 10;
// Of a thread. A longer backlog changes nothing for the server, and slows down the hosts.
constexpr size_t kMaxPendingReadCount = 16384;

// Restricts the calling thread to the last of its cores, or to all the others.
void SelectCores(bool selects_last) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof(cores), &cores);
  int last_core = CPU_SETSIZE - 1;
  while (!CPU_ISSET(last_core, &cores)) --last_core;
  if (selects_last) {
    CPU_ZERO(&cores);
    CPU_SET(last_core, &cores);
  } else {
    CPU_CLR(last_core, &cores);
  }
  sched_setaffinity(0, sizeof(cores), &cores);
}

std::string MakeBlock(size_t index) {
  std::string block;
  while (block.size() < kReadSize) block += std::format("{:16}", index);
  return block;
}

// The hosts of one job.
struct Load {
  size_t host_count = kClientThreadCount;
  size_t concurrency = 0;  // Of each host's closed loop.
  double rate = 0;         // Of the open loop, over all hosts.
  Duration timeout{};
};

struct Rates {
  double per_second = 0;
  double per_cpu_second = 0;  // Of the server.
};

class SourceBenchmark {
 public:
  explicit SourceBenchmark(const PeerConfigs& configs)
      : security_(LoadSecurity(configs.reader.security).value()),
        address_(EventLoop::Create()->network().Listen("127.0.0.1:0", {}).value()->address()),
        server_([&] {
          SelectCores(/*selects_last=*/true);
          std::ignore = RunSourceServer({.listen = address_,
                                         .directory = directory_,
                                         .thread_count = 1,
                                         .security = configs.node.security});
        }) {
    std::string content;
    for (size_t index = 0; index < kBlockCount; ++index) content += MakeBlock(index);
    content_ = Buffer::FromString(std::move(content));
    const auto loop = EventLoop::Create();
    loop->Run(OpenStore(*loop)->Put("blob", {content_}, {})).value();
  }
  SourceBenchmark(SourceBenchmark&&) = delete;
  ~SourceBenchmark() { std::filesystem::remove_all(directory_); }

  // Each load runs until its threads are destroyed.
  std::vector<std::jthread> StartLoad(const Load& load) {
    std::vector<std::jthread> threads(kClientThreadCount);
    const uint64_t job_id = ++job_count_;
    for (std::jthread& thread : threads) {
      thread = std::jthread(
          [=, this](const std::stop_token& stop_token) { RunHosts(load, job_id, stop_token); });
    }
    return threads;
  }

  // Counts the reads that return the right bytes.
  Rates MeasureRates(Duration window) {
    completed_count_ = 0;
    const Duration initial_cpu_time = server_.GetCpuTime();
    std::this_thread::sleep_for(window);
    const auto count = static_cast<double>(completed_count_);
    return {count / ToSeconds(window), count / ToSeconds(server_.GetCpuTime() - initial_cpu_time)};
  }

  Rates MeasurePeak(size_t host_count) {
    Rates peak;
    for (const size_t concurrency : {1, 4, 16, 64}) {
      if (concurrency > 1 && host_count * concurrency > SourceLimits().max_pending_requests / 2)
        break;
      started_loop_count_ = 0;
      const auto threads = StartLoad({host_count, concurrency});
      while (started_loop_count_ < host_count * concurrency) std::this_thread::sleep_for(10ms);
      const Rates rates = MeasureRates(kPeakWindow);
      peak = {std::max(peak.per_second, rates.per_second),
              std::max(peak.per_cpu_second, rates.per_cpu_second)};
    }
    return peak;
  }

  // Returns an empty object if the server does not answer.
  nlohmann::json FetchStats() {
    const auto loop = EventLoop::Create();
    HttpClient client(*loop, {.address = address_, .security = security_});
    const auto response = loop->Run(client.Send({"GET", "/_admin/stats"}));
    return nlohmann::json::parse(response ? response->body : "{}");
  }

  [[nodiscard]] const ChildProcess& server() const { return server_; }

 private:
  std::unique_ptr<SourceStore> OpenStore(EventLoop& loop) {
    return OpenSourceStore(loop, {.endpoints = {address_}}, security_).value();
  }

  Task<> ReadBlock(EventLoop& loop, SourceStore& store, uint64_t job_id, Duration timeout) {
    const size_t offset = (loop.random()() % kBlockCount) * kReadSize;
    Buffer buffer;
    const auto get_buffer = [&] {
      if (buffer.empty()) buffer = Buffer::Allocate(kReadSize);
      return buffer;
    };
    Task<Status> read = store.ReadScattered({.key = "blob"}, offset,
                                            std::vector(1, ReadDestination{kReadSize, get_buffer}),
                                            {{.job_id = job_id}});
    if (timeout > 0s) read = WithTimeout(loop.clock(), timeout, std::move(read));
    const Status status = co_await read;
    if (GetErrorCode(status) == ErrorCode::kDeadlineExceeded) co_return;
    status.value();
    if (AsString(buffer.span()) != AsString(content_.span().subspan(offset, kReadSize))) {
      throw std::runtime_error("a read returned wrong bytes");
    }
    ++completed_count_;
  }

  void RunHosts(const Load& load, uint64_t job_id, const std::stop_token& stop_token) {
    SelectCores(/*selects_last=*/false);
    const auto loop = EventLoop::Create();
    std::vector<std::unique_ptr<SourceStore>> stores(load.host_count / kClientThreadCount);
    for (auto& store : stores) store = OpenStore(*loop);
    TaskGroup reads;
    for (size_t index = 0; index < stores.size() * load.concurrency; ++index) {
      reads.Spawn([&, &store = *stores[index % stores.size()]]() -> Task<> {
        co_await ReadBlock(*loop, store, job_id, {});
        ++started_loop_count_;
        while (true) co_await ReadBlock(*loop, store, job_id, {});
      });
    }
    Clock& clock = loop->clock();
    const TimePoint start_time = clock.Now();
    for (size_t issued_count = 0; !stop_token.stop_requested(); loop->Run(clock.Sleep(1ms))) {
      const auto due_count =
          static_cast<size_t>(load.rate / kClientThreadCount * ToSeconds(clock.Now() - start_time));
      for (; issued_count < due_count && reads.size() < kMaxPendingReadCount; ++issued_count) {
        reads.Spawn(ReadBlock(*loop, *stores[issued_count % stores.size()], job_id, load.timeout));
      }
    }
  }

  std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / std::format("tidepool-source-overload-{}", getpid());
  Security security_;
  Address address_;
  ChildProcess server_;
  Buffer content_;
  uint64_t job_count_ = 0;
  std::atomic<size_t> started_loop_count_ = 0;
  std::atomic<uint64_t> completed_count_ = 0;
};

void MeasureBurst(benchmark::State& state) {
  const auto configs = MakePeerConfigs(1, 0, /*uses_tls=*/true);
  if (!configs) {
    state.SkipWithMessage(configs.error().message);
    return;
  }
  SourceBenchmark source(*configs);
  const auto host_count = static_cast<size_t>(state.range(0));
  const Duration timeout = state.range(1) * 1ms;
  state.counters["peak_of_8_hosts"] = source.MeasurePeak(kClientThreadCount).per_second;
  const Rates peak = source.MeasurePeak(host_count);
  const nlohmann::json initial_stats = source.FetchStats();
  Rates first;
  Rates second;
  for ([[maybe_unused]] auto iteration : state) {
    const auto other_job = source.StartLoad({.concurrency = timeout > 0s ? 64U : 0U});
    const auto hosts = source.StartLoad(
        {.host_count = host_count, .rate = kBurstFactor * peak.per_second, .timeout = timeout});
    first = source.MeasureRates(kBurstWindow);
    second = source.MeasureRates(kBurstWindow);
  }
  const Rates burst{(first.per_second + second.per_second) / 2,
                    (first.per_cpu_second + second.per_cpu_second) / 2};
  state.counters["peak_reads_s"] = peak.per_second;
  state.counters["burst_reads_s"] = burst.per_second;
  state.counters["burst_to_peak"] = burst.per_second / peak.per_second;
  state.counters["second_half_to_peak"] = second.per_second / peak.per_second;
  // This ratio holds also if other processes share the server's core.
  state.counters["burst_to_peak_by_cpu"] = burst.per_cpu_second / peak.per_cpu_second;
  state.counters["resident_mib"] = source.server().GetResidentKib() / kKiB;
  const nlohmann::json stats = source.FetchStats();
  for (const char* name : {"connection_count", "failed_handshake_count", "refused_count"}) {
    if (stats.contains(name))
      state.counters[name] = stats.value(name, 0.0) - initial_stats.value(name, 0.0);
  }
}

BENCHMARK(MeasureBurst)
    ->ArgNames({"hosts", "timeout_ms"})
    ->ArgsProduct({{32, 896, 4096}, {0, 1000}})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tidepool

BENCHMARK_MAIN();
