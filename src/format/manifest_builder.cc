#include "format/manifest_builder.h"

#include <utility>

#include "base/serialization.h"
#include "format/manifest_encoding.h"

namespace tidepool {
namespace {

// Above the leaves, only a histogram of few sizes is kept, so that pages have many children.
constexpr size_t kMaxIndexHistogramSize = 128;

size_t EstimateIndexSize(std::span<const ChildPage> children) {
  constexpr size_t kFixedChildSize = 180;
  size_t size = 0;
  for (const ChildPage& child : children) {
    size += kFixedChildSize + child.summary.first_key.size() + child.summary.last_key.size() +
            child.reference.blob.size() + (child.statistics ? child.statistics->EstimateSize() : 0);
  }
  return size;
}

Buffer EncodeIndex(std::span<const ChildPage> children) {
  flatbuffers::FlatBufferBuilder builder;
  std::vector<flatbuffers::Offset<wire::ChildPage>> encoded;
  for (const ChildPage& child : children) encoded.push_back(EncodeChildPage(builder, child));
  builder.Finish(wire::CreateManifestPageDirect(builder, kPlainManifestFormatVersion,
                                                children.front().summary.height + 1, nullptr,
                                                nullptr, nullptr, &encoded));
  return ReleaseBuffer(builder);
}

}  // namespace

void ManifestBuilder::AddEncodedLeaves(EncodedLeaves leaves) {
  if (leaves.bytes.empty()) return;
  StoreLeaves();
  unstored_ = std::move(leaves);
}

void ManifestBuilder::AddStoredLeaf(ChildPage leaf) {
  StoreLeaves();
  AddChild(std::move(leaf));
}

ManifestRoot ManifestBuilder::Finish() {
  if (levels_.empty() && unstored_.leaves.size() <= 1 &&
      unstored_.bytes.size() <= kMaxManifestRootSize) {
    return unstored_.bytes.empty() ? LeafEncoder::EncodeEmptyRoot() : unstored_.bytes;
  }
  StoreLeaves();
  // This ends because an index with one child always fits in a root.
  for (size_t height = 0;; ++height) {
    if (height + 1 == levels_.size()) {
      // Statistics would displace children from the root, which adds a level to every lookup.
      std::vector<ChildPage> children = levels_[height];
      for (ChildPage& child : children) child.statistics.reset();
      const Buffer page = EncodeIndex(children);
      if (page.size() <= kMaxManifestRootSize) return ManifestRoot(AsString(page.span()));
    }
    FlushLevel(height);
  }
}

void ManifestBuilder::StoreLeaves() {
  if (unstored_.bytes.empty()) return;
  auto [bytes, leaves] = std::exchange(unstored_, {});
  const BlobPosition position = uploader_.AddPages(std::move(bytes));
  for (ChildPage& leaf : leaves) {
    leaf.reference.blob = position.blob;
    leaf.reference.offset += position.offset;
    AddChild(std::move(leaf));
  }
}

void ManifestBuilder::FlushLevel(size_t height) {
  const std::vector<ChildPage> children = std::exchange(levels_[height], {});
  if (children.empty()) return;
  ObjectStatisticsBuilder statistics;
  for (const ChildPage& child : children) statistics.AddSubtree(child.statistics);
  AddChild({.summary = SummarizeChildren(children),
            .reference = uploader_.AddPage(EncodeIndex(children).span()),
            .statistics = statistics.Finish(kMaxIndexHistogramSize)});
}

void ManifestBuilder::AddChild(ChildPage child) {
  const size_t height = child.summary.height;
  if (levels_.size() == height) levels_.emplace_back();
  levels_[height].push_back(std::move(child));
  if (EstimateIndexSize(levels_[height]) >= kTargetPageSize) FlushLevel(height);
}

}  // namespace tidepool
