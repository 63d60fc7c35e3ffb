// The per-extent work of a manifest merge. It does no I/O, so that it can run on worker threads.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/leaf_encoder.h"
#include "format/manifest_page.h"

namespace tidepool {

// The extents [begin, end) of a leaf of one input.
struct LeafSlice {
  ManifestPagePtr leaf;
  size_t input = 0;
  size_t begin = 0;
  size_t end = 0;
};

// The keys in [begin, end). An empty `end` means no upper bound.
struct KeyBounds {
  std::string_view begin;
  std::string_view end;
};

// The input with the lowest index provides each key.
struct MergeRules {
  // The names of the first inputs, which may share a key only if they all remove it.
  std::vector<std::string> exclusive_writers;
  bool keep_removals = false;
};

// Divides all keys into ascending ranges that each hold a few MiB of the extents of `slices`. The
// bounds point into the leaves.
std::vector<KeyBounds> SplitIntoRanges(std::span<const LeafSlice> slices);

// Merges the extents of `slices` that lie in `range`.
Result<EncodedLeaves> MergeRange(std::span<const LeafSlice> slices, KeyBounds range,
                                 const MergeRules& rules);

}  // namespace tidepool
