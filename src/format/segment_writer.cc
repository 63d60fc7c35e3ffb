#include "format/segment_writer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace tidepool {
namespace {

// One PUT: large enough to amortize the request, small enough to retry and to run in parallel.
constexpr uint32_t kPartSize = 16 << 20;

}  // namespace

void AppendSectorChecksums(uint64_t offset, ByteView bytes, std::vector<uint64_t>& checksums) {
  while (!bytes.empty()) {
    if (offset % kSectorSize == 0) {
      checksums.push_back(offset % kBlockSize == 0 ? 0 : checksums.back());
    }
    const size_t size = std::min<size_t>(kSectorSize - (offset % kSectorSize), bytes.size());
    checksums.back() = ComputeChecksum(bytes.first(size), checksums.back());
    bytes = bytes.subspan(size);
    offset += size;
  }
}

void StoreChecksums(Segment& segment, std::span<const uint64_t> sector_checksums,
                    BlobUploader& uploader) {
  std::vector<uint64_t> table;
  std::vector<uint64_t> inner_checksums;
  for (size_t count = 1; count <= sector_checksums.size(); ++count) {
    const bool ends_block =
        count * kSectorSize % kBlockSize == 0 || count == sector_checksums.size();
    (ends_block ? table : inner_checksums).push_back(sector_checksums[count - 1]);
  }
  if (table.size() <= kMaxInlineChecksumCount) {
    segment.checksums = std::move(table);
    return;
  }
  table.insert(table.end(), inner_checksums.begin(), inner_checksums.end());
  segment.checksum_table = uploader.AddPage(std::as_bytes(std::span(table)));
}

SegmentWriter::SegmentWriter(BlobUploader& uploader)
    : uploader_(uploader),
      // In a shared directory, the first part would reveal the names of the others.
      max_size_(uploader.is_sharded() ? kMaxSegmentSize : kPartSize),
      segment_(std::make_shared<Segment>(
          Segment{.blob = {.key = uploader.GenerateName()}, .part_size = kPartSize})) {}

void SegmentWriter::Append(ByteView bytes) {
  while (!bytes.empty()) {
    if (part_.empty()) part_ = Buffer::Allocate(kPartSize);
    const uint32_t block_offset = part_length_ % kBlockSize;
    const MutableByteView copy = part_.span().subspan(
        part_length_, std::min<size_t>(kBlockSize - block_offset, bytes.size()));
    std::memcpy(copy.data(), bytes.data(), copy.size());
    // Hashing the copy keeps the checksum right even if the caller modifies `bytes` meanwhile.
    AppendSectorChecksums(segment_->length, copy, sector_checksums_);
    bytes = bytes.subspan(copy.size());
    segment_->length += copy.size();
    part_length_ += copy.size();
    if (part_length_ == kPartSize) UploadPart();
  }
}

void SegmentWriter::Seal() {
  if (part_length_ > 0) UploadPart();
  StoreChecksums(*segment_, std::exchange(sector_checksums_, {}), uploader_);
}

void SegmentWriter::UploadPart() {
  uploader_.StartUpload(segment_->GetPartName(segment_->CountParts() - 1),
                        std::exchange(part_, {}).Slice(0, std::exchange(part_length_, 0)),
                        ChunkKind::kData);
}

}  // namespace tidepool
