#include "client/importer.h"

#include <algorithm>
#include <filesystem>
#include <utility>

#include "client/change_detection.h"
#include "client/directory_scanner.h"
#include "client/import_log.h"
#include "client/task_pool.h"
#include "source/store_url.h"

namespace tidepool {
namespace {

constexpr size_t kObjectConcurrency = 64;
// Each object that is being copied holds a partly filled blob.
constexpr size_t kLargeCopyConcurrency = 8;
// An object is read one window at a time, with concurrent requests inside the window.
constexpr size_t kRequestSize = size_t{4} << 20;
constexpr size_t kRequestsPerWindow = 8;
constexpr size_t kWindowSize = kRequestSize * kRequestsPerWindow;
constexpr size_t kMaxBufferedBytes = size_t{256} << 20;
// Logging copies drains the uploads, so it is rare.
constexpr Duration kCopyLogInterval = 30s;

bool IsDirectoryMarker(const SourceObject& object) {
  return object.key.ends_with('/') && object.size == 0;
}

// ".." after a symbolic link leaves the link's target, so it cannot be removed lexically.
Result<std::string> ResolveParentComponents(const std::string& location) {
  const std::filesystem::path path =
      location.substr(location.starts_with(kFileScheme) ? kFileScheme.size() : 0);
  std::error_code error;
  if (!path.is_absolute() || !std::ranges::contains(path, "..") ||
      std::filesystem::equivalent(path, path.lexically_normal(), error)) {
    return location;
  }
  std::string resolved = std::filesystem::canonical(path, error);
  if (error) return MakeSystemError(error.value(), std::format("cannot resolve {:?}", location));
  return resolved;
}

bool IsBelowDirectory(const std::filesystem::path& path, const std::filesystem::path& directory) {
  std::error_code error;
  const std::string prefix = std::filesystem::canonical(directory, error) / "";
  return !error && std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error)
                       .native()
                       .starts_with(prefix);
}

class Importer {
 public:
  Importer(DraftWriter& draft, ImportOptions options, std::vector<std::string> cluster_roots,
           ProgressCounters& progress)
      : draft_(draft),
        clock_(draft.context().runtime.clock()),
        source_(draft.context().source),
        options_(std::move(options)),
        cluster_roots_(std::move(cluster_roots)),
        progress_(progress) {}

  Task<Status> Import(SourceListing listing) {
    if (!options_.resume_file.empty()) {
      if (listing.store.starts_with(kFileScheme)) {
        const bool is_below = co_await draft_.context().runtime.RunBlocking(
            std::bind_front(IsBelowDirectory, options_.resume_file, GetDirectory(listing)));
        if (is_below) co_return MakeImportedResumeFileError();
      }
      auto log = co_await ImportLog::Open(draft_.context().runtime.disk(), options_.resume_file,
                                          draft_.info().attempt);
      if (!log) co_return std::unexpected(log.error());
      log_ = *std::move(log);
    }
    const Status imported = co_await ImportListing(std::move(listing));
    if (options_.shard_count > 1)
      draft_.AddImportShard(options_.shard_index, options_.shard_count, listing_hash_);
    const Status logged = co_await LogCopies();
    co_return imported ? logged : imported;
  }

 private:
  struct Original {
    std::string key;    // In the new version.
    BlobLocation blob;  // Bound to one version of the content.
    uint64_t size = 0;
    std::optional<InputFile> file;  // Absent for an object of a bucket.
    bool needs_second_read = false;

    // A file's version omits its change time, so that `chmod` keeps it readable. But only that time
    // shows a rewrite that restores the modification time, as `cp -p` does.
    [[nodiscard]] BlobLocation GetLoggedBlob() const {
      BlobLocation logged = blob;
      if (file) logged.version += std::to_string(file->info.change_time.time_since_epoch().count());
      if (needs_second_read) logged.version += '?';  // Such a record is never trusted unread.
      return logged;
    }
  };

  static std::string GetDirectory(const SourceListing& listing) {
    return listing.store.substr(kFileScheme.size()) + '/';
  }

  [[nodiscard]] Status MakeImportedResumeFileError() const {
    return MakeError(ErrorCode::kInvalidArgument,
                     "resume file {:?} would itself be imported: put it outside the location",
                     std::string(options_.resume_file));
  }

