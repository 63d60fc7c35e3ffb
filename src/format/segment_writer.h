#pragma once

#include <memory>

#include "format/blob_uploader.h"
#include "format/segment.h"

namespace tidepool {

using SegmentPtr = std::shared_ptr<const Segment>;

// Extends `checksums` by `bytes`, which follow the `offset` bytes that it covers. It has one value
// for each sector: the checksum from the start of its block to its end.
void AppendSectorChecksums(uint64_t offset, ByteView bytes, std::vector<uint64_t>& checksums);

// Gives `segment` its checksums: those of its blocks inline, or all in a page of `uploader`.
void StoreChecksums(Segment& segment, std::span<const uint64_t> sector_checksums,
                    BlobUploader& uploader);

// Writes one segment, and uploads each part as soon as it is full.
class SegmentWriter {
 public:
  explicit SegmentWriter(BlobUploader& uploader);

  // `bytes` must fit in free_size().
  void Append(ByteView bytes);
  // Uploads the last part and completes segment().
  void Seal();

  [[nodiscard]] uint32_t size() const { return segment_->length; }
  [[nodiscard]] uint32_t free_size() const { return max_size_ - size(); }
  [[nodiscard]] SegmentPtr segment() const { return segment_; }

 private:
  void UploadPart();

  BlobUploader& uploader_;
  uint32_t max_size_;
  std::shared_ptr<Segment> segment_;
  std::vector<uint64_t> sector_checksums_;
  Buffer part_;
  uint32_t part_length_ = 0;
};

}  // namespace tidepool
