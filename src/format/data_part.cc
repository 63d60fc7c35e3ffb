#include "format/data_part.h"

#include <algorithm>
#include <utility>

namespace tidepool {

namespace {

static_assert(BufferPool::kBufferSize == kChunkSize);
static_assert(kChunkSize % kSliceSize == 0 && kSliceSize % kBlockSize == 0);

// `bytes` starts at a block boundary.
void ExtendChecksums(PartChecksums& checksums, ByteView bytes, ObjectHasher* hasher) {
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
    ByteView block = bytes.subspan(offset, std::min<size_t>(kBlockSize, bytes.size() - offset));
    checksums.content_checksum = ComputeChecksum(block, checksums.content_checksum);
    if (hasher != nullptr) hasher->Append(block);
    for (uint64_t checksum = 0; !block.empty();) {
      const size_t size = std::min<size_t>(kSectorSize, block.size());
      checksum = ComputeChecksum(block.first(size), checksum);
      checksums.sector_checksums.push_back(checksum);
      block = block.subspan(size);
    }
  }
}

}  // namespace

std::vector<uint64_t> PartChecksums::GetBlockChecksums(size_t chunk_index) const {
  constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
  constexpr size_t kSectorsPerChunk = kChunkSize / kSectorSize;
  const size_t end = std::min((chunk_index + 1) * kSectorsPerChunk, sector_checksums.size());
  std::vector<uint64_t> checksums;
  for (size_t index = chunk_index * kSectorsPerChunk; index < end; index += kSectorsPerBlock)
    checksums.push_back(sector_checksums[std::min(index + kSectorsPerBlock, end) - 1]);
  return checksums;
}

PartChecksums ComputePartChecksums(std::span<const Buffer> chunks, ObjectHasher* hasher) {
  PartChecksums checksums;
  checksums.sector_checksums.reserve(CountSectors(GetTotalSize(chunks)));
  for (const Buffer& chunk : chunks) ExtendChecksums(checksums, chunk.span(), hasher);
  return checksums;
}

Result<PartChecksums> FillAndChecksumPart(std::span<const Buffer> chunks, const SliceFiller& fill,
                                          ObjectHasher* hasher) {
  std::vector<Buffer> slices;
  for (const Buffer& chunk : chunks) {
    for (size_t offset = 0; offset < chunk.size(); offset += kSliceSize)
      slices.push_back(chunk.Slice(offset, std::min(kSliceSize, chunk.size() - offset)));
  }
  PartChecksums checksums;
  checksums.sector_checksums.reserve(CountSectors(GetTotalSize(chunks)));
  return fill(slices, [&](ByteView slice) { ExtendChecksums(checksums, slice, hasher); })
      .transform([&] { return std::move(checksums); });
}

MutableByteView PartBuffer::Extend(size_t size) {
  const size_t offset = size_ % kChunkSize;
  if (offset == 0) chunks_.push_back(pool_.Allocate());
  size = std::min<size_t>(kChunkSize - offset, size);
  size_ += size;
  return chunks_.back().span().subspan(offset, size);
}

size_t PartBuffer::CopyPrefix(ByteView bytes) {
  const MutableByteView destination = Extend(bytes.size());
  std::ranges::copy(bytes.first(destination.size()), destination.data());
  return destination.size();
}

size_t PartBuffer::SharePrefix(const Buffer& bytes) {
  if (size_ % kChunkSize != 0 || bytes.size() < kChunkSize) return CopyPrefix(bytes.span());
  chunks_.push_back(bytes.Slice(0, kChunkSize));
  size_ += kChunkSize;
  return kChunkSize;
}

size_t PartBuffer::BorrowPrefix(const Buffer& bytes) {
  const size_t slice_index = size_ / kSliceSize;
  const size_t size = std::min(bytes.size(), kSliceSize - (size_ % kSliceSize));
  deferred_copies_.emplace_back(bytes.Slice(0, size), Extend(size), slice_index);
  return size;
}

void PartBuffer::CopyBorrowedBytes() {
  for (const DeferredCopy& copy : std::exchange(deferred_copies_, {}))
    std::ranges::copy(copy.source.span(), copy.destination.data());
}

SliceFiller PartBuffer::TakeFiller() {
  return [copies = std::exchange(deferred_copies_, {})](
             std::span<const Buffer> slices, const std::function<void(ByteView)>& on_filled) {
    auto copy = copies.begin();
    for (size_t index = 0; index < slices.size(); ++index) {
      for (; copy != copies.end() && copy->slice_index == index; ++copy)
        std::ranges::copy(copy->source.span(), copy->destination.data());
      on_filled(slices[index].span());
    }
    return Status();
  };
}

std::vector<Buffer> PartBuffer::TakeChunks() {
  if (size_ % kChunkSize != 0) chunks_.back() = chunks_.back().Slice(0, size_ % kChunkSize);
  size_ = 0;
  return std::exchange(chunks_, {});
}

}  // namespace tidepool
