// A part is the content of one data blob, held as one buffer for each of its chunks.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/buffer_pool.h"
#include "base/result.h"
#include "format/chunk.h"
#include "format/object_hasher.h"

namespace tidepool {

// One PUT: large enough to amortize the request, small enough to retry and to run in parallel.
inline constexpr uint32_t kPartSize = 16 << 20;

// The unit in which a part is filled and then hashed. It fits in a core's cache.
inline constexpr size_t kSliceSize = 256 << 10;

// Writes the bytes of consecutive `slices`, and passes each to `on_filled` before it writes the
// next. It runs on a worker thread, so it must own everything that it uses.
using SliceFiller = std::function<Status(std::span<const Buffer> slices,
                                         const std::function<void(ByteView)>& on_filled)>;

// Returns a buffer that must only be read.
inline Buffer WrapConstBytes(std::shared_ptr<const void> owner, ByteView bytes) {
  return {std::move(owner), {const_cast<std::byte*>(bytes.data()), bytes.size()}};
}

struct PartChecksums {
  uint64_t content_checksum = 0;  // ComputeChecksum of the whole part.
  // One value for each sector: the checksum from the start of its block to its end.
  std::vector<uint64_t> sector_checksums;

  // Returns the block checksums of the chunk with `chunk_index`.
  [[nodiscard]] std::vector<uint64_t> GetBlockChecksums(size_t chunk_index) const;
};

// Reads each byte of `chunks` from memory once, and also appends it to the optional `hasher`. The
// size of each buffer but the last must be a multiple of kBlockSize.
PartChecksums ComputePartChecksums(std::span<const Buffer> chunks, ObjectHasher* hasher);

// Like ComputePartChecksums, but `fill` first writes each slice of `chunks`.
Result<PartChecksums> FillAndChecksumPart(std::span<const Buffer> chunks, const SliceFiller& fill,
                                          ObjectHasher* hasher);

// Collects the chunks of one part.
class PartBuffer {
 public:
  explicit PartBuffer(BufferPool& pool) : pool_(pool) {}

  // Copies the start of `bytes` up to the end of the current chunk, and returns that size. The part
  // must not be full.
  size_t CopyPrefix(ByteView bytes);
  // Like CopyPrefix, but refers to the start of `bytes` instead if that is a whole chunk.
  size_t SharePrefix(const Buffer& bytes);
  // Like CopyPrefix, up to the end of the current slice, but defers the copy.
  size_t BorrowPrefix(const Buffer& bytes);
  // Makes the deferred copies.
  void CopyBorrowedBytes();
  // Returns a filler that makes the deferred copies instead. The other bytes are in place.
  [[nodiscard]] SliceFiller TakeFiller();
  // Empties the part.
  std::vector<Buffer> TakeChunks();

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] bool is_full() const { return size_ == kPartSize; }

 private:
  struct DeferredCopy {
    Buffer source;
    MutableByteView destination;
    size_t slice_index = 0;
  };

  // Adds at most `size` bytes within one chunk, and returns their memory.
  MutableByteView Extend(size_t size);

  BufferPool& pool_;
  std::vector<Buffer> chunks_;
  std::vector<DeferredCopy> deferred_copies_;
  uint32_t size_ = 0;
};

}  // namespace tidepool
