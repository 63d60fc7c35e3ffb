// The methods of DirectoryStore that delete objects.
#include <format>
#include <ranges>
#include <utility>

#include "source/directory_listing.h"
#include "source/directory_store.h"

namespace tidepool {
namespace {

Task<Status> RemoveKey(Disk& disk, std::string_view root, std::string_view key) {
  if (const std::optional<BlobPath> path = FindBlobPath(root, key))
    return disk.RemoveBelow(path->blob_directory, path->relative_path);
  return disk.Remove(std::format("{}/{}", root, key));
}

}  // namespace

Task<Result<DeleteOutcome>> DirectoryStore::Delete(std::string key) {
  co_return (co_await DeleteObjects({.keys = std::vector(1, key)}))
      .and_then([](const DeleteResults& results) { return results.front(); });
}

Task<Result<DeleteResults>> DirectoryStore::DeleteObjects(DeleteBatch batch) {
  DeleteResults results(batch.keys.size(), DeleteOutcome::kFreed);
  // An earlier attempt may have removed a missing file without syncing its directory.
  std::set<std::string> unsynced_paths;
  std::set<std::string> changed_paths;
  const auto remove_file = [&](size_t index) -> Task<Status> {
    const Result<bool> existed = co_await RemoveFile(batch.keys[index], batch.required_key);
    if (!existed) {
      results[index] = std::unexpected(existed.error());
      co_return {};
    }
    const std::vector<std::string> ancestors = GetAncestors(batch.keys[index]);
    unsynced_paths.insert_range(ancestors);
    if (*existed) changed_paths.insert_range(ancestors);
    co_return {};
  };
  Status status = co_await ForEachConcurrently(results.size(), removals_.capacity(), remove_file);
  if (status) status = co_await SyncDirectories({std::from_range, unsynced_paths});
  co_await PruneDirectories(changed_paths);
  co_return status.transform([&] { return std::move(results); });
}

Task<Result<bool>> DirectoryStore::RemoveFile(const std::string& key,
                                              const std::string& required_key) {
  if (const auto path = GetPath(key); !path) co_return std::unexpected(path.error());
  const Permit permit = co_await removals_.Acquire();
  if (!required_key.empty()) {
    const Result<SourceObject> required = co_await Stat(required_key);
    if (!required) {
      co_return MakeError(ErrorCode::kUnavailable, "the disk may have been replaced: {}",
                          required.error().message);
    }
  }
  const Status removed = co_await RemoveKey(runtime_.disk(), root_, key);
  if (GetErrorCode(removed) == ErrorCode::kNotFound) co_return false;
  co_return removed.transform([] { return true; });
}

Task<> DirectoryStore::PruneDirectories(const std::set<std::string>& paths) {
  std::set<std::string> nonempty_paths = {root_};
  // In reverse order, a directory follows its subdirectories.
  for (const std::string& path : paths | std::views::reverse) {
    if (nonempty_paths.contains(path)) continue;
    const std::string key = path.substr(root_.size() + 1);
    // The trailing slash keeps the call from removing a file.
    if (!co_await RemoveKey(runtime_.disk(), root_, key + "/"))
      nonempty_paths.insert_range(GetAncestors(key));
  }
}

}  // namespace tidepool
