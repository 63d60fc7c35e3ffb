#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/sync.h"
#include "base/task_group.h"
#include "format/chunk.h"
#include "format/page_reference.h"

namespace tidepool {

// Stores a blob durably in the source tier.
using BlobSink = std::function<Task<Status>(std::string name, Buffer bytes, ChunkKind kind)>;

// Names blobs, packs pages into them and uploads them in the background. Producers bound its
// memory by awaiting WaitForCapacity() between writes. The first failed upload is returned by
// every later wait, so nothing that references a lost blob is ever reported as durable.
class BlobUploader {
 public:
  // `prefix` comes from GenerateBlobPrefix. `capacity` is the bytes being uploaded at a time.
  BlobUploader(BlobSink sink, std::string prefix, size_t capacity = size_t{32} << 20);

  std::string GenerateName();
  void StartUpload(std::string name, Buffer bytes, ChunkKind kind);
  // The page is readable after the next Flush().
  PageReference AddPage(ByteView page);

  [[nodiscard]] bool HasCapacity() const { return status_ && uploading_bytes_ < capacity_; }
  Task<Status> WaitForCapacity();
  // Waits until everything that was added is durable.
  Task<Status> Flush();

 private:
  void UploadPages();
  Task<> UploadBlob(std::string name, Buffer bytes, ChunkKind kind);

  BlobSink sink_;
  std::string prefix_;
  size_t capacity_;
  uint64_t next_sequence_ = 0;
  std::string page_blob_name_;
  std::string page_blob_;
  size_t uploading_bytes_ = 0;
  Status status_;
  Signal upload_ended_;
  TaskGroup uploads_;
};

}  // namespace tidepool
