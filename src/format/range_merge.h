// The per-extent work of a manifest merge. It does no I/O, so that it can run on worker threads.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "format/leaf_encoder.h"
#include "format/manifest_page.h"
#include "format/segment_table.h"

namespace tidepool {

// The extents [begin, end) of a leaf of one input.
struct LeafSlice {
  ManifestPagePtr leaf;
  size_t input = 0;
  size_t begin = 0;
  size_t end = 0;

  [[nodiscard]] size_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return begin == end; }
  [[nodiscard]] std::string_view GetFirstKey() const { return leaf->GetKey(begin); }
  // Removes and returns the extents whose keys are less than `key`, which must exceed the first.
  LeafSlice TakeBelow(std::string_view key);
};

using LeafSlices = std::vector<LeafSlice>;

// The input with the lowest index provides each key.
struct MergeRules {
  // The names of the first inputs, which may share a key only if they all remove it.
  std::vector<std::string> exclusive_writers;
  bool keep_removals = false;
};

// How merged leaves are stored.
struct LeafFormat {
  LeafCompression compression = LeafCompression::kNone;
  SegmentTableEntries linked_segments;
};

// Returns the segments that the merged leaves of `slices` would repeat many times. They are in the
// order of their first keys, so that the segments of one merged leaf are in few tables.
std::vector<const Segment*> FindRepeatedSegments(const LeafSlices& slices);

// Divides `slices` into ascending, disjoint key ranges, whose output is a few MiB each.
std::vector<LeafSlices> SplitIntoRanges(const LeafSlices& slices);

// `slices` must include every input that has one of their keys.
Result<EncodedLeaves> MergeRange(const LeafSlices& slices, const MergeRules& rules,
                                 const LeafFormat& format);

}  // namespace tidepool
