#include "client/import/importer.h"

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <utility>

#include "client/import/import_log.h"
#include "client/runtime/task_pool.h"
#include "client/write/change_detection.h"
#include "client/write/directory_scanner.h"
#include "client/write/window_reader.h"
#include "source/store_url.h"

namespace tidepool {
namespace {

constexpr size_t kObjectConcurrency = 64;
// Each large object that is being read holds a window, and one more while that is hashed.
constexpr size_t kMinLargeObjectConcurrency = 8;
constexpr size_t kMaxWindowSize = size_t{32} << 20;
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

// Returns the directories that follow `boundary` in byte order, but precede it in a store that
// lists directory by directory: "a/" for "a-b" and "a". A range's own listing cannot be trusted
// with them.
std::vector<std::string> GetAmbiguousDirectories(std::string_view prefix,
                                                 std::string_view boundary) {
  std::vector<std::string> keys;
  for (size_t length = prefix.size() + 1; length <= boundary.size(); ++length) {
    if (length == boundary.size() || static_cast<unsigned char>(boundary[length]) < '/')
      keys.push_back(std::format("{}/", boundary.substr(0, length)));
  }
  return keys;
}

bool DividesListing(const ImportOptions& options) {
  return options.shard_depth > 0 || !options.shard_boundaries.empty();
}

Status ValidateShardOptions(const ImportOptions& options, const SourceListing& listing) {
  const std::vector<std::string>& names = options.shard_boundaries;
  // A file that moves between two shards' directories would be in neither listing.
  if (DividesListing(options) && listing.store.starts_with(kFileScheme)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "shard_depth and shard_boundaries need an s3:// location: omit them to shard "
                     "a directory");
  }
  if (names.empty()) return {};
  if (options.shard_depth > 0)
    return MakeError(ErrorCode::kInvalidArgument, "shard_boundaries excludes shard_depth");
  if (names.size() + 1 < options.shard_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} shard_boundaries leave some of {} shards without a range", names.size(),
                     options.shard_count);
  }
  std::string_view previous;
  for (const std::string& name : names) {
    if (name <= std::exchange(previous, name) || name.contains('/')) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "shard boundary {:?} must have no slash, and follow the previous one in "
                       "byte order, as after `LC_ALL=C sort -u`",
                       name);
    }
  }
  return {};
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
    location_prefix_size_ = listing.prefix.size();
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

  // What the listings of one prefix have had so far.
  struct SubmittedEntries {
    std::string highest_key;
    uint64_t count = 0;

    // Also removes from `page` a subdirectory that has ended the previous page.
    void AddPage(std::vector<SourceObject>& page) {
      if (!page.empty() && page.front().key == highest_key) page.erase(page.begin());
      if (!page.empty()) highest_key = std::max(highest_key, page.back().key);
      count += page.size();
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
    Task<Status> submit = listing.store.starts_with(kFileScheme) ? SubmitDirectory(pool, listing)
                                                                 : SubmitBucket(pool, listing);
    Status status = co_await submit;
    if (status) status = co_await pool.Join();
    co_return status;
  }

  Task<Status> SubmitDirectory(TaskPool& pool, const SourceListing& listing) {
    const DirectoryVisitor visitor{
        .count_file = [this](const InputFile& file) { CountObject(file.key, file.info.size); },
        .visit_file =
            [&](const InputFile& file) {
              return SubmitObject(pool, listing, {.key = file.key, .size = file.info.size}, file);
            }};
    co_return co_await ScanDirectory(draft_.context().runtime, GetDirectory(listing), {}, visitor);
  }

  Task<Status> SubmitBucket(TaskPool& pool, const SourceListing& listing) {
    // Partial listings cannot be compared, so their shards must name one location.
    if (DividesListing(options_))
      listing_hash_ += ComputeHash64(AsBytes(listing.store + '/' + listing.prefix));
    Task<Result<bool>> submit = options_.shard_boundaries.empty()
                                    ? SubmitBucketPrefix(pool, listing)
                                    : SubmitBucketRanges(pool, listing);
    const Result<bool> has_entries = co_await submit;
    if (has_entries != false) co_return DiscardValue(has_entries);
    co_return MakeError(ErrorCode::kNotFound, "no object exists below {:?}",
                        listing.store + "/" + listing.prefix);
  }

  // Submits this shard's ranges, each of which ends with its boundary. Together the ranges cover
  // every key, whatever the boundaries are. Returns whether the location has an entry.
  Task<Result<bool>> SubmitBucketRanges(TaskPool& pool, SourceListing location) {
    const std::vector<std::string>& names = options_.shard_boundaries;
    for (const std::string& name : names) listing_hash_ += ComputeHash64(AsBytes(name));
    for (size_t index = options_.shard_index; index <= names.size();
         index += options_.shard_count) {
      SourceListing listing = location;
      listing.is_shallow = true;  // MinIO can end a recursive listing with `start_after` early.
      if (index > 0) listing.start_after = location.prefix + names[index - 1];
      const std::string max_key = index < names.size() ? location.prefix + names[index] : "";
      if (const Status status = co_await SubmitBucketRange(pool, listing, max_key); !status)
        co_return std::unexpected(status.error());
    }
    location.page_size = 1;
    co_return (co_await source_.List(location)).transform([](const auto& page) {
      return !page.empty();
    });
  }

  Task<Status> SubmitBucketRange(TaskPool& pool, const SourceListing& listing,
                                 const std::string& max_key) {
    Status status = DiscardValue(co_await SubmitBucketPrefix(pool, listing, max_key));
    for (const std::string& key : GetAmbiguousDirectories(listing.prefix, listing.start_after)) {
      if (status && (max_key.empty() || key <= max_key))
        status = co_await SubmitSubdirectory(pool, listing.store, key);
    }
    co_return status;
  }

  // Returns whether the listing has an entry. A MinIO that restarts between two pages can end a
  // listing early without an error. One of several pages is therefore repeated until it shows no
  // later key. It ends with `max_key`, unless that is empty.
  Task<Result<bool>> SubmitBucketPrefix(TaskPool& pool, SourceListing listing,
                                        std::string max_key = {}) {
    constexpr int kMaxListingCount = 5;
    if (GetDepth(listing.prefix) < options_.shard_depth) listing.is_shallow = true;
    SubmittedEntries submitted{.highest_key = listing.start_after};
    for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
      const std::string previous_key = submitted.highest_key;
      const Result<size_t> page_count =
          co_await SubmitLaterObjects(pool, listing, max_key, submitted);
      if (!page_count) co_return std::unexpected(page_count.error());
      const bool has_passed_end = !max_key.empty() && submitted.highest_key > max_key;
      if (*page_count == 1 || submitted.highest_key == previous_key || has_passed_end)
        co_return !submitted.highest_key.empty();
    }
    co_return MakeGrowingListingError(listing);
  }

  static std::unexpected<Error> MakeGrowingListingError(const SourceListing& listing) {
    return MakeError(ErrorCode::kConflict,
                     "repeated listings of {:?} had further objects: let its writer finish first",
                     listing.store + "/" + listing.prefix);
  }

  static bool IsSubdirectory(const SourceListing& listing, const SourceObject& entry) {
    return listing.is_shallow && entry.key.ends_with('/') && entry.key != listing.prefix;
  }

  // Submits the entries after `submitted`, and advances it. Returns the listing's page count.
  Task<Result<size_t>> SubmitLaterObjects(TaskPool& pool, SourceListing listing,
                                          const std::string& max_key, SubmittedEntries& submitted) {
    const SubmittedEntries previous = submitted;
    std::vector<std::string> ambiguous_keys = GetAmbiguousDirectories(listing.prefix, max_key);
    ambiguous_keys.append_range(GetAmbiguousDirectories(listing.prefix, listing.start_after));
    const auto is_ignored = [&](const SourceObject& entry) {
      return IsSubdirectory(listing, entry) ? std::ranges::contains(ambiguous_keys, entry.key)
                                            : IsDirectoryMarker(entry);
    };
    const auto is_submitted = [&](const SourceObject& entry) {
      return entry.key <= previous.highest_key;
    };
    const auto is_after_end = [&](const SourceObject& entry) { return entry.key > max_key; };
    uint64_t skipped_count = 0;
    size_t page_count = 0;
    for (; !listing.is_finished; ++page_count) {
      Result<std::vector<SourceObject>> page = co_await source_.List(listing);
      if (!page) co_return std::unexpected(page.error());
      if (listing.cursor.is_unordered && !options_.shard_boundaries.empty()) {
        co_return MakeError(ErrorCode::kInvalidArgument,
                            "{:?} does not list keys in byte order, which shard_boundaries needs: "
                            "omit that option",
                            listing.store);
      }
      std::erase_if(*page, is_ignored);
      skipped_count += std::erase_if(*page, is_submitted);
      // In another order, a listing that ends early also omits keys below its highest one.
      if (listing.cursor.is_unordered && skipped_count > previous.count)
        co_return MakeGrowingListingError(listing);
      submitted.AddPage(*page);
      if (!max_key.empty() && std::erase_if(*page, is_after_end) > 0) listing.is_finished = true;
      if (const Status status = co_await SubmitPage(pool, listing, *page); !status)
        co_return std::unexpected(status.error());
    }
    co_return page_count;
  }

  Task<Status> SubmitPage(TaskPool& pool, const SourceListing& listing,
                          const std::vector<SourceObject>& page) {
    for (const SourceObject& entry : page) {
      if (!IsSubdirectory(listing, entry)) CountObject(entry.key, entry.size);
    }
    for (const SourceObject& entry : page) {
      Task<Status> submit = IsSubdirectory(listing, entry)
                                ? SubmitSubdirectory(pool, listing.store, entry.key)
                                : SubmitObject(pool, listing, entry);
      if (Status status = co_await submit; !status) co_return status;
    }
    co_return {};
  }

  Task<Status> SubmitSubdirectory(TaskPool& pool, std::string store, std::string prefix) {
    if (!ShouldEnterDirectory(prefix)) co_return {};
    const SourceListing listing{.store = std::move(store), .prefix = std::move(prefix)};
    co_return DiscardValue(co_await SubmitBucketPrefix(pool, listing));
  }

  // Returns how many directories lie between the location and `key`, including one that it names.
  [[nodiscard]] size_t GetDepth(std::string_view key) const {
    return std::ranges::count(key.substr(location_prefix_size_), '/');
  }

  // Only the shard of its directory or range lists such a key.
  [[nodiscard]] bool IsListedByOneShard(const std::string& key) const {
    return !options_.shard_boundaries.empty() ||
           (options_.shard_depth > 0 && GetDepth(key) >= options_.shard_depth);
  }

  // Directories are assigned in turn, which balances few of them better than a hash. The hash of
  // the listing proves that all shards have seen the same sequence.
  bool ShouldEnterDirectory(const std::string& key) {
    if (GetDepth(key) != options_.shard_depth) return true;
    listing_hash_ += ComputeHash64(AsBytes(key), ++directory_count_);
    return directory_count_ % options_.shard_count == options_.shard_index;
  }

  [[nodiscard]] bool IsInShard(const std::string& key) const {
    return IsListedByOneShard(key) ||
           ComputeHash64(AsBytes(key)) % options_.shard_count == options_.shard_index;
  }

  void CountObject(const std::string& key, uint64_t size) {
    if (IsInShard(key)) progress_.AddToTotals(size);
  }

  // A file's `entry` has no version, because it differs between two mounts of one directory.
  Task<Status> SubmitObject(TaskPool& pool, const SourceListing& listing, SourceObject entry,
                            std::optional<InputFile> file = std::nullopt) {
    const std::string& key = entry.key;
    if (!IsListedByOneShard(key))
      listing_hash_ +=
          ComputeHash64(AsBytes(key), ComputeHash64(AsBytes(entry.version), entry.size));
    if (!IsInShard(key)) co_return {};
    const Original original{.key = options_.key_prefix + key.substr(location_prefix_size_),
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
    const Permit permit = co_await AcquireBuffers(original);
    co_return co_await ComputeObjectChecksum(original) == checksum;
  }

  // Returns what an earlier process has stored for `original` in this attempt.
  Task<std::optional<StoredObject>> FindLoggedObject(const Original& original, bool is_in_place) {
    if (!log_) co_return std::nullopt;
    auto object = co_await log_->FindCopy(original.GetLoggedBlob(), original.size);
    if (!object) co_return std::nullopt;
    if (!object->segments.empty() && (object->segments.front()->part_size == 0) != is_in_place)
      co_return std::nullopt;
    object->key = original.key;
    if (!co_await IsRecordCurrent(original, object->checksum)) co_return std::nullopt;
    co_return object;
  }

  // A copy does not record its original, so only the content shows that it is unchanged.
  Task<Result<bool>> TryReuseBaseCopy(const Original& original) {
    const auto base = co_await draft_.FindBaseObject(original.key, original.size);
    if (!base) co_return std::unexpected(base.error());
    const std::optional<StoredObject>& object = *base;
    if (!object) co_return false;
    const Result<uint64_t> checksum =
        co_await ReadUnchanged(original, ComputeObjectChecksum(original));
    if (!checksum) co_return std::unexpected(checksum.error());
    if (*checksum != object->checksum) co_return false;
    Result<bool> is_reused = co_await draft_.TryReuseBaseObject(*object);
    if (is_reused == true && log_) unlogged_copies_.emplace_back(original.GetLoggedBlob(), *object);
    co_return is_reused;
  }

  Task<Status> CopyObject(const Original& original) {
    if (auto logged = co_await FindLoggedObject(original, /*is_in_place=*/false))
      co_return co_await draft_.AddStoredObject(*std::move(logged));
    const Permit permit = co_await AcquireBuffers(original);
    if (const Result<bool> is_reused = co_await TryReuseBaseCopy(original); is_reused != false)
      co_return DiscardValue(is_reused);
    const auto object = draft_.CreateObject(original.key);
    if (!object) co_return std::unexpected(object.error());
    StoredObject copy;
    const auto append_content = [&]() -> ContentRead {
      const Status status = co_await ReadOriginal(
          original, std::bind_front(&ObjectBuilder::AppendOwned, object->get()));
      if (!status) co_return std::unexpected(status.error());
      co_return (co_await (*object)->Finish()).transform([&](StoredObject stored) {
        copy = std::move(stored);
        return copy.checksum;
      });
    };
    Status status = DiscardValue(co_await ReadUnchanged(original, append_content()));
    if (status) status = co_await draft_.CloseObject(**object);
    if (status && log_) unlogged_copies_.emplace_back(original.GetLoggedBlob(), std::move(copy));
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
    // The version id or ETag of an object identifies its content. A file's timestamps do not.
    if (!original.file && !original.blob.version.empty()) {
      auto base = co_await draft_.FindBaseObject(original.key, original.size, original.blob);
      if (!base) co_return DiscardValue(base);
      if (auto& object = *base) {
        const Result<bool> is_reused = co_await draft_.TryReuseBaseReference(*std::move(object));
        if (is_reused != false) co_return DiscardValue(is_reused);
      }
    }
    if (auto logged = co_await FindLoggedObject(original, /*is_in_place=*/true))
      co_return co_await draft_.AddStoredObject(*std::move(logged));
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
    if (log_ && LogsReferences(original))
      unlogged_copies_.emplace_back(original.GetLoggedBlob(), object);
    co_return co_await draft_.AddStoredObject(std::move(object));
  }

  // An attempt that can be resumed keeps the checksum tables, so a record need not repeat them.
  [[nodiscard]] bool LogsReferences(const Original& original) const {
    return draft_.is_shared() && CountBlocks(original.size) > kMaxInlineChecksumCount;
  }

  Task<Result<ObjectChecksums>> GetChecksums(const Original& original) {
    if (log_) {
      if (auto logged = co_await log_->FindChecksums(original.GetLoggedBlob(), original.size)) {
        if (co_await IsRecordCurrent(original, logged->object_checksum)) co_return *logged;
      }
    }
    const Permit permit = co_await AcquireBuffers(original);
    ObjectChecksums checksums;
    Status status =
        (co_await ReadUnchanged(original,
                                ComputeObjectChecksum(original, &checksums.sector_checksums)))
            .transform([&](uint64_t checksum) { checksums.object_checksum = checksum; });
    if (status && log_ && !LogsReferences(original))
      status = co_await log_->AppendChecksums(original.GetLoggedBlob(), original.size, checksums);
    co_return status.transform([&] { return std::move(checksums); });
  }

  Task<Permit> AcquireBuffers(const Original& original) {
    if (original.size <= kMaxPackedObjectSize) co_return Permit();
    co_return co_await large_objects_.Acquire();
  }

  // Also appends to the optional `sector_checksums`.
  ContentRead ComputeObjectChecksum(const Original& original,
                                    std::vector<uint64_t>* sector_checksums = nullptr) {
    const auto hasher = std::make_shared<ObjectHasher>();
    const auto hash_window = [&](std::vector<Buffer> chunks) -> Task<Status> {
      auto hash_chunks = [hasher, chunks, needs_sectors = sector_checksums != nullptr] {
        if (needs_sectors) return ComputePartChecksums(chunks, hasher.get());
        for (const Buffer& chunk : chunks) hasher->Append(chunk.span());
        return PartChecksums();
      };
      const PartChecksums checksums =
          co_await draft_.context().runtime.RunBlocking(std::move(hash_chunks));
      if (sector_checksums != nullptr) sector_checksums->append_range(checksums.sector_checksums);
      co_return {};
    };
    co_return (co_await ReadOriginal(original, hash_window)).transform([&] {
      return hasher->GetChecksum();
    });
  }

  ContentRead ReadUnchanged(const Original& original, ContentRead read) {
    if (!original.file) return read;
    return ReadUnchangedContent(draft_.context().runtime, draft_.write_monitor(), *original.file,
                                std::move(read), ComputeObjectChecksum(original));
  }

  Task<Status> ReadOriginal(const Original& original, WindowConsumer consume) {
    const auto read_range = [this, &original](uint64_t offset, const std::vector<Buffer>& chunks) {
      return source_.ReadScattered(
          original.blob, offset,
          {std::from_range, chunks | std::views::transform(ReadDestination::Wrap)},
          {.scheduling = {.priority = Priority::kPublish, .is_bulk = true}});
    };
    // Many objects need fewer concurrent requests each than a single one.
    const bool has_many_objects = large_objects_.used_count() > kMinLargeObjectConcurrency;
    return ReadWindows(draft_.buffers(), original.size,
                       has_many_objects ? kPartSize : kMaxWindowSize, read_range,
                       std::move(consume));
  }

  DraftWriter& draft_;
  Clock& clock_;
  SourceStore& source_;
  ImportOptions options_;
  std::vector<std::string> cluster_roots_;  // The client's own import_roots may differ.
  ProgressCounters& progress_;
  size_t location_prefix_size_ = 0;
  uint64_t directory_count_ = 0;  // At `shard_depth`.
  // Of the options and entries that all shards must share. A sum, since hosts can list a directory
  // in different orders.
  uint64_t listing_hash_ =
      options_.shard_depth +
      (options_.key_prefix.empty() ? 0 : ComputeHash64(AsBytes(options_.key_prefix)));
  std::unique_ptr<ImportLog> log_;
  std::vector<std::pair<BlobLocation, StoredObject>> unlogged_copies_;
  TimePoint next_log_time_ = clock_.Now() + kCopyLogInterval;
  Semaphore large_objects_{
      std::max(kMinLargeObjectConcurrency, draft_.context().config.upload_threads)};
};

}  // namespace

Task<Status> ImportObjects(DraftWriter& draft, std::string location, ImportOptions options,
                           ProgressCounters& progress) {
  if (options.shard_index >= options.shard_count) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "shard_index {} must be less than shard_count {}", options.shard_index,
                        options.shard_count);
  }
  Result<std::string> key_prefix = NormalizeKeyPrefix(options.key_prefix);
  if (!key_prefix) co_return DiscardValue(key_prefix);
  options.key_prefix = *std::move(key_prefix);
  Result<SourceListing> listing = (co_await draft.context().runtime.RunBlocking(
                                       std::bind_front(ResolveParentComponents, location)))
                                      .and_then(ParseStoreUrl);
  if (!listing) co_return std::unexpected(listing.error());
  if (Status valid = ValidateShardOptions(options, *listing); !valid) co_return valid;
  const Result<SourceConfig> cluster_source = ApplySourceLocation({}, draft.info().source);
  if (!cluster_source) co_return std::unexpected(cluster_source.error());
  Importer importer(draft, std::move(options), cluster_source->import_roots, progress);
  co_return co_await draft.RunAtomically(importer.Import(*std::move(listing)));
}

}  // namespace tidepool
