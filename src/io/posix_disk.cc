#include "io/posix_disk.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <optional>
#include <utility>

#include "io/file_descriptor.h"
#include "io/file_status.h"

namespace tidepool {
namespace {

// A copy of this size takes less time than a switch to a worker thread and back.
constexpr size_t kMaxInlineReadSize = 256 << 10;
// RESOLVE_CACHED, which the headers of the oldest supported kernel lack.
constexpr uint64_t kResolveCached = 0x20;

Status CheckSystemCall(int result, std::string_view operation, const std::string& path) {
  if (result >= 0) return {};
  const int error_number = errno;
  return MakeSystemError(error_number, std::format("cannot {} '{}'", operation, path));
}

Result<FileInfo> StatPath(const std::string& path) {
  struct stat status{};
  return CheckSystemCall(stat(path.c_str(), &status), "stat", path).transform([&] {
    return ConvertStat(status);
  });
}

// Returns the sorted names of the directory `path`, relative to `parent`.
Result<std::vector<std::string>> ListNames(int parent, const std::string& path,
                                           const std::string& full_path) {
  dirent** entries = nullptr;
  const int count = scandirat(parent, path.c_str(), &entries, nullptr, nullptr);
  const Status status = CheckSystemCall(count, "list", full_path);
  const std::unique_ptr<void, void (*)(void*)> owner(static_cast<void*>(entries), std::free);
  std::vector<std::string> names;
  for (int index = 0; index < count; ++index) {
    const std::unique_ptr<dirent, void (*)(void*)> entry(entries[index], std::free);
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
  std::ranges::sort(names);
  return status.transform([&] { return std::move(names); });
}

// A symbolic link that is not followed, or leads nowhere, is kOther.
Result<FileInfo> StatEntry(int parent, const std::string& path, const std::string& full_path,
                           int flags) {
  struct stat info{};
  const Status status =
      CheckSystemCall(fstatat(parent, path.c_str(), &info, flags), "stat", full_path);
  if (status) return ConvertStat(info);
  if (status.error().code == ErrorCode::kNotFound &&
      fstatat(parent, path.c_str(), &info, AT_SYMLINK_NOFOLLOW) == 0) {
    return S_ISLNK(info.st_mode) ? FileInfo{.type = FileType::kOther} : ConvertStat(info);
  }
  return std::unexpected(status.error());
}

// A name that `stat` does not find was removed only if a later listing lacks it too. A network
// mount may have cached its absence, or have lost its content.
Result<std::vector<DirectoryEntry>> ListEntries(int parent, const std::string& path,
                                                const std::string& full_path, int stat_flags) {
  const auto stat_entry = [&](const std::string& name) {
    return StatEntry(parent, std::filesystem::path(path) / name,
                     std::filesystem::path(full_path) / name, stat_flags);
  };
  Result<std::vector<std::string>> names = ListNames(parent, path, full_path);
  if (!names) return std::unexpected(names.error());
  std::vector<DirectoryEntry> entries;
  std::vector<std::string> missing_names;
  for (std::string& name : *names) {
    const Result<FileInfo> info = stat_entry(name);
    if (info) {
      entries.push_back({.name = std::move(name), .info = *info});
    } else if (info.error().code == ErrorCode::kNotFound) {
      missing_names.push_back(std::move(name));
    } else {
      return std::unexpected(info.error());
    }
  }
  if (missing_names.empty()) return entries;
  names = ListNames(parent, path, full_path);
  if (!names) return std::unexpected(names.error());
  const auto listed = std::ranges::find_if(missing_names, [&](const std::string& name) {
    return std::ranges::binary_search(*names, name);
  });
  if (listed == missing_names.end()) return entries;
  return MakeError(ErrorCode::kUnavailable,
                   "directory {:?} lists {:?}, but stat does not find it: its file system has an "
                   "outdated cache, or has lost the file",
                   full_path, *listed);
}

// Returns an O_PATH descriptor. Each step starts from the previous descriptor, so a directory that
// is replaced by a symbolic link meanwhile does not redirect it.
Result<FileDescriptor> OpenDirectoryBelow(const std::string& root,
                                          const std::filesystem::path& path) {
  constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
  const std::string full_path = root / path;
  FileDescriptor directory(open(root.c_str(), kFlags));
  for (const std::filesystem::path& name : path) {
    if (directory) directory.reset(openat(directory.get(), name.c_str(), kFlags | O_NOFOLLOW));
  }
  return CheckSystemCall(directory.get(), "open", full_path).transform([&] {
    return std::move(directory);
  });
}

Result<std::vector<DirectoryEntry>> ListEntriesBelow(const std::string& root,
                                                     const std::string& path) {
  const Result<FileDescriptor> directory = OpenDirectoryBelow(root, path);
  if (!directory) return std::unexpected(directory.error());
  return ListEntries(directory->get(), ".", std::format("{}/{}", root, path), AT_SYMLINK_NOFOLLOW);
}

Status RemoveEntryBelow(const std::string& root, const std::filesystem::path& path) {
  const bool is_directory = !path.has_filename();
  const std::filesystem::path entry = is_directory ? path.parent_path() : path;
  const std::string name = entry.filename();
  const std::string full_path = root / path;
  return OpenDirectoryBelow(root, entry.parent_path()).and_then([&](const FileDescriptor& parent) {
    int result = unlinkat(parent.get(), name.c_str(), is_directory ? AT_REMOVEDIR : 0);
    if (result != 0 && errno == EISDIR) result = unlinkat(parent.get(), name.c_str(), AT_REMOVEDIR);
    return CheckSystemCall(result, "remove", full_path);
  });
}

Status RenameFile(const std::string& from, const std::string& to, RenameMode mode) {
  if (mode == RenameMode::kReplace) {
    return CheckSystemCall(rename(from.c_str(), to.c_str()), "rename to", to);
  }
  // Unlike RENAME_NOREPLACE, link() also works on NFS.
  return CheckSystemCall(link(from.c_str(), to.c_str()), "create", to).and_then([&] {
    return CheckSystemCall(unlink(from.c_str()), "remove", from);
  });
}

// Returns the mode of `path` if it is a directory that a group shares: see posix_disk.h.
std::optional<mode_t> FindSharedMode(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & S_ISGID) == 0 ||
      (status.st_mode & (S_IWGRP | S_ISVTX)) == 0)
    return std::nullopt;
  return status.st_mode & ALLPERMS;
}

// The directory gets its name last, so no other user sees it with the mode that the umask left.
Status CreateSharedDirectory(const std::filesystem::path& path, mode_t mode) {
  std::string temporary_path = path.parent_path() / ".directory-XXXXXX";
  if (mkdtemp(temporary_path.data()) == nullptr) return CheckSystemCall(-1, "create", path);
  Status status = CheckSystemCall(chmod(temporary_path.c_str(), mode), "set the mode of", path);
  if (status) status = RenameFile(temporary_path, path, RenameMode::kReplace);
  if (status) return {};
  rmdir(temporary_path.c_str());
  std::error_code ignored;
  return std::filesystem::is_directory(path, ignored) ? Status() : status;
}

Status CreateDirectoryTree(const std::filesystem::path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) return {};
  if (Status status = CreateDirectoryTree(path.parent_path()); !status || !path.has_filename())
    return status;
  if (const std::optional<mode_t> mode = FindSharedMode(path.parent_path()))
    return CreateSharedDirectory(path, *mode);
  std::filesystem::create_directory(path, error);
  if (!error) return {};
  // The mount point of a failed file system also gives EEXIST, and only stat names the cause.
  if (struct stat status{}; error == std::errc::file_exists && stat(path.c_str(), &status) != 0) {
    return CheckSystemCall(-1, "stat", path);
  }
  return MakeSystemError(error.value(), std::format("cannot create '{}'", path.string()));
}

