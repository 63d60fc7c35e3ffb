#include "format/manifest_walk.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/sync.h"
#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr size_t kMaxCachedTableBytes = size_t{32} << 20;
constexpr size_t kMaxVisitedPageCount = size_t{1} << 20;

}  // namespace

// Pages are visited as they arrive, so a slow load delays no other.
Task<Status> ManifestWalker::Walk(ManifestRoot root) {
  const Result<ManifestPagePtr> root_page = ManifestPage::ParseRoot(root);
  if (!root_page) co_return std::unexpected(root_page.error());
  UnreadPages unread;
  std::deque<Result<ManifestPagePtr>> loaded;
  Signal arrived;
  TaskGroup loads;
  const auto load_child = [&](std::shared_ptr<const ChildPage> child) -> Task<> {
    const Result<ManifestPagePtr> page = co_await loader_(child->reference);
    loaded.push_back(page.and_then([&](const ManifestPagePtr& parsed) {
      return parsed->VerifySummary(*child).transform([&] { return parsed; });
    }));
    arrived.NotifyAll();
  };
  Status status = co_await VisitPage(*root_page, unread);
  for (size_t started_count = 0; status && (started_count > 0 || !unread.empty());) {
    for (; started_count < concurrency_ && !unread.empty(); ++started_count) {
      loads.Spawn(load_child(std::move(unread.back())));
      unread.pop_back();
    }
    while (loaded.empty()) co_await arrived.Wait();
    const Result<ManifestPagePtr> page = std::move(loaded.front());
    loaded.pop_front();
    --started_count;
    status = DiscardValue(page);
    if (page) status = co_await VisitPage(*page, unread);
  }
  // A source client backs off after many cancelled reads.
  co_await loads.Join();
  co_return status;
}

Task<Status> ManifestWalker::VisitPage(ManifestPagePtr page, UnreadPages& unread) {
  if (Status status = co_await LoadSegmentTables(*page); !status) co_return status;
  for (const ChildPage& child : page->children() | std::views::reverse) {
    VisitReference(child.reference);
    if (visited_pages_.size() == kMaxVisitedPageCount) visited_pages_.clear();
    if (visited_pages_.insert(child.reference.GetId()).second) unread.emplace_back(page, &child);
  }
  co_return VisitLeaf(*page);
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
  co_return co_await ForEachConcurrently(missing.size(), concurrency_, load_table);
}

// A table may also hold segments of replaced objects, which must not be visited.
Status ManifestWalker::VisitLeaf(const ManifestPage& leaf) {
  const std::span<const Segment> segments = leaf.segments();
  std::vector<uint32_t> ends(segments.size());
  for (size_t index = 0; index < leaf.extent_count(); ++index) {
    const Extent extent = leaf.GetExtent(index);
    // A read verifies whole blocks.
    const auto end =
        static_cast<uint32_t>(CountBlocks(extent.segment_offset + extent.length) * kBlockSize);
    if (extent.segment != nullptr) {
      uint32_t& segment_end = ends[extent.segment - segments.data()];
      segment_end = std::max(segment_end, end);
    }
    if (extent.link.table == nullptr) continue;
    const auto segment = tables_.at(extent.link.table->GetId())->GetLinkedSegment(extent);
    if (!segment) return std::unexpected(segment.error());
    uint32_t& visited_end = visited_segments_[*segment];
    if (end <= visited_end) continue;
    visited_end = end;
    VisitSegment(**segment, end);
  }
  for (size_t index = 0; index < segments.size(); ++index)
    VisitSegment(segments[index], ends[index]);
  return {};
}

// The bytes after `end` may be those of replaced objects, whose loss is no damage.
void ManifestWalker::VisitSegment(const Segment& segment, uint32_t end) {
  if (segment.checksum_table) VisitReference(*segment.checksum_table);
  if (!segment.blob.store.empty()) {
    if (visit_import_) visit_import_(segment);
    return;
  }
  end = std::min(end, segment.length);
  for (uint32_t index = 0; index < segment.CountParts(); ++index) {
    const uint64_t min_size =
        segment.part_size == 0
            ? segment.offset + end
            : std::min(segment.part_size, end - std::min(end, index * segment.part_size));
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
