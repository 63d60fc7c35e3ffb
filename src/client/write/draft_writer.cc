#include "client/write/draft_writer.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "client/runtime/task_pool.h"
#include "client/write/directory_scanner.h"
#include "format/blob_name.h"
#include "format/commit_validation.h"
#include "source/manifest_io.h"
#include "source/source_backend.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

constexpr size_t kLargeObjectConcurrency = 8;
// Longer than a failover between metadata nodes.
constexpr Duration kAttemptCheckTimeout = 5s;
// While uploads are faster, a blob's fill runs beside its upload, which frees its buffers sooner.
// On a busy source that would displace the previous checkpoint long before this one is durable.
constexpr Duration kMaxOverlappedUploadDuration = 250ms;

Status ValidateUploadKey(std::string_view key) {
  return ValidateKey(key).and_then([&] { return RefuseTemporaryFile(key); });
}

// The metadata node's probe says nothing about another location in `local`, such as a proxy.
std::optional<UploadChecksum> GetVerifiedChecksum(const DraftInfo& draft,
                                                  const SourceConfig& local) {
  if (!draft.upload_checksum || *draft.upload_checksum > std::to_underlying(UploadChecksum::kMd5) ||
      local.has_location())
    return std::nullopt;
  return static_cast<UploadChecksum>(*draft.upload_checksum);
}

}  // namespace

DraftWriter::DraftWriter(const ClientContext& context, CacheFiller& filler, DraftInfo info,
                         std::string writer, ManifestPagePtr base_root)
    : context_(context),
      filler_(filler),
      info_(std::move(info)),
      writer_(std::move(writer)),
      job_id_(ComputeHash64(AsBytes(info_.attempt))),
      progress_(context.runtime, context.meta, info_.attempt, context.config.source.retry_timeout),
      uploader_(std::bind_front(&DraftWriter::StoreBlob, this),
                GenerateBlobPrefix(info_.dataset, info_.attempt, context.runtime.random(),
                                   info_.blob_owner_id),
                context.config.upload_buffer, /*is_sharded=*/!info_.has_attempt_directory),
      fragment_(uploader_) {
  if (base_root) {
    base_.emplace(context.MakeManifestReader(
        {.dataset = info_.dataset, .version = info_.base_version}, std::move(base_root), job_id_));
  }
}

Task<Status> DraftWriter::Write(std::string key, ByteView data) {
  if (Status status = ValidateUploadKey(key); !status) co_return status;
  if (data.size() > kMaxPackedObjectSize) {
    const auto object = CreateObject(std::move(key));
    if (!object) co_return DiscardValue(object);
    if (Status status = co_await (*object)->Append(data); !status) co_return status;
    co_return co_await CloseObject(**object);
  }
  co_return (co_await WaitUntilWritable()).transform([&] {
    fragment_.AddPackedObject(std::move(key), data);
  });
}

Task<Status> DraftWriter::WriteParts(std::string key, std::vector<Buffer> parts) {
  if (parts.size() == 1 && parts.front().size() <= kMaxPackedObjectSize)
    co_return co_await Write(std::move(key), parts.front().span());
  const auto object = CreateObject(std::move(key));
  if (!object) co_return DiscardValue(object);
  const Status status = co_await (*object)->AppendBorrowed(std::move(parts), /*is_last=*/true);
  if (!status) co_return status;
  co_return co_await CloseObject(**object);
}

