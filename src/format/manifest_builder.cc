#include "format/manifest_builder.h"

#include <unordered_map>
#include <utility>

#include "base/serialization.h"
#include "format/manifest_encoding.h"

namespace tidepool {
namespace {

// A page is closed when it reaches this size, which normally keeps it within two blocks.
constexpr size_t kTargetPageSize = (2 * kBlockSize) - 1024;

size_t EstimateIndexSize(std::span<const ChildPage> children) {
  constexpr size_t kFixedChildSize = 180;
  size_t size = 0;
  for (const ChildPage& child : children) {
    size += kFixedChildSize + child.summary.first_key.size() + child.summary.last_key.size() +
            child.reference.blob.size();
  }
  return size;
}

Buffer EncodeIndex(std::span<const ChildPage> children) {
  flatbuffers::FlatBufferBuilder builder;
  std::vector<flatbuffers::Offset<wire::ChildPage>> encoded;
  for (const ChildPage& child : children) encoded.push_back(EncodeChildPage(builder, child));
  builder.Finish(wire::CreateManifestPageDirect(builder, kManifestFormatVersion,
                                                children.front().summary.height + 1, nullptr,
                                                nullptr, nullptr, &encoded));
  return ReleaseBuffer(builder);
}

}  // namespace

class ManifestBuilder::LeafEncoder {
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

  Buffer Finish() {
    builder_.Finish(wire::CreateManifestPageDirect(builder_, kManifestFormatVersion, 0, &keys_,
                                                   &extents_, &segments_));
    return ReleaseBuffer(builder_);
  }

  [[nodiscard]] size_t EstimateSize() const {
    return builder_.GetSize() + (extents_.size() * sizeof(wire::Extent)) +
           ((keys_.size() + segments_.size()) * sizeof(flatbuffers::uoffset_t));
  }
  [[nodiscard]] bool empty() const { return keys_.empty(); }
  [[nodiscard]] const PageSummary& summary() const { return summary_; }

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
  std::unordered_map<Hash128, uint32_t> segment_indexes_;
  PageSummary summary_;
};

ManifestBuilder::ManifestBuilder(BlobUploader& uploader)
    : uploader_(uploader), leaf_(std::make_unique<LeafEncoder>()) {}

ManifestBuilder::~ManifestBuilder() = default;

void ManifestBuilder::AddExtent(std::string_view key, const Extent& extent) {
  leaf_->AddExtent(key, extent);
  if (leaf_->EstimateSize() >= kTargetPageSize) FlushLeaf();
}

void ManifestBuilder::AddLeaf(ChildPage leaf) {
  FlushLeaf();
  AddChild(std::move(leaf));
}

ManifestRoot ManifestBuilder::Finish() {
  if (levels_.empty()) {
    const Buffer page = leaf_->Finish();
    if (page.size() <= kMaxManifestRootSize) return ManifestRoot(AsString(page.span()));
    AddChild({.summary = leaf_->summary(), .reference = uploader_.AddPage(page.span())});
  } else {
    FlushLeaf();
  }
  // This ends because an index with one child always fits in a root.
  for (size_t height = 0;; ++height) {
    if (height + 1 == levels_.size()) {
      const Buffer page = EncodeIndex(levels_[height]);
      if (page.size() <= kMaxManifestRootSize) return ManifestRoot(AsString(page.span()));
    }
    FlushLevel(height);
  }
}

void ManifestBuilder::FlushLeaf() {
  if (leaf_->empty()) return;
  const auto leaf = std::exchange(leaf_, std::make_unique<LeafEncoder>());
  AddChild({.summary = leaf->summary(), .reference = uploader_.AddPage(leaf->Finish().span())});
}

void ManifestBuilder::FlushLevel(size_t height) {
  const std::vector<ChildPage> children = std::exchange(levels_[height], {});
  if (children.empty()) return;
  AddChild({.summary = SummarizeChildren(children),
            .reference = uploader_.AddPage(EncodeIndex(children).span())});
}

void ManifestBuilder::AddChild(ChildPage child) {
  const size_t height = child.summary.height;
  if (levels_.size() == height) levels_.emplace_back();
  levels_[height].push_back(std::move(child));
  if (EstimateIndexSize(levels_[height]) >= kTargetPageSize) FlushLevel(height);
}

}  // namespace tidepool
