#include "client/write/directory_scanner.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/task_group.h"
#include "source/directory_listing.h"

namespace tidepool {
namespace {

constexpr size_t kListingConcurrency = 16;
constexpr std::string_view kTemporaryPrefix = ".tidepool-";
constexpr std::string_view kTemporarySuffix = ".tmp";

// Returns the path of `directory` without symbolic links, and with a trailing slash.
Result<std::string> ResolveDirectory(const std::string& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(directory, error);
  if (error) return MakeSystemError(error.value(), std::format("cannot resolve {:?}", directory));
  return (path / "").string();
}

Status ValidateEntry(const DirectoryEntry& entry, const std::string& path) {
  if (entry.info.type == FileType::kOther) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{:?} is a special file, or a broken or cyclic symbolic link", path);
  }
  if (entry.name == kUploadDirectoryName) {
    return MakeError(ErrorCode::kInvalidArgument, "{:?} is part of a Tidepool source tier", path);
  }
  return RefuseTemporaryFile(path);
}

struct ListingHashes {
  explicit ListingHashes(const std::vector<DirectoryEntry>& entries) {
    for (const DirectoryEntry& entry : entries) {
      names = ComputeHash64(AsBytes(entry.name), names);
      inodes = ComputeHash64(AsBytes(entry.name), inodes + entry.info.inode);
    }
  }

  uint64_t names = 0;
  uint64_t inodes = 0;  // They show a file that was moved over another.
};

struct ListedDirectory {
  std::string path;
  FileInfo info;  // From before the listing.
  ListingHashes hashes;
};

// A file that moves into a directory after its listing can be in no listing at all. The mount of an
// object store does not change a directory's timestamps, and may renumber its inodes at any time.
Task<Status> CheckNamesUnchanged(Disk& disk, const ListedDirectory& directory) {
  const auto entries = co_await disk.ListDirectory(directory.path);
  if (entries) {
    const ListingHashes hashes(*entries);
    if (hashes.inodes == directory.hashes.inodes) co_return {};
    const Result<FileInfo> info = co_await disk.GetInfo(directory.path);
    if (hashes.names == directory.hashes.names && info == directory.info) co_return {};
  } else if (entries.error().code != ErrorCode::kNotFound) {
    co_return DiscardValue(entries);
  }
  co_return MakeError(ErrorCode::kConflict,
                      "directory {:?} changed while it was being published: a file was added, "
                      "removed or renamed",
                      directory.path);
}

struct DirectoryScan {
  Runtime& runtime;
  DirectoryVisitor visitor;
  std::vector<std::string> open_directories;  // From ResolveDirectory, outermost first.
  std::vector<ListedDirectory> listed_directories;
  bool has_files = false;

  // `path` ends with a slash.
  Task<Status> VisitDirectory(std::string path, std::string key_prefix, FileInfo info) {
    Result<std::string> resolved =
        co_await runtime.RunBlocking([path] { return ResolveDirectory(path); });
    if (!resolved) co_return std::unexpected(resolved.error());
    const auto is_contained = [&](const std::string& open) { return open.starts_with(*resolved); };
    if (std::ranges::any_of(open_directories, is_contained)) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "{:?} is a cycle of symbolic links: it leads to {:?}, which contains it",
                          path, *resolved);
    }
    Result<std::vector<InputFile>> entries = co_await ListEntries(path, key_prefix, info);
    if (!entries) co_return std::unexpected(entries.error());
    open_directories.push_back(*std::move(resolved));
    for (InputFile& entry : *entries) {
      const bool is_directory = entry.info.type == FileType::kDirectory;
      Task<Status> visit = is_directory ? VisitDirectory(entry.path, entry.key, entry.info)
                                        : visitor.visit_file(std::move(entry));
      if (Status status = co_await visit; !status) co_return status;
    }
    open_directories.pop_back();
    co_return {};
  }

  // The key and path of a subdirectory end with a slash, which makes the order that of the keys.
  Task<Result<std::vector<InputFile>>> ListEntries(const std::string& path,
                                                   const std::string& key_prefix,
                                                   const FileInfo& info) {
    auto entries = co_await runtime.disk().ListDirectory(path);
    if (!entries) co_return std::unexpected(entries.error());
    listed_directories.push_back({path, info, ListingHashes(*entries)});
    std::vector<InputFile> files;
    for (DirectoryEntry& entry : *entries) {
      if (const Status valid = ValidateEntry(entry, path + entry.name); !valid)
        co_return std::unexpected(valid.error());
      if (entry.info.type == FileType::kDirectory) entry.name += '/';
      files.push_back(
          {.key = key_prefix + entry.name, .path = path + entry.name, .info = entry.info});
      if (entry.info.type != FileType::kRegular) continue;
      has_files = true;
      visitor.count_file(files.back());
    }
    std::ranges::sort(files, {}, &InputFile::key);
    co_return files;
  }
};

}  // namespace

std::string FormatTemporaryFileName(uint64_t id) {
  return std::format("{}{:016x}{}", kTemporaryPrefix, id, kTemporarySuffix);
}

Status RefuseTemporaryFile(std::string_view path) {
  std::string_view name = path.substr(path.rfind('/') + 1);
  if (!name.starts_with(kTemporaryPrefix)) return {};
  name.remove_prefix(kTemporaryPrefix.size());
  if (name.ends_with(kTemporarySuffix)) name.remove_suffix(kTemporarySuffix.size());
  if (name.size() != 16 || name.find_first_not_of("0123456789abcdef") != std::string_view::npos)
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{:?} is the temporary file of a killed or running download: let that download "
                   "complete, and remove the file if it remains",
                   path);
}

Task<Status> ScanDirectory(Runtime& runtime, std::string directory, std::string key_prefix,
                           DirectoryVisitor visitor) {
  const Result<FileInfo> info = co_await runtime.disk().GetInfo(directory);
  if (!info) co_return std::unexpected(info.error());
  if (info->type != FileType::kDirectory) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{:?} is not a directory", directory);
  }
  DirectoryScan scan{.runtime = runtime, .visitor = std::move(visitor)};
  Status status = co_await scan.VisitDirectory(
      directory.ends_with('/') ? directory : directory + '/', std::move(key_prefix), *info);
  if (!status) co_return status;
  status = co_await ForEachConcurrently(
      scan.listed_directories.size(), kListingConcurrency, [&](size_t index) {
        return CheckNamesUnchanged(runtime.disk(), scan.listed_directories[index]);
      });
  if (!status || scan.has_files) co_return status;
  co_return MakeError(ErrorCode::kNotFound, "no file exists below the directory {:?}", directory);
}

Result<std::string> NormalizeKeyPrefix(std::string_view key_prefix) {
  const size_t tail_start = key_prefix.rfind('/') + 1;
  std::string normalized;
  for (const auto range : key_prefix.substr(0, tail_start) | std::views::split('/')) {
    const std::string_view component(range);
    if (component == "..") {
      return MakeError(ErrorCode::kInvalidArgument, "the key prefix {:?} has a \"..\" component",
                       key_prefix);
    }
    if (!component.empty() && component != ".") normalized.append(component) += '/';
  }
  return normalized.append(key_prefix.substr(tail_start));
}

}  // namespace tidepool
