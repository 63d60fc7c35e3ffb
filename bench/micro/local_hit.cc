// Measures reads that hit the host node's memory, through the public API, beside memcpy of the same
// ranges. It needs a running cluster with one host whose memory cache holds the dataset.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <print>

#include "base/random.h"
#include "base/units.h"
#include "format/test_content.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

using SteadyClock = std::chrono::steady_clock;
using RangeReader = std::function<void(size_t shard, size_t offset, MutableByteView output)>;

constexpr size_t kShardSize = 64 * kMiB;

struct Measurement {
  double bytes_per_second = 0;
  Duration median{};
  Duration p99{};
};

// Reads random aligned ranges until `end`, and measures those after `start`.
Measurement MeasureReads(const std::vector<std::string>& shards, size_t read_size,
                         const RangeReader& read_range, TimePoint start, TimePoint end) {
  Random random(std::random_device{}());
  const Buffer buffer = Buffer::AllocateAligned(read_size);
  std::vector<Duration> latencies;
  for (TimePoint now = SteadyClock::now(); now < end;) {
    read_range(random() % shards.size(), random() % (kShardSize / read_size) * read_size,
               buffer.span());
    const TimePoint previous = std::exchange(now, SteadyClock::now());
    if (previous >= start) latencies.push_back(now - previous);
  }
  std::ranges::sort(latencies);
  const Duration total = std::ranges::fold_left(latencies, Duration::zero(), std::plus());
  return {.bytes_per_second = static_cast<double>(latencies.size() * read_size) / ToSeconds(total),
          .median = latencies.at(latencies.size() / 2),
          .p99 = latencies.at(latencies.size() * 99 / 100)};
}

// Checks every byte, and faults in this process's mapping.
void VerifyShards(const std::vector<std::string>& shards, const RangeReader& read_range) {
  const Buffer buffer = Buffer::Allocate(kShardSize);
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    read_range(shard, 0, buffer.span());
    if (AsString(buffer.span()) != shards[shard]) throw std::runtime_error("wrong bytes");
  }
}

void ReportReads(std::string_view label, const std::vector<std::string>& shards, size_t read_size,
                 size_t process_count, const RangeReader& read_range) {
  const size_t mapping_size = process_count * sizeof(Measurement);
  void* mapping =
      mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::span measurements(static_cast<Measurement*>(mapping), process_count);
  const TimePoint start = SteadyClock::now() + 2s;
  for (Measurement& measurement : measurements) {
    if (fork() != 0) continue;
    VerifyShards(shards, read_range);
    measurement = MeasureReads(shards, read_size, read_range, start, start + 1s);
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) throw std::runtime_error("a reader process failed");
  }
  Measurement total;
  for (const Measurement& measurement : measurements) {
    total.bytes_per_second += measurement.bytes_per_second;
    total.median = std::max(total.median, measurement.median);
    total.p99 = std::max(total.p99, measurement.p99);
  }
  munmap(mapping, mapping_size);
  std::println("{:8} {:5} KiB  {:6.1f} GB/s  p50 {}  p99 {}", label, read_size / kKiB,
               total.bytes_per_second / 1e9, total.median, total.p99);
}

void RunBenchmark(size_t shard_count, size_t process_count) {
  const Client client = Unwrap(Client::Connect());
  Draft draft = Unwrap(client.Publish("local-hit"));
  std::vector<std::string> shards;
  for (size_t shard = 0; shard < shard_count; ++shard) {
    shards.push_back(GenerateContent(kShardSize, std::random_device{}()));
    Unwrap(draft.Write(std::to_string(shard), AsBytes(shards.back())));
  }
  const Version version =
      Unwrap(client.Open("local-hit", {.version = Unwrap(draft.Commit()).number}));
  Unwrap(client.DeleteVersion("local-hit", version.GetInfo().number));
  const RangeReader read_version = [&](size_t shard, size_t offset, MutableByteView output) {
    Unwrap(version.ReadInto(std::to_string(shard), offset, output));
  };
  const RangeReader copy_memory = [&](size_t shard, size_t offset, MutableByteView output) {
    std::memcpy(output.data(), &shards[shard][offset], output.size());
  };
  VerifyShards(shards, read_version);
  for (const size_t read_size : {16 * kKiB, kMiB, kShardSize}) {
    ReportReads("memcpy", shards, read_size, process_count, copy_memory);
    ReportReads("tidepool", shards, read_size, process_count, read_version);
  }
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) try {
  size_t shard_count = 16;
  size_t process_count = 1;
  CLI::App app("Measures local memory hits.");
  app.add_option("--shards", shard_count, "Number of 64 MiB objects");
  app.add_option("--processes", process_count, "Number of reader processes");
  CLI11_PARSE(app, argc, argv);
  tidepool::RunBenchmark(shard_count, process_count);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
