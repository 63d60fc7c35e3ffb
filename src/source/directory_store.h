#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/task_group.h"
#include "io/runtime.h"
#include "source/source_backend.h"

namespace tidepool {

// Accepts a `key` only if it is a relative path that stays inside its directory.
Status ValidateSourceKey(std::string_view key);

// Stores each object as the file ROOT/KEY. Any number of processes and hosts may share the root. An
// object is written to a temporary file, synced and renamed, and then its directories are synced.
class DirectoryStore final : public SourceBackend {
 public:
  // An object being written. Destroying it before Commit() succeeds discards it.
  class Upload {
   public:
    explicit Upload(DirectoryStore& store);
    Upload(Upload&&) = delete;
    ~Upload();

    Task<Status> Append(Buffer bytes);
    // Returns the object's version once it is durable.
    Task<Result<std::string>> Commit(std::string key, bool if_absent);

   private:
    Task<Status> CreateFileOnce();
    // Returns `status`. If that is kStorageFull, it first removes the files of stalled uploads.
    Task<Status> ReclaimSpaceIfFull(Status status);
    Task<Status> RenameTo(std::string path, RenameMode mode);

    DirectoryStore& store_;
    std::string path_;  // Empty after the rename.
    std::unique_ptr<File> file_;
    uint64_t size_ = 0;
  };

  // Reads are confined to `allowed_roots` as in FileOptions.
  DirectoryStore(Runtime& runtime, std::string root, std::vector<std::string> allowed_roots = {});

  Task<Status> Read(BackendRead read) override;
  Task<Status> Put(std::string key, std::vector<Buffer> parts, SourcePutOptions options) override;
  Task<Result<SourceObject>> Stat(std::string key) override;
  Task<Result<std::vector<SourceObject>>> List(SourceListing& listing) override;
  Task<Result<DeleteOutcome>> Delete(std::string key) override;
  Task<Result<DeleteResults>> DeleteObjects(DeleteBatch batch) override;
  [[nodiscard]] TimePoint GetLastResponseTime() const override { return last_response_time_; }

  struct OpenedObject {
    SourceObject object;
    std::unique_ptr<File> file;
  };
  // Like Stat(), but also opens the object for reading. It is for a local disk, since it opens a
  // file on the calling thread if the path is cached.
  Task<Result<OpenedObject>> OpenObject(std::string key);

  // Fails with kStorageFull if `key` would take the space that is reserved for deletions.
  Task<Status> CheckFreeSpace(std::string_view key);

  // Removes the temporary files of uploads that are idle for kStalledUploadAge.
  Task<> RemoveStalledUploads();

  // Durably creates the root, and removes the temporary files of writers that crashed.
  Task<Status> PrepareForWrites();

 private:
  [[nodiscard]] Result<std::string> GetPath(std::string_view key) const;
  Task<Result<std::unique_ptr<File>>> OpenForReading(std::string_view key, FileOptions options);
  // Returns the directories from the one that contains `key` up to the root.
  [[nodiscard]] std::vector<std::string> GetAncestors(std::string_view key) const;
  // Returns whether the directory of `key` exists.
  Task<bool> RevalidateAncestors(std::string_view key);
  Task<Status> SyncAncestors(std::string_view key);
  // Ignores the `paths` that do not exist.
  Task<Status> SyncDirectories(std::vector<std::string> paths);
  Task<> RemoveIdleUploads(Duration min_age);
  // Returns whether the file of `key` existed. See DeleteBatch for `required_key`.
  Task<Result<bool>> RemoveFile(const std::string& key, const std::string& required_key);
  // Removes those of `paths` that are or become empty.
  Task<> PruneDirectories(const std::set<std::string>& paths);

  Runtime& runtime_;
  std::string root_;  // Without a trailing slash.
  FileOptions read_options_;
  Semaphore prepare_lock_{1};
  bool is_prepared_ = false;
  Semaphore removals_{16};  // Leaves the other disk workers to reads and uploads.
  TimePoint last_response_time_;
  TaskGroup cleanup_tasks_;
};

}  // namespace tidepool
