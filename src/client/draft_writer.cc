#include "client/draft_writer.h"

#include <algorithm>
#include <utility>

#include "client/directory_scanner.h"
#include "format/blob_name.h"
#include "format/commit_validation.h"
#include "source/manifest_io.h"
#include "source/source_identity.h"

namespace tidepool {
namespace {

constexpr size_t kFillConcurrency = 4;
// Longer than a failover between metadata nodes.
constexpr Duration kAttemptCheckTimeout = 5s;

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

DraftWriter::DraftWriter(const ClientContext& context, DraftInfo info, std::string writer,
                         ManifestPagePtr base_root)
    : context_(context),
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
    ObjectBuilder object(fragment_, std::move(key));
    if (Status status = co_await Append(object, data); !status) co_return status;
    co_return co_await CloseObject(object);
  }
  co_return (co_await WaitUntilWritable()).transform([&] {
    fragment_.AddPackedObject(std::move(key), data);
  });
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
    return std::make_unique<ObjectBuilder>(fragment_, std::move(key));
  });
}

Task<Status> DraftWriter::Append(ObjectBuilder& object, ByteView data) {
  while (!data.empty()) {
    if (Status status = co_await WaitUntilWritable(); !status) co_return status;
    const ByteView piece = data.first(std::min<size_t>(kChunkSize, data.size()));
    object.Append(piece);
    data = data.subspan(piece.size());
    // Yields, so that uploads and this client's reads proceed during a long copy.
    if (!data.empty()) co_await context_.runtime.clock().Sleep(Duration::zero());
  }
  co_return {};
}

Task<Status> DraftWriter::CloseObject(ObjectBuilder& object) {
  co_return (co_await WaitUntilWritable()).transform([&] { object.Finish(); });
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

Task<Result<std::optional<StoredObject>>> DraftWriter::FindBaseObject(std::string key,
                                                                      uint64_t size) {
  if (!base_) co_return std::nullopt;
  Result<StoredObject> object = co_await FindStoredObject(*base_, std::move(key));
  if (!object && object.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(object.error());
  if (!object || object->size != size || size == 0) co_return std::nullopt;
  // The original of an import in place may be the very file that is published and then deleted.
  if (object->segments.front()->part_size == 0) co_return std::nullopt;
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

Task<Status> DraftWriter::StoreBlob(std::string name, Buffer bytes, ChunkKind kind) {
  if (Status status = co_await CheckEndpointOnce(name); !status) co_return status;
  const SourcePutOptions options{
      .urgency = {.priority = Priority::kPublish, .job_id = job_id_},
      .progress = &progress_,
      .verified_checksum = GetVerifiedChecksum(info_, context_.config.source)};
  Status status = co_await context_.source.Put(name, std::vector(1, bytes), options);
  if (!status) status.error() = co_await ExplainError(status.error());
  if (status) ++summary_.blob_count;
  if (!status || !info_.is_checkpoint || kind != ChunkKind::kData) co_return status;
  co_return co_await ForEachConcurrently(
      (bytes.size() + kChunkSize - 1) / kChunkSize, kFillConcurrency,
      std::bind_front(&DraftWriter::FillCache, this, name, bytes));
}

Task<Status> DraftWriter::FillCache(std::string blob_name, Buffer blob, size_t chunk_index) {
  // The version has no number yet. The attempt's hash lets caches tell checkpoints apart.
  Chunk chunk = MakeChunkPrototype(info_.dataset, job_id_, 0);
  chunk.blob.key = std::move(blob_name);
  chunk.offset = chunk_index * kChunkSize;
  chunk.length = std::min<size_t>(kChunkSize, blob.size() - chunk.offset);
  const Buffer bytes = blob.Slice(chunk.offset, chunk.length);
  AppendBlockChecksums(bytes.span(), chunk.checksums);
  const Result<ChunkPtr> made = MakeChunk(std::move(chunk));
  // A failed fill only makes the restart read this chunk from the source.
  if (made) std::ignore = co_await context_.engine.Fill(*made, bytes);
  co_return {};
}

}  // namespace tidepool
