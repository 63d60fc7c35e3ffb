#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/chunk.h"
#include "format/page_reference.h"

namespace tidepool {

inline constexpr uint32_t kMaxSegmentSize = 64 << 20;
// A shorter checksum table is stored in the manifest leaf, which saves a round trip.
inline constexpr size_t kMaxInlineChecksumCount = 64;
// The bytes of a segment whose checksums fill one block of its checksum table.
inline constexpr uint32_t kBytesPerTableBlock = kBlockSize / sizeof(uint64_t) * kBlockSize;

inline constexpr uint32_t kMaxChecksumTableSize = kMaxSegmentSize / kSectorSize * sizeof(uint64_t);

// A run of stored bytes with one table of block checksums. It holds part of a large object or many
// packed small ones. Blocks and chunks count from its start.
struct Segment {
  // If `part_size` is 0, the bytes start at `offset` of this blob. Otherwise they are split into
  // the blobs "KEY.0", "KEY.1", ... of `part_size` bytes, a multiple of kChunkSize.
  BlobLocation blob;
  uint64_t offset = 0;
  uint32_t length = 0;
  uint32_t part_size = 0;

  std::vector<uint64_t> checksums;  // Empty if `checksum_table` is set.
  // The block checksums. Format version 3 appends those of the other sector boundaries.
  std::optional<PageReference> checksum_table;

  [[nodiscard]] bool HasSectorChecksums() const {
    return checksum_table && checksum_table->length > CountBlocks(length) * sizeof(uint64_t);
  }
  // Returns the offset in `checksum_table` of the checksum of a block's bytes before `position`,
  // which is a sector boundary inside a block. Requires HasSectorChecksums().
  [[nodiscard]] uint32_t GetSectorChecksumOffset(uint32_t position) const;

  // Identifies the stored bytes.
  [[nodiscard]] Hash128 GetId() const;
  [[nodiscard]] uint32_t CountParts() const;
  [[nodiscard]] std::string GetPartName(uint32_t part_index) const;

  // Returns the chunk that contains the byte at `position`, with the eviction inputs of
  // `prototype`. `table_block` is the verified block `position / kBytesPerTableBlock` of
  // `checksum_table`, and is ignored if the checksums are inline. The segment must be valid.
  [[nodiscard]] ChunkPtr MakeChunkAt(uint32_t position, ByteView table_block,
                                     const Chunk& prototype) const;
};

}  // namespace tidepool