// The blocking operations on one file. Workers share it, so that the descriptor stays open until
// the last cancelled operation ends.
struct OpenFile {
  FileDescriptor descriptor;
  std::string path;
  bool is_direct = false;
  Result<FileInfo> initial_info = GetInfo();

  [[nodiscard]] Result<FileInfo> GetInfo() const {
    struct stat status{};
    return CheckSystemCall(fstat(descriptor.get(), &status), "stat", path).transform([&] {
      return ConvertStat(status);
    });
  }

  // Returns whether all of `bytes` came from the page cache. It never waits for the disk.
  [[nodiscard]] bool TryReadCached(uint64_t offset, MutableByteView bytes) const {
    const iovec vector{bytes.data(), bytes.size()};
    return !is_direct && bytes.size() <= kMaxInlineReadSize &&
           preadv2(descriptor.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) ==
               std::ssize(bytes);
  }

  [[nodiscard]] Result<size_t> Read(uint64_t offset, MutableByteView bytes) const {
    size_t total = 0;
    while (total < bytes.size()) {
      const ssize_t size = pread(descriptor.get(), bytes.data() + total, bytes.size() - total,
                                 static_cast<off_t>(offset + total));
      if (size < 0 && errno == EINTR) continue;
      if (size < 0) return std::unexpected(CheckSystemCall(-1, "read", path).error());
      total += size;
      if (size == 0 || (is_direct && total % kDirectIoAlignment != 0)) break;
    }
    return total;
  }

