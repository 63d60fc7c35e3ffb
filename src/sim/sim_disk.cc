#include "sim/sim_disk.h"

#include <cerrno>
#include <type_traits>
#include <utility>

namespace tidepool {
namespace {

using InodePtr = std::shared_ptr<SimInode>;

struct SimDevice {
  SimFileSystem& file_system;
  Clock& clock;
  Random& random;

  // Waits for an operation on `size` bytes, then fails it or returns `operation()`.
  template <typename Operation>
  Task<std::invoke_result_t<Operation>> RunOperation(size_t size, Operation operation) {
    SimDiskConditions& conditions = file_system.conditions();
    const Duration jitter(random() % (conditions.latency.count() + 1));
    co_await clock.SleepUntil(conditions.bandwidth.Reserve(static_cast<double>(size), clock.Now()) +
                              conditions.latency + jitter);
    if (std::bernoulli_distribution(conditions.error_probability)(random)) {
      co_return MakeSystemError(EIO, "simulated disk");
    }
    co_return operation();
  }
};

class SimFile final : public File {
 public:
  SimFile(SimDevice& device, InodePtr inode, FileOptions options)
      : device_(device), inode_(std::move(inode)), options_(options) {
    if (options_.lock) inode_->is_locked = true;
  }
  ~SimFile() override {
    if (options_.lock) inode_->is_locked = false;
  }

  Task<Result<size_t>> ReadAt(uint64_t offset, Buffer buffer) override {
    return device_.RunOperation(buffer.size(), [this, offset, buffer] {
      return CheckTransfer(offset, buffer).transform([&] {
        return inode_->contents.Read(offset, buffer.span());
      });
    });
  }

  Task<Status> WriteAt(uint64_t offset, Buffer buffer) override {
    return device_.RunOperation(buffer.size(), [this, offset, buffer]() -> Status {
      if (!options_.write && !options_.create) return MakeSystemError(EBADF, "simulated disk");
      if (device_.file_system.conditions().is_full)
        return MakeSystemError(ENOSPC, "simulated disk");
      return CheckTransfer(offset, buffer).transform([&] {
        inode_->contents.Write(offset, buffer.span());
        UpdateTimes();
      });
    });
  }

  Task<Status> Sync() override {
    return device_.RunOperation(0, [this] {
      inode_->Sync();
      return Status{};
    });
  }

  Task<Status> Resize(uint64_t size) override {
    return device_.RunOperation(0, [this, size] {
      inode_->contents.Resize(size);
      UpdateTimes();
      return Status{};
    });
  }

  Task<Result<FileInfo>> GetInfo() override {
    return device_.RunOperation(0, [this] { return Result<FileInfo>(inode_->GetInfo()); });
  }

 private:
  [[nodiscard]] Status CheckTransfer(uint64_t offset, const Buffer& buffer) const {
    if (inode_->info.type == FileType::kDirectory) return MakeSystemError(EISDIR, "simulated disk");
    const uint64_t bits = offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data());
    if (options_.direct && bits % kDirectIoAlignment != 0) {
      return MakeSystemError(EINVAL, "unaligned direct I/O");
    }
    return {};
  }

  void UpdateTimes() {
    inode_->info.modification_time = inode_->info.change_time = device_.clock.GetWallTime();
  }

  SimDevice& device_;
  InodePtr inode_;
  FileOptions options_;
};

class SimDisk final : public Disk {
 public:
  explicit SimDisk(SimDevice device) : device_(device), file_system_(device.file_system) {}

  Task<Result<std::unique_ptr<File>>> Open(std::string path, FileOptions options) override {
    auto inode = co_await device_.RunOperation(0, [&] { return file_system_.Open(path, options); });
    if (!inode) co_return std::unexpected(inode.error());
    if (options.lock && (*inode)->is_locked) {
      co_return MakeError(ErrorCode::kConflict, "'{}' is locked by another process", path);
    }
    co_return std::make_unique<SimFile>(device_, std::move(*inode), options);
  }

  Task<Result<FileInfo>> GetInfo(std::string path) override {
    return device_.RunOperation(
        0, [this, path] { return file_system_.Find(path).transform(&SimInode::GetInfo); });
  }

  Task<Result<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override {
    const auto inode = co_await device_.RunOperation(0, [&] { return file_system_.Find(path); });
    if (!inode) co_return std::unexpected(inode.error());
    if ((*inode)->info.type != FileType::kDirectory) co_return MakeSystemError(ENOTDIR, path);
    std::vector<DirectoryEntry> entries;
    for (const auto& [name, child] : (*inode)->entries) entries.push_back({name, child->GetInfo()});
    co_return entries;
  }

  Task<Status> CreateDirectories(std::string path) override {
    return device_.RunOperation(0, [this, path] { return file_system_.CreateDirectories(path); });
  }

  Task<Status> Rename(std::string from, std::string to, RenameMode mode) override {
    return device_.RunOperation(0, [=, this] { return file_system_.Rename(from, to, mode); });
  }

  Task<Status> Remove(std::string path) override {
    return device_.RunOperation(0, [this, path] { return file_system_.Remove(path); });
  }

  Task<Result<uint64_t>> GetFreeSpace(std::string /*path*/) override {
    return device_.RunOperation(
        0, [this] { return Result<uint64_t>(file_system_.conditions().free_space); });
  }

  Task<Status> SyncDirectory(std::string path) override {
    return device_.RunOperation(
        0, [this, path] { return file_system_.Find(path).transform(&SimInode::Sync); });
  }

 private:
  SimDevice device_;
  SimFileSystem& file_system_;
};

}  // namespace

std::unique_ptr<Disk> MakeSimDisk(SimFileSystem& file_system, Clock& clock, Random& random) {
  return std::make_unique<SimDisk>(SimDevice{file_system, clock, random});
}

}  // namespace tidepool
