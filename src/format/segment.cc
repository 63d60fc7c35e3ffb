#include "format/segment.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace tidepool {

static_assert(std::endian::native == std::endian::little, "checksum tables are little-endian");

Hash128 Segment::GetId() const {
  uint64_t seed = MixBits(offset) + length;
  seed = ComputeHash64(AsBytes(blob.store), seed);
  seed = ComputeHash64(AsBytes(blob.version), seed);
  return ComputeHash128(AsBytes(blob.key), seed);
}

uint32_t Segment::CountParts() const {
  return part_size == 0 ? 1 : (length + part_size - 1) / part_size;
}

std::string Segment::GetPartName(uint32_t part_index) const {
  return part_size == 0 ? blob.key : std::format("{}.{}", blob.key, part_index);
}

Result<std::vector<ChunkPtr>> Segment::MakeChunks(ByteView table, const Chunk& prototype) const {
  if (!checksum_table) table = std::as_bytes(std::span(checksums));
  if (table.size() != CountBlocks(length) * sizeof(uint64_t)) {
    return MakeError(ErrorCode::kMalformedData,
                     "checksum table of {} bytes does not match a segment of {} bytes",
                     table.size(), length);
  }
  const uint32_t blob_size = part_size == 0 ? length : part_size;
  std::vector<ChunkPtr> chunks;
  for (uint32_t position = 0; position < length; position += kChunkSize) {
    Chunk chunk = prototype;
    chunk.blob = {
        .store = blob.store, .key = GetPartName(position / blob_size), .version = blob.version};
    chunk.offset = offset + (position % blob_size);
    chunk.length = std::min(kChunkSize, length - position);
    chunk.checksums.resize(CountBlocks(chunk.length));
    const size_t table_size = chunk.checksums.size() * sizeof(uint64_t);
    std::memcpy(chunk.checksums.data(), table.data(), table_size);
    table = table.subspan(table_size);
    Result<ChunkPtr> made = MakeChunk(std::move(chunk));
    if (!made) return std::unexpected(made.error());
    chunks.push_back(*std::move(made));
  }
  return chunks;
}

}  // namespace tidepool
