#include "client/write/directory_scanner.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <boost/scope/defer.hpp>
#include <filesystem>
#include <format>

#include "sim/simulator.h"

namespace tidepool {
namespace {

// Like the mount of an object store, the simulated disk has constant directory timestamps.
TEST(DirectoryScannerTest, RefusesAMoveThatChangesNoDirectoryTimestamp) {
  Simulator simulator;
  Runtime& runtime = simulator.AddMachine("host").AddProcess();
  Disk& disk = runtime.disk();
  const std::string root = std::format("{}scan-{}", testing::TempDir(), getpid());
  const boost::scope::defer_guard remove_root([&] { std::filesystem::remove_all(root); });
  for (const char* key : {"/done/1", "/pending/2", "/pending/3"}) {
    const std::filesystem::path path = root + key;
    std::filesystem::create_directories(path.parent_path());  // A scan resolves real paths.
    ASSERT_TRUE(simulator.Run(disk.CreateDirectories(path.parent_path())));
    ASSERT_TRUE(simulator.Run(disk.Open(path, {.create = true})));
  }
  const Result<FileInfo> initial_info = simulator.Run(disk.GetInfo(root + "/done"));
  const auto move_file = [&](InputFile file) -> Task<Status> {
    if (file.key != "done/1") co_return {};
    co_return co_await disk.Rename(root + "/pending/2", root + "/done/2", RenameMode::kReplace);
  };

  const Status status = simulator.Run(ScanDirectory(
      runtime, root, "", {.count_file = [](const InputFile&) {}, .visit_file = move_file}));

  EXPECT_EQ(GetErrorCode(status), ErrorCode::kConflict);
  EXPECT_TRUE(simulator.Run(disk.GetInfo(root + "/done")) == initial_info.value());
}

}  // namespace
}  // namespace tidepool
