// Publishes a generated directory tree to a running cluster, and checks every byte of the version.
#include <CLI/CLI.hpp>
#include <boost/scope/scope_exit.hpp>
#include <filesystem>
#include <fstream>
#include <print>

#include "base/random.h"
#include "base/units.h"
#include "format/test_content.h"
#include "tidepool/client.h"

namespace tidepool {
namespace {

struct GeneratedTree {
  size_t file_count = 1'000'000;
  size_t file_size = 4 * kKiB;
  uint64_t seed = std::random_device{}();

  static std::string GetKey(size_t index) {
    return std::format("{:04}/{:03}.bin", index / 1000, index % 1000);
  }

  void WriteFiles(const std::filesystem::path& directory) const {
    for (size_t index = 0; index < file_count; ++index) {
      const std::filesystem::path path = directory / GetKey(index);
      std::filesystem::create_directories(path.parent_path());
      std::ofstream(path) << GenerateContent(file_size, seed + index);
    }
  }

  void VerifyVersion(const Version& version) const {
    for (size_t index = 0; index < file_count; ++index) {
      if (AsString(Unwrap(version.Read(GetKey(index)))) !=
          GenerateContent(file_size, seed + index)) {
        throw std::runtime_error("wrong bytes in " + GetKey(index));
      }
    }
  }

  void ReportRate(std::string_view label, TimePoint start) const {
    const double seconds = ToSeconds(std::chrono::steady_clock::now() - start);
    const double file_rate = static_cast<double>(file_count) / seconds;
    std::println("{}: {:.2f} s, {:.0f} files/s, {:.1f} MiB/s", label, seconds, file_rate,
                 file_rate * static_cast<double>(file_size) / kMiB);
  }
};

void RunBenchmark(const GeneratedTree& tree, size_t repeat_count) {
  const std::string dataset = std::format("publish-rate-{}", tree.seed);
  const std::filesystem::path directory = std::filesystem::temp_directory_path() / dataset;
  const boost::scope::scope_exit remove_files([&] { std::filesystem::remove_all(directory); });
  tree.WriteFiles(directory);
  const Client client = Unwrap(Client::Connect());
  for (size_t run = 1; run <= repeat_count; ++run) {
    TimePoint start = std::chrono::steady_clock::now();
    Draft draft = Unwrap(client.Publish(dataset));
    Unwrap(draft.WriteDirectory(directory));
    const VersionInfo published = Unwrap(draft.Commit());
    tree.ReportRate("publish", start);
    if (run == repeat_count) {
      start = std::chrono::steady_clock::now();
      tree.VerifyVersion(Unwrap(client.Open(dataset)));
      tree.ReportRate("cold read in key order", start);
    }
    Unwrap(client.DeleteVersion(dataset, published.number));
    Unwrap(client.CollectGarbage());
  }
}

}  // namespace
}  // namespace tidepool

int main(int argc, char** argv) try {
  tidepool::GeneratedTree tree;
  size_t repeat_count = 3;
  CLI::App app("Measures the publishing of a directory tree, which it generates in $TMPDIR.");
  app.add_option("--files", tree.file_count);
  app.add_option("--file-size", tree.file_size)->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  app.add_option("--repeat", repeat_count);
  CLI11_PARSE(app, argc, argv);
  tidepool::RunBenchmark(tree, repeat_count);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
