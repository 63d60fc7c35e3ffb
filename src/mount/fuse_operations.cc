#include "mount/fuse_operations.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <chrono>
#include <climits>
#include <memory>
#include <span>

#include "base/log.h"
#include "base/result.h"
#include "base/time.h"
#include "mount/directory_tree.h"
#include "mount/requester.h"

namespace tidepool {
namespace {

// A version is immutable, so the kernel's cached entries and attributes never become stale.
constexpr double kCacheTimeoutSeconds = 1e9;
constexpr uint64_t kSectorSize = 512;
constexpr std::array kDotEntryNames = {".", ".."};

MountState& GetMountState() { return *static_cast<MountState*>(fuse_get_context()->private_data); }

const Version& GetMountedVersion() { return GetMountState().version; }

std::string_view GetRelativePath(const char* path) { return std::string_view(path).substr(1); }

DirectoryCursor* GetCursor(const fuse_file_info* file) {
  return std::bit_cast<DirectoryCursor*>(file->fh);
}

uint64_t CountSectors(uint64_t byte_count) { return (byte_count + kSectorSize - 1) / kSectorSize; }

// An errno value cannot carry the cause, so it goes to the log.
int ReportError(std::string_view path, const Error& error) {
  if (error.code == ErrorCode::kCancelled && IsRequesterKilled()) {
    LogWarning("a reader was killed while its request waited for data", {{"path", path}});
    return -EINTR;
  }
  LogError("file system request failed", {{"path", path}, {"error", error.message}});
  return -EIO;
}

struct stat MakeStat(std::string_view path, const FileAttributes& attributes) {
  static const uid_t kUserId = getuid();
  static const gid_t kGroupId = getgid();
  struct stat result = {};
  // Stable even after the kernel evicts the inode, which `find` and `tar` rely on.
  result.st_ino = std::hash<std::string_view>()(path);
  result.st_mode = attributes.is_directory ? S_IFDIR | 0555 : S_IFREG | 0444;
  result.st_nlink = 1;
  result.st_uid = kUserId;
  result.st_gid = kGroupId;
  result.st_size = static_cast<off_t>(attributes.size);
  result.st_blocks = static_cast<blkcnt_t>(CountSectors(attributes.size));
  // The versions of a dataset can share a second, but never a millisecond.
  const auto time = GetMountedVersion().GetInfo().published_at.time_since_epoch();
  result.st_mtim = {.tv_sec = time / 1s, .tv_nsec = time % 1s / 1ns};
  result.st_atim = result.st_ctim = result.st_mtim;
  return result;
}

void* InitializeSession(fuse_conn_info* connection, fuse_config* config) {
  config->use_ino = 1;
  config->kernel_cache = 1;
  config->entry_timeout = config->attr_timeout = config->negative_timeout = kCacheTimeoutSeconds;
  connection->max_background = connection->congestion_threshold = kMaxConcurrentRequestCount;
  fuse_unset_feature_flag(connection, FUSE_CAP_AUTO_INVAL_DATA);
  return fuse_get_context()->private_data;
}

int GetAttributes(const char* path, struct stat* result, fuse_file_info* /*file*/) {
  RecordRequester();
  const Result<FileAttributes> attributes =
      GetFileAttributes(GetMountedVersion(), GetRelativePath(path));
  if (!attributes && attributes.error().code == ErrorCode::kNotFound) return -ENOENT;
  if (!attributes) return ReportError(path, attributes.error());
  *result = MakeStat(GetRelativePath(path), *attributes);
  return 0;
}

// ENOSYS makes the kernel open files without a request from then on, and keep their page cache.
int OpenFile(const char* /*path*/, fuse_file_info* /*file*/) { return -ENOSYS; }

int ReadFileRange(const char* path, char* buffer, size_t size, off_t offset, fuse_file_info* file) {
  if ((file->flags & O_DIRECT) == 0) {
    GetMountState().loader.RecordMiss(fuse_get_context()->pid, GetRelativePath(path),
                                      {static_cast<uint64_t>(offset), size});
  }
  RecordRequester();
  const Version& version = GetMountedVersion();
  const Result<size_t> byte_count =
      ResolvePath(version, GetRelativePath(path)).and_then([&](const ResolvedPath& resolved) {
        return version.ReadInto(resolved.key, static_cast<uint64_t>(offset),
                                std::as_writable_bytes(std::span(buffer, size)));
      });
  // The kernel splits a direct read without regard to the file's size.
  if (GetErrorCode(byte_count) == ErrorCode::kOutOfRange) return 0;
  return byte_count ? static_cast<int>(*byte_count) : ReportError(path, byte_count.error());
}

int OpenDirectory(const char* path, fuse_file_info* file) {
  RecordRequester();
  const Result<ResolvedPath> resolved = ResolvePath(GetMountedVersion(), GetRelativePath(path));
  if (!resolved) return ReportError(path, resolved.error());
  auto cursor =
      std::make_unique<DirectoryCursor>(GetMountedVersion(), GetRelativePath(path), resolved->key);
  file->fh = std::bit_cast<uint64_t>(cursor.release());  // Owned until ReleaseDirectory.
  file->cache_readdir = 1;
  file->keep_cache = 1;
  return 0;
}

int ReleaseDirectory(const char* /*path*/, fuse_file_info* file) {
  const std::unique_ptr<DirectoryCursor> cursor(GetCursor(file));
  return 0;
}

// `offset` counts the entries already returned. `add_entry` returns non-zero once `buffer` is full.
int ReadDirectory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t offset,
                  fuse_file_info* file, fuse_readdir_flags /*flags*/) {
  RecordRequester();
  for (; offset < std::ssize(kDotEntryNames); ++offset) {
    const char* name = kDotEntryNames.at(static_cast<size_t>(offset));
    if (add_entry(buffer, name, nullptr, offset + 1, FUSE_FILL_DIR_DEFAULTS) != 0) return 0;
  }
  DirectoryCursor& cursor = *GetCursor(file);
  for (;; ++offset) {
    const Result<const TreeEntry*> entry =
        cursor.GetEntry(static_cast<uint64_t>(offset) - kDotEntryNames.size());
    if (!entry) return ReportError(path, entry.error());
    if (*entry == nullptr) return 0;
    const struct stat attributes = MakeStat((*entry)->path, (*entry)->attributes);
    if (add_entry(buffer, cursor.GetName(**entry), &attributes, offset + 1, FUSE_FILL_DIR_PLUS) !=
        0) {
      return 0;
    }
  }
}

int GetFileSystemStatistics(const char* /*path*/, struct statvfs* result) {
  const VersionInfo& info = GetMountedVersion().GetInfo();
  *result = {};
  result->f_bsize = result->f_frsize = kSectorSize;
  result->f_blocks = CountSectors(info.total_bytes);
  result->f_files = info.object_count;
  result->f_namemax = NAME_MAX;
  return 0;
}

}  // namespace

fuse_operations MakeFuseOperations() {
  return {.getattr = GetAttributes,
          .open = OpenFile,
          .read = ReadFileRange,
          .statfs = GetFileSystemStatistics,
          .opendir = OpenDirectory,
          .readdir = ReadDirectory,
          .releasedir = ReleaseDirectory,
          .init = InitializeSession};
}

}  // namespace tidepool
