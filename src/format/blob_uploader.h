#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "format/chunk.h"
#include "format/page_reference.h"

namespace tidepool {

// Stores a blob durably in the source tier.
using BlobSink = std::function<Task<Status>(std::string name, Buffer bytes, ChunkKind kind)>;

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

  std::string GenerateName();
  void StartUpload(std::string name, Buffer bytes, ChunkKind kind);
  // The page is readable after the next Flush().
  PageReference AddPage(ByteView page);
  // Like AddPage, for concatenated pages that the caller has hashed. They stay in one blob.
  BlobPosition AddPages(std::string pages);

  Task<Status> WaitForCapacity();
  // Waits until everything that was added before the call is durable.
  Task<Status> Flush();

 private:
  struct Blob {
    std::string name;
    Buffer bytes;
    ChunkKind kind;
    uint64_t index;
  };

  void UploadPages();
  Task<> UploadBlob(Blob blob);
  Task<Status> WaitForUploads(std::function<bool()> is_finished);

  BlobSink sink_;
  std::string prefix_;
  size_t capacity_;
  bool is_sharded_;
  uint64_t next_sequence_ = 0;
  std::string page_blob_name_;
  std::string page_blob_;
  size_t pending_bytes_ = 0;            // In blobs that are being uploaded or have failed.
  std::set<uint64_t> pending_indexes_;  // Of the same blobs.
  uint64_t started_count_ = 0;
  std::vector<Blob> failed_blobs_;
  Status last_failure_;
  Signal upload_ended_;
  TaskGroup uploads_;
};

}  // namespace tidepool