Task<Status> DraftWriter::WriteMany(std::span<const ObjectParts> objects,
                                    std::shared_ptr<const void> owner) {
  std::unordered_set<std::string_view> keys;
  for (const ObjectParts& object : objects) {
    if (Status status = ValidateUploadKey(object.key); !status) co_return status;
    if (!keys.insert(object.key).second)
      co_return MakeError(ErrorCode::kInvalidArgument, "key {:?} is repeated", object.key);
  }
  TaskPool large_writes(kLargeObjectConcurrency);
  size_t packed_size = 0;
  for (const ObjectParts& object : objects) {
    std::vector<Buffer> parts;
    for (const ByteView part : object.parts) parts.push_back(WrapConstBytes(owner, part));
    const size_t size = GetTotalSize(parts);
    Task<Status> write = WriteParts(object.key, std::move(parts));
    // Small objects are packed in their order.
    Task<Status> start =
        size <= kMaxPackedObjectSize ? std::move(write) : large_writes.Submit(std::move(write));
    if (Status status = co_await start; !status) co_return status;
    // Yields, so that uploads and this client's reads proceed during a long copy.
    packed_size += size + object.key.size();
    if (packed_size < kChunkSize) continue;
    packed_size = 0;
    co_await context_.runtime.clock().Sleep(Duration::zero());
  }
  co_return co_await large_writes.Join();
}

Task<Status> DraftWriter::Remove(std::string key) {
  if (Status status = ValidateKey(key).and_then([&] { return CheckWritable(); }); !status)
    co_return status;
  // Without the base, Finish shows whether the committed attempt had this removal.
  Result<bool> exists = true;
  if (CheckBaseIsReadable()) exists = co_await HasBaseKey(key);
  if (exists == false)
    exists = co_await fragment_.ContainsKey(MakePageLoader(context_.source), key);
  if (!exists) co_return std::unexpected(exists.error());
  if (!*exists) {
    co_return MakeError(ErrorCode::kNotFound,
                        "cannot remove {:?}: neither the base version nor writer {:?} has an "
                        "object with exactly that key",
                        key, writer_);
  }
  co_return co_await AddStoredObject({.key = key, .is_removal = true});
}

Task<Result<bool>> DraftWriter::HasBaseKey(std::string key) {
  if (!base_) co_return false;
  const Result<ResolvedExtent> extent = co_await base_->FindExtent(key, 0);
  if (extent || extent.error().code == ErrorCode::kNotFound) co_return extent.has_value();
  co_return std::unexpected(extent.error());
}

Task<Status> DraftWriter::ExpectUnchanged(std::vector<std::string> keys,
                                          std::vector<std::string> prefixes) {
  Status status = CheckWritable();
  for (const std::string& key : keys) {
    if (status) status = ValidateKey(key);
    if (status) AddUnchangedPattern(key + kKeyTerminator);
  }
  for (const std::string& prefix : prefixes) {
    if (status && !prefix.empty()) status = ValidateKey(prefix);
    if (status) AddUnchangedPattern(prefix);
  }
  co_return status;
}

void DraftWriter::AddUnchangedPattern(std::string pattern) {
  unchanged_patterns_.insert(std::move(pattern));
  if (GetPatternsSize(unchanged_patterns_) <= kMaxPatternsSize) return;
  const std::string& first = *unchanged_patterns_.begin();
  unchanged_patterns_ = {
      std::string(first.begin(), std::ranges::mismatch(first, *unchanged_patterns_.rbegin()).in1)};
}

Result<std::unique_ptr<ObjectBuilder>> DraftWriter::CreateObject(std::string key) {
  return ValidateUploadKey(key).and_then([&] { return CheckWritable(); }).transform([&] {
    return std::make_unique<ObjectBuilder>(context_.runtime, fragment_, std::move(key),
                                           std::bind_front(&DraftWriter::WaitUntilWritable, this));
  });
}

Task<Status> DraftWriter::CloseObject(ObjectBuilder& object) {
  Result<StoredObject> stored = co_await object.Finish();
  co_return DiscardValue(stored).and_then([&] { return CheckWritable(); }).transform([&] {
    fragment_.AddStoredObject(*std::move(stored));
  });
}

