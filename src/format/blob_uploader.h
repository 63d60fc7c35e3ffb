#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "format/data_part.h"
#include "format/page_reference.h"

namespace tidepool {

struct Blob {
  [[nodiscard]] size_t GetSize() const { return GetTotalSize(buffers); }

  std::string name;
  std::vector<Buffer> buffers;                     // Of a data blob, one for each chunk.
  std::shared_ptr<const PartChecksums> checksums;  // Null for a blob of pages.
};

// Stores a blob durably in the source tier.
using BlobSink = std::function<Task<Status>(Blob)>;

class BlobUploader;

struct ReservationReleaser {
  void operator()(BlobUploader* uploader) const;
  size_t size = 0;
};

// Counts against the capacity of a BlobUploader, which must outlive it.
using UploadReservation = std::unique_ptr<BlobUploader, ReservationReleaser>;

struct BlobPosition {
  std::string blob;
  uint64_t offset = 0;
};

// Names blobs, packs pages into them and uploads them in the background. Producers bound its
// memory by awaiting WaitForCapacity() between writes. A blob whose upload fails is kept: the wait
// returns the error, and the next wait uploads it again.
class BlobUploader {
 public:
  // `prefix` comes from GenerateBlobPrefix. `capacity` is the bytes being uploaded at a time.
  // `is_sharded` is false in a shared directory, whose names are unpredictable.
  BlobUploader(BlobSink sink, std::string prefix, size_t capacity = size_t{32} << 20,
               bool is_sharded = true);

  [[nodiscard]] bool is_sharded() const { return is_sharded_; }

  BufferPool& buffers() { return buffers_; }
  // The number of objects to which bytes are being appended. ObjectBuilder maintains it.
  uint64_t& appending_object_count() { return appending_object_count_; }

  std::string GenerateName();
  void StartUpload(Blob blob);
  UploadReservation Reserve(size_t size);
  // The page is readable after the next Flush().
  PageReference AddPage(ByteView page);
  // Like AddPage, for concatenated pages that the caller has hashed. They stay in one blob.
  BlobPosition AddPages(std::string pages);

  Task<Status> WaitForCapacity();
  // Waits until everything that was added before the call is durable.
  Task<Status> Flush();

 private:
  friend struct ReservationReleaser;

  void UploadPages();
  Task<> UploadBlob(uint64_t index, Blob blob);
  Task<Status> WaitForUploads(std::function<bool()> is_finished);

  BlobSink sink_;
  std::string prefix_;
  size_t capacity_;
  bool is_sharded_;
  BufferPool buffers_;
  uint64_t appending_object_count_ = 0;
  uint64_t next_sequence_ = 0;
  std::string page_blob_name_;
  std::string page_blob_;
  size_t pending_bytes_ = 0;            // Reserved, being uploaded or failed.
  std::set<uint64_t> pending_indexes_;  // Of the blobs of StartUpload.
  uint64_t started_count_ = 0;
  std::vector<std::pair<uint64_t, Blob>> failed_blobs_;
  Status last_failure_;
  Signal upload_ended_;
  TaskGroup uploads_;
};

}  // namespace tidepool
