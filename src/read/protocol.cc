#include "read/protocol.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/serialization.h"
#include "read/tier.h"

namespace tidepool {

wire::SectorRange EncodeSectors(const SectorRange& sectors) {
  return {sectors.begin, sectors.end, sectors.begin_checksum, sectors.end_checksum};
}

wire::ChunkDescriptorT EncodeChunk(const Chunk& chunk) {
  return {.blob_store = chunk.blob.store,
          .blob_key = chunk.blob.key,
          .blob_version = chunk.blob.version,
          .offset = chunk.offset,
          .length = chunk.length,
          .checksums = PackValues(std::span(chunk.checksums)),
          .is_metadata = chunk.kind == ChunkKind::kMetadata,
          .dataset_id = chunk.dataset_id,
          .version = chunk.version,
          .dataset_size = chunk.dataset_size,
          .is_in_large_blob = chunk.is_in_large_blob,
          .sectors = EncodeSectors(chunk.sectors)};
}

Result<ChunkPtr> DecodeChunk(wire::ChunkDescriptorT descriptor) {
  const wire::SectorRange sectors =
      descriptor.sectors.end() == 0 ? EncodeSectors({}) : descriptor.sectors;
  return MakeChunk({.blob = {std::move(descriptor.blob_store), std::move(descriptor.blob_key),
                             std::move(descriptor.blob_version)},
                    .offset = descriptor.offset,
                    .length = descriptor.length,
                    .checksums = UnpackValues<uint64_t>(descriptor.checksums),
                    .kind = descriptor.is_metadata ? ChunkKind::kMetadata : ChunkKind::kData,
                    .dataset_id = descriptor.dataset_id,
                    .version = descriptor.version,
                    .dataset_size = descriptor.dataset_size,
                    .is_in_large_blob = descriptor.is_in_large_blob,
                    .sectors = {sectors.begin(), sectors.end(), sectors.begin_checksum(),
                                sectors.end_checksum()}});
}

Result<ChunkPtr> ParseChunk(ByteView header) {
  return Deserialize<wire::ChunkDescriptorT>(header).and_then(DecodeChunk);
}

int32_t EncodeDeadline(const SchedulingParameters& scheduling, TimePoint now) {
  return static_cast<int32_t>(std::max<Duration>(scheduling.GetDeadline(now) - now, -kMaxLeadTime) /
                              1ms);
}

wire::FetchRequestT MakeFetchRequest(const Chunk& chunk, BlockMask blocks,
                                     const SchedulingParameters& scheduling, TimePoint now) {
  wire::FetchRequestT request;
  request.chunk = std::make_unique<wire::ChunkDescriptorT>(EncodeChunk(chunk));
  request.blocks = blocks;
  request.priority = std::to_underlying(scheduling.priority);
  request.job_id = scheduling.job_id;
  request.needed_in_ms = EncodeDeadline(scheduling, now);
  return request;
}

Result<FetchRequest> DecodeFetchRequest(wire::FetchRequestT fields, TimePoint now) {
  auto chunk = DecodeChunk(std::move(*std::exchange(fields.chunk, nullptr)));
  if (!chunk) return std::unexpected(chunk.error());
  if (fields.blocks == 0 || (fields.blocks & ~ToBlockMask((*chunk)->GetNeededBlocks())) != 0 ||
      fields.mode > wire::FetchMode::MAX || fields.level == 0 ||
      fields.priority > std::to_underlying(Priority::kPublish)) {
    return MakeError(ErrorCode::kMalformedData,
                     "invalid fetch request: blocks {:#x} of {}, mode {}, level {}, priority {}",
                     fields.blocks, (*chunk)->block_count(), std::to_underlying(fields.mode),
                     fields.level, fields.priority);
  }
  const SchedulingParameters scheduling{
      .priority = static_cast<Priority>(fields.priority),
      .job_id = fields.job_id,
      .needed_at = now + std::chrono::milliseconds(fields.needed_in_ms)};
  return FetchRequest{std::move(fields), std::move(*chunk), scheduling};
}

Result<FetchRequest> ParseFetchRequest(ByteView header, TimePoint now) {
  return Deserialize<wire::FetchRequestT>(header).and_then(std::bind_back(DecodeFetchRequest, now));
}

Result<wire::FetchReplyT> ParseFetchReply(ByteView header, const Chunk& chunk) {
  auto reply = Deserialize<wire::FetchReplyT>(header);
  if (!reply) return reply;
  const BlockRange blocks = GetReplyBlocks(*reply);
  const bool has_blocks =
      reply->kind == wire::ReplyKind::Blocks || reply->kind == wire::ReplyKind::SharedBlocks;
  if (reply->kind > wire::ReplyKind::MAX || reply->tier >= kTiers.size() ||
      blocks.end > chunk.block_count() || blocks.empty() == has_blocks) {
    return MakeError(ErrorCode::kMalformedData,
                     "invalid fetch reply: kind {}, blocks [{}, {}) of {}, tier {}",
                     std::to_underlying(reply->kind), blocks.begin, blocks.end, chunk.block_count(),
                     reply->tier);
  }
  return reply;
}

}  // namespace tidepool
