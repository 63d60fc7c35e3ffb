// Builds the sample indexes of a selection of objects.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "client/manifest/sample_index.h"

namespace tidepool {

// The keys of the stored indexes of dataset formats start with this.
inline constexpr std::string_view kIndexKeyPrefix = ".tidepool-index/";

struct IndexedSelection {
  static constexpr size_t kMaxExampleKeyCount = 64;

  std::vector<SampleIndex> indexes;  // One for each layout.
  // Only IndexPrefix sets the other members.
  ManifestTotals totals;
  // In byte order, one non-empty object for each extension, up to kMaxExampleKeyCount.
  std::vector<std::string> example_keys;
};

// Selects the objects whose keys start with `prefix`, except for those of kIndexKeyPrefix, so that
// an index changes no selection. It loads the pages at the ends of those ranges,
// and those for which their parent has no statistics.
// In a version of more than `max_leaf_run_object_count` objects, uneven leaves share one run for
// each parent. The index is then about 30 times smaller, and a lookup decodes that parent's
// histograms.
Task<Result<IndexedSelection>> IndexPrefix(PageLoader loader, ManifestPagePtr root,
                                           std::string prefix, std::vector<SampleLayout> layouts,
                                           uint64_t max_leaf_run_object_count = 1 << 20);

// Selects the objects of `keys`, in that order. An absent key is kNotFound.
Task<Result<IndexedSelection>> IndexKeys(PageLoader loader, ManifestPagePtr root,
                                         std::vector<std::string> keys,
                                         std::vector<SampleLayout> layouts);

}  // namespace tidepool
