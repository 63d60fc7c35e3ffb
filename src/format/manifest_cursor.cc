#include "format/manifest_cursor.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tidepool {

ManifestCursor::ManifestCursor(const PageLoader& loader, ManifestPagePtr root,
                               size_t max_read_ahead)
    : loader_(loader),
      max_read_ahead_(max_read_ahead),
      read_ahead_by_height_(root->summary().height) {
  PushPage(std::move(root));
}

std::string_view ManifestCursor::GetKey() const {
  return leaf_ ? leaf_->GetKey(extent_index_) : pending_.back().child->summary.first_key;
}

const ChildPage* ManifestCursor::PeekPage() const {
  return leaf_ || pending_.empty() ? nullptr : pending_.back().child.get();
}

void ManifestCursor::SkipPage() {
  const uint32_t height = pending_.back().child->summary.height;
  size_t& read_ahead = read_ahead_by_height_[height];
  if (height == 0 && read_ahead == 1) is_after_isolated_leaf_ = true;
  read_ahead /= 2;
  pending_.pop_back();
}

void ManifestCursor::PrefetchPage() { StartLoad(pending_.back()); }

Task<Status> ManifestCursor::EnterPage() {
  PendingPage& next = pending_.back();
  size_t& read_ahead = read_ahead_by_height_[next.child->summary.height];
  read_ahead = std::min((2 * read_ahead) + 1, max_read_ahead_);
  // Scattered keys would each load a second leaf that is then skipped.
  const bool is_isolated =
      next.child->summary.height == 0 && std::exchange(is_after_isolated_leaf_, false);
  const size_t load_count = is_isolated ? 1 : 1 + read_ahead;
  for (PendingPage& page : pending_ | std::views::reverse | std::views::take(load_count)) {
    StartLoad(page);
  }
  co_await next.load->task.Join();
  Result<ManifestPagePtr> page = next.load->result.value();
  if (!page) co_return std::unexpected(page.error());
  if (Status status = (*page)->VerifySummary(*next.child); !status) co_return status;
  pending_.pop_back();
  PushPage(*std::move(page));
  co_return {};
}

Task<Status> ManifestCursor::Seek(std::string_view key) {
  Status status = co_await SkipKeysBelow(key);
  while (status && PeekPage() != nullptr) status = co_await EnterPage();
  co_return status;
}

Task<Status> ManifestCursor::SkipKeysBelow(std::string_view key) {
  while (!IsAtEnd() && GetKey() < key) {
    if (leaf_) {
      MoveToExtent(leaf_->FindLowerBound(key));
    } else if (PeekPage()->summary.last_key < key) {
      SkipPage();
    } else if (Status status = co_await EnterPage(); !status) {
      co_return status;
    }
  }
  co_return {};
}

void ManifestCursor::PushPage(ManifestPagePtr page) {
  for (const ChildPage& child : page->children() | std::views::reverse) {
    pending_.push_back({.child = {page, &child}});
  }
  leaf_ = std::move(page);
  MoveToExtent(0);
}

void ManifestCursor::MoveToExtent(size_t index) {
  extent_index_ = index;
  if (index == leaf_->extent_count()) leaf_.reset();
}

void ManifestCursor::StartLoad(PendingPage& page) {
  if (page.load) return;
  page.load = std::make_unique<PageLoad>();
  page.load->task.Spawn([&loader = loader_, &load = *page.load, child = page.child]() -> Task<> {
    load.result = co_await loader(child->reference);
  });
}

}  // namespace tidepool
