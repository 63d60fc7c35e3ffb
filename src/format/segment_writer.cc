#include "format/segment_writer.h"

#include <utility>

namespace tidepool {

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
          Segment{.blob = {.key = uploader.GenerateName()}, .part_size = kPartSize})),
      part_(uploader.buffers()) {}

void SegmentWriter::Append(ByteView bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(part_.CopyPrefix(bytes));
    if (part_.is_full()) UploadPart();
  }
}

Blob SegmentWriter::AddPart(std::vector<Buffer> chunks, PartChecksums checksums) {
  segment_->length += GetTotalSize(chunks);
  sector_checksums_.append_range(checksums.sector_checksums);
  return {.name = segment_->GetPartName(segment_->CountParts() - 1),
          .buffers = std::move(chunks),
          .checksums = std::make_shared<const PartChecksums>(std::move(checksums))};
}

void SegmentWriter::Seal() {
  if (part_.size() > 0) UploadPart();
  StoreChecksums(*segment_, std::exchange(sector_checksums_, {}), uploader_);
}

void SegmentWriter::UploadPart() {
  std::vector<Buffer> chunks = part_.TakeChunks();
  PartChecksums checksums = ComputePartChecksums(chunks, /*hasher=*/nullptr);
  uploader_.StartUpload(AddPart(std::move(chunks), std::move(checksums)));
}

}  // namespace tidepool