  Task<Status> ImportListing(SourceListing listing) {
    TaskPool pool(kObjectConcurrency);
    Task<Status> submit = listing.store.starts_with(kFileScheme)
                              ? SubmitDirectory(pool, listing)
                              : SubmitBucketPrefix(pool, listing);
    Status status = co_await submit;
    if (status) status = co_await pool.Join();
    co_return status;
  }

  Task<Status> SubmitDirectory(TaskPool& pool, const SourceListing& listing) {
    const DirectoryVisitor visitor{
        .count_file = [this](const InputFile& file) { CountObject(file.key, file.info.size); },
        .visit_file =
            [&](const InputFile& file) { return SubmitObject(pool, listing, file.key, file); }};
    co_return co_await ScanDirectory(draft_.context().runtime, GetDirectory(listing), {}, visitor);
  }

  // A MinIO that restarts between two pages can end a listing early without an error. One of
  // several pages is therefore repeated until it shows no later key.
  Task<Status> SubmitBucketPrefix(TaskPool& pool, const SourceListing& listing) {
    constexpr int kMaxListingCount = 5;
    const std::string location = listing.store + "/" + listing.prefix;
    std::string last_key;
    for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
      const std::string previous_key = last_key;
      const Result<size_t> page_count = co_await SubmitLaterObjects(pool, listing, last_key);
      if (!page_count) co_return DiscardValue(page_count);
      if (last_key.empty())
        co_return MakeError(ErrorCode::kNotFound, "no object exists below {:?}", location);
      if (*page_count == 1 || last_key == previous_key) co_return {};
    }
    co_return MakeError(
        ErrorCode::kConflict,
        "each of {} listings of {:?} had further objects: let its writer finish first",
        kMaxListingCount, location);
  }

  // Submits the objects after `last_key`, and advances it. Returns the listing's page count.
  Task<Result<size_t>> SubmitLaterObjects(TaskPool& pool, SourceListing listing,
                                          std::string& last_key) {
    size_t page_count = 0;
    for (; !listing.is_finished; ++page_count) {
      Result<std::vector<SourceObject>> page = co_await source_.List(listing);
      if (!page) co_return std::unexpected(page.error());
      std::erase_if(*page, [&](const SourceObject& object) {
        return IsDirectoryMarker(object) || object.key <= last_key;
      });
      if (!page->empty()) last_key = page->back().key;
      for (const SourceObject& object : *page) CountObject(object.key, object.size);
      for (const SourceObject& object : *page) {
        if (Status status = co_await SubmitObject(pool, listing, object.key); !status)
          co_return std::unexpected(status.error());
      }
    }
    co_return page_count;
  }

  [[nodiscard]] bool IsInShard(const std::string& key) const {
    return ComputeHash64(AsBytes(key)) % options_.shard_count == options_.shard_index;
  }

  void CountObject(const std::string& key, uint64_t size) {
    if (IsInShard(key)) progress_.AddToTotals(size);
  }

  Task<Status> SubmitObject(TaskPool& pool, const SourceListing& listing, std::string key,
                            std::optional<InputFile> file = std::nullopt) {
    listing_hash_ += ComputeHash64(AsBytes(key));
    if (!IsInShard(key)) co_return {};
    const Original original{.key = key.substr(listing.prefix.size()),
                            .blob = {.store = listing.store, .key = key},
                            .file = std::move(file)};
    Status status = co_await pool.Submit(ImportObject(original));
    if (status && clock_.Now() >= next_log_time_) status = co_await LogCopies();
    co_return status;
  }

  Task<Status> ImportObject(Original original) {
    const std::string context = std::format("cannot import {:?}", original.blob.key);
    if (original.file) {
      const Status status = co_await RefreshFileInfo(*original.file);
      if (!status) co_return AddContext(status.error(), context);
      if (log_)
        original.needs_second_read = co_await draft_.context().runtime.RunBlocking(
            std::bind_front(NeedsSecondRead, *original.file));
    }
    const Result<SourceObject> object = co_await source_.Stat(original.blob);
    if (!object) co_return AddContext(object.error(), context);
    original.blob.version = object->version;
    original.size = object->size;
    const bool is_in_place = !options_.force_copy && ((options_.in_place && object->is_versioned) ||
                                                      options_.allow_unversioned);
    Task<Status> add_object = is_in_place ? ReferenceObject(original) : CopyObject(original);
    if (const Status status = co_await add_object; !status) {
      co_return AddContext(status.error(), context);
    }
    progress_.object_count.Add();
    co_return {};
  }

