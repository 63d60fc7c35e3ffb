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
  std::optional<PageReference> checksum_table;

  // Identifies the stored bytes.
  [[nodiscard]] Hash128 GetId() const;
  [[nodiscard]] uint32_t CountParts() const;
  [[nodiscard]] std::string GetPartName(uint32_t part_index) const;

  // Returns the chunks in order, with the eviction inputs of `prototype`. `table` holds the
  // verified bytes of `checksum_table`, and is ignored if the checksums are inline.
  [[nodiscard]] Result<std::vector<ChunkPtr>> MakeChunks(ByteView table,
                                                         const Chunk& prototype) const;
};

}  // namespace tidepool
