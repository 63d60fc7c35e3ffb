#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "format/manifest_page.h"

namespace tidepool {

// Moves forward through a manifest. It is positioned at the end, at an extent, or before a page
// that it has not read, which the caller can skip whole. Runs of loaded pages get read-ahead.
class ManifestCursor {
 public:
  // `loader` must outlive the cursor. `max_read_ahead` counts pages.
  ManifestCursor(const PageLoader& loader, ManifestPagePtr root, size_t max_read_ahead);

  [[nodiscard]] bool IsAtEnd() const { return !leaf_ && pending_.empty(); }
  // Returns the next key, which is valid until the cursor moves. Not at the end.
  [[nodiscard]] std::string_view GetKey() const;

  // Returns the unread page that the cursor is before, or null.
  [[nodiscard]] const ChildPage* PeekPage() const;
  void SkipPage();
  // Starts to read the page in the background.
  void PrefetchPage();
  // Reads the page and descends into it.
  Task<Status> EnterPage();

  // The leaf that holds the current extent, or null if the cursor is not at an extent.
  [[nodiscard]] const ManifestPagePtr& leaf() const { return leaf_; }
  [[nodiscard]] Extent GetExtent() const { return leaf_->GetExtent(extent_index_); }
  void SkipExtent() { MoveToExtent(extent_index_ + 1); }
  void SkipLeaf() { leaf_.reset(); }

  // Moves forward to the first extent whose key is not less than `key`, or to the end.
  Task<Status> Seek(std::string_view key);
  // Like Seek, but stops before an unread page that starts with that extent.
  Task<Status> SkipKeysBelow(std::string_view key);

 private:
  struct PageLoad {
    std::optional<Result<ManifestPagePtr>> result;
    TaskGroup task;
  };
  struct PendingPage {
    std::shared_ptr<const ChildPage> child;  // Shares ownership of the parent page.
    std::unique_ptr<PageLoad> load;
  };

  void PushPage(ManifestPagePtr page);
  void MoveToExtent(size_t index);
  void StartLoad(PendingPage& page);

  const PageLoader& loader_;
  size_t max_read_ahead_;
  std::vector<size_t> read_ahead_by_height_;
  bool is_after_isolated_leaf_ = false;  // The successor of the last entered leaf was skipped.
  ManifestPagePtr leaf_;
  size_t extent_index_ = 0;
  std::vector<PendingPage> pending_;  // The next page is last.
};

}  // namespace tidepool
