#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/fragment_writer.h"
#include "io/runtime.h"

namespace tidepool {

// Streams one object of unknown size into blobs. Worker threads fill its parts and compute their
// checksums, several at a time unless other objects occupy them. It must be discarded after an
// append fails or is cancelled.
class ObjectBuilder {
 public:
  // Applies the uploader's backpressure. After a success it has capacity until the next suspension.
  using CapacityWaiter = std::function<Task<Status>()>;

  ObjectBuilder(Runtime& runtime, FragmentWriter& fragment, std::string key,
                CapacityWaiter wait_for_capacity);

  // Copies `bytes`.
  Task<Status> Append(ByteView bytes);
  // Keeps `buffers` until they are uploaded, so they must never change again.
  Task<Status> AppendOwned(std::vector<Buffer> buffers);
  // Copies `buffers` on worker threads, except for the bytes after the last whole part unless
  // `is_last`. Each byte is read once, so the checksums match the upload even if a buffer changes.
  // It keeps no reference when it succeeds.
  Task<Status> AppendBorrowed(std::vector<Buffer> buffers, bool is_last = false);
  // Appends a part of `size` bytes, which `fill` writes. A later call returns its error. Only whole
  // parts may precede it, and the first must exceed kMaxPackedObjectSize.
  Task<Status> AppendPart(size_t size, SliceFiller fill);

  // Returns the object, which the caller adds to the fragment. It may be repeated.
  Task<Result<StoredObject>> Finish();

 private:
  enum class Ownership : uint8_t { kCopied, kOwned, kBorrowed };

  Task<Status> AppendBuffers(std::vector<Buffer> buffers, Ownership ownership);
  Task<Status> AppendToParts(Buffer bytes, Ownership ownership);
  Task<Status> SubmitBufferedPart();
  // After a success, a part may start until the next suspension.
  Task<Status> WaitForPartSlot();
  void StartPart(std::vector<Buffer> chunks, SliceFiller fill);
  Task<> ProcessPart(uint64_t index, std::vector<Buffer> chunks, SliceFiller fill,
                     UploadReservation reservation);
  void UploadPart(std::vector<Buffer> chunks, PartChecksums checksums);

  Runtime& runtime_;
  FragmentWriter& fragment_;
  CapacityWaiter wait_for_capacity_;
  StoredObject object_;
  bool is_finished_ = false;
  std::string packable_bytes_;  // The content, while it is small enough to be packed.
  PartBuffer part_;
  std::optional<SegmentWriter> segment_;
  std::shared_ptr<ObjectHasher> hasher_;  // One worker uses it at a time. Null without a part.
  uint64_t started_count_ = 0;
  uint64_t filled_count_ = 0;
  uint64_t processed_count_ = 0;  // Parts end in order, since the object's checksum is sequential.
  Status fill_status_;            // The first error of a filler. No later part is uploaded.
  Signal part_advanced_;
  TaskGroup processing_;
};

}  // namespace tidepool