Task<Status> DraftWriter::AddStoredObject(StoredObject object) {
  if (Status status = ValidateKey(object.key); !status) co_return status;
  co_return (co_await WaitUntilWritable()).transform([&] {
    for (const SegmentPtr& segment : object.segments) {
      if (!segment->blob.store.empty()) summary_.in_place_hash += segment->GetId().low;
    }
    fragment_.AddStoredObject(std::move(object));
  });
}

SegmentPtr DraftWriter::StoreImportedSegment(Segment segment,
                                             std::span<const uint64_t> sector_checksums) {
  StoreChecksums(segment, sector_checksums, uploader_);
  return std::make_shared<const Segment>(std::move(segment));
}

Task<Result<std::optional<StoredObject>>> DraftWriter::FindBaseObject(
    std::string key, uint64_t size, std::optional<BlobLocation> original) {
  if (!base_) co_return std::nullopt;
  Result<StoredObject> object = co_await FindStoredObject(*base_, std::move(key));
  if (!object && object.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(object.error());
  if (!object || object->size != size || size == 0) co_return std::nullopt;
  // The original of an import in place may be the very file that is published and then deleted.
  const Segment& segment = *object->segments.front();
  if (original ? segment.blob != *original : segment.part_size == 0) co_return std::nullopt;
  co_return *std::move(object);
}

Task<Status> DraftWriter::RunAtomically(Task<Status> writes) {
  if (Status status = CheckWritable(); !status) co_return status;
  ++incomplete_batch_count_;
  co_return (co_await RunInAttempt(std::move(writes))).transform([&] {
    --incomplete_batch_count_;
  });
}

Task<Error> DraftWriter::ExplainError(Error error) {
  // A publisher cannot create the directory that the end of its attempt has removed.
  const bool may_lack_directory =
      info_.has_attempt_directory && error.code == ErrorCode::kPermissionDenied;
  if (error.code != ErrorCode::kNotFound && error.code != ErrorCode::kMalformedData &&
      !may_lack_directory)
    co_return error;
  const Result<DraftInfo> draft =
      co_await WithTimeout(context_.runtime.clock(), kAttemptCheckTimeout,
                           context_.meta.JoinDraft(info_.dataset, info_.attempt));
  if (GetErrorCode(draft) == ErrorCode::kConflict) co_return draft.error();
  if (!draft || draft->committed_version == 0) co_return error;
  co_return MakeError(ErrorCode::kConflict, "draft {:?} was already committed as {}@{}", info_.name,
                      info_.dataset, draft->committed_version)
      .error();
}

Task<Status> DraftWriter::Finish() {
  const Permit permit = co_await finish_mutex_.Acquire();
  if (is_finish_recorded_) co_return {};
  if (incomplete_batch_count_ > 0) {
    co_return MakeError(ErrorCode::kConflict,
                        "writer {:?} cannot finish: a directory or import is incomplete", writer_);
  }
  is_writable_ = false;
  if (!finished_fragment_) {
    Result<ManifestRoot> fragment = co_await fragment_.Finish(MakePageLoader(context_.source));
    if (!fragment) co_return std::unexpected(fragment.error());
    finished_fragment_ = *std::move(fragment);
    uploader_.buffers().Clear();
  }
  Status status = co_await progress_.RepeatWhileProgressing([this] {
    return context_.meta.FinishWriter(info_.dataset, info_.attempt, writer_, *finished_fragment_,
                                      {std::from_range, unchanged_patterns_}, summary_);
  });
  is_finish_recorded_ = status.has_value();
  co_return status;
}

Task<Result<VersionInfo>> DraftWriter::Commit(std::vector<std::string> writers,
                                              CommitOptions options) {
  // Retention would delete a real version in favor of an empty one.
  const bool is_sole_writer = writers.empty() || writers == std::vector{writer_};
  if (is_sole_writer && info_.base_version == 0 && fragment_.IsEmpty() &&
      incomplete_batch_count_ == 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "cannot commit draft {:?}: it has no objects and no base version",
                        info_.name);
  }
  if (const Status status = co_await Finish(); !status) co_return std::unexpected(status.error());
  if (writers.empty()) writers.push_back(writer_);
  co_return co_await context_.meta.Commit(info_.dataset, info_.attempt, std::move(writers),
                                          options);
}

