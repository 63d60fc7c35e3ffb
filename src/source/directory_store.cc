#include "source/directory_store.h"

#include <climits>
#include <filesystem>
#include <format>
#include <ranges>
#include <utility>

#include "base/units.h"
#include "source/directory_listing.h"
#include "source/source_identity.h"
#include "source/source_protocol.h"

namespace tidepool {
namespace {

// A temporary file that has not changed for this long belongs to a writer that crashed.
constexpr Duration kAbandonedUploadAge = 1h;
// On a full disk, such a file may occupy the reserve. If its writer is alive, it repeats the
// upload.
constexpr Duration kStalledUploadAge = 3s;
constexpr int kMaxRenameAttemptCount = 16;
// Blobs leave this much space for the records that deletion writes before it frees any blob.
constexpr uint64_t kReservedSize = 16 * kMiB;

std::string GetParentPath(const std::string& path) {
  return std::filesystem::path(path).parent_path();
}

// Each publish that a full source refuses adds the record of an aborted draft. The collector writes
// another stage of it if that frees blobs.
uint64_t GetReservedSize(std::string_view root, std::string_view key) {
  if (FindBlobPath(root, key)) return kReservedSize;
  const bool is_abort = key.ends_with(".3") && GetParentPath(std::string(key)).ends_with("/drafts");
  return is_abort ? kReservedSize / 8 : 0;
}

// Fails below the mount point of an unmounted disk, where no upload may succeed.
Task<Status> FindIdentityDirectory(Disk& disk, std::string root) {
  if (co_await disk.GetInfo(std::format("{}/{}", root, kEndpointsPrefix))) co_return {};
  if (co_await disk.GetInfo(std::format("{}/{}/{}", root, kSourceBucket, kEndpointsPrefix)))
    co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "{:?} lacks the identity record: its disk is empty or not mounted", root);
}

bool HasErrorCode(const Status& status, ErrorCode code) {
  return !status && status.error().code == code;
}

Result<SourceObject> DescribeObject(std::string key, const Result<FileInfo>& info) {
  if (!info && info.error().code != ErrorCode::kNotFound) return std::unexpected(info.error());
  if (!info || info->type != FileType::kRegular) {
    return MakeError(ErrorCode::kNotFound, "object {:?} does not exist", key);
  }
  return DescribeFile(std::move(key), *info);
}

Task<Status> CheckVersion(File& file, const std::string& key, const std::string& version) {
  if (version.empty()) co_return {};
  const auto info = co_await file.GetInfo();
  if (!info) co_return std::unexpected(info.error());
  if (GetFileVersion(*info) == version) co_return {};
  co_return MakeError(ErrorCode::kConflict, "file {:?} has changed: its version is {}, not {}", key,
                      GetFileVersion(*info), version);
}

}  // namespace

Status ValidateSourceKey(std::string_view key) {
  bool is_valid = !key.empty() && !key.contains('\0');
  for (const auto range : std::views::split(key, '/')) {
    const std::string_view segment(range);
    is_valid = is_valid && !segment.empty() && segment.size() <= NAME_MAX && segment != "." &&
               segment != ".." && segment != kUploadDirectoryName;
  }
  if (is_valid) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "source key {:?} has a path segment that is empty, longer than {} bytes, "
                   "reserved (\".\", \"..\", {:?}) or contains NUL",
                   key, NAME_MAX, kUploadDirectoryName);
}

DirectoryStore::Upload::Upload(DirectoryStore& store)
    : store_(store),
      path_(std::format("{}/{}/{}", store.root_, kUploadDirectoryName,
                        GenerateId(store.runtime_.random()))) {}

DirectoryStore::Upload::~Upload() {
  if (path_.empty()) return;
  store_.cleanup_tasks_.Spawn([&disk = store_.runtime_.disk(), path = path_]() -> Task<> {
    std::ignore = co_await disk.Remove(path);
  });
}

Task<Status> DirectoryStore::Upload::Append(Buffer bytes) {
  Status status = co_await CreateFileOnce();
  if (status) {
    const uint64_t offset = std::exchange(size_, size_ + bytes.size());
    status = co_await file_->WriteAt(offset, std::move(bytes));
  }
  co_return co_await ReclaimSpaceIfFull(std::move(status));
}

Task<Result<std::string>> DirectoryStore::Upload::Commit(std::string key, bool if_absent) {
  const auto path = store_.GetPath(key);
  if (!path) co_return std::unexpected(path.error());
  Status status = co_await CreateFileOnce();
  if (status) status = co_await file_->Sync();
  if (status) status = co_await store_.CheckFreeSpace(key);
  status = co_await ReclaimSpaceIfFull(std::move(status));
  if (!status) co_return std::unexpected(status.error());

  const Status renamed =
      co_await RenameTo(*path, if_absent ? RenameMode::kFailIfExists : RenameMode::kReplace);
  // The writer of an existing object may have crashed before it synced the directories.
  if (renamed || HasErrorCode(renamed, ErrorCode::kAlreadyExists)) {
    status = co_await store_.SyncAncestors(key);
  }
  if (status) status = renamed;
  if (!status) co_return std::unexpected(status.error());
  co_return (co_await file_->GetInfo()).transform(GetFileVersion);
}

