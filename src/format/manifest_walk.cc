#include "format/manifest_walk.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr size_t kConcurrentPageCount = 32;
constexpr size_t kMaxCachedTableBytes = size_t{32} << 20;
constexpr size_t kMaxVisitedPageCount = size_t{1} << 20;

}  // namespace

Task<Status> ManifestWalker::Walk(ManifestRoot root) {
  Result<ManifestPagePtr> root_page = ManifestPage::ParseRoot(root);
  if (!root_page) co_return std::unexpected(root_page.error());
  co_return co_await VisitPage(*std::move(root_page));
}

// The recursion is as deep as the manifest, whose heights VerifySummary checks.
Task<Status> ManifestWalker::VisitPage(ManifestPagePtr page) {
  if (Status status = co_await LoadSegmentTables(*page); !status) co_return status;
  if (Status status = VisitLeaf(*page); !status) co_return status;
  std::vector<const ChildPage*> new_children;
  for (const ChildPage& child : page->children()) {
    VisitReference(child.reference);
    if (visited_pages_.size() == kMaxVisitedPageCount) visited_pages_.clear();
    if (visited_pages_.insert(child.reference.GetId()).second) new_children.push_back(&child);
  }
  for (const auto chunk : new_children | std::views::chunk(kConcurrentPageCount)) {
    std::vector<Task<Result<ManifestPagePtr>>> loads;
    for (const ChildPage* child : chunk) loads.push_back(loader_(child->reference));
    const std::vector<Result<ManifestPagePtr>> pages = co_await WhenAll(std::move(loads));
    for (const auto& [child, loaded] : std::views::zip(chunk, pages)) {
      if (!loaded) co_return std::unexpected(loaded.error());
      Status status = (*loaded)->VerifySummary(*child);
      if (status) status = co_await VisitPage(*loaded);
      if (!status) co_return status;
    }
  }
  co_return {};
}

Task<Status> ManifestWalker::LoadSegmentTables(const ManifestPage& leaf) {
  if (table_bytes_ > kMaxCachedTableBytes) {
    table_bytes_ = 0;
    tables_.clear();
    visited_segments_.clear();
  }
  std::vector<const PageReference*> missing;
  for (const PageReference& table : leaf.segment_tables()) {
    if (!tables_.contains(table.GetId())) missing.push_back(&table);
    VisitReference(table);
  }
  auto load_table = [&](size_t index) -> Task<Status> {
    co_return (co_await loader_(*missing[index])).transform([&](ManifestPagePtr table) {
      table_bytes_ += table->GetMemorySize();
      tables_.emplace(missing[index]->GetId(), std::move(table));
    });
  };
  co_return co_await ForEachConcurrently(missing.size(), kConcurrentPageCount, load_table);
}

// A table may also hold segments of replaced objects, which must not be visited.
Status ManifestWalker::VisitLeaf(const ManifestPage& leaf) {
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

void ManifestWalker::VisitSegment(const Segment& segment) {
  if (segment.checksum_table) VisitReference(*segment.checksum_table);
  if (!segment.blob.store.empty()) {
    if (visit_import_) visit_import_(segment);
    return;
  }
  for (uint32_t index = 0; index < segment.CountParts(); ++index) {
    const uint64_t min_size =
        segment.part_size == 0
            ? segment.offset + segment.length
            : std::min(segment.part_size, segment.length - (index * segment.part_size));
    visit_blob_(segment.GetPartName(index), min_size);
  }
}

void ManifestWalker::VisitReference(const PageReference& reference) {
  visit_blob_(reference.blob, reference.offset + reference.length);
}

Task<Status> WalkManifestBlobs(PageLoader loader, ManifestRoot root, BlobVisitor visit_blob) {
  ManifestWalker walker(std::move(loader), std::move(visit_blob));
  co_return co_await walker.Walk(std::move(root));
}

}  // namespace tidepool
