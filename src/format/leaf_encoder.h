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

// Encodes and hashes the leaves of ascending extents. It does no I/O, so any thread may use one.
class LeafEncoder {
 public:
  LeafEncoder();
  ~LeafEncoder();

  void AddExtent(std::string_view key, const Extent& extent);
  EncodedLeaves Finish();

  static ManifestRoot EncodeEmptyRoot();

 private:
  class Page;

  void FlushPage();

  std::unique_ptr<Page> page_;
  EncodedLeaves output_;
};

}  // namespace tidepool
