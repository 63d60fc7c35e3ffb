#include "read/batch/batch_protocol.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/serialization.h"

namespace tidepool {
namespace {

// Enough for a chunk's checksums and a usual blob name, so that the builder does not reallocate.
constexpr size_t kExpectedReadSize = 704;

// Removes the first read from `bytes`.
Result<BatchedRead> PopRead(ByteView& bytes, TimePoint now) {
  wire::BatchRecord record;
  uint64_t size = sizeof(record);
  if (size <= bytes.size()) {
    std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof(record));
    size += uint64_t{record.store_size()} + record.key_size() + record.version_size() +
            (CountBlocks(record.length()) * sizeof(uint64_t));
  }
  if (size > bytes.size()) {
    return MakeError(ErrorCode::kMalformedData, "a batched read needs {} bytes, but {} remain",
                     size, bytes.size());
  }
  bytes = bytes.subspan(sizeof(record));
  const auto pop_bytes = [&](size_t count) {
    return std::exchange(bytes, bytes.subspan(count)).first(count);
  };
  Chunk fields{.blob = {std::string(AsString(pop_bytes(record.store_size()))),
                        std::string(AsString(pop_bytes(record.key_size()))),
                        std::string(AsString(pop_bytes(record.version_size())))},
               .offset = record.offset(),
               .length = record.length(),
               .checksums = std::vector<uint64_t>(CountBlocks(record.length())),
               .kind = record.is_metadata() ? ChunkKind::kMetadata : ChunkKind::kData,
               .dataset_id = record.dataset_id(),
               .version = record.version(),
               .dataset_size = record.dataset_size(),
               .is_in_large_blob = record.is_in_large_blob()};
  const MutableByteView checksums = std::as_writable_bytes(std::span(fields.checksums));
  std::ranges::copy(pop_bytes(checksums.size()), checksums.begin());
  Result<ChunkPtr> chunk = MakeChunk(std::move(fields));
  if (!chunk) return std::unexpected(chunk.error());
  const BlockRange blocks{record.first_block(),
                          uint32_t{record.first_block()} + record.block_count()};
  if (blocks.empty() || blocks.size() > kMaxBatchedBlockCount ||
      blocks.end > (*chunk)->block_count()) {
    return MakeError(ErrorCode::kMalformedData,
                     "invalid batched read: blocks [{}, {}) of {}, with a limit of {}",
                     blocks.begin, blocks.end, (*chunk)->block_count(), kMaxBatchedBlockCount);
  }
  const SchedulingParameters scheduling{
      record.is_prefetch() ? Priority::kPrefetch : Priority::kDemand, record.job_id(),
      now + (record.needed_in_ms() * 1ms)};
  return BatchedRead{*std::move(chunk), blocks, scheduling, record.is_early()};
}

}  // namespace

BatchRequestBuilder::BatchRequestBuilder(size_t expected_read_count) {
  reads_.reserve(expected_read_count * kExpectedReadSize);
}

void BatchRequestBuilder::AddRead(const Chunk& chunk, BlockRange blocks,
                                  const SchedulingParameters& scheduling, TimePoint now,
                                  bool is_early) {
  const BlobLocation& blob = chunk.blob;
  const wire::BatchRecord record(
      chunk.offset, chunk.dataset_id, chunk.version, chunk.dataset_size, scheduling.job_id,
      chunk.length, EncodeDeadline(scheduling, now), blob.store.size(), blob.key.size(),
      blob.version.size(), blocks.begin, blocks.size(), chunk.kind == ChunkKind::kMetadata,
      chunk.is_in_large_blob, scheduling.priority != Priority::kDemand, is_early);
  for (const ByteView bytes :
       {ByteView(std::as_bytes(std::span(&record, 1))), AsBytes(blob.store), AsBytes(blob.key),
        AsBytes(blob.version), std::as_bytes(std::span(chunk.checksums))}) {
    const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
    reads_.insert(reads_.end(), data, data + bytes.size());
  }
}

Buffer BatchRequestBuilder::Finish() {
  flatbuffers::FlatBufferBuilder builder(reads_.size() + 64);
  builder.Finish(wire::CreateBatchRequest(builder, builder.CreateVector(reads_)));
  return ReleaseBuffer(builder);
}

Result<std::vector<BatchedRead>> ParseBatchRequest(ByteView header, TimePoint now) {
  const Result<const wire::BatchRequest*> batch = VerifyTable<wire::BatchRequest>(header);
  if (!batch) return std::unexpected(batch.error());
  ByteView bytes = std::as_bytes(std::span((*batch)->reads()->data(), (*batch)->reads()->size()));
  std::vector<BatchedRead> reads;
  reads.reserve(std::min((bytes.size() / 512) + 1, kMaxBatchReadCount));
  do {
    if (reads.size() == kMaxBatchReadCount) {
      return MakeError(ErrorCode::kMalformedData, "a batch has more than {} reads",
                       kMaxBatchReadCount);
    }
    Result<BatchedRead> read = PopRead(bytes, now);
    if (!read) return std::unexpected(read.error());
    reads.push_back(*std::move(read));
  } while (!bytes.empty());
  return reads;
}

Result<wire::BatchReplyT> ParseBatchReply(ByteView header, size_t read_count) {
  Result<wire::BatchReplyT> reply = Deserialize<wire::BatchReplyT>(header);
  if (reply &&
      (reply->indexes.size() != reply->tiers.size() ||
       std::ranges::any_of(reply->indexes, [&](size_t index) { return index >= read_count; }) ||
       std::ranges::any_of(reply->tiers, [](size_t tier) { return tier >= kTiers.size(); }))) {
    return MakeError(ErrorCode::kMalformedData,
                     "invalid reply to a batch of {} reads: {} indexes and {} tiers", read_count,
                     reply->indexes.size(), reply->tiers.size());
  }
  return reply;
}

}  // namespace tidepool
