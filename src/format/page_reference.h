#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "format/chunk.h"

namespace tidepool {

// The size limit of a manifest page.
inline constexpr uint32_t kMaxPageSize = 64 << 10;

// Appends the checksum of each block of `bytes` to `checksums`.
void AppendBlockChecksums(ByteView bytes, std::vector<uint64_t>& checksums);

// Locates and authenticates a page in a blob of the cluster's own source.
struct PageReference {
  std::string blob;
  uint64_t offset = 0;
  uint32_t length = 0;
  std::vector<uint64_t> checksums;  // Let nodes verify the page like any other chunk.
  Sha256Digest digest{};            // Links the page into the hash tree.

  static PageReference FromBytes(std::string blob, uint64_t offset, ByteView bytes);

  // Returns kChecksumMismatch unless `bytes` are the referenced page.
  [[nodiscard]] Status VerifyBytes(ByteView bytes) const;
  // Returns the page as a metadata chunk with the eviction inputs of `prototype`.
  [[nodiscard]] Result<ChunkPtr> ToChunk(Chunk prototype) const;
  // Identifies the page's content.
  [[nodiscard]] Hash128 GetId() const;
};

}  // namespace tidepool
