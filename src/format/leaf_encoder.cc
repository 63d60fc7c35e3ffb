#include "format/leaf_encoder.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "format/manifest_encoding.h"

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
    keys_.push_back(builder_.CreateString(key));
    extents_.emplace_back(extent.object_size, extent.object_checksum, extent.object_offset,
                          extent.length, extent.length == 0 ? 0 : AddSegment(*extent.segment),
                          extent.segment_offset, extent.is_removal);
  }

  // Appends the leaf to `output` and starts an empty one.
  void MoveTo(EncodedLeaves& output) {
    builder_.Finish(wire::CreateManifestPageDirect(builder_, kManifestFormatVersion, 0, &keys_,
                                                   &extents_, &segments_));
    const ByteView page = std::as_bytes(std::span(builder_.GetBufferPointer(), builder_.GetSize()));
    output.leaves.push_back({.summary = std::exchange(summary_, {}),
                             .reference = PageReference::FromBytes({}, output.bytes.size(), page)});
    output.bytes += AsString(page);
    builder_.Clear();
    keys_.clear();
    extents_.clear();
    segments_.clear();
    segment_indexes_.clear();
  }

  [[nodiscard]] size_t EstimateSize() const {
    return builder_.GetSize() + (extents_.size() * sizeof(wire::Extent)) +
           ((keys_.size() + segments_.size()) * sizeof(flatbuffers::uoffset_t));
  }
  [[nodiscard]] bool empty() const { return keys_.empty(); }

 private:
  uint32_t AddSegment(const Segment& segment) {
    const auto [entry, is_new] = segment_indexes_.try_emplace(segment.GetId(), segments_.size());
    if (is_new) segments_.push_back(EncodeSegment(builder_, segment));
    return entry->second;
  }

  flatbuffers::FlatBufferBuilder builder_{kMaxPageSize};
  std::vector<flatbuffers::Offset<flatbuffers::String>> keys_;
  std::vector<wire::Extent> extents_;
  std::vector<flatbuffers::Offset<wire::Segment>> segments_;
  boost::unordered_flat_map<Hash128, uint32_t, std::hash<Hash128>> segment_indexes_;
  PageSummary summary_;
};

LeafEncoder::LeafEncoder() : page_(std::make_unique<Page>()) {}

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
  Page().MoveTo(output);
  return std::move(output.bytes);
}

void LeafEncoder::FlushPage() {
  if (!page_->empty()) page_->MoveTo(output_);
}

}  // namespace tidepool
