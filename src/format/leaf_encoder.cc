#include "format/leaf_encoder.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "format/manifest_encoding.h"
#include "format/page_compression.h"

namespace tidepool {

// One leaf at a time, in buffers that are reused.
class LeafEncoder::Page {
 public:
  void AddExtent(std::string_view key, const Extent& extent) {
    if (empty()) {
      summary_.first_key = key;
      summary_.first_offset = extent.object_offset;
    }
    summary_.last_key = key;
    summary_.last_offset = extent.object_offset;
    summary_.totals.AddExtent(key, extent);
    if (extent.object_offset == 0 && !extent.is_removal)
      statistics_.AddObject(key, extent.object_size);
    keys_.push_back(builder_.CreateString(key));
    const bool is_linked = extent.link.table != nullptr;
    extents_.emplace_back(extent.object_size, extent.object_checksum, extent.object_offset,
                          extent.length, is_linked ? extent.link.index : AddSegment(extent.segment),
                          extent.segment_offset, extent.is_removal,
                          is_linked ? AddSegmentTable(*extent.link.table) : 0);
  }

  // Appends the leaf to `output` and starts an empty one.
  void MoveTo(EncodedLeaves& output, LeafCompression compression) {
    builder_.Finish(wire::CreateManifestPageDirect(
        builder_, std::exchange(format_version_, kPlainManifestFormatVersion), 0, &keys_, &extents_,
        &segments_, nullptr, tables_.empty() ? nullptr : &tables_));
    ByteView page = std::as_bytes(std::span(builder_.GetBufferPointer(), builder_.GetSize()));
    Buffer compressed;
    if (compression == LeafCompression::kZstandard) {
      compressed = CompressPage(page);
      page = compressed.span();
    }
    output.leaves.push_back(
        {.summary = std::exchange(summary_, {}),
         .reference = PageReference::FromBytes({}, output.bytes.size(), page),
         .statistics = statistics_.Finish(ObjectStatistics::kMaxHistogramSize)});
    output.bytes += AsString(page);
    builder_.Clear();
    keys_.clear();
    extents_.clear();
    segments_.clear();
    segment_indexes_.clear();
    tables_.clear();
    table_numbers_.clear();
  }

  [[nodiscard]] size_t EstimateSize() const {
    return builder_.GetSize() + (extents_.size() * sizeof(wire::Extent)) +
           ((keys_.size() + segments_.size() + tables_.size()) * sizeof(flatbuffers::uoffset_t));
  }
  [[nodiscard]] bool empty() const { return keys_.empty(); }

 private:
  uint32_t AddSegment(const Segment* segment) {
    if (segment == nullptr) return 0;
    const auto [entry, is_new] = segment_indexes_.try_emplace(segment->GetId(), segments_.size());
    if (is_new) segments_.push_back(EncodeSegment(builder_, *segment));
    if (is_new && segment->HasSectorChecksums()) format_version_ = kSectorManifestFormatVersion;
    return entry->second;
  }

  uint16_t AddSegmentTable(const PageReference& table) {
    const auto [entry, is_new] = table_numbers_.try_emplace(table.GetId(), tables_.size() + 1);
    if (is_new) tables_.push_back(EncodeReference(builder_, table));
    format_version_ = std::max(format_version_, kCompactManifestFormatVersion);
    return entry->second;
  }

  flatbuffers::FlatBufferBuilder builder_{kMaxPageSize};
  std::vector<flatbuffers::Offset<flatbuffers::String>> keys_;
  std::vector<wire::Extent> extents_;
  std::vector<flatbuffers::Offset<wire::Segment>> segments_;
  boost::unordered_flat_map<Hash128, uint32_t, std::hash<Hash128>> segment_indexes_;
  std::vector<flatbuffers::Offset<wire::PageReference>> tables_;
  boost::unordered_flat_map<Hash128, uint16_t, std::hash<Hash128>> table_numbers_;
  PageSummary summary_;
  ObjectStatisticsBuilder statistics_;
  uint32_t format_version_ = kPlainManifestFormatVersion;
};

LeafEncoder::LeafEncoder(LeafCompression compression)
    : compression_(compression), page_(std::make_unique<Page>()) {}

LeafEncoder::~LeafEncoder() = default;

void LeafEncoder::AddExtent(std::string_view key, const Extent& extent) {
  page_->AddExtent(key, extent);
  if (page_->EstimateSize() >= kTargetPageSize) FlushPage();
}

EncodedLeaves LeafEncoder::Finish() {
  FlushPage();
  return std::move(output_);
}

ManifestRoot LeafEncoder::EncodeEmptyRoot() {
  EncodedLeaves output;
  Page().MoveTo(output, LeafCompression::kNone);
  return std::move(output.bytes);
}

void LeafEncoder::FlushPage() {
  if (!page_->empty()) page_->MoveTo(output_, compression_);
}

}  // namespace tidepool