  // The scan of a large directory can precede a file's import by hours.
  Task<Status> RefreshFileInfo(InputFile& file) {
    Runtime& runtime = draft_.context().runtime;
    if (log_) {
      const bool is_link_to_log =
          co_await runtime.RunBlocking([path = file.path, log_path = options_.resume_file] {
            std::error_code error;
            return std::filesystem::equivalent(path, log_path, error);
          });
      if (is_link_to_log) co_return MakeImportedResumeFileError();
    }
    co_return (co_await runtime.disk().GetInfo(file.path)).transform([&](const FileInfo& info) {
      file.info = info;
    });
  }

  // Nodes and other readers accept only originals below the cluster's import roots.
  Task<Status> CheckReadableInPlace(const Original& original) {
    Status status = CheckImportRoots(cluster_roots_, original.blob.store + '/' + original.blob.key);
    if (status && original.file) {
      const FileOptions options{.allowed_roots = GetDirectoryRoots(cluster_roots_)};
      status =
          DiscardValue(co_await draft_.context().runtime.disk().Open(original.file->path, options));
    }
    if (GetErrorCode(status) != ErrorCode::kPermissionDenied) co_return status;
    co_return AddContext(status.error(),
                         "without --copy, the import_roots of the metadata service apply too");
  }

  // Returns whether the record of `original` with `checksum` still describes its content.
  Task<bool> IsRecordCurrent(const Original& original, uint64_t checksum) {
    if (!original.needs_second_read) co_return true;
    ObjectHasher hasher;
    const Status status = co_await ReadWindowsOnce(original, [&](ByteView bytes) -> Task<Status> {
      hasher.Append(bytes);
      co_return {};
    });
    co_return status.has_value() && hasher.GetChecksum() == checksum;
  }

  Task<Status> CopyObject(const Original& original) {
    if (log_) {
      if (auto copy = co_await log_->FindCopy(original.GetLoggedBlob(), original.size)) {
        copy->key = original.key;
        if (co_await IsRecordCurrent(original, copy->checksum))
          co_return co_await draft_.AddStoredObject(*std::move(copy));
      }
    }
    Permit permit;
    if (original.size > kMaxPackedObjectSize) permit = co_await large_copies_.Acquire();
    const auto object = draft_.CreateObject(original.key);
    if (!object) co_return std::unexpected(object.error());
    Status status = co_await ReadWindows(
        original, [&](ByteView bytes) { return draft_.Append(**object, bytes); });
    if (status) status = co_await draft_.CloseObject(**object);
    if (status && log_)
      unlogged_copies_.emplace_back(original.GetLoggedBlob(), (*object)->object());
    co_return status;
  }

  // Waits until the finished copies are durable, and then logs them.
  Task<Status> LogCopies() {
    const auto copies = std::exchange(unlogged_copies_, {});
    if (copies.empty()) co_return {};
    if (Status status = co_await draft_.Flush(); !status) co_return status;
    next_log_time_ = clock_.Now() + kCopyLogInterval;
    co_return co_await ForEachConcurrently(copies.size(), kObjectConcurrency, [&](size_t index) {
      return log_->AppendCopy(copies[index].first, copies[index].second);
    });
  }

  Task<Status> ReferenceObject(const Original& original) {
    if (Status status = co_await CheckReadableInPlace(original); !status) co_return status;
    const Result<ObjectChecksums> checksums = co_await GetChecksums(original);
    if (!checksums) co_return std::unexpected(checksums.error());
    StoredObject object{
        .key = original.key, .size = original.size, .checksum = checksums->object_checksum};
    for (uint64_t offset = 0; offset < original.size; offset += kMaxSegmentSize) {
      const uint32_t length = std::min<uint64_t>(kMaxSegmentSize, original.size - offset);
      const auto table = std::span(checksums->sector_checksums)
                             .subspan(offset / kSectorSize, CountSectors(length));
      object.segments.push_back(draft_.StoreImportedSegment(
          {.blob = original.blob, .offset = offset, .length = length}, table));
    }
    co_return co_await draft_.AddStoredObject(std::move(object));
  }

