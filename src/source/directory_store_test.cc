#include "source/directory_store.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "io/event_loop.h"
#include "sim/simulator.h"
#include "source/directory_listing.h"

namespace tidepool {
namespace {

// The negative lookup cache of an NFS client: a name that was not found stays missing until its
// directory is opened.
class NegativeCachingRuntime final : public Runtime, Disk {
 public:
  explicit NegativeCachingRuntime(SimProcess& process) : process_(process) {}

  Clock& clock() override { return process_.clock(); }
  Network& network() override { return process_.network(); }
  Disk& disk() override { return *this; }
  Random& random() override { return process_.random(); }
  Task<> RunOnWorker(std::move_only_function<void()> function) override {
    return process_.RunOnWorker(std::move(function));
  }

 private:
  Status LookUpPath(const std::string& path) {
    std::filesystem::path prefix;
    for (const auto& name : std::filesystem::path(path)) {
      prefix /= name;
      if (!process_.machine().file_system().Find(prefix)) missing_paths_.insert(prefix);
      if (missing_paths_.contains(prefix)) return MakeSystemError(ENOENT, path);
    }
    return {};
  }

  Task<Result<std::unique_ptr<File>>> Open(std::string path, FileOptions options) override {
    if (const Status status = LookUpPath(path); !status) co_return std::unexpected(status.error());
    std::erase_if(missing_paths_, [&](const auto& name) { return name.parent_path() == path; });
    co_return co_await process_.disk().Open(path, options);
  }
  Task<Result<FileInfo>> GetInfo(std::string path) override {
    if (const Status status = LookUpPath(path); !status) co_return std::unexpected(status.error());
    co_return co_await process_.disk().GetInfo(path);
  }
  Task<Result<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override {
    if (const Status status = LookUpPath(path); !status) co_return std::unexpected(status.error());
    co_return co_await process_.disk().ListDirectory(path);
  }
  Task<Status> CreateDirectories(std::string path) override {
    return process_.disk().CreateDirectories(path);
  }
  Task<Status> Rename(std::string from, std::string to, RenameMode mode) override {
    return process_.disk().Rename(from, to, mode);
  }
  Task<Status> Remove(std::string path) override { return process_.disk().Remove(path); }
  Task<Status> SyncDirectory(std::string path) override {
    return process_.disk().SyncDirectory(path);
  }
  Task<Result<uint64_t>> GetFreeSpace(std::string path) override {
    return process_.disk().GetFreeSpace(path);
  }

