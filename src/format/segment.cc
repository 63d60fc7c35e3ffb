#include "format/segment.h"

#include <algorithm>
#include <bit>

#include "format/stripe.h"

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

uint32_t Segment::GetSectorChecksumOffset(uint32_t position) const {
  return (CountBlocks(length) + (position / kSectorSize) - CountBlocks(position)) *
         sizeof(uint64_t);
}

ChunkPtr Segment::MakeChunkAt(uint32_t position, ByteView table_block,
                              const Chunk& prototype) const {
  position -= position % kChunkSize;
  if (!checksum_table) table_block = std::as_bytes(std::span(checksums));
  const uint32_t blob_size = part_size == 0 ? length : part_size;
  Chunk chunk = prototype;
  chunk.blob = {
      .store = blob.store, .key = GetPartName(position / blob_size), .version = blob.version};
  chunk.offset = offset + (position % blob_size);
  chunk.length = std::min(kChunkSize, length - position);
  chunk.is_in_large_blob =
      std::min(blob_size, length - (position / blob_size * blob_size)) >= 2 * kMaxStripeSize;
  chunk.checksums.resize(CountBlocks(chunk.length));
  const MutableByteView output = std::as_writable_bytes(std::span(chunk.checksums));
  const size_t table_offset = position % kBytesPerTableBlock / kBlockSize * sizeof(uint64_t);
  std::ranges::copy(table_block.subspan(table_offset, output.size()), output.begin());
  return MakeChunk(std::move(chunk)).value();
}

}  // namespace tidepool
