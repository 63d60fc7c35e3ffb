// The methods of DraftWriter that reuse the base version's bytes in place of an upload.
#include <utility>

#include "client/read/object_verifier.h"
#include "client/write/draft_writer.h"

namespace tidepool {
namespace {

constexpr size_t kVerifyConcurrency = 4;

}  // namespace

Task<Result<bool>> DraftWriter::TryReuseBaseObject(StoredObject object) {
  const Status status = DiscardValue(co_await base_->VisitSlices(
      object.key, 0, kToEnd, kVerifyConcurrency, [this](const ChunkSlice& slice) {
        const bool is_packed = slice.length < slice.chunk->length;
        return is_packed ? VerifySharedChunk(slice.chunk) : VerifyReusedChunk(slice.chunk);
      }));
  if (status) co_return co_await TryReuseBaseReference(std::move(object));
  if (IsDamage(status.error())) co_return false;
  co_return std::unexpected(status.error());
}

Task<Result<bool>> DraftWriter::TryReuseBaseReference(StoredObject object) {
  Status status;
  for (const SegmentPtr& segment : object.segments) {
    if (!status || !segment->checksum_table) continue;
    const Result<ChunkPtr> table = segment->checksum_table->ToChunk({});
    status = DiscardValue(table);
    if (table) status = co_await VerifySharedChunk(*table);
  }
  if (!status && IsDamage(status.error())) co_return false;
  if (status) status = co_await AddStoredObject(std::move(object));
  co_return status.transform([] { return true; });
}

Task<Status> DraftWriter::VerifySharedChunk(ChunkPtr chunk) {
  if (const auto entry = verified_chunks_.find(chunk->key); entry != verified_chunks_.end())
    co_return entry->second;
  Status status = co_await VerifyReusedChunk(chunk);
  if (status || IsDamage(status.error())) verified_chunks_[chunk->key] = status;
  co_return status;
}

Task<Status> DraftWriter::VerifyReusedChunk(ChunkPtr chunk) {
  const Buffer bytes = Buffer::Allocate(chunk->length);
  const SourceReadOptions options{
      .scheduling = {.priority = Priority::kPublish, .job_id = job_id_, .is_bulk = true}};
  Status status =
      co_await WithTimeout(context_.runtime.clock(), context_.config.source.retry_timeout,
                           context_.source.Read(chunk->blob, chunk->offset, bytes, options));
  if (status) status = chunk->VerifyBlocks(chunk->all_blocks(), bytes.span());
  if (!status || !info_.is_checkpoint || chunk->kind != ChunkKind::kData) co_return status;
  const auto filled = std::make_shared<Chunk>(*chunk);
  filled->version = job_id_;  // As in StoreBlob.
  co_await filler_.FillChunk(filled, bytes);
  co_return {};
}

}  // namespace tidepool
