#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"
#include "base/time.h"

namespace tidepool {

enum class FileType : uint8_t { kRegular, kDirectory, kOther };

struct FileInfo {
  FileType type = FileType::kRegular;
  uint64_t size = 0;
  uint64_t inode = 0;
  WallTime modification_time;
  WallTime change_time;

  bool operator==(const FileInfo&) const = default;
};

struct DirectoryEntry {
  std::string name;
  FileInfo info;
};

// An open file. Operations may run concurrently. A cancelled operation may still take effect: it
// holds its Buffer until then, and releases it on the event loop's thread. Errors are mapped by
// MakeSystemError.
class File {
 public:
  virtual ~File() = default;

  // Returns the byte count, which is less than `buffer.size()` only at the end of the file.
  virtual Task<Result<size_t>> ReadAt(uint64_t offset, Buffer buffer) = 0;
  virtual Task<Status> WriteAt(uint64_t offset, Buffer buffer) = 0;
  // Makes the contents and size durable, but not the directory entry.
  virtual Task<Status> Sync() = 0;
  virtual Task<Status> Resize(uint64_t size) = 0;
  virtual Task<Result<FileInfo>> GetInfo() = 0;
  // Returns the information of some moment since the file was opened, which needs no system call.
  virtual Task<Result<FileInfo>> GetInitialInfo() { return GetInfo(); }
};

struct FileOptions {
  bool write = false;
  bool create = false;     // Creates a missing file. Implies `write`.
  bool exclusive = false;  // With `create`: fails with kAlreadyExists if the file exists.
  bool direct = false;     // Bypasses the page cache; I/O must be kDirectIoAlignment-aligned.
  bool lock = false;       // Holds an exclusive lock while open, or fails with kConflict.
  uint32_t mode = 0660;
  // If not empty, the path must resolve to an existing regular file below one of these directories.
  // A symbolic link that leads elsewhere is kPermissionDenied.
  std::vector<std::string> allowed_roots;
  // Opens a file for reading without a worker thread if the kernel has cached its path. On a
  // network file system, that can block the event loop.
  bool tries_cached_path = false;
};

enum class RenameMode : uint8_t { kReplace, kFailIfExists };

// A file system. A change to a directory is durable only after SyncDirectory on that directory.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Task<Result<std::unique_ptr<File>>> Open(std::string path, FileOptions options) = 0;
  // Follows symbolic links.
  virtual Task<Result<FileInfo>> GetInfo(std::string path) = 0;
  // Returns the entries sorted by name. Symbolic links are followed, and a dangling one is kOther.
  virtual Task<Result<std::vector<DirectoryEntry>>> ListDirectory(std::string path) = 0;
  // Creates `path` and its missing parents. Succeeds if it exists.
  virtual Task<Status> CreateDirectories(std::string path) = 0;
  // Renames a file atomically.
  virtual Task<Status> Rename(std::string from, std::string to, RenameMode mode) = 0;
  // Removes a file or an empty directory.
  virtual Task<Status> Remove(std::string path) = 0;
  // Like ListDirectory() and Remove() for "`root`/`path`", but they follow no symbolic link below
  // `root`: a link is listed as kOther, and a path through one is kNotFound. The defaults are for a
  // file system without links.
  virtual Task<Result<std::vector<DirectoryEntry>>> ListDirectoryBelow(std::string root,
                                                                       std::string path) {
    if (!path.empty()) root += "/" + path;
    co_return co_await ListDirectory(std::move(root));
  }
  virtual Task<Status> RemoveBelow(std::string root, std::string path) {
    co_return co_await Remove(root + "/" + path);
  }
  virtual Task<Status> SyncDirectory(std::string path) = 0;
  // Returns the bytes available on the file system that holds `path`.
  virtual Task<Result<uint64_t>> GetFreeSpace(std::string path) = 0;
};

}  // namespace tidepool