  [[nodiscard]] Status Write(uint64_t offset, ByteView bytes) const {
    for (size_t total = 0; total < bytes.size();) {
      const ssize_t size = pwrite(descriptor.get(), bytes.data() + total, bytes.size() - total,
                                  static_cast<off_t>(offset + total));
      if (size < 0 && errno == EINTR) continue;
      if (size < 0) return CheckSystemCall(-1, "write", path);
      total += size;
    }
    return {};
  }
};

std::string GetDescriptorPath(const FileDescriptor& descriptor) {
  return std::format("/proc/self/fd/{}", descriptor.get());
}

// Returns an O_PATH descriptor. The check applies to the descriptor and not to `path`, so replacing
// a symbolic link afterwards has no effect.
Result<FileDescriptor> ResolveBelowRoots(const std::string& path,
                                         const std::vector<std::string>& roots) {
  FileDescriptor descriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (Status status = CheckSystemCall(descriptor.get(), "open", path); !status) {
    return std::unexpected(status.error());
  }
  std::error_code error;
  const std::string target = std::filesystem::read_symlink(GetDescriptorPath(descriptor), error);
  const bool has_root = std::ranges::any_of(roots, [&](const std::string& root) {
    const std::string prefix = std::filesystem::canonical(root, error) / "";
    return !error && target.starts_with(prefix);
  });
  if (has_root && std::filesystem::is_regular_file(GetDescriptorPath(descriptor), error)) {
    return descriptor;
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "'{}' does not resolve to a regular file below one of {}", path, roots);
}

Result<OpenFile> OpenPath(const std::string& path, const FileOptions& options) {
  const int flags = O_CLOEXEC | (options.write || options.create ? O_RDWR : O_RDONLY) |
                    (options.create ? O_CREAT : 0) | (options.exclusive ? O_EXCL : 0) |
                    (options.direct ? O_DIRECT : 0);
  Result<FileDescriptor> resolved;
  if (!options.allowed_roots.empty()) resolved = ResolveBelowRoots(path, options.allowed_roots);
  if (!resolved) return std::unexpected(resolved.error());
  const std::string target = options.allowed_roots.empty() ? path : GetDescriptorPath(*resolved);
  FileDescriptor descriptor(open(target.c_str(), flags, options.mode));
  Status status = CheckSystemCall(descriptor.get(), "open", path);
  if (status && options.exclusive && FindSharedMode(std::filesystem::path(path).parent_path()))
    status = CheckSystemCall(fchmod(descriptor.get(), options.mode), "set the mode of", path);
  if (status && options.lock && flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    status = errno == EWOULDBLOCK
                 ? MakeError(ErrorCode::kConflict, "'{}' is locked by another process", path)
                 : CheckSystemCall(-1, "lock", path);
  }
  return status.transform([&] { return OpenFile{std::move(descriptor), path, options.direct}; });
}

// Fails if the lookup needs the disk, and before Linux 5.12.
FileDescriptor OpenCachedPath(const std::string& path) {
  const open_how how{.flags = O_RDONLY | O_CLOEXEC, .resolve = kResolveCached};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof(how))));
}

class PosixFile final : public File {
 public:
  PosixFile(Runtime& runtime, UringReader& uring, OpenFile file)
      : runtime_(runtime), uring_(uring), file_(std::make_shared<OpenFile>(std::move(file))) {}

  Task<Result<size_t>> ReadAt(uint64_t offset, Buffer buffer) override {
    if (file_->is_direct) {
      if (co_await uring_.TryRead({file_, &file_->descriptor}, offset, buffer))
        co_return buffer.size();
    }
    if (file_->TryReadCached(offset, buffer.span())) co_return buffer.size();
    auto read = [file = file_, offset, buffer] { return file->Read(offset, buffer.span()); };
    co_return co_await runtime_.RunBlocking(std::move(read));
  }

  Task<Status> WriteAt(uint64_t offset, Buffer buffer) override {
    return runtime_.RunBlocking([file = file_, offset, buffer = std::move(buffer)] {
      return file->Write(offset, buffer.span());
    });
  }

