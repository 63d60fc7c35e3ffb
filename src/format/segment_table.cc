#include "format/segment_table.h"

#include <vector>

#include "base/serialization.h"
#include "format/manifest_encoding.h"

namespace tidepool {

// Bounds the writer's memory. A segment that was forgotten is stored again.
constexpr size_t kMaxRememberedSegmentCount = 250'000;

SegmentTableEntries SegmentTableWriter::StoreSegments(std::span<const Segment* const> segments) {
  if (entries_by_id_.size() > kMaxRememberedSegmentCount) entries_by_id_.clear();
  SegmentTableEntries entries;
  for (auto segment = segments.begin(); segment != segments.end();) {
    const auto table = std::make_shared<PageReference>();
    flatbuffers::FlatBufferBuilder builder;
    std::vector<flatbuffers::Offset<wire::Segment>> encoded;
    uint32_t format_version = kCompactManifestFormatVersion;
    for (; segment != segments.end() && builder.GetSize() < kTargetPageSize; ++segment) {
      const auto [entry, is_new] =
          entries_by_id_.try_emplace((*segment)->GetId(), table, encoded.size());
      if (is_new) encoded.push_back(EncodeSegment(builder, **segment));
      if (is_new && (*segment)->HasSectorChecksums()) format_version = kSectorManifestFormatVersion;
      entries.emplace(*segment, entry->second);
    }
    if (encoded.empty()) break;
    builder.Finish(
        wire::CreateManifestPageDirect(builder, format_version, 0, nullptr, nullptr, &encoded));
    *table = uploader_.AddPage(ReleaseBuffer(builder).span());
  }
  return entries;
}

}  // namespace tidepool