Task<Status> DirectoryStore::Upload::CreateFileOnce() {
  if (file_) co_return {};
  if (Status status = co_await store_.PrepareForWrites(); !status) co_return status;
  Disk& disk = store_.runtime_.disk();
  const FileOptions options{.create = true, .exclusive = true, .mode = 0640};
  auto file = co_await disk.Open(path_, options);
  // A restored copy of the source may omit the directory, because it is empty.
  if (GetErrorCode(file) == ErrorCode::kNotFound) {
    Status status = co_await FindIdentityDirectory(disk, store_.root_);
    if (status) status = co_await disk.CreateDirectories(GetParentPath(path_));
    if (!status) co_return status;
    file = co_await disk.Open(path_, options);
  }
  if (!file) co_return std::unexpected(file.error());
  file_ = std::move(*file);
  co_return {};
}

Task<Status> DirectoryStore::Upload::ReclaimSpaceIfFull(Status status) {
  if (HasErrorCode(status, ErrorCode::kStorageFull)) co_await store_.RemoveStalledUploads();
  co_return status;
}

Task<Status> DirectoryStore::Upload::RenameTo(std::string path, RenameMode mode) {
  Disk& disk = store_.runtime_.disk();
  Status status = co_await disk.Rename(path_, path, mode);
  // A concurrent Delete() can remove the new directory while it is still empty.
  for (int attempt = 1;
       attempt < kMaxRenameAttemptCount && HasErrorCode(status, ErrorCode::kNotFound); ++attempt) {
    status = co_await disk.CreateDirectories(GetParentPath(path));
    if (status) status = co_await disk.Rename(path_, path, mode);
  }
  if (status) path_.clear();
  if (HasErrorCode(status, ErrorCode::kNotFound)) {
    // Another upload has removed the temporary file as abandoned or stalled.
    if (!co_await disk.GetInfo(path_)) status.error().code = ErrorCode::kUnavailable;
  }
  co_return status;
}

DirectoryStore::DirectoryStore(Runtime& runtime, std::string root,
                               std::vector<std::string> allowed_roots)
    : runtime_(runtime),
      root_(std::move(root)),
      read_options_{.allowed_roots = std::move(allowed_roots)} {
  while (root_.ends_with('/')) root_.pop_back();
}

Task<Status> DirectoryStore::Read(BackendRead read) {
  const auto file = co_await OpenForReading(read.key, read_options_);
  if (!file) co_return std::unexpected(file.error());
  size_t filled_size = 0;
  for (const ReadDestination& part : read.destinations) {
    const Buffer destination = part.get_buffer();
    const auto count = co_await (*file)->ReadAt(read.offset + filled_size, destination);
    last_response_time_ = runtime_.clock().Now();
    if (!count) co_return std::unexpected(count.error());
    // Checking afterwards also detects a write that overlaps the read.
    if (Status status = co_await CheckVersion(**file, read.key, read.version); !status) {
      co_return status;
    }
    filled_size += destination.size();
    if (*count < destination.size()) {
      co_return MakeError(ErrorCode::kOutOfRange, "the file ends before offset {}",
                          read.offset + filled_size);
    }
    read.on_progress(filled_size);
  }
  co_return {};
}

Task<Status> DirectoryStore::Put(std::string key, std::vector<Buffer> parts,
                                 SourcePutOptions options) {
  Upload upload(*this);
  Status status;
  for (Buffer& part : parts) {
    if (status) status = co_await upload.Append(std::move(part));
  }
  if (status) status = DiscardValue(co_await upload.Commit(key, options.if_absent));
  // A read-only mount or a failing disk can be repaired, and the caller still has the bytes.
  if (HasErrorCode(status, ErrorCode::kIoError)) status.error().code = ErrorCode::kUnavailable;
  co_return status;
}

Task<Result<SourceObject>> DirectoryStore::Stat(std::string key) {
  const auto path = GetPath(key);
  if (!path) co_return std::unexpected(path.error());
  auto info = co_await runtime_.disk().GetInfo(*path);
  if (GetErrorCode(info) == ErrorCode::kNotFound) {
    if (co_await RevalidateAncestors(key)) info = co_await runtime_.disk().GetInfo(*path);
  }
  co_return DescribeObject(std::move(key), info);
}

Task<Result<std::vector<SourceObject>>> DirectoryStore::List(SourceListing& listing) {
  const size_t slash_index = listing.prefix.rfind('/');
  if (slash_index != std::string::npos && !GetPath(listing.prefix.substr(0, slash_index))) {
    co_return std::vector<SourceObject>();
  }
  if (listing.start_after.empty()) std::ignore = co_await RevalidateAncestors(listing.prefix);
  co_return co_await ListFiles(runtime_.disk(), root_, listing);
}

