#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "format/manifest_page.h"

namespace tidepool {

// `min_size` is the end of the range of the blob that some of its references need.
using BlobVisitor = std::function<void(const std::string& name, uint64_t min_size)>;

// Calls `visit_blob` at least once with the name of each blob of the cluster's own source that the
// manifests need: data, checksum tables and pages. Imported objects are omitted. Pages that several
// manifests share are read once, as far as a bounded memory remembers them. Not thread-safe.
class ManifestWalker {
 public:
  // For a walk of whole versions, of which few run at once.
  static constexpr size_t kVersionConcurrency = 128;

  // `concurrency` counts the pages that are being read.
  ManifestWalker(PageLoader loader, BlobVisitor visit_blob, size_t concurrency = 32)
      : loader_(std::move(loader)), visit_blob_(std::move(visit_blob)), concurrency_(concurrency) {}

  // Sets a function that is called with each segment that is imported in place.
  void SetImportVisitor(std::function<void(const Segment&)> visit) {
    visit_import_ = std::move(visit);
  }

  // After an error, later calls may omit blobs.
  Task<Status> Walk(ManifestRoot root);

 private:
  // A stack, whose elements share the ownership of their parent pages.
  using UnreadPages = std::vector<std::shared_ptr<const ChildPage>>;

  Task<Status> VisitPage(ManifestPagePtr page, UnreadPages& unread);
  Task<Status> LoadSegmentTables(const ManifestPage& leaf);
  Status VisitLeaf(const ManifestPage& leaf);
  void VisitSegment(const Segment& segment, uint32_t end);
  void VisitReference(const PageReference& reference);

  PageLoader loader_;
  BlobVisitor visit_blob_;
  size_t concurrency_;
  std::function<void(const Segment&)> visit_import_;
  boost::unordered_flat_set<Hash128, std::hash<Hash128>> visited_pages_;
  boost::unordered_flat_map<Hash128, ManifestPagePtr, std::hash<Hash128>> tables_;
  size_t table_bytes_ = 0;
  // The end of the visited range of each segment. The keys point into `tables_`.
  boost::unordered_flat_map<const Segment*, uint32_t> visited_segments_;
};

// Walks one manifest.
Task<Status> WalkManifestBlobs(PageLoader loader, ManifestRoot root, BlobVisitor visit_blob);

}  // namespace tidepool
