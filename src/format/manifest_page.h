// A manifest is a B+ tree of immutable pages linked by SHA-256. Its leaves hold extents, sorted by
// key and then by offset in the object, so an object of any size fits. A writer's fragment is a
// manifest too, and may also hold removals.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/task.h"
#include "format/object_statistics.h"
#include "format/page_reference.h"
#include "format/segment.h"

namespace tidepool {
namespace wire {
struct Extent;
struct ManifestPage;
}  // namespace wire

inline constexpr uint32_t kPlainManifestFormatVersion = 1;
// Adds compression and segment tables. Only the pages that use them have this version.
inline constexpr uint32_t kCompactManifestFormatVersion = 2;
// Adds sector checksums. Only the pages with a segment that has them have this version.
inline constexpr uint32_t kSectorManifestFormatVersion = 3;

// The root page is stored in the catalog and travels in read plans, rather than in a blob.
using ManifestRoot = std::string;
inline constexpr size_t kMaxManifestRootSize = 4096;

// A key and an offset in its object.
using ManifestPosition = std::pair<std::string_view, uint64_t>;

// The position of a segment in a segment table: a page of segments that many leaves share.
struct SegmentLink {
  const PageReference* table = nullptr;  // Not owned.
  uint32_t index = 0;
};

// Maps a range of an object to a range of a segment. An empty object or a removal has one extent
// of length 0, without a segment. In a leaf, any other extent has either `segment` or `link`.
struct Extent {
  uint64_t object_size = 0;
  uint64_t object_checksum = 0;
  uint64_t object_offset = 0;
  uint32_t length = 0;
  uint32_t segment_offset = 0;
  const Segment* segment = nullptr;  // Not owned.
  SegmentLink link;
  bool is_removal = false;
};

struct ManifestTotals {
  uint64_t object_count = 0;
  uint64_t byte_count = 0;
  uint64_t removal_count = 0;
  // The sum of a hash of each key, size and checksum. It is independent of the stored layout.
  uint64_t content_hash = 0;

  void AddExtent(std::string_view key, const Extent& extent);
  ManifestTotals& operator+=(const ManifestTotals& other);
  bool operator==(const ManifestTotals&) const = default;
};

// What a parent page records about the subtree below a child.
struct PageSummary {
  uint32_t height = 0;  // 0 for a leaf.
  std::string first_key;
  uint64_t first_offset = 0;
  std::string last_key;
  uint64_t last_offset = 0;
  ManifestTotals totals;

  [[nodiscard]] ManifestPosition first() const { return {first_key, first_offset}; }
  [[nodiscard]] ManifestPosition last() const { return {last_key, last_offset}; }
  bool operator==(const PageSummary&) const = default;
};

struct ChildPage {
  PageSummary summary;
  PageReference reference;
  // If a page has them, so do its children.
  std::optional<ObjectStatistics> statistics;
};

// Returns the summary of the parent of `children`, which must not be empty.
PageSummary SummarizeChildren(std::span<const ChildPage> children);

class ManifestPage;
using ManifestPagePtr = std::shared_ptr<const ManifestPage>;

// Reads a page and returns ManifestPage::Parse(reference, bytes).
using PageLoader = std::function<Task<Result<ManifestPagePtr>>(PageReference)>;

// A validated page. Immutable, so threads may share it. Keys and extents point into the page.
class ManifestPage {
 public:
  // Both refuse malformed input in time and memory bounded by kMaxPageSize.
  static Result<ManifestPagePtr> ParseRoot(std::string_view root);
  static Result<ManifestPagePtr> Parse(const PageReference& reference, ByteView bytes);

  // An excerpt decodes and validates a single entry, and behaves like a page without the others.
  // Of its summary, only `height` and a leaf's `last_key` describe the whole page. The caller must
  // have verified `bytes` against the checksums in the page's reference.
  // Returns the excerpt that answers FindChild(position) or FindExtent(position).
  static Result<ManifestPagePtr> ParseExcerpt(Buffer bytes, ManifestPosition position);
  // Returns the excerpt of a segment table that answers GetLinkedSegment() for `segment_index`.
  static Result<ManifestPagePtr> ParseSegmentExcerpt(Buffer bytes, uint32_t segment_index);

