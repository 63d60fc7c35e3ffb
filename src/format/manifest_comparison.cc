#include "format/manifest_comparison.h"

#include <unordered_map>
#include <utility>

#include "format/damage.h"
#include "format/manifest_cursor.h"

namespace tidepool {
namespace {

constexpr size_t kMaxReadAhead = 16;
constexpr size_t kMaxCachedTableCount = 256;

ManifestPosition GetPosition(const ManifestCursor& cursor) {
  if (const ChildPage* page = cursor.PeekPage()) return page->summary.first();
  return {cursor.GetKey(), cursor.GetExtent().object_offset};
}

class ManifestComparison {
 public:
  // `other_root` may be null.
  ManifestComparison(const PageLoader& loader, const ManifestPagePtr& root,
                     const ManifestPagePtr& other_root)
      : loader_(loader),
        cursor_(loader, root, kMaxReadAhead),
        other_(loader, other_root ? other_root : root, kMaxReadAhead),
        has_other_(other_root != nullptr) {}

  Task<Status> VisitUnsharedExtents(const ExtentVisitor& visit) {
    Status status;
    while (status && !cursor_.IsAtEnd()) status = co_await AdvanceCursors(visit);
    co_return status;
  }

 private:
  Task<Status> AdvanceCursors(const ExtentVisitor& visit) {
    const ManifestPosition position = GetPosition(cursor_);
    const ChildPage* page = cursor_.PeekPage();
    const bool is_other_ahead = !has_other_ || other_.IsAtEnd() || GetPosition(other_) > position;
    if (const ChildPage* other_page = is_other_ahead ? nullptr : other_.PeekPage()) {
      if (other_page->summary.last() < position) {
        other_.SkipPage();
      } else if (page != nullptr && page->reference.GetId() == other_page->reference.GetId()) {
        cursor_.SkipPage();
        other_.SkipPage();
      } else if (page != nullptr && page->summary.height > other_page->summary.height) {
        co_return co_await cursor_.EnterPage();
      } else if (Status entered = co_await other_.EnterPage(); !entered) {
        if (!IsDamage(entered.error())) co_return entered;
        other_.SkipPage();
      }
      co_return {};
    }
    if (!is_other_ahead && GetPosition(other_) < position) {
      other_.SkipExtent();
      co_return {};
    }
    if (page != nullptr) co_return co_await cursor_.EnterPage();
    const Status status = co_await CompareExtent(visit, !is_other_ahead);
    cursor_.SkipExtent();
    co_return status;
  }

  // `has_counterpart` is whether both cursors are at one position.
  Task<Status> CompareExtent(const ExtentVisitor& visit, bool has_counterpart) {
    if (tables_.size() >= kMaxCachedTableCount) tables_.clear();
    const Result<Extent> extent = co_await ResolveLink(cursor_.GetExtent());
    if (!extent || extent->length == 0) co_return DiscardValue(extent);
    if (has_counterpart) {
      const Result<Extent> other = co_await ResolveLink(other_.GetExtent());
      if (!other && !IsDamage(other.error())) co_return DiscardValue(other);
      if (other && other->length == extent->length &&
          other->segment_offset == extent->segment_offset &&
          GetSegmentStorageId(*other->segment) == GetSegmentStorageId(*extent->segment))
        co_return {};
    }
    co_return co_await visit(*extent);
  }

  Task<Result<Extent>> ResolveLink(Extent extent) {
    if (extent.link.table == nullptr) co_return extent;
    const Hash128 id = extent.link.table->GetId();
    if (!tables_.contains(id)) {
      Result<ManifestPagePtr> loaded = co_await loader_(*extent.link.table);
      tables_.emplace(id, std::move(loaded));
    }
    co_return tables_.at(id)
        .and_then([&](const ManifestPagePtr& table) { return table->GetLinkedSegment(extent); })
        .transform([&](const Segment* segment) {
          extent.segment = segment;
          return extent;
        });
  }

  const PageLoader& loader_;
  ManifestCursor cursor_;
  ManifestCursor other_;
  bool has_other_;
  std::unordered_map<Hash128, Result<ManifestPagePtr>> tables_;
};

}  // namespace

Hash128 GetSegmentStorageId(const Segment& segment) {
  const Hash128 id = segment.GetId();
  const std::optional<PageReference>& table = segment.checksum_table;
  if (!table) return id;
  return ComputeHash128(std::as_bytes(std::span(&id, 1)),
                        ComputeHash64(AsBytes(table->blob), table->offset));
}

Task<Status> VisitUnsharedExtents(PageLoader loader, ManifestRoot root, ManifestRoot other_root,
                                  ExtentVisitor visit) {
  const Result<ManifestPagePtr> page = ManifestPage::ParseRoot(root);
  if (!page) co_return DiscardValue(page);
  ManifestComparison comparison(loader, *page,
                                ManifestPage::ParseRoot(other_root).value_or(nullptr));
  co_return co_await comparison.VisitUnsharedExtents(visit);
}

}  // namespace tidepool
