#pragma once

#include <memory>

#include "format/blob_uploader.h"
#include "format/segment.h"

namespace tidepool {

using SegmentPtr = std::shared_ptr<const Segment>;

// Gives `segment` its checksums: those of its blocks inline, or all in a page of `uploader`.
void StoreChecksums(Segment& segment, std::span<const uint64_t> sector_checksums,
                    BlobUploader& uploader);

// Writes one segment, and uploads each part as soon as it is full.
class SegmentWriter {
 public:
  explicit SegmentWriter(BlobUploader& uploader);

  // Copies `bytes`, which must fit in free_size().
  void Append(ByteView bytes);
  // Instead of Append. Returns the blob, which the caller uploads. Only the last part may be short.
  Blob AddPart(std::vector<Buffer> chunks, PartChecksums checksums);
  // Uploads the last part and completes segment().
  void Seal();

  [[nodiscard]] uint32_t size() const { return segment_->length + part_.size(); }
  [[nodiscard]] uint32_t free_size() const { return max_size_ - size(); }
  [[nodiscard]] SegmentPtr segment() const { return segment_; }

 private:
  void UploadPart();

  BlobUploader& uploader_;
  uint32_t max_size_;
  std::shared_ptr<Segment> segment_;
  std::vector<uint64_t> sector_checksums_;
  PartBuffer part_;
};

}  // namespace tidepool
