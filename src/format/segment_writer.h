#pragma once

#include <memory>

#include "format/blob_uploader.h"
#include "format/segment.h"

namespace tidepool {

using SegmentPtr = std::shared_ptr<const Segment>;

// Moves the checksums of `segment` to a page of `uploader` if they are too many to stay inline.
void StoreChecksumTable(Segment& segment, BlobUploader& uploader);

// Writes one segment, and uploads each part as soon as it is full.
class SegmentWriter {
 public:
  explicit SegmentWriter(BlobUploader& uploader);

  // `bytes` must fit in free_size().
  void Append(ByteView bytes);
  // Uploads the last part and completes segment().
  void Seal();

  [[nodiscard]] uint32_t size() const { return segment_->length; }
  [[nodiscard]] uint32_t free_size() const { return kMaxSegmentSize - size(); }
  [[nodiscard]] SegmentPtr segment() const { return segment_; }

 private:
  void UploadPart();

  BlobUploader& uploader_;
  std::shared_ptr<Segment> segment_;
  Buffer part_;
  uint32_t part_length_ = 0;
};

}  // namespace tidepool
