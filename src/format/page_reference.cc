#include "format/page_reference.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace tidepool {

void AppendBlockChecksums(ByteView bytes, std::vector<uint64_t>& checksums) {
  while (!bytes.empty()) {
    const ByteView block = bytes.first(std::min<size_t>(kBlockSize, bytes.size()));
    checksums.push_back(ComputeChecksum(block));
    bytes = bytes.subspan(block.size());
  }
}

PageReference PageReference::FromBytes(std::string blob, uint64_t offset, ByteView bytes) {
  PageReference reference{.blob = std::move(blob),
                          .offset = offset,
                          .length = static_cast<uint32_t>(bytes.size()),
                          .digest = ComputeSha256(bytes)};
  AppendBlockChecksums(bytes, reference.checksums);
  return reference;
}

Status PageReference::VerifyBytes(ByteView bytes) const {
  if (bytes.size() != length || ComputeSha256(bytes) != digest) {
    return MakeError(ErrorCode::kChecksumMismatch,
                     "checksum mismatch in the metadata page of blob '{}' at offset {}", blob,
                     offset);
  }
  return {};
}

Result<ChunkPtr> PageReference::ToChunk(Chunk prototype) const {
  prototype.blob = {.key = blob};
  prototype.offset = offset;
  prototype.length = length;
  prototype.checksums = checksums;
  prototype.kind = ChunkKind::kMetadata;
  return MakeChunk(std::move(prototype));
}

Hash128 PageReference::GetId() const { return std::bit_cast<std::array<Hash128, 2>>(digest)[0]; }

}  // namespace tidepool