Task<Result<std::unique_ptr<File>>> DirectoryStore::OpenForReading(std::string_view key,
                                                                   FileOptions options) {
  const auto path = GetPath(key);
  if (!path) co_return std::unexpected(path.error());
  auto file = co_await runtime_.disk().Open(*path, options);
  if (GetErrorCode(file) == ErrorCode::kNotFound) {
    if (co_await RevalidateAncestors(key)) file = co_await runtime_.disk().Open(*path, options);
  }
  co_return file;
}

// An NFS client remembers for up to a minute that a name does not exist. Opening a directory makes
// it fetch the directory's attributes, and drop those names if another host has changed it.
Task<bool> DirectoryStore::RevalidateAncestors(std::string_view key) {
  for (const std::string& directory : GetAncestors(key) | std::views::reverse) {
    const auto file = co_await runtime_.disk().Open(directory.empty() ? "/" : directory, {});
    if (GetErrorCode(file) == ErrorCode::kNotFound) co_return false;
  }
  co_return true;
}

Task<Result<DirectoryStore::OpenedObject>> DirectoryStore::OpenObject(std::string key) {
  FileOptions options = read_options_;
  options.tries_cached_path = true;
  auto file = co_await OpenForReading(key, std::move(options));
  if (!file) co_return std::unexpected((co_await Stat(std::move(key))).error_or(file.error()));
  const auto info = co_await (*file)->GetInitialInfo();
  co_return DescribeObject(std::move(key), info).transform([&](SourceObject object) {
    return OpenedObject{std::move(object), std::move(*file)};
  });
}

Task<Status> DirectoryStore::CheckFreeSpace(std::string_view key) {
  const uint64_t reserved_size = GetReservedSize(root_, key);
  if (reserved_size == 0) co_return {};
  const auto free_size = co_await runtime_.disk().GetFreeSpace(root_);
  if (!free_size) co_return std::unexpected(free_size.error());
  if (*free_size >= reserved_size) co_return {};
  co_return MakeError(ErrorCode::kStorageFull,
                      "{:?} would have less than {} of free space, or too few inodes", root_,
                      FormatSize(reserved_size));
}

Task<> DirectoryStore::RemoveStalledUploads() { return RemoveIdleUploads(kStalledUploadAge); }

Task<Status> DirectoryStore::PrepareForWrites() {
  const Permit permit = co_await prepare_lock_.Acquire();
  if (is_prepared_) co_return {};
  Disk& disk = runtime_.disk();
  const std::string upload_directory = std::format("{}/{}", root_, kUploadDirectoryName);
  if (Status status = co_await disk.CreateDirectories(upload_directory); !status) co_return status;
  for (std::string path = upload_directory; path.size() > 1;) {
    path = GetParentPath(path);
    const Status status = co_await disk.SyncDirectory(path);
    // An ancestor that is unreadable or on a read-only mount was not changed by creating the root.
    if (!status && path == root_) co_return status;
  }
  co_await RemoveIdleUploads(kAbandonedUploadAge);
  is_prepared_ = true;
  co_return {};
}

// No entry that another user has left may prevent a write, so it ignores errors.
Task<> DirectoryStore::RemoveIdleUploads(Duration min_age) {
  Disk& disk = runtime_.disk();
  const auto entries = co_await disk.ListDirectoryBelow(root_, std::string(kUploadDirectoryName));
  for (const DirectoryEntry& entry : entries.value_or(std::vector<DirectoryEntry>())) {
    if (entry.info.modification_time + min_age < runtime_.clock().GetWallTime()) {
      std::ignore =
          co_await disk.RemoveBelow(root_, std::format("{}/{}", kUploadDirectoryName, entry.name));
    }
  }
}

Result<std::string> DirectoryStore::GetPath(std::string_view key) const {
  if (root_.size() + 1 + key.size() >= PATH_MAX) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "a source key of {} bytes exceeds the path limit of {}", key.size(), PATH_MAX);
  }
  return ValidateSourceKey(key).transform([&] { return std::format("{}/{}", root_, key); });
}

std::vector<std::string> DirectoryStore::GetAncestors(std::string_view key) const {
  std::vector<std::string> ancestors;
  while (key.contains('/')) {
    key = key.substr(0, key.rfind('/'));
    ancestors.push_back(std::format("{}/{}", root_, key));
  }
  ancestors.push_back(root_);
  return ancestors;
}

// Every ancestor is synced, because another writer may have created it without syncing it yet.
Task<Status> DirectoryStore::SyncAncestors(std::string_view key) {
  return SyncDirectories(GetAncestors(key));
}

Task<Status> DirectoryStore::SyncDirectories(std::vector<std::string> paths) {
  constexpr size_t kSyncConcurrency = 16;
  co_return co_await ForEachConcurrently(
      paths.size(), kSyncConcurrency, [&](size_t index) -> Task<Status> {
        const Status status = co_await runtime_.disk().SyncDirectory(paths[index]);
        co_return HasErrorCode(status, ErrorCode::kNotFound) ? Status() : status;
      });
}

}  // namespace tidepool
