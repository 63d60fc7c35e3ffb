#include "format/segment_writer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace tidepool {
namespace {

// One PUT: large enough to amortize the request, small enough to retry and to run in parallel.
constexpr uint32_t kPartSize = 16 << 20;

}  // namespace

void StoreChecksumTable(Segment& segment, BlobUploader& uploader) {
  if (segment.checksums.size() <= kMaxInlineChecksumCount) return;
  const std::vector<uint64_t> checksums = std::exchange(segment.checksums, {});
  segment.checksum_table = uploader.AddPage(std::as_bytes(std::span(checksums)));
}

SegmentWriter::SegmentWriter(BlobUploader& uploader)
    : uploader_(uploader),
      segment_(std::make_shared<Segment>(
          Segment{.blob = {.key = uploader.GenerateName()}, .part_size = kPartSize})) {}

void SegmentWriter::Append(ByteView bytes) {
  while (!bytes.empty()) {
    if (part_.empty()) part_ = Buffer::Allocate(kPartSize);
    const uint32_t block_offset = part_length_ % kBlockSize;
    if (block_offset == 0) segment_->checksums.push_back(0);
    const MutableByteView copy = part_.span().subspan(
        part_length_, std::min<size_t>(kBlockSize - block_offset, bytes.size()));
    std::memcpy(copy.data(), bytes.data(), copy.size());
    // Hashing the copy keeps the checksum right even if the caller modifies `bytes` meanwhile.
    segment_->checksums.back() = ComputeChecksum(copy, segment_->checksums.back());
    bytes = bytes.subspan(copy.size());
    segment_->length += copy.size();
    part_length_ += copy.size();
    if (part_length_ == kPartSize) UploadPart();
  }
}

void SegmentWriter::Seal() {
  if (part_length_ > 0) UploadPart();
  StoreChecksumTable(*segment_, uploader_);
}

void SegmentWriter::UploadPart() {
  uploader_.StartUpload(segment_->GetPartName(segment_->CountParts() - 1),
                        std::exchange(part_, {}).Slice(0, std::exchange(part_length_, 0)),
                        ChunkKind::kData);
}

}  // namespace tidepool
