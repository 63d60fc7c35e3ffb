#include "format/manifest_page.h"

#include <algorithm>
#include <ranges>

#include "base/serialization.h"
#include "format/manifest_encoding.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Even with keys of the maximum length, a tree of this height holds 2^60 extents.
constexpr uint32_t kMaxHeight = 16;

std::unexpected<Error> MakeMalformedError(std::string_view reason) {
  return MakeError(ErrorCode::kMalformedData, "malformed manifest page: {}", reason);
}

bool IsValidExtent(const wire::Extent& extent, std::span<const Segment> segments) {
  if (extent.length() == 0) return extent.object_size() == 0 && extent.object_offset() == 0;
  return !extent.is_removal() && extent.object_size() <= INT64_MAX &&
         extent.length() <= extent.object_size() &&
         extent.object_offset() <= extent.object_size() - extent.length() &&
         extent.segment_index() < segments.size() &&
         uint64_t{extent.segment_offset()} + extent.length() <=
             segments[extent.segment_index()].length;
}

// Returns the first index in [0, count] for which `is_before` is false.
size_t FindPartitionPoint(size_t count, auto is_before) {
  const auto indexes = std::views::iota(uint32_t{0}, static_cast<uint32_t>(count));
  return std::ranges::partition_point(indexes, is_before) - indexes.begin();
}

}  // namespace

void ManifestTotals::AddExtent(std::string_view key, const Extent& extent) {
  byte_count += extent.length;
  if (extent.object_offset != 0) return;
  ++(extent.is_removal ? removal_count : object_count);
  const uint64_t seed =
      extent.is_removal ? 1 : MixBits(extent.object_size) + extent.object_checksum;
  content_hash += ComputeHash64(AsBytes(key), seed);
}

ManifestTotals& ManifestTotals::operator+=(const ManifestTotals& other) {
  object_count += other.object_count;
  byte_count += other.byte_count;
  removal_count += other.removal_count;
  content_hash += other.content_hash;
  return *this;
}

PageSummary SummarizeChildren(std::span<const ChildPage> children) {
  PageSummary summary = children.front().summary;
  ++summary.height;
  summary.last_key = children.back().summary.last_key;
  summary.last_offset = children.back().summary.last_offset;
  for (const ChildPage& child : children.subspan(1)) summary.totals += child.summary.totals;
  return summary;
}

Result<ManifestPagePtr> ManifestPage::ParseRoot(std::string_view root) {
  if (root.empty() || root.size() > kMaxPageSize) return MakeMalformedError("invalid size");
  auto page = std::make_shared<ManifestPage>();
  page->bytes_ = Buffer::Copy(AsBytes(root));
  const auto table = VerifyTable<wire::ManifestPage>(page->bytes_.span());
  if (!table) return MakeMalformedError("invalid encoding");
  page->table_ = *table;
  if (page->table_->format_version() != kManifestFormatVersion) {
    return MakeError(ErrorCode::kMalformedData,
                     "manifest format version {} is not supported: this release reads version {}",
                     page->table_->format_version(), kManifestFormatVersion);
  }
  const Status status = page->table_->height() == 0 ? page->ParseLeaf() : page->ParseChildren();
  return status.transform([&] { return ManifestPagePtr(std::move(page)); });
}

Result<ManifestPagePtr> ManifestPage::Parse(const PageReference& reference, ByteView bytes) {
  return reference.VerifyBytes(bytes).and_then([&] { return ParseRoot(AsString(bytes)); });
}

Status ManifestPage::ParseLeaf() {
  const auto* extents = table_->extents();
  if (table_->keys() == nullptr || extents == nullptr || table_->segments() == nullptr ||
      table_->keys()->size() != extents->size() || table_->segments()->size() > extents->size() ||
      !HasAlignedElements(*extents)) {
    return MakeMalformedError("inconsistent arrays");
  }
  segments_.reserve(table_->segments()->size());
  for (const wire::Segment* encoded : *table_->segments()) {
    std::optional<Segment> segment = DecodeSegment(*encoded);
    if (!segment) return MakeMalformedError("invalid segment");
    segments_.push_back(*std::move(segment));
  }
  extent_count_ = extents->size();
  for (size_t index = 0; index < extent_count_; ++index) {
    if (!ValidateKey(GetKey(index))) return MakeMalformedError("invalid key");
    if (!IsValidExtent(*extents->Get(index), segments_))
      return MakeMalformedError("invalid extent");
    if (index > 0 && GetPosition(index - 1) >= GetPosition(index)) {
      return MakeMalformedError("unsorted extents");
    }
    summary_.totals.AddExtent(GetKey(index), GetExtent(index));
  }
  if (extent_count_ > 0) {
    std::tie(summary_.first_key, summary_.first_offset) = GetPosition(0);
    std::tie(summary_.last_key, summary_.last_offset) = GetPosition(extent_count_ - 1);
  }
  return {};
}

Status ManifestPage::ParseChildren() {
  if (table_->height() > kMaxHeight || table_->children() == nullptr ||
      table_->children()->empty()) {
    return MakeMalformedError("invalid height or child count");
  }
  for (const wire::ChildPage* encoded : *table_->children()) {
    std::optional<ChildPage> child = DecodeChildPage(*encoded, table_->height() - 1);
    if (!child) return MakeMalformedError("invalid child");
    // Disjoint ranges also prevent a page from being reachable along several paths.
    if (!children_.empty() && children_.back().summary.last() >= child->summary.first()) {
      return MakeMalformedError("unsorted children");
    }
    children_.push_back(*std::move(child));
  }
  summary_ = SummarizeChildren(children_);
  return {};
}

size_t ManifestPage::GetMemorySize() const {
  // Each decoded segment and child also copies its strings and checksums.
  constexpr size_t kDecodedSize = 512;
  return sizeof(*this) + bytes_.size() + ((segments_.size() + children_.size()) * kDecodedSize);
}

Status ManifestPage::VerifySummary(const ChildPage& child) const {
  if (summary_ != child.summary) return MakeMalformedError("it contradicts its parent");
  return {};
}

const ChildPage* ManifestPage::FindChild(ManifestPosition position) const {
  const size_t end = FindPartitionPoint(
      children_.size(), [&](size_t index) { return children_[index].summary.first() <= position; });
  if (end == 0 || children_[end - 1].summary.last_key < position.first) return nullptr;
  return &children_[end - 1];
}

std::string_view ManifestPage::GetKey(size_t index) const {
  return table_->keys()->Get(index)->string_view();
}

ManifestPosition ManifestPage::GetPosition(size_t index) const {
  return {GetKey(index), table_->extents()->Get(index)->object_offset()};
}

Extent ManifestPage::GetExtent(size_t index) const {
  const wire::Extent& extent = *table_->extents()->Get(index);
  return {.object_size = extent.object_size(),
          .object_checksum = extent.object_checksum(),
          .object_offset = extent.object_offset(),
          .length = extent.length(),
          .segment_offset = extent.segment_offset(),
          .segment = extent.length() == 0 ? nullptr : &segments_[extent.segment_index()],
          .is_removal = extent.is_removal()};
}

size_t ManifestPage::FindLowerBound(std::string_view key) const {
  return FindPartitionPoint(extent_count_, [&](size_t index) { return GetKey(index) < key; });
}

std::optional<Extent> ManifestPage::FindExtent(ManifestPosition position) const {
  const size_t end = FindPartitionPoint(
      extent_count_, [&](size_t index) { return GetPosition(index) <= position; });
  if (end == 0 || GetKey(end - 1) != position.first) return std::nullopt;
  return GetExtent(end - 1);
}

}  // namespace tidepool
