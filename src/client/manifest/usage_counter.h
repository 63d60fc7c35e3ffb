#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>

#include "format/manifest_page.h"

namespace tidepool {

// Finds the stored bytes that only one version of a dataset references. It reads a page at most
// twice, however many versions share it, and keeps about 50 bytes for each distinct extent.
class UsageCounter {
 public:
  // `version` is a version number, which must differ between calls.
  Task<Status> AddVersion(PageLoader loader, ManifestPagePtr root, uint64_t version);

  [[nodiscard]] uint64_t GetUniqueBytes(uint64_t version) const;

 private:
  // Records that `version` references the page or extent `id`. Returns whether its owner changed.
  bool AddReference(Hash128 id, uint64_t byte_count, uint64_t version);
  Task<Status> AddLeaf(const PageLoader& loader, const ManifestPage& leaf, uint64_t version);

  // The only version that references a page or an extent, or 0 if several do.
  boost::unordered_flat_map<Hash128, uint64_t, std::hash<Hash128>> owners_;
  std::map<uint64_t, uint64_t> unique_bytes_;  // By version.
};

}  // namespace tidepool
