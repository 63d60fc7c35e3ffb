#include "format/manifest_page.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/serialization.h"
#include "format/manifest_encoding.h"
#include "format/page_compression.h"
#include "tidepool/dataset_path.h"

namespace tidepool {
namespace {

// Even with keys of the maximum length, a tree of this height holds 2^60 extents.
constexpr uint32_t kMaxHeight = 16;

// A leaf has at most one segment or table per extent. The limit bounds the memory of a page whose
// arrays repeat one element.
constexpr size_t kMaxSegmentCount = kMaxPageSize / sizeof(wire::Extent);

// Returns the first index in [0, count] for which `is_before` is false.
size_t FindPartitionPoint(size_t count, auto is_before) {
  const auto indexes = std::views::iota(uint32_t{0}, static_cast<uint32_t>(count));
  return std::ranges::partition_point(indexes, is_before) - indexes.begin();
}

// Returns up to 8 bytes of `key` from `offset`, as a number that sorts like them.
uint64_t AbbreviateKey(std::string_view key, size_t offset) {
  uint64_t abbreviation = 0;
  key.copy(reinterpret_cast<char*>(&abbreviation), sizeof(abbreviation), offset);
  return std::byteswap(abbreviation);
}

// Returns the last index in [0, count) for which `is_before` is true, or else 0.
size_t FindLastBefore(size_t count, auto is_before) {
  return std::max<size_t>(FindPartitionPoint(count, is_before), 1) - 1;
}

uint64_t HashSize(uint64_t size) { return MixBits(size + 1); }

// Returns the sum of HashSize() over all objects, or nullopt if the histogram is malformed.
std::optional<uint64_t> HashHistogram(const ObjectStatistics& statistics) {
  thread_local std::vector<SizeCount> histogram;
  if (!statistics.DecodeHistogram(histogram)) return std::nullopt;
  uint64_t hash = 0;
  for (const auto [size, object_count] : histogram) hash += object_count * HashSize(size);
  return hash;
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

Result<ManifestPagePtr> ManifestPage::Decode(Buffer bytes, const auto& parse) {
  auto page = std::make_shared<ManifestPage>();
  Status status = page->SetBytes(std::move(bytes));
  if (const auto* frame = status ? page->table_->compressed_page() : nullptr) {
    status = DecompressPage(std::as_bytes(std::span(frame->data(), frame->size())))
                 .and_then([&](Buffer plain) { return page->SetBytes(std::move(plain)); });
  }
  if (status) status = parse(*page);
  return status.transform([&] { return ManifestPagePtr(std::move(page)); });
}

Result<ManifestPagePtr> ManifestPage::ParseRoot(std::string_view root) {
  if (root.empty() || root.size() > kMaxPageSize) return MakeMalformedPageError("invalid size");
  return Decode(Buffer::Copy(AsBytes(root)), std::mem_fn(&ManifestPage::ParseAllEntries));
}

Result<ManifestPagePtr> ManifestPage::ParseExcerpt(Buffer bytes, ManifestPosition position) {
  if (bytes.size() > kMaxPageSize) return MakeMalformedPageError("invalid size");
  return Decode(std::move(bytes), [&](ManifestPage& page) {
    return page.table_->height() == 0 ? page.ParseExtentAt(position) : page.ParseChildAt(position);
  });
}

Result<ManifestPagePtr> ManifestPage::ParseSegmentExcerpt(Buffer bytes, uint32_t segment_index) {
  return Decode(std::move(bytes), [&](ManifestPage& page) {
    return page.ParseSegments({segment_index, size_t{segment_index} + 1}, {0, 0});
  });
}

Result<ManifestPagePtr> ManifestPage::Parse(const PageReference& reference, ByteView bytes) {
  return reference.VerifyBytes(bytes).and_then([&] { return ParseRoot(AsString(bytes)); });
}

Status ManifestPage::SetBytes(Buffer bytes) {
  bytes_ = std::move(bytes);
  const auto table = VerifyTable<wire::ManifestPage>(bytes_.span());
  if (!table) return MakeMalformedPageError("invalid encoding");
  table_ = *table;
  const uint32_t version = table_->format_version();
  if (version < kPlainManifestFormatVersion || version > kSectorManifestFormatVersion) {
    return MakeError(ErrorCode::kMalformedData,
                     "manifest format version {} is not supported: this release reads {} to {}",
                     version, kPlainManifestFormatVersion, kSectorManifestFormatVersion);
  }
  return {};
}

Status ManifestPage::ParseAllEntries() {
  if (table_->height() > 0) return ParseChildren({});
  Status status = ParseSegments({}, {}).and_then([&] { return CheckExtentArrays(); }).and_then([&] {
    return ParseExtents({});
  });
  if (!status || keys_.empty()) return status;
  for (size_t index = 0; index < keys_.size(); ++index) {
    summary_.totals.AddExtent(GetKey(index), GetExtent(index));
  }
  std::tie(summary_.first_key, summary_.first_offset) = GetPosition(0);
  std::tie(summary_.last_key, summary_.last_offset) = GetPosition(keys_.size() - 1);
  return {};
}

Status ManifestPage::ParseChildAt(ManifestPosition position) {
  const auto* children = table_->children();
  const size_t index = FindLastBefore(flatbuffers::VectorLength(children), [&](uint32_t candidate) {
    const wire::ChildPage& child = *children->Get(candidate);
    return ManifestPosition(child.first_key()->string_view(), child.first_offset()) <= position;
  });
  return ParseChildren({index, index + 1});
}

Status ManifestPage::ParseExtentAt(ManifestPosition position) {
  const auto* keys = table_->keys();
  const size_t count = flatbuffers::VectorLength(keys);
  if (Status status = CheckExtentArrays(); !status || count == 0) return status;
  const size_t index = FindLastBefore(count, [&](uint32_t candidate) {
    return ManifestPosition(keys->Get(candidate)->string_view(),
                            table_->extents()->Get(candidate)->object_offset()) <= position;
  });
  summary_.last_key = keys->Get(count - 1)->string_view();
  const wire::Extent& extent = *table_->extents()->Get(index);
  const size_t segment_index = extent.segment_index();
  const size_t table_number = extent.segment_table_number();
  const Status status = table_number == 0
                            ? ParseSegments({segment_index, segment_index + 1}, {0, 0})
                            : ParseSegments({0, 0}, {table_number - 1, table_number});
  return status.and_then([&] { return ParseExtents({index, index + 1}); });
}

Status ManifestPage::ParseSegments(IndexRange segments, IndexRange tables) {
  const size_t table_count = flatbuffers::VectorLength(table_->segment_tables());
  if (table_->segments() == nullptr ||
      table_->segments()->size() + table_count > kMaxSegmentCount) {
    return MakeMalformedPageError("invalid segment count");
  }
  first_segment_index_ = segments.begin;
  first_table_index_ = tables.begin;
  segments.end = std::min<size_t>(segments.end, table_->segments()->size());
  segments_.reserve(segments.end - std::min(segments.begin, segments.end));
  for (size_t index = segments.begin; index < segments.end; ++index) {
    std::optional<Segment> segment = DecodeSegment(*table_->segments()->Get(index));
    if (!segment) return MakeMalformedPageError("invalid segment");
    segments_.push_back(*std::move(segment));
  }
  for (size_t index = tables.begin; index < std::min(tables.end, table_count); ++index) {
    std::optional<PageReference> reference = DecodeReference(*table_->segment_tables()->Get(index));
    if (!reference) return MakeMalformedPageError("invalid reference to a segment table");
    segment_tables_.push_back(*std::move(reference));
  }
  return {};
}

Status ManifestPage::CheckExtentArrays() const {
  const size_t count = flatbuffers::VectorLength(table_->extents());
  if (flatbuffers::VectorLength(table_->keys()) != count ||
      (count > 0 && !HasAlignedElements(*table_->extents()))) {
    return MakeMalformedPageError("inconsistent arrays");
  }
  return {};
}

Status ManifestPage::ParseExtents(IndexRange range) {
  const size_t end = std::min<size_t>(range.end, flatbuffers::VectorLength(table_->extents()));
  if (end == 0) return {};
  extents_ = table_->extents()->Get(range.begin);
  keys_.reserve(end - range.begin);
  for (size_t index = 0; index < end - range.begin; ++index) {
    const std::string_view key = table_->keys()->Get(range.begin + index)->string_view();
    if (!ValidateKey(key)) return MakeMalformedPageError("invalid key");
    keys_.emplace_back(AsBytes(key).data() - bytes_.data(), key.size());
    if (!IsValidExtent(extents_[index])) return MakeMalformedPageError("invalid extent");
    if (index > 0 && GetPosition(index - 1) >= GetPosition(index)) {
      return MakeMalformedPageError("unsorted extents");
    }
  }
  return {};
}

Status ManifestPage::ParseChildren(IndexRange range) {
  if (table_->height() > kMaxHeight || table_->children() == nullptr ||
      table_->children()->empty()) {
    return MakeMalformedPageError("invalid height or child count");
  }
  const size_t end = std::min<size_t>(range.end, table_->children()->size());
  for (size_t index = range.begin; index < end; ++index) {
    std::optional<ChildPage> child =
        DecodeChildPage(*table_->children()->Get(index), table_->height() - 1);
    if (!child) return MakeMalformedPageError("invalid child");
    // Disjoint ranges also prevent a page from being reachable along several paths.
    if (!children_.empty() && children_.back().summary.last() >= child->summary.first()) {
      return MakeMalformedPageError("unsorted children");
    }
    children_.push_back(*std::move(child));
  }
  summary_ = SummarizeChildren(children_);
  common_prefix_length_ =
      std::ranges::mismatch(summary_.first_key, summary_.last_key).in1 - summary_.first_key.begin();
  child_abbreviations_.reserve(children_.size());
  for (const ChildPage& child : children_) {
    child_abbreviations_.push_back(AbbreviateKey(child.summary.first_key, common_prefix_length_));
  }
  return {};
}

bool ManifestPage::IsInsideSegment(uint32_t index, uint32_t offset, uint32_t length) const {
  return index - first_segment_index_ < segments_.size() &&
         uint64_t{offset} + length <= segments_[index - first_segment_index_].length;
}

bool ManifestPage::IsValidExtent(const wire::Extent& extent) const {
  if (extent.length() == 0) return extent.object_size() == 0 && extent.object_offset() == 0;
  const size_t table_number = extent.segment_table_number();
  const bool has_segment =
      table_number == 0
          ? IsInsideSegment(extent.segment_index(), extent.segment_offset(), extent.length())
          : table_number - 1 - first_table_index_ < segment_tables_.size();
  return has_segment && !extent.is_removal() && extent.object_size() <= INT64_MAX &&
         extent.length() <= extent.object_size() &&
         extent.object_offset() <= extent.object_size() - extent.length();
}

size_t ManifestPage::GetMemorySize() const {
  // Each decoded element also copies its strings and checksums.
  constexpr size_t kDecodedSize = 512;
  const size_t decoded_count = segments_.size() + segment_tables_.size() + children_.size();
  size_t size = sizeof(*this) + bytes_.size() + (decoded_count * kDecodedSize);
  for (const ChildPage& child : children_)
    size += child.statistics ? child.statistics->EstimateSize() : 0;
  return size;
}

Status ManifestPage::VerifySummary(const ChildPage& child) const {
  if (summary_ != child.summary) return MakeMalformedPageError("it contradicts its parent");
  if (child.statistics && HashHistogram(*child.statistics) != HashObjectSizes())
    return MakeMalformedPageError("it contradicts the size histogram in its parent");
  return {};
}

uint64_t ManifestPage::HashObjectSizes() const {
  uint64_t hash = 0;
  for (const wire::Extent& extent : std::span(extents_, keys_.size())) {
    if (extent.object_offset() == 0 && !extent.is_removal()) hash += HashSize(extent.object_size());
  }
  for (const ChildPage& child : children_) {
    if (child.statistics) hash += HashHistogram(*child.statistics).value_or(0);
  }
  return hash;
}

const ChildPage* ManifestPage::FindChild(ManifestPosition position) const {
  const std::string_view prefix(summary_.first_key.data(), common_prefix_length_);
  if (!position.first.starts_with(prefix)) return nullptr;
  const uint64_t abbreviation = AbbreviateKey(position.first, common_prefix_length_);
  const size_t end = FindPartitionPoint(children_.size(), [&](size_t index) {
    if (child_abbreviations_[index] != abbreviation)
      return child_abbreviations_[index] < abbreviation;
    return children_[index].summary.first() <= position;
  });
  if (end == 0 || children_[end - 1].summary.last_key < position.first) return nullptr;
  return &children_[end - 1];
}

void ManifestPage::PrefetchExtent(size_t index) const {
  __builtin_prefetch(&keys_[index]);
  __builtin_prefetch(&extents_[index]);
}

ManifestPosition ManifestPage::GetPosition(size_t index) const {
  return {GetKey(index), extents_[index].object_offset()};
}

Extent ManifestPage::GetExtent(size_t index) const {
  const wire::Extent& encoded = extents_[index];
  Extent extent{.object_size = encoded.object_size(),
                .object_checksum = encoded.object_checksum(),
                .object_offset = encoded.object_offset(),
                .length = encoded.length(),
                .segment_offset = encoded.segment_offset(),
                .is_removal = encoded.is_removal()};
  if (extent.length == 0) return extent;
  if (const size_t number = encoded.segment_table_number(); number > 0) {
    extent.link = {.table = &segment_tables_[number - 1 - first_table_index_],
                   .index = encoded.segment_index()};
  } else {
    extent.segment = &segments_[encoded.segment_index() - first_segment_index_];
  }
  return extent;
}

Result<const Segment*> ManifestPage::GetLinkedSegment(const Extent& extent) const {
  if (!IsInsideSegment(extent.link.index, extent.segment_offset, extent.length)) {
    return MakeMalformedPageError("an extent contradicts its segment table");
  }
  return &segments_[extent.link.index - first_segment_index_];
}

size_t ManifestPage::FindLowerBound(std::string_view key) const {
  return FindPartitionPoint(extent_count(), [&](size_t index) { return GetKey(index) < key; });
}

uint64_t ManifestPage::CountObjects(size_t extent_index) const {
  return std::ranges::count(std::span(extents_, extent_index), 0, &wire::Extent::object_offset);
}

size_t ManifestPage::FindObject(uint64_t object_count) const {
  if (summary_.totals.object_count == extent_count()) return std::min(object_count, extent_count());
  size_t index = 0;
  while (index < extent_count() && (extents_[index].object_offset() != 0 || object_count-- > 0))
    ++index;
  return index;
}

std::optional<Extent> ManifestPage::FindExtent(ManifestPosition position) const {
  const size_t end = FindPartitionPoint(
      extent_count(), [&](size_t index) { return GetPosition(index) <= position; });
  if (end == 0 || GetKey(end - 1) != position.first) return std::nullopt;
  return GetExtent(end - 1);
}

}  // namespace tidepool
