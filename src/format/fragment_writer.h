#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/blob_uploader.h"
#include "format/manifest_page.h"
#include "format/segment_writer.h"

namespace tidepool {

// Objects up to this size share segments. Larger ones have segments of their own.
inline constexpr size_t kMaxPackedObjectSize = size_t{4} << 20;

// An object that starts at `segment_offset` of its first segment and continues through the others.
struct StoredObject {
  std::string key;
  uint64_t size = 0;
  uint64_t checksum = 0;
  std::vector<SegmentPtr> segments;
  uint32_t segment_offset = 0;
  bool is_removal = false;
};

// Turns one writer's objects, in any order, into blobs and a manifest fragment. The last entry for
// a key wins. Entries are spilled as sorted runs, so memory does not grow with their number. Keys
// must be valid, and the caller applies the uploader's backpressure between calls.
class FragmentWriter {
 public:
  // `max_run_size` bounds the memory, in bytes, of the entries that are not yet spilled.
  explicit FragmentWriter(BlobUploader& uploader, size_t max_run_size = size_t{16} << 20);

  // `bytes` must not exceed kMaxPackedObjectSize.
  void AddPackedObject(std::string key, ByteView bytes);
  void AddStoredObject(StoredObject object);
  // Adds the entries of `fragment` as if they preceded all others. Not concurrently with Finish.
  void PrependFragment(ManifestRoot fragment) {
    spilled_runs_.insert(spilled_runs_.begin(), std::move(fragment));
  }

  [[nodiscard]] bool IsEmpty() const { return run_.empty() && spilled_runs_.empty(); }
  // Returns whether an object or a removal was added for `key`. It may upload the spilled runs.
  Task<Result<bool>> ContainsKey(PageLoader loader, std::string key);

  // Waits until the segments of the objects added so far are complete and durable.
  Task<Status> Flush();

  // Returns the fragment of the objects added so far once all of it is durable. It may be called
  // again, but not concurrently.
  Task<Result<ManifestRoot>> Finish(PageLoader loader);

  [[nodiscard]] BlobUploader& uploader() const { return uploader_; }

 private:
  friend class ObjectBuilder;

  StoredObject PackObject(std::string key, ByteView bytes);
  void SealPack();
  void SpillRun();

  BlobUploader& uploader_;
  size_t max_run_size_;
  std::optional<SegmentWriter> pack_;
  std::vector<StoredObject> run_;
  size_t run_size_ = 0;
  std::vector<ManifestRoot> spilled_runs_;
};

}  // namespace tidepool