Task<Status> DraftWriter::Abort() {
  is_writable_ = false;
  uploader_.buffers().Clear();
  const Status status = co_await context_.meta.AbortDraft(info_.dataset, info_.attempt);
  // The record of a collected attempt is erased after kTombstoneLifetime.
  co_return GetErrorCode(status) == ErrorCode::kNotFound ? Status() : status;
}

Status DraftWriter::CheckWritable() const {
  if (is_writable_) return {};
  return MakeError(ErrorCode::kConflict, "writer {:?} of draft {:?} has finished or was aborted",
                   writer_, info_.name);
}

Status DraftWriter::CheckBaseIsReadable() const {
  if (base_ || info_.base_version == 0) return {};
  return MakeError(
      ErrorCode::kConflict,
      "draft {:?} was already committed as {}@{}, and its base version {} is collected", info_.name,
      info_.dataset, info_.committed_version, info_.base_version);
}

Task<Status> DraftWriter::WaitUntilWritable() {
  co_return (co_await uploader_.WaitForCapacity()).and_then([&] { return CheckWritable(); });
}

Task<Status> DraftWriter::CheckEndpointOnce(const std::string& blob_name) {
  const Result<SourceConfig> config = ApplySourceLocation(context_.config.source, info_.source);
  if (!config) co_return std::unexpected(config.error());
  const size_t index = GetEndpointIndex(blob_name, config->CountEndpoints());
  if (checked_endpoints_.contains(index)) co_return {};
  const Status status = co_await progress_.RepeatWhileProgressing(
      [&] { return CheckEndpointIdentity(context_.source, *config, config->identity, index); });
  if (status) checked_endpoints_.insert(index);
  // The draft stays usable once the right disk is attached.
  co_return MakeMismatchRetryable(status);
}

Task<Status> DraftWriter::StoreBlob(Blob blob) {
  if (Status status = co_await CheckEndpointOnce(blob.name); !status) co_return status;
  SourcePutOptions options{.scheduling = {.priority = Priority::kPublish, .job_id = job_id_},
                           .progress = &progress_,
                           .verified_checksum = GetVerifiedChecksum(info_, context_.config.source),
                           .is_in_burst = is_shared_ && !has_stored_blob_};
  if (blob.checksums) options.content_checksum = blob.checksums->content_checksum;
  Clock& clock = context_.runtime.clock();
  const TimePoint start_time = clock.Now();
  const bool is_filled = info_.is_checkpoint && blob.checksums;
  TaskGroup fill;
  const auto start_fill = [&] {
    // The version has no number yet. The attempt's hash lets caches tell checkpoints apart.
    fill.Spawn(filler_.FillBlob(blob, MakeChunkPrototype(info_.dataset, job_id_, 0)));
  };
  const bool overlaps_fill =
      always_overlaps_fills_ || last_upload_duration_ < kMaxOverlappedUploadDuration;
  if (is_filled && overlaps_fill) start_fill();
  const Status status = co_await context_.source.Put(blob.name, blob.buffers, options);
  last_upload_duration_ = status ? clock.Now() - start_time : Duration::max();
  if (!status) co_return std::unexpected(co_await ExplainError(status.error()));
  has_stored_blob_ = true;
  ++summary_.blob_count;
  if (!is_filled) co_return {};
  if (!overlaps_fill) start_fill();
  // Fills are optional, so a slow link to peers must not delay the commit for every writer.
  const auto join_fill = [&]() -> Task<Status> {
    co_await fill.Join();
    co_return {};
  };
  std::ignore =
      co_await WithTimeout(clock, std::max<Duration>(2s, 4 * last_upload_duration_), join_fill());
  co_return {};
}

}  // namespace tidepool
