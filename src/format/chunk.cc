#include "format/chunk.h"

#include <array>
#include <span>
#include <utility>

namespace tidepool {

Status Chunk::VerifyBlocks(BlockRange blocks, ByteView bytes, const SectorRange& needed) const {
  if (blocks.empty() || blocks.end > block_count() || bytes.size() != GetByteCount(blocks)) {
    return MakeError(ErrorCode::kChecksumMismatch,
                     "{} bytes do not match blocks [{}, {}) of blob '{}' at offset {}",
                     bytes.size(), blocks.begin, blocks.end, blob.key, offset);
  }
  for (uint32_t index = blocks.begin; index < blocks.end; ++index) {
    const uint32_t block_begin = index * kBlockSize;
    const uint32_t block_end = std::min(block_begin + kBlockSize, length);
    const uint32_t begin = std::max(block_begin, needed.begin);
    const uint32_t end = std::min(block_end, needed.end);
    if (begin >= end || ComputeChecksum(bytes.subspan(begin - blocks.byte_offset(), end - begin),
                                        begin == block_begin ? 0 : needed.begin_checksum) !=
                            (end == block_end ? checksums[index] : needed.end_checksum)) {
      return MakeError(ErrorCode::kChecksumMismatch, "checksum mismatch in blob '{}' at offset {}",
                       blob.key, offset + block_begin);
    }
  }
  return {};
}

Result<ChunkPtr> MakeChunk(Chunk chunk) {
  if (chunk.length == 0 || chunk.length > kChunkSize || chunk.offset > INT64_MAX - kChunkSize ||
      chunk.checksums.size() != CountBlocks(chunk.length)) {
    return MakeError(ErrorCode::kMalformedData, "invalid chunk: offset {}, length {}, {} checksums",
                     chunk.offset, chunk.length, chunk.checksums.size());
  }
  if (chunk.sectors.begin >= std::min(chunk.sectors.end, chunk.length) ||
      chunk.sectors.end > kChunkSize) {
    return MakeError(ErrorCode::kMalformedData, "invalid sectors [{}, {}) of a chunk of {} bytes",
                     chunk.sectors.begin, chunk.sectors.end, chunk.length);
  }
  const std::array<Hash128, 5> field_hashes = {
      ComputeHash128(AsBytes(chunk.blob.store)), ComputeHash128(AsBytes(chunk.blob.key)),
      ComputeHash128(AsBytes(chunk.blob.version)), Hash128{chunk.offset, chunk.length},
      ComputeHash128(std::as_bytes(std::span(chunk.checksums)))};
  chunk.key = ComputeHash128(std::as_bytes(std::span(field_hashes)));
  chunk.blob_hash = field_hashes[0].low ^ field_hashes[1].high;
  return std::make_shared<const Chunk>(std::move(chunk));
}

}  // namespace tidepool
