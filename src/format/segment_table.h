// When the keys of many writers interleave, nearly every extent of a merged leaf has a different
// segment. Such segments are stored once, in segment tables, and the extents link to them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

#include "format/blob_uploader.h"
#include "format/manifest_page.h"

namespace tidepool {

// A SegmentLink that owns its reference.
struct SegmentTableEntry {
  std::shared_ptr<const PageReference> table;
  uint32_t index = 0;
};

using SegmentTableEntries = boost::unordered_flat_map<const Segment*, SegmentTableEntry>;

// Writes the segment tables of one merge. Not thread-safe.
class SegmentTableWriter {
 public:
  explicit SegmentTableWriter(BlobUploader& uploader) : uploader_(uploader) {}

  // Returns the entry of each of `segments`. Those that have none yet are stored, in order.
  SegmentTableEntries StoreSegments(std::span<const Segment* const> segments);

 private:
  BlobUploader& uploader_;
  boost::unordered_flat_map<Hash128, SegmentTableEntry, std::hash<Hash128>> entries_by_id_;
};

}  // namespace tidepool
