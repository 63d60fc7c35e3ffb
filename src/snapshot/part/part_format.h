// A part is one rank's objects in a snapshot. Its data is the staging memory, divided into a few
// pieces. Piece 0 is its index: a PartHeader, then the pages of an ordinary manifest of the data.
// PartLayout::root_hash is the header's checksum, so every byte is verified up to it.
#pragma once

#include <cstdint>
#include <vector>

#include "format/chunk.h"
#include "io/runtime.h"
#include "snapshot/part/protocol.h"

namespace tidepool {

inline constexpr uint32_t kIndexPiece = 0;
inline constexpr uint32_t kMaxDataPieceCount = 8;
// Smaller pieces would only add holders, each of which can fail.
inline constexpr uint64_t kMinPieceSize = 4 << 20;
inline constexpr uint32_t kPartHeaderSize = 8 << 10;

struct Piece {
  Buffer bytes;
  std::vector<uint64_t> checksums;  // Of each block.
};

struct BuiltPart {
  wire::PartLayout layout;
  std::vector<Piece> pieces;
};

// Divides `data` into the data pieces, which refer to it, and checksums them on worker threads.
Task<std::vector<Piece>> SplitData(Runtime& runtime, Buffer data);
// Returns one checksum of the bytes of `pieces`.
uint64_t CombineChecksums(std::span<const Piece> pieces);

// Splits `data`, and indexes `objects`, which must lie inside it.
Task<Result<BuiltPart>> BuildPart(Runtime& runtime, wire::SnapshotId id, uint32_t rank, Buffer data,
                                  std::vector<wire::StagedObjectT> objects);

// Returns 0 if the part has no such piece.
uint64_t GetPieceSize(const wire::PartLayout& layout, uint32_t piece);

struct PiecePosition {
  uint32_t piece = 0;
  uint64_t offset = 0;
};

// Returns the position of a chunk of the part's manifest. No chunk spans two pieces.
Result<PiecePosition> LocateChunk(const wire::PartLayout& layout, const wire::PartHeaderT& header,
                                  const Chunk& chunk);

// Returns the chunk that verifies the header, at offset 0 of the index piece.
ChunkPtr MakeHeaderChunk(const wire::PartLayout& layout, Chunk prototype);

}  // namespace tidepool
