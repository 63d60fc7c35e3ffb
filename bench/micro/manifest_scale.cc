// Publishes a version of many small objects from many writers, or reads it back, in a running
// cluster. The two steps are separate runs, so that each reports its own peak memory.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <fstream>
#include <iostream>
#include <print>
#include <thread>

#include "base/random.h"
#include "format/test_content.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

constexpr size_t kObjectSize = 16;

struct ScaleOptions {
  std::string dataset = "manifest-scale";
  size_t object_count = 1'000'000;
  size_t writer_count = 4096;
  bool is_interleaved = false;
  bool pauses_before_commit = false;
};

std::string GetKey(size_t index) { return std::format("shards/{:010}.bin", index); }

double MeasureSeconds(const std::function<void()>& function) {
  const TimePoint start = std::chrono::steady_clock::now();
  function();
  return ToSeconds(std::chrono::steady_clock::now() - start);
}

// The kernel's peak resident size would include the pages of the node's shared arena.
void ReportPeakPrivateMemory(const std::stop_token& stop) {
  constexpr std::string_view kField = "RssAnon:";
  uint64_t peak_kibibytes = 0;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    std::ifstream status("/proc/self/status");
    for (std::string line; std::getline(status, line);) {
      if (!line.starts_with(kField)) continue;
      peak_kibibytes = std::max(peak_kibibytes, std::stoul(line.substr(kField.size())));
    }
  }
  std::println("peak private memory: {} MiB", peak_kibibytes / 1024);
}

void WriteShare(Draft draft, size_t writer, const ScaleOptions& options) {
  const bool is_interleaved = options.is_interleaved;
  const size_t count = options.object_count;
  const size_t begin = is_interleaved ? writer : count * writer / options.writer_count;
  const size_t end = is_interleaved ? count : count * (writer + 1) / options.writer_count;
  for (size_t index = begin; index < end; index += is_interleaved ? options.writer_count : 1) {
    Unwrap(draft.Write(GetKey(index), AsBytes(GenerateContent(kObjectSize, index))));
  }
  Unwrap(draft.Finish());
}

void PublishVersion(const ScaleOptions& options) {
  Draft draft = Unwrap(Unwrap(Client::Connect()).Publish(options.dataset));
  std::vector<std::string> writers(options.writer_count);
  std::atomic<size_t> next_writer = 0;
  auto run_writers = [&] {
    const Client client = Unwrap(Client::Connect());
    for (size_t writer = next_writer++; writer < writers.size(); writer = next_writer++) {
      writers[writer] = std::format("rank-{}", writer);
      WriteShare(Unwrap(client.JoinDraft(draft.GetHandle(), writers[writer])), writer, options);
    }
  };
  std::println("write: {:.2f} s", MeasureSeconds([&] {
                 std::array<std::jthread, 8> threads;
                 for (std::jthread& thread : threads) thread = std::jthread(run_writers);
               }));
  if (options.pauses_before_commit) {
    std::println(stderr, "press Enter to commit");
    std::cin.ignore();
  }
  std::println("commit: {:.2f} s", MeasureSeconds([&] { Unwrap(draft.Commit(writers)); }));
}

void VerifyObject(const Version& version, size_t index) {
  if (AsString(Unwrap(version.Read(GetKey(index)))) != GenerateContent(kObjectSize, index)) {
    throw std::runtime_error("wrong bytes in " + GetKey(index));
  }
}

void VerifyListing(const Version& version) {
  size_t count = 0;
  for (std::optional<std::string> start_after = ""; start_after;) {
    const ListPage page = Unwrap(version.List({.start_after = *start_after, .limit = 20'000}));
    for (const ObjectInfo& object : page.objects) {
      if (object.key != GetKey(count++)) throw std::runtime_error("unexpected key " + object.key);
    }
    start_after = page.next_start_after;
  }
  if (count != version.GetInfo().object_count) throw std::runtime_error("incomplete listing");
}

void ReadVersion(const std::string& dataset) {
  auto open_version = [&] { return Unwrap(Unwrap(Client::Connect()).Open(dataset)); };
  Random random(std::random_device{}());
  const uint64_t first_index = random();
  std::array<double, 22> open_seconds{};
  for (double& seconds : open_seconds) {
    std::optional<Version> version;
    seconds = MeasureSeconds([&] {
      version = open_version();
      VerifyObject(*version, first_index % version->GetInfo().object_count);
    });
  }
  std::sort(open_seconds.begin() + 1, open_seconds.end());
  std::println(
      "connect, open and first read: cold {:.1f} ms, warm median {:.1f} ms, worst {:.1f} ms",
      1e3 * open_seconds.front(), 1e3 * open_seconds[open_seconds.size() / 2],
      1e3 * open_seconds.back());

  const Version version = open_version();
  const uint64_t object_count = version.GetInfo().object_count;
  std::println("list {} keys: {:.2f} s", object_count,
               MeasureSeconds([&] { VerifyListing(version); }));
  std::println("10000 random reads: {:.2f} s", MeasureSeconds([&] {
                 for (int count = 0; count < 10'000; ++count) {
                   VerifyObject(version, random() % object_count);
                 }
               }));
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) try {
  tidepool::ScaleOptions options;
  CLI::App app("Measures a version with millions of objects.");
  app.require_subcommand(1)->add_option("--dataset", options.dataset);
  CLI::App* publish =
      app.add_subcommand("publish")->callback([&] { tidepool::PublishVersion(options); });
  publish->add_option("--objects", options.object_count);
  publish->add_option("--writers", options.writer_count);
  publish->add_flag("--interleaved", options.is_interleaved,
                    "Assign keys round-robin, not in ranges");
  publish->add_flag("--pause", options.pauses_before_commit,
                    "Wait for input before the commit, so that a profiler can be attached");
  app.add_subcommand("read")->callback([&] { tidepool::ReadVersion(options.dataset); });
  const std::jthread memory_monitor(tidepool::ReportPeakPrivateMemory);
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