  SimProcess& process_;
  std::set<std::filesystem::path> missing_paths_;
};

TEST(DirectoryStoreTest, FindsAnObjectThatAnotherHostCreatedAfterAFailedLookup) {
  Simulator simulator;
  SimMachine& machine = simulator.AddMachine("nfs");
  NegativeCachingRuntime client(machine.AddProcess());
  DirectoryStore reader(client, "/source");
  DirectoryStore writer(machine.AddProcess(), "/source");
  ASSERT_TRUE(simulator.Run(writer.PrepareForWrites()));
  const auto create_after_failed_lookup = [&](const std::string& key) {
    EXPECT_EQ(GetErrorCode(simulator.Run(reader.Stat(key))), ErrorCode::kNotFound);
    EXPECT_TRUE(simulator.Run(writer.Put(key, {Buffer::FromString("content")}, {})));
    return key;
  };

  EXPECT_TRUE(simulator.Run(reader.Stat(create_after_failed_lookup("control/epochs/1"))));
  EXPECT_TRUE(simulator.Run(reader.Stat(create_after_failed_lookup("control/epochs/2"))));
  EXPECT_TRUE(simulator.Run(reader.OpenObject(create_after_failed_lookup("datasets/a/blob"))));
  create_after_failed_lookup("datasets/b/blob");
  SourceListing listing{.prefix = "datasets/b/"};
  EXPECT_EQ(simulator.Run(reader.List(listing)).value().size(), 1);
}

TEST(DirectoryStoreTest, RecreatesTheUploadDirectoryOnlyInARestoredSource) {
  // A source server has its keys below the bucket's name.
  for (const std::string prefix : {"", "tidepool/"}) {
    Simulator simulator;
    SimMachine& machine = simulator.AddMachine("source");
    DirectoryStore store(machine.AddProcess(), "/source");
    ASSERT_TRUE(simulator.Run(store.Put(prefix + "control/endpoints/0/identity", {}, {})));
    SimInode::Entries& entries = machine.file_system().Find("/source").value()->entries;
    ASSERT_EQ(entries.erase(std::string(kUploadDirectoryName)), 1);
    EXPECT_TRUE(simulator.Run(store.Put("restored", {}, {})));

    entries.clear();
    EXPECT_FALSE(simulator.Run(store.Put("unmounted", {}, {})));
    EXPECT_TRUE(entries.empty());
  }
}

TEST(DirectoryStoreTest, FullDiskRemovesTheTemporaryFilesOfStalledUploads) {
  Simulator simulator;
  SimMachine& machine = simulator.AddMachine("source");
  DirectoryStore store(machine.AddProcess(), "/source");
  DirectoryStore::Upload stalled(store);
  DirectoryStore::Upload running(store);
  ASSERT_TRUE(simulator.Run(stalled.Append(Buffer::FromString("content"))));
  simulator.RunFor(1min);
  ASSERT_TRUE(simulator.Run(running.Append(Buffer::FromString("content"))));

  machine.file_system().conditions().is_full = true;
  EXPECT_EQ(GetErrorCode(simulator.Run(store.Put("record", {Buffer::FromString("content")}, {}))),
            ErrorCode::kStorageFull);
  machine.file_system().conditions().is_full = false;
  EXPECT_EQ(GetErrorCode(simulator.Run(stalled.Commit("stalled", /*if_absent=*/false))),
            ErrorCode::kUnavailable);
  EXPECT_TRUE(simulator.Run(running.Commit("running", /*if_absent=*/false)));
}

class BlobDirectoryTest : public testing::Test {
 protected:
  BlobDirectoryTest() {
    std::filesystem::create_directories(attempt_);
    std::filesystem::create_directories(directory_ / "outside");
    std::ofstream(attempt_ / "blob") << "blob";
    std::ofstream(directory_ / "outside/file") << "file";
  }
  ~BlobDirectoryTest() override { std::filesystem::remove_all(directory_); }

  size_t CountObjects(std::string prefix) {
    SourceListing listing{.prefix = std::move(prefix)};
    return loop_->Run(store_.List(listing)).value().size();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::filesystem::path directory_ = testing::TempDir() + GenerateId(loop_->random());
  std::filesystem::path attempt_ = directory_ / "source/datasets/a/00/attempt";
  DirectoryStore store_{*loop_, directory_ / "source"};
};

TEST_F(BlobDirectoryTest, NeitherListsNorDeletesThroughASymbolicLink) {
  std::filesystem::create_symlink(directory_ / "outside", attempt_ / "link");
  std::filesystem::create_symlink("cycle", attempt_ / "cycle");
  EXPECT_TRUE(loop_->Run(store_.Delete("datasets/a/00/attempt/link/file")));
  EXPECT_TRUE(std::filesystem::exists(directory_ / "outside/file"));
  EXPECT_EQ(CountObjects("datasets/"), 1);
  EXPECT_EQ(CountObjects("datasets/a/00/attempt/link/"), 0);
}

TEST_F(BlobDirectoryTest, DeletionPrunesEmptyDirectories) {
  EXPECT_TRUE(loop_->Run(store_.Delete("datasets/a/00/attempt/blob")));
  EXPECT_FALSE(std::filesystem::exists(directory_ / "source/datasets/a"));
}

TEST_F(BlobDirectoryTest, ListingContinuesAfterADeeplyNestedDirectory) {
  std::filesystem::path path = attempt_;
  for (int depth = 0; depth < 40; ++depth) path /= "a";
  std::filesystem::create_directories(path);
  EXPECT_EQ(CountObjects("datasets/"), 1);
}

}  // namespace
}  // namespace tidepool