  [[nodiscard]] const PageSummary& summary() const { return summary_; }
  [[nodiscard]] size_t GetMemorySize() const;
  // Returns kMalformedData unless this page is what its parent recorded in `child`.
  [[nodiscard]] Status VerifySummary(const ChildPage& child) const;

  [[nodiscard]] std::span<const ChildPage> children() const { return children_; }
  // Returns the child that FindExtent(position) must descend into, or null if the key is absent.
  [[nodiscard]] const ChildPage* FindChild(ManifestPosition position) const;

  [[nodiscard]] size_t extent_count() const { return keys_.size(); }
  [[nodiscard]] std::span<const Segment> segments() const { return segments_; }
  [[nodiscard]] std::span<const PageReference> segment_tables() const { return segment_tables_; }
  [[nodiscard]] std::string_view GetKey(size_t index) const {
    return AsString(bytes_.span().subspan(keys_[index].offset, keys_[index].length));
  }
  [[nodiscard]] Extent GetExtent(size_t index) const;
  // Starts to load the extent and the location of its key into the processor cache.
  void PrefetchExtent(size_t index) const;
  // Returns the index of the first extent whose key is not less than `key`.
  [[nodiscard]] size_t FindLowerBound(std::string_view key) const;
  // Returns how many objects start in the extents before `extent_index`.
  [[nodiscard]] uint64_t CountObjects(size_t extent_index) const;
  // Returns the index of the extent that starts the object after `object_count` others, or the end.
  [[nodiscard]] size_t FindObject(uint64_t object_count) const;
  // Returns the key's last extent that starts at or before the offset.
  [[nodiscard]] std::optional<Extent> FindExtent(ManifestPosition position) const;

  // Returns the segment of `extent`, which links to this segment table.
  [[nodiscard]] Result<const Segment*> GetLinkedSegment(const Extent& extent) const;

 private:
  // Locates a key in `bytes_` without the dependent loads of a FlatBuffers lookup.
  struct KeyLocation {
    uint16_t offset;
    uint16_t length;
  };
  static_assert(kMaxPageSize <= UINT16_MAX + 1);

  // The elements [begin, end) of an encoded array. `end` may exceed the array's size.
  struct IndexRange {
    size_t begin = 0;
    size_t end = SIZE_MAX;
  };

  static Result<ManifestPagePtr> Decode(Buffer bytes, const auto& parse);
  [[nodiscard]] ManifestPosition GetPosition(size_t index) const;
  [[nodiscard]] bool IsInsideSegment(uint32_t index, uint32_t offset, uint32_t length) const;
  [[nodiscard]] bool IsValidExtent(const wire::Extent& extent) const;
  [[nodiscard]] uint64_t HashObjectSizes() const;
  Status SetBytes(Buffer bytes);
  Status ParseSegments(IndexRange segments, IndexRange tables);
  [[nodiscard]] Status CheckExtentArrays() const;
  Status ParseExtents(IndexRange range);
  Status ParseChildren(IndexRange range);
  Status ParseAllEntries();
  Status ParseChildAt(ManifestPosition position);
  Status ParseExtentAt(ManifestPosition position);

  Buffer bytes_;
  std::vector<KeyLocation> keys_;
  const wire::Extent* extents_ = nullptr;
  std::vector<Segment> segments_;
  const wire::ManifestPage* table_ = nullptr;
  PageSummary summary_;
  std::vector<PageReference> segment_tables_;
  std::vector<ChildPage> children_;
  // A search index that is contiguous, unlike the keys: the 8 bytes of each child's first key that
  // follow the `common_prefix_length_` bytes shared by all keys of the page.
  std::vector<uint64_t> child_abbreviations_;
  size_t common_prefix_length_ = 0;
  // The encoded indexes of `segments_[0]` and `segment_tables_[0]`: 0 except in an excerpt.
  size_t first_segment_index_ = 0;
  size_t first_table_index_ = 0;
};

}  // namespace tidepool
