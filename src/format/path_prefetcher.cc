#include "format/path_prefetcher.h"

#include <algorithm>
#include <utility>

namespace tidepool {
namespace {

// Several times a source's concurrency, so that one slow load does not leave it idle.
constexpr size_t kMaxLeafCount = 512;
// Exceeds every UTF-8 key.
constexpr std::string_view kEndKey = "\xff";

}  // namespace

void PathPrefetcher::AddManifest(ManifestPagePtr root, bool includes_directories) {
  if (!root->children().empty()) manifests_.emplace_back(std::move(root), includes_directories);
}

void PathPrefetcher::AddFragmentPage(const ManifestPagePtr& page) {
  if (manifests_.empty()) return;
  QueueRun({.leaf = page, .end = page->extent_count()});
  StartLookups();
}

void PathPrefetcher::AdvanceTo(std::string_view key) {
  if (manifests_.empty()) return;
  position_ = key;
  while (!lookups_.empty() && lookups_.begin()->second.end_key < key)
    lookups_.erase(lookups_.begin());
  StartLookups();
}

Task<Result<ManifestPagePtr>> PathPrefetcher::LoadFragmentPage(PageReference reference) {
  const Result<ManifestPagePtr> page = co_await load_page_(std::move(reference));
  if (page) AddFragmentPage(*page);
  co_return page;
}

Task<Result<ManifestPagePtr>> PathPrefetcher::LoadManifestPage(PageReference reference) {
  const std::shared_ptr<PageLoad> load = FindOrStartLoad(reference);
  co_await load->task.Join();
  co_return load->result.value();
}

std::shared_ptr<PathPrefetcher::PageLoad> PathPrefetcher::FindOrStartLoad(
    const PageReference& reference) {
  if (pages_.size() > (2 * retained_page_count_) + kMaxLeafCount) {
    erase_if(pages_, [](const auto& entry) {
      return entry.second.load.expired() && entry.second.page.expired();
    });
    retained_page_count_ = pages_.size();
  }
  CachedPage& cached = pages_[reference.GetId()];
  std::shared_ptr<PageLoad> load = cached.load.lock();
  if (load) return load;
  cached.load = load = std::make_shared<PageLoad>();
  if (ManifestPagePtr page = cached.page.lock()) {
    load->result = std::move(page);
    return load;
  }
  load->task.Spawn([this, &result = load->result, reference]() -> Task<> {
    const Result<ManifestPagePtr> page = co_await load_page_(reference);
    if (page) pages_[reference.GetId()].page = *page;
    result = page;
  });
  return load;
}

void PathPrefetcher::QueueRun(KeyRun run) {
  if (run.begin >= run.end) return;
  const std::string_view key = run.leaf->GetKey(run.begin);
  queued_runs_.emplace(key, std::move(run));
}

void PathPrefetcher::StartLookups() {
  const size_t max_count = kMaxLeafCount / manifests_.size();
  while (!queued_runs_.empty()) {
    const std::string_view key = queued_runs_.begin()->first;
    if (lookups_.size() >= max_count && key > lookups_.rbegin()->first) return;
    KeyRun run = std::move(queued_runs_.extract(queued_runs_.begin()).mapped());
    std::string_view end_key = position_;
    if (const auto next = lookups_.upper_bound(key); next != lookups_.begin())
      end_key = std::max(end_key, std::prev(next)->second.end_key);
    if (key >= end_key && !lookups_.contains(key)) {
      Lookup& lookup = lookups_[key];
      lookup.run = {run.leaf, run.begin, run.begin + 1};
      if (ExtendPaths(key, lookup)) {
        lookup.task.Spawn([this, key, &lookup]() -> Task<> {
          while (const auto load = ExtendPaths(key, lookup)) co_await load->task.Join();
        });
      }
    }
    run.begin = key < end_key ? run.leaf->FindLowerBound(end_key) : run.begin + 1;
    QueueRun(std::move(run));
    // The leaves of the fragments arrive in any order, and the least keys are needed first.
    if (lookups_.size() > max_count)
      QueueRun(lookups_.extract(std::prev(lookups_.end())).mapped().run);
  }
}

std::shared_ptr<PathPrefetcher::PageLoad> PathPrefetcher::ExtendPaths(std::string_view key,
                                                                      Lookup& lookup) {
  std::vector<std::shared_ptr<PageLoad>> loads;
  std::shared_ptr<PageLoad> awaited_load;
  std::string_view end_key = kEndKey;
  for (const auto& [root, includes_directories] : manifests_) {
    const std::optional<std::string_view> path_end_key = ExtendPath(*root, key, loads);
    if (!path_end_key) awaited_load = loads.back();
    end_key = std::min(end_key, path_end_key.value_or(key));
    for (size_t slash = key.find('/'); includes_directories && slash != std::string_view::npos;
         slash = key.find('/', slash + 1)) {
      if (!ExtendPath(*root, key.substr(0, slash), loads)) awaited_load = loads.back();
    }
  }
  lookup.end_key = end_key;
  lookup.loads = std::move(loads);
  return awaited_load;
}

std::optional<std::string_view> PathPrefetcher::ExtendPath(
    const ManifestPage& root, std::string_view key, std::vector<std::shared_ptr<PageLoad>>& loads) {
  for (const ManifestPage* page = &root;;) {
    const auto child = std::ranges::partition_point(
        page->children(), [&](const ChildPage& other) { return other.summary.last_key < key; });
    if (child == page->children().end()) return kEndKey;
    if (key < child->summary.first_key) return child->summary.first_key;
    const PageLoad& load = *loads.emplace_back(FindOrStartLoad(child->reference));
    if (child->summary.height == 0) return child->summary.last_key;
    if (!load.result) return std::nullopt;
    // The caller's own load reports the error.
    if (!*load.result || !(**load.result)->VerifySummary(*child)) return key;
    page = (*load.result)->get();
  }
}

}  // namespace tidepool
