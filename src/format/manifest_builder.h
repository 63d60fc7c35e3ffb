#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "format/blob_uploader.h"
#include "format/manifest_page.h"

namespace tidepool {

// Builds a manifest from extents and existing leaves, which must be added in ascending order. It
// holds one unfinished page per tree level.
class ManifestBuilder {
 public:
  explicit ManifestBuilder(BlobUploader& uploader);
  ~ManifestBuilder();

  void AddExtent(std::string_view key, const Extent& extent);
  // Shares a leaf of another manifest without reading it.
  void AddLeaf(ChildPage leaf);
  // The manifest is readable after the uploader's next Flush().
  ManifestRoot Finish();

 private:
  class LeafEncoder;

  void FlushLeaf();
  void FlushLevel(size_t height);
  void AddChild(ChildPage child);

  BlobUploader& uploader_;
  std::unique_ptr<LeafEncoder> leaf_;
  std::vector<std::vector<ChildPage>> levels_;  // Pages that have no parent yet, by height.
};

}  // namespace tidepool
