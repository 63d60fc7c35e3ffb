// Generated chunks for tests and benchmarks.
#pragma once

#include <cstring>

#include "cache/chunk_cache.h"

namespace tidepool {

struct TestChunk {
  ChunkPtr chunk;
  Buffer bytes;

  [[nodiscard]] Buffer GetBytes(BlockRange blocks) const {
    return bytes.Slice(blocks.byte_offset(), chunk->GetByteCount(blocks));
  }
};

// Completes `chunk` with pseudorandom content that depends on `seed`. Its length defaults to
// kChunkSize, and its blob key to the seed.
inline TestChunk MakeTestChunk(uint64_t seed, Chunk chunk = {}) {
  if (chunk.length == 0) chunk.length = kChunkSize;
  if (chunk.blob.key.empty()) chunk.blob.key = std::to_string(seed);
  const Buffer padded = Buffer::Allocate(chunk.length + sizeof(uint64_t));
  for (size_t offset = 0; offset < chunk.length; offset += sizeof(uint64_t)) {
    const uint64_t word = MixBits((seed << 32) + offset);
    std::memcpy(padded.data() + offset, &word, sizeof(word));
  }
  for (uint32_t offset = 0; offset < chunk.length; offset += kBlockSize) {
    chunk.checksums.push_back(ComputeChecksum(
        padded.span().subspan(offset, std::min(kBlockSize, chunk.length - offset))));
  }
  const Buffer bytes = padded.Slice(0, chunk.length);
  return {MakeChunk(std::move(chunk)).value(), bytes};
}

}  // namespace tidepool
