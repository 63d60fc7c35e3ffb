// Measures the CPU time of random local hits as a version's metadata grows. It needs a running
// cluster with one host whose memory cache holds the metadata and the sampled blocks.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <print>

#include "base/random.h"
#include "base/units.h"
#include "format/chunk.h"
#include "format/test_content.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

constexpr size_t kShardSize = 64 * kMiB;
// The sampled blocks of all shards together, so that only the metadata grows with the version.
constexpr size_t kSampleCount = 24576;
constexpr size_t kReadsPerRound = 100'000;
constexpr size_t kRoundCount = 5;

struct Sample {
  std::string key;
  uint64_t offset = 0;
};

Sample LocateSample(size_t index, size_t shard_count) {
  const size_t block_stride = kShardSize / kBlockSize / ((kSampleCount / shard_count) + 1);
  return {.key = std::to_string(index % shard_count),
          .offset = index / shard_count * std::max<size_t>(block_stride, 1) * kBlockSize};
}

// Imports sparse files in place. Each sampled block starts with the index of its sample.
void ImportShards(const std::string& dataset, const std::filesystem::path& directory,
                  size_t shard_count) {
  std::filesystem::create_directories(directory);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    std::ofstream file(directory / std::to_string(shard), std::ios::binary);
    for (size_t index = shard; index < kSampleCount; index += shard_count) {
      file.seekp(static_cast<std::streamoff>(LocateSample(index, shard_count).offset));
      file << AsString(std::as_bytes(std::span(&index, 1)));
    }
    file.close();
    std::filesystem::resize_file(directory / std::to_string(shard), kShardSize);
  }
  Draft draft = Unwrap(Unwrap(Client::Connect()).Publish(dataset));
  Unwrap(draft.Import(directory.string(), {.allow_unversioned = true}));
  Unwrap(draft.Commit());
}

// Calls `read_item` with random indexes below `item_count`. The first round only warms the caches.
void ReportReads(size_t item_count, const std::function<void(size_t)>& read_item) {
  Random random(std::random_device{}());
  std::vector<double> costs;
  for (size_t round = 0; round <= kRoundCount; ++round) {
    const std::clock_t start = std::clock();
    for (size_t count = 0; count < kReadsPerRound; ++count) read_item(random() % item_count);
    const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
    if (round > 0) costs.push_back(1e6 * seconds / kReadsPerRound);
  }
  std::ranges::sort(costs);
  std::println("CPU us a read: median {:.2f}, worst {:.2f}", costs[kRoundCount / 2], costs.back());
}

void ReadShards(const std::string& dataset) {
  const Version version = Unwrap(Unwrap(Client::Connect()).Open(dataset));
  const Buffer buffer = Buffer::Allocate(kBlockSize);
  const auto read_sample = [&](size_t index) {
    const Sample sample = LocateSample(index, version.GetInfo().object_count);
    Unwrap(version.ReadInto(sample.key, sample.offset, buffer.span()));
    if (std::memcmp(buffer.data(), &index, sizeof(index)) != 0) {
      throw std::runtime_error("wrong bytes in " + sample.key);
    }
  };
  for (size_t index = 0; index < kSampleCount; ++index) read_sample(index);
  ReportReads(kSampleCount, read_sample);
}

void ReadObjects(const std::string& dataset) {
  const Version version = Unwrap(Unwrap(Client::Connect()).Open(dataset));
  ReportReads(version.GetInfo().object_count, [&](size_t index) {
    const std::string key = std::format("shards/{:010}.bin", index);
    const std::vector<std::byte> bytes = Unwrap(version.Read(key));
    if (bytes.empty() || AsString(bytes) != GenerateContent(bytes.size(), index)) {
      throw std::runtime_error("wrong bytes in " + key);
    }
  });
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) try {
  std::string dataset = "metadata-scale";
  std::filesystem::path directory;
  size_t shard_count = 6144;
  CLI::App app("Measures random local hits in a version with much metadata.");
  app.require_subcommand(1)->add_option("--dataset", dataset);
  CLI::App* import_shards = app.add_subcommand("import-shards")->callback([&] {
    tidepool::ImportShards(dataset, directory, shard_count);
  });
  import_shards->add_option("directory", directory, "Below an import root")->required();
  import_shards->add_option("--shards", shard_count, "Number of sparse 64 MiB files")
      ->check(CLI::Range(8, 1 << 20));
  app.add_subcommand("read-shards", "Reads 16 KiB blocks of the version from import-shards")
      ->callback([&] { tidepool::ReadShards(dataset); });
  app.add_subcommand("read-objects", "Reads the objects from `manifest_scale publish`")
      ->callback([&] { tidepool::ReadObjects(dataset); });
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
