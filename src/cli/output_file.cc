#include "cli/output_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <ranges>

#include "client/write/directory_scanner.h"

namespace tidepool {
namespace {

constexpr int kDirectoryFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;

bool IsContainedPath(std::string_view path) {
  return !path.empty() && std::ranges::none_of(path | std::views::split('/'), [](auto component) {
    const std::string_view name(component);
    return name.empty() || name == "." || name == "..";
  });
}

Result<FileDescriptor> CreateDirectoriesBelow(std::filesystem::path path,
                                              const std::filesystem::path& relative_path) {
  FileDescriptor directory(open(path.c_str(), kDirectoryFlags));
  if (!directory) return MakeSystemError(errno, path.string());
  for (const std::filesystem::path& name : relative_path) {
    path /= name;
    if (mkdirat(directory.get(), name.c_str(), 0777) != 0 && errno != EEXIST) {
      return MakeSystemError(errno, "cannot create " + path.string());
    }
    FileDescriptor child(openat(directory.get(), name.c_str(), kDirectoryFlags | O_NOFOLLOW));
    if (!child && errno == ENOTDIR) {
      return MakeError(ErrorCode::kConflict, "{} is a file or a symbolic link, not a directory",
                       path.string());
    }
    if (!child) return MakeSystemError(errno, path.string());
    directory = std::move(child);
  }
  return directory;
}

// Returns whether `file` now has the access control list of `path`, or like it has none.
bool CopyAccessControlList(const std::filesystem::path& path, int file) {
  constexpr const char* kName = "system.posix_acl_access";
  const auto is_absent = [] { return errno == ENODATA || errno == ENOTSUP; };
  const Buffer list = Buffer::Allocate(XATTR_SIZE_MAX);
  const ssize_t size = lgetxattr(path.c_str(), kName, list.data(), list.size());
  if (size >= 0) return fsetxattr(file, kName, list.data(), size, 0) == 0;
  return is_absent() && (fremovexattr(file, kName) == 0 || is_absent());
}

// The mode bits depend on the group and the access control list, so `file` stays private unless
// both can be copied.
void CopyPermissions(const std::filesystem::path& path, const struct stat& status, int file) {
  if (fchown(file, static_cast<uid_t>(-1), status.st_gid) == 0 && CopyAccessControlList(path, file))
    fchmod(file, status.st_mode & ACCESSPERMS);
}

}  // namespace

Result<OutputFile> OutputFile::CreateReplacement(const std::filesystem::path& directory,
                                                 std::string_view relative_path) {
  const std::filesystem::path path = directory / relative_path;
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode))
    return Create(directory, relative_path);
  Result<OutputFile> output = Create(directory, relative_path, status.st_mode & S_IRWXU);
  if (output) CopyPermissions(path, status, output->file_.get());
  return output;
}

Result<OutputFile> OutputFile::Create(const std::filesystem::path& directory,
                                      std::string_view relative_path, mode_t mode) {
  if (!IsContainedPath(relative_path)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is not a safe file name: it has an empty, \".\" or \"..\" component",
                     relative_path);
  }
  auto parent =
      CreateDirectoriesBelow(directory, std::filesystem::path(relative_path).parent_path());
  if (!parent) return std::unexpected(parent.error());
  OutputFile output(directory / relative_path, std::move(*parent));
  output.file_.reset(openat(output.parent_.get(), output.temporary_name_.c_str(),
                            O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!output.file_) return MakeSystemError(errno, "cannot create " + output.path_.string());
  return output;
}

OutputFile::OutputFile(std::filesystem::path path, FileDescriptor parent)
    : path_(std::move(path)), parent_(std::move(parent)) {
  static thread_local std::mt19937_64 generator(std::random_device{}());
  temporary_name_ = FormatTemporaryFileName(generator());
}

OutputFile::~OutputFile() {
  if (file_) unlinkat(parent_.get(), temporary_name_.c_str(), 0);
}

Status OutputFile::Append(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(file_.get(), bytes.data(), bytes.size());
    if (size < 0) return MakeSystemError(errno, "cannot write " + path_.string());
    bytes = bytes.subspan(size);
  }
  return {};
}

Status OutputFile::Commit() {
  // EINVAL: the file system does not support synchronization.
  if (fsync(file_.get()) != 0 && errno != EINVAL)
    return MakeSystemError(errno, "cannot sync " + path_.string());
  // A network file system reports a delayed write error on any close(), also that of a duplicate.
  if (close(dup(file_.get())) != 0 || renameat(parent_.get(), temporary_name_.c_str(),
                                               parent_.get(), path_.filename().c_str()) != 0) {
    return MakeSystemError(errno, "cannot write " + path_.string());
  }
  file_.reset();
  return {};
}

Status WriteTextFile(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  std::filesystem::create_directories(path.parent_path());
  Result<OutputFile> file = OutputFile::Create(path.parent_path(), path.filename().native(), mode);
  if (!file) return std::unexpected(file.error());
  return file->Append(AsBytes(text)).and_then([&] { return file->Commit(); });
}

}  // namespace tidepool
