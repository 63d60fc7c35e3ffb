#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "format/manifest_page.h"

namespace tidepool {

// Consecutive leaves that are not stored yet.
struct EncodedLeaves {
  std::string bytes;
  // Each reference has an offset in `bytes` and no blob name.
  std::vector<ChildPage> leaves;
};

enum class LeafCompression : uint8_t { kNone, kZstandard };

// Encodes and hashes the leaves of ascending extents. It does no I/O, so any thread may use one.
class LeafEncoder {
 public:
  explicit LeafEncoder(LeafCompression compression = LeafCompression::kNone);
  ~LeafEncoder();

  // If `extent` has a link, the leaf stores that instead of its segment.
  void AddExtent(std::string_view key, const Extent& extent);
  EncodedLeaves Finish();

  static ManifestRoot EncodeEmptyRoot();

 private:
  class Page;

  void FlushPage();

  LeafCompression compression_;
  std::unique_ptr<Page> page_;
  EncodedLeaves output_;
};

}  // namespace tidepool
