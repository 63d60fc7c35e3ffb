// Shuffles documents and packs them into sequences, with random access.
//
// The documents in their stored order are one stream of bytes, which is cut into cells of equal
// size. The documents within each cell are permuted, except for its first and last one, which may
// continue in other cells. A cell therefore keeps its bytes, and needs no other cell's documents.
//
// Saved loader states depend on the output, so the algorithm must not change.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"

namespace tidepool {

// A row of an index: a byte range of the object with this number. Its layout is stored.
struct IndexRecord {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t object = 0;

  bool operator==(const IndexRecord&) const = default;
};

// The bytes [begin, end) of the stream.
struct StreamSpan {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// One cell in its permuted order. An instance can be reused, to keep its memory.
class PackedCell {
 public:
  // `documents` are consecutive and not empty, and the first starts at `first_offset` of the
  // stream. Without a `seed`, they keep their order. Fails unless they cover `cell`.
  Status SetDocuments(std::span<const IndexRecord> documents, uint64_t first_offset,
                      StreamSpan cell, std::optional<uint64_t> seed);

  // Appends one piece for each document in `span`, which starts in the cell. It may end within the
  // next cell's first document. Fails if the documents do not cover it.
  Status AppendPieces(StreamSpan span, std::vector<IndexRecord>& pieces) const;

 private:
  std::vector<IndexRecord> documents_;
  std::vector<uint64_t> starts_;  // In the stream: one for each document, and then the end.
};

}  // namespace tidepool
