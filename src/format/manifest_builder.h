#pragma once

#include <vector>

#include "format/blob_uploader.h"
#include "format/leaf_encoder.h"
#include "format/manifest_page.h"

namespace tidepool {

// Builds a manifest from leaves, which must be added in ascending order. It holds one unfinished
// page per tree level.
class ManifestBuilder {
 public:
  explicit ManifestBuilder(BlobUploader& uploader) : uploader_(uploader) {}

  void AddEncodedLeaves(EncodedLeaves leaves);
  // Shares a leaf of another manifest without reading it.
  void AddStoredLeaf(ChildPage leaf);
  // The manifest is readable after the uploader's next Flush().
  ManifestRoot Finish();

 private:
  void StoreLeaves();
  void FlushLevel(size_t height);
  void AddChild(ChildPage child);

  BlobUploader& uploader_;
  EncodedLeaves unstored_;  // Kept back, since a single small leaf becomes the root.
  std::vector<std::vector<ChildPage>> levels_;  // Pages that have no parent yet, by height.
};

}  // namespace tidepool