  Task<Status> Sync() override {
    return runtime_.RunBlocking([file = file_] {
      return CheckSystemCall(fdatasync(file->descriptor.get()), "sync", file->path);
    });
  }

  Task<Status> Resize(uint64_t size) override {
    return runtime_.RunBlocking([file = file_, length = static_cast<off_t>(size)] {
      return CheckSystemCall(ftruncate(file->descriptor.get(), length), "resize", file->path);
    });
  }

  Task<Result<FileInfo>> GetInfo() override {
    return runtime_.RunBlocking([file = file_] { return file->GetInfo(); });
  }

  Task<Result<FileInfo>> GetInitialInfo() override { co_return file_->initial_info; }

 private:
  Runtime& runtime_;
  UringReader& uring_;
  std::shared_ptr<const OpenFile> file_;
};

class PosixDisk final : public Disk {
 public:
  PosixDisk(Runtime& runtime, UringReader& uring) : runtime_(runtime), uring_(uring) {}

  Task<Result<std::unique_ptr<File>>> Open(std::string path, FileOptions options) override {
    if (options.tries_cached_path && options.allowed_roots.empty()) {
      if (FileDescriptor descriptor = OpenCachedPath(path)) {
        co_return std::make_unique<PosixFile>(runtime_, uring_,
                                              OpenFile{std::move(descriptor), std::move(path)});
      }
    }
    auto open_path = [path = std::move(path), options] { return OpenPath(path, options); };
    auto file = co_await runtime_.RunBlocking(std::move(open_path));
    if (!file) co_return std::unexpected(file.error());
    co_return std::make_unique<PosixFile>(runtime_, uring_, std::move(*file));
  }

  Task<Result<FileInfo>> GetInfo(std::string path) override {
    return runtime_.RunBlocking([path = std::move(path)] { return StatPath(path); });
  }

  Task<Result<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override {
    return runtime_.RunBlocking(
        [path = std::move(path)] { return ListEntries(AT_FDCWD, path, path, 0); });
  }

  Task<Status> CreateDirectories(std::string path) override {
    return runtime_.RunBlocking([path = std::move(path)] { return CreateDirectoryTree(path); });
  }

  Task<Status> Rename(std::string from, std::string to, RenameMode mode) override {
    return runtime_.RunBlocking(
        [from = std::move(from), to = std::move(to), mode] { return RenameFile(from, to, mode); });
  }

  Task<Status> Remove(std::string path) override {
    return runtime_.RunBlocking([path = std::move(path)] {
      return CheckSystemCall(std::remove(path.c_str()), "remove", path);
    });
  }

  Task<Result<std::vector<DirectoryEntry>>> ListDirectoryBelow(std::string root,
                                                               std::string path) override {
    return runtime_.RunBlocking(
        [root = std::move(root), path = std::move(path)] { return ListEntriesBelow(root, path); });
  }

  Task<Status> RemoveBelow(std::string root, std::string path) override {
    return runtime_.RunBlocking(
        [root = std::move(root), path = std::move(path)] { return RemoveEntryBelow(root, path); });
  }

  Task<Result<uint64_t>> GetFreeSpace(std::string path) override {
    return runtime_.RunBlocking([path = std::move(path)]() -> Result<uint64_t> {
      struct statvfs info{};
      if (statvfs(path.c_str(), &info) != 0)
        return MakeSystemError(errno, std::format("cannot stat '{}'", path));
      const uint64_t free_size = info.f_bavail * info.f_frsize;
      // The last inodes count as space, so that a reserve of bytes also reserves them. A file
      // system without a limit reports no inodes.
      constexpr uint64_t kScarceInodeCount = 1024;
      constexpr uint64_t kSizePerInode = uint64_t{16} << 10;
      if (info.f_files == 0 || info.f_favail >= kScarceInodeCount) return free_size;
      return std::min<uint64_t>(free_size, info.f_favail * kSizePerInode);
    });
  }

  Task<Status> SyncDirectory(std::string path) override {
    return runtime_.RunBlocking([path = std::move(path)] {
      return OpenPath(path, {}).and_then([](const OpenFile& directory) {
        return CheckSystemCall(fsync(directory.descriptor.get()), "sync", directory.path);
      });
    });
  }

 private:
  Runtime& runtime_;
  UringReader& uring_;
};

}  // namespace

std::unique_ptr<Disk> MakePosixDisk(Runtime& runtime, UringReader& uring) {
  return std::make_unique<PosixDisk>(runtime, uring);
}

}  // namespace tidepool
