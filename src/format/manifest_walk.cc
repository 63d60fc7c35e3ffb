#include "format/manifest_walk.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

#include "format/manifest_cursor.h"

namespace tidepool {
namespace {

constexpr size_t kConcurrentPageCount = 32;
constexpr size_t kMaxCachedTableCount = 512;

class ManifestWalker {
 public:
  ManifestWalker(PageLoader loader, BlobVisitor visit_blob)
      : loader_(std::move(loader)), visit_blob_(std::move(visit_blob)) {}

  Task<Status> VisitPages(ManifestPagePtr root) {
    ManifestCursor cursor(loader_, std::move(root), kConcurrentPageCount);
    Status status;
    while (status && !cursor.IsAtEnd()) {
      if (const ChildPage* page = cursor.PeekPage()) {
        visit_blob_(page->reference.blob);
        status = co_await cursor.EnterPage();
      } else {
        status = co_await LoadSegmentTables(*cursor.leaf());
        if (status) status = VisitLeaf(*cursor.leaf());
        cursor.SkipLeaf();
      }
    }
    co_return status;
  }

 private:
  Task<Status> LoadSegmentTables(const ManifestPage& leaf) {
    if (tables_.size() > kMaxCachedTableCount) {
      tables_.clear();
      visited_segments_.clear();
    }
    std::vector<const PageReference*> missing;
    for (const PageReference& table : leaf.segment_tables()) {
      if (!tables_.contains(table.GetId())) missing.push_back(&table);
      visit_blob_(table.blob);
    }
    auto load_table = [&](size_t index) -> Task<Status> {
      co_return (co_await loader_(*missing[index])).transform([&](ManifestPagePtr table) {
        tables_.emplace(missing[index]->GetId(), std::move(table));
      });
    };
    co_return co_await ForEachConcurrently(missing.size(), kConcurrentPageCount, load_table);
  }

  // A table may also hold segments of replaced objects, which must not be visited.
  Status VisitLeaf(const ManifestPage& leaf) {
    for (const Segment& segment : leaf.segments()) VisitSegment(segment);
    for (size_t index = 0; index < leaf.extent_count(); ++index) {
      const Extent extent = leaf.GetExtent(index);
      if (extent.link.table == nullptr) continue;
      const auto segment = tables_.at(extent.link.table->GetId())->GetLinkedSegment(extent);
      if (!segment) return std::unexpected(segment.error());
      if (visited_segments_.insert(*segment).second) VisitSegment(**segment);
    }
    return {};
  }

  void VisitSegment(const Segment& segment) {
    if (segment.checksum_table) visit_blob_(segment.checksum_table->blob);
    if (!segment.blob.store.empty()) return;
    for (uint32_t index = 0; index < segment.CountParts(); ++index) {
      visit_blob_(segment.GetPartName(index));
    }
  }

  PageLoader loader_;
  BlobVisitor visit_blob_;
  boost::unordered_flat_map<Hash128, ManifestPagePtr, std::hash<Hash128>> tables_;
  boost::unordered_flat_set<const Segment*> visited_segments_;  // They point into `tables_`.
};

}  // namespace

Task<Status> WalkManifestBlobs(PageLoader loader, ManifestRoot root, BlobVisitor visit_blob) {
  Result<ManifestPagePtr> root_page = ManifestPage::ParseRoot(root);
  if (!root_page) co_return std::unexpected(root_page.error());
  ManifestWalker walker(std::move(loader), std::move(visit_blob));
  co_return co_await walker.VisitPages(*std::move(root_page));
}

}  // namespace tidepool