  Task<Result<ObjectChecksums>> GetChecksums(const Original& original) {
    if (log_) {
      if (auto logged = co_await log_->FindChecksums(original.GetLoggedBlob(), original.size)) {
        if (co_await IsRecordCurrent(original, logged->object_checksum)) co_return *logged;
      }
    }
    ObjectChecksums checksums;
    ObjectHasher hasher;
    uint64_t offset = 0;
    Status status = co_await ReadWindows(original, [&](ByteView bytes) -> Task<Status> {
      hasher.Append(bytes);
      AppendSectorChecksums(offset, bytes, checksums.sector_checksums);
      offset += bytes.size();
      co_return {};
    });
    checksums.object_checksum = hasher.GetChecksum();
    if (status && log_)
      status = co_await log_->AppendChecksums(original.GetLoggedBlob(), original.size, checksums);
    co_return status.transform([&] { return std::move(checksums); });
  }

  Task<Status> ReadWindows(const Original& original, ContentConsumer consume) {
    if (!original.file) return ReadWindowsOnce(original, std::move(consume));
    return ReadUnchangedContent(
        draft_.context().runtime, *original.file,
        std::bind_front(&Importer::ReadWindowsOnce, this, std::cref(original)), std::move(consume));
  }

  Task<Status> ReadWindowsOnce(const Original& original, ContentConsumer consume) {
    for (uint64_t offset = 0; offset < original.size; offset += kWindowSize) {
      const size_t size = std::min(kWindowSize, original.size - offset);
      const Permit permit = co_await buffered_bytes_.Acquire(size);
      const Buffer window = Buffer::Allocate(size);
      auto read_piece = [&](size_t index) {
        const size_t begin = index * kRequestSize;
        return source_.Read(original.blob, offset + begin,
                            window.Slice(begin, std::min(kRequestSize, size - begin)),
                            {.urgency = {.priority = Priority::kPublish}});
      };
      Status status = co_await ForEachConcurrently((size + kRequestSize - 1) / kRequestSize,
                                                   kRequestsPerWindow, read_piece);
      if (status) status = co_await consume(window.span());
      if (!status) co_return status;
    }
    co_return {};
  }

  DraftWriter& draft_;
  Clock& clock_;
  SourceStore& source_;
  ImportOptions options_;
  std::vector<std::string> cluster_roots_;  // The client's own import_roots may differ.
  ProgressCounters& progress_;
  uint64_t listing_hash_ = 0;  // A sum, since hosts can list a directory in different orders.
  std::unique_ptr<ImportLog> log_;
  std::vector<std::pair<BlobLocation, StoredObject>> unlogged_copies_;
  TimePoint next_log_time_ = clock_.Now() + kCopyLogInterval;
  Semaphore large_copies_{kLargeCopyConcurrency};
  Semaphore buffered_bytes_{kMaxBufferedBytes};
};

}  // namespace

Task<Status> ImportObjects(DraftWriter& draft, std::string location, ImportOptions options,
                           ProgressCounters& progress) {
  if (options.shard_index >= options.shard_count) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "shard_index {} must be less than shard_count {}", options.shard_index,
                        options.shard_count);
  }
  Result<SourceListing> listing = (co_await draft.context().runtime.RunBlocking(
                                       std::bind_front(ResolveParentComponents, location)))
                                      .and_then(ParseStoreUrl);
  if (!listing) co_return std::unexpected(listing.error());
  const Result<SourceConfig> cluster_source = ApplySourceLocation({}, draft.info().source);
  if (!cluster_source) co_return std::unexpected(cluster_source.error());
  Importer importer(draft, std::move(options), cluster_source->import_roots, progress);
  co_return co_await draft.RunAtomically(importer.Import(*std::move(listing)));
}

}  // namespace tidepool
