#include "client/formats/document_packing.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"

namespace tidepool {
namespace {

// The Fisher-Yates shuffle on SplitMix64. The output of std::shuffle differs between libraries.
void ShuffleDocuments(std::span<IndexRecord> documents, uint64_t state) {
  for (size_t count = documents.size(); count > 1; --count) {
    state += 0x9e3779b97f4a7c15;
    std::swap(documents[count - 1], documents[((MixBits(state) >> 32) * count) >> 32]);
  }
}

std::unexpected<Error> MakeCoverageError(StreamSpan span) {
  return MakeError(ErrorCode::kMalformedData, "the index has no documents for the bytes {} to {}",
                   span.begin, span.end);
}

}  // namespace

Status PackedCell::SetDocuments(std::span<const IndexRecord> documents, uint64_t first_offset,
                                StreamSpan cell, std::optional<uint64_t> seed) {
  while (!documents.empty() && first_offset + documents.front().size <= cell.begin) {
    first_offset += documents.front().size;
    documents = documents.subspan(1);
  }
  size_t count = 0;  // Of the documents that have bytes in the cell.
  uint64_t end = first_offset;
  while (count < documents.size() && end < cell.end) end += documents[count++].size;
  if (first_offset > cell.begin || end < cell.end) return MakeCoverageError(cell);
  documents_.assign_range(documents.first(std::min(count + 1, documents.size())));
  if (seed && count > 2)
    ShuffleDocuments(std::span(documents_).subspan(1, count - 2), MixBits(*seed + cell.begin));
  starts_.resize(documents_.size() + 1);
  starts_.front() = first_offset;
  for (size_t index = 0; index < documents_.size(); ++index)
    starts_[index + 1] = starts_[index] + documents_[index].size;
  return {};
}

Status PackedCell::AppendPieces(StreamSpan span, std::vector<IndexRecord>& pieces) const {
  if (starts_.empty() || span.begin < starts_.front() || span.end > starts_.back())
    return MakeCoverageError(span);
  auto index = static_cast<size_t>(std::ranges::upper_bound(starts_, span.begin) - starts_.begin());
  for (uint64_t offset = span.begin; offset < span.end; offset = starts_[index++]) {
    const IndexRecord& document = documents_[index - 1];
    pieces.push_back({.offset = document.offset + offset - starts_[index - 1],
                      .size = static_cast<uint32_t>(std::min(span.end, starts_[index]) - offset),
                      .object = document.object});
  }
  return {};
}

}  // namespace tidepool
