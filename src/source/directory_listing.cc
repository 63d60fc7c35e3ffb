#include "source/directory_listing.h"

#include <algorithm>
#include <format>
#include <utility>

#include "format/blob_name.h"
#include "source/source_protocol.h"

namespace tidepool {
namespace {

// Below the kernel's limit of 40 symbolic links in a path, so that a cycle is reported.
constexpr size_t kMaxDepth = 32;

// Returns whether `directory` is deeper than "DATASET/[SHARD/]ATTEMPT/".
bool IsBelowAttemptDirectory(std::string_view directory) {
  constexpr size_t kAttemptLength = 32;
  directory.remove_prefix(directory.find('/') + 1);
  return std::ranges::count(directory, '/') > (directory.find('/') == kAttemptLength ? 1 : 2);
}

// One page of a depth-first walk. Directory names carry a trailing slash, which makes their order
// the byte order of keys.
struct PageWalk {
  Disk& disk;
  std::string root;
  SourceListing& listing;
  std::vector<SourceObject> objects;

  [[nodiscard]] Task<Result<std::vector<DirectoryEntry>>> ListEntries(
      const std::string& directory) const {
    if (std::optional<BlobPath> path = FindBlobPath(root, directory)) {
      if (!path->relative_path.empty()) path->relative_path.pop_back();
      return disk.ListDirectoryBelow(path->blob_directory, path->relative_path);
    }
    std::string path = root + "/" + directory;
    if (path.size() > 1) path.pop_back();
    return disk.ListDirectory(std::move(path));
  }

  Task<Status> OpenDirectory(const std::string& directory) {
    if (listing.cursor.open_directories.contains(directory)) co_return {};
    auto entries = co_await ListEntries(directory);
    if (!entries && entries.error().code == ErrorCode::kNotFound) co_return {};
    if (!entries) co_return std::unexpected(entries.error());
    std::erase_if(*entries, [](const DirectoryEntry& entry) {
      return entry.info.type == FileType::kOther || entry.name == kUploadDirectoryName;
    });
    for (DirectoryEntry& entry : *entries) {
      if (entry.info.type == FileType::kDirectory) entry.name += '/';
    }
    std::ranges::sort(*entries, {}, &DirectoryEntry::name);
    listing.cursor.open_directories[directory] = std::move(*entries);
    co_return {};
  }

  // Returns whether the file or whole directory at `key` precedes the page.
  [[nodiscard]] bool PrecedesPage(const std::string& key) const {
    if (key < listing.prefix) return true;
    return key <= listing.start_after &&
           !(key.ends_with('/') && listing.start_after.starts_with(key));
  }

  Task<Status> VisitDirectory(std::string directory, size_t depth) {
    // A publisher can nest directories without a limit, or make one unreadable.
    const std::optional<BlobPath> path = FindBlobPath(root, directory);
    if (path && IsBelowAttemptDirectory(path->relative_path)) co_return {};
    if (depth > kMaxDepth) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "{:?} is more than {} levels deep or is a cycle of symbolic links",
                          directory, kMaxDepth);
    }
    if (Status status = co_await OpenDirectory(directory); !status) co_return status;
    const std::vector<DirectoryEntry>& entries = listing.cursor.open_directories[directory];
    auto entry = std::ranges::partition_point(
        entries, [&](const DirectoryEntry& other) { return PrecedesPage(directory + other.name); });
    for (; entry != entries.end(); ++entry) {
      std::string key = directory + entry->name;
      if (!key.starts_with(listing.prefix)) break;
      if (entry->info.type == FileType::kRegular) {
        objects.push_back(DescribeFile(std::move(key), entry->info));
      } else if (Status status = co_await VisitDirectory(std::move(key), depth + 1); !status) {
        co_return status;
      }
      if (objects.size() >= listing.page_size) co_return {};
    }
    listing.cursor.open_directories.erase(directory);
    co_return {};
  }
};

}  // namespace

std::string GetFileVersion(const FileInfo& info) {
  return std::format("\"{:x}-{:x}-{:x}\"", info.inode, info.size,
                     info.modification_time.time_since_epoch().count());
}

SourceObject DescribeFile(std::string key, const FileInfo& info) {
  return {std::move(key), info.size, info.modification_time, GetFileVersion(info)};
}

std::optional<BlobPath> FindBlobPath(std::string_view root, std::string_view key) {
  if (root.empty()) return std::nullopt;
  for (const std::string& prefix :
       {std::string(kDatasetsPrefix), std::format("{}/{}", kSourceBucket, kDatasetsPrefix)}) {
    if (!key.starts_with(prefix)) continue;
    return BlobPath{std::format("{}/{}", root, key.substr(0, prefix.size() - 1)),
                    std::string(key.substr(prefix.size()))};
  }
  return std::nullopt;
}

Task<Result<std::vector<SourceObject>>> ListFiles(Disk& disk, std::string root,
                                                  SourceListing& listing) {
  PageWalk walk{disk, std::move(root), listing};
  const Status status =
      co_await walk.VisitDirectory(listing.prefix.substr(0, listing.prefix.rfind('/') + 1), 0);
  co_return status.transform([&] { return std::move(walk.objects); });
}

}  // namespace tidepool
