#include "meta/drafts/attempt_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>
#include <utility>
#include <vector>

#include "format/blob_name.h"
#include "io/file_descriptor.h"
#include "source/directory_listing.h"
#include "source/directory_store.h"

namespace tidepool {
namespace {

Task<std::optional<mode_t>> FindSharedRootMode(ServiceContext& context) {
  if (context.config.source.directory.empty()) co_return std::nullopt;
  auto read_mode = [root = context.config.source.directory]() -> std::optional<mode_t> {
    constexpr mode_t kExpectedBits = S_ISGID | S_ISVTX;
    struct stat info{};
    if (stat(root.c_str(), &info) != 0 || (info.st_mode & kExpectedBits) != kExpectedBits)
      return std::nullopt;
    return info.st_mode & ALLPERMS;
  };
  co_return co_await context.runtime.RunBlocking(std::move(read_mode));
}

// Creates the nested directories `names` below `root` with `mode`, and makes the last one
// group-writable. Disk::CreateDirectories could replace the empty result of a concurrent call.
Status CreateWritableDirectory(const std::string& root, const std::vector<std::string>& names,
                               mode_t mode) {
  std::string path = root;
  for (const std::string& name : names) {
    path += "/" + name;
    const mode_t expected_mode = &name == &names.back() ? mode | S_IWGRP : mode;
    struct stat info{};
    if (stat(path.c_str(), &info) == 0 && (info.st_mode & ALLPERMS) == expected_mode) continue;
    const std::string action =
        std::format("cannot create {:?} with mode {:o}", path, expected_mode);
    if (mkdir(path.c_str(), expected_mode) != 0 && errno != EEXIST)
      return MakeSystemError(errno, action);
    const FileDescriptor directory(
        open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!directory || fchmod(directory.get(), expected_mode) != 0)
      return MakeSystemError(errno, action);
  }
  return {};
}

}  // namespace

Task<Status> CheckSpaceForAttemptDirectory(ServiceContext& context) {
  const std::optional<mode_t> mode = co_await FindSharedRootMode(context);
  if (!mode) co_return {};
  DirectoryStore store(context.runtime, context.config.source.directory);
  const Status status = co_await store.CheckFreeSpace(kDatasetsPrefix);
  if (GetErrorCode(status) != ErrorCode::kStorageFull) co_return {};
  // No upload follows the refusal, so none would free this space for the client's retry.
  co_await store.RemoveStalledUploads();
  co_return status;
}

Task<Result<bool>> CreateAttemptDirectory(ServiceContext& context, std::string dataset,
                                          std::string attempt) {
  const std::optional<mode_t> mode = co_await FindSharedRootMode(context);
  if (!mode) co_return false;
  auto create_directories = [root = context.config.source.directory, dataset, attempt,
                             mode = *mode] {
    const std::string blob_directory(kDatasetsPrefix.substr(0, kDatasetsPrefix.size() - 1));
    return CreateWritableDirectory(root, {std::string(kUploadDirectoryName)}, mode).and_then([&] {
      return CreateWritableDirectory(root, {blob_directory, dataset, attempt}, mode);
    });
  };
  Status status = co_await context.runtime.RunBlocking(std::move(create_directories));
  // A concurrent deletion can remove an empty parent, and a failing disk can be repaired.
  if (GetErrorCode(status) == ErrorCode::kNotFound || GetErrorCode(status) == ErrorCode::kIoError)
    status.error().code = ErrorCode::kUnavailable;
  co_return status.transform([] { return true; });
}

Task<> RemoveAttemptDirectoryIfEmpty(ServiceContext& context, std::string dataset,
                                     std::string attempt) {
  const std::optional<mode_t> mode = co_await FindSharedRootMode(context);
  if (!mode) co_return;
  std::ignore = co_await context.runtime.disk().RemoveBelow(
      context.config.source.directory, std::format("{}{}/", GetDatasetPrefix(dataset), attempt));
}

}  // namespace tidepool
