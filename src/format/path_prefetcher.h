#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/task_group.h"
#include "format/manifest_page.h"

namespace tidepool {

// Loads the pages of some manifests that hold the keys of a commit's fragments, ahead of a caller
// that visits those keys in ascending order. A cursor's read-ahead covers only consecutive pages,
// so each scattered key would otherwise cost a round trip. It learns the keys from the fragments'
// leaves as they arrive, and holds a bounded number of pages. Not thread-safe.
class PathPrefetcher {
 public:
  explicit PathPrefetcher(PageLoader loader) : load_page_(std::move(loader)) {}
  PathPrefetcher(PathPrefetcher&&) = delete;

  // Must precede the first AddFragmentPage(). With `includes_directories`, the key "a/b" also
  // loads the pages that would hold the key "a".
  void AddManifest(ManifestPagePtr root, bool includes_directories = false);
  // For a fragment's root. `fragment_loader()` adds its other pages.
  void AddFragmentPage(const ManifestPagePtr& page);
  // Declares that the caller has finished the keys that are less than `key`.
  void AdvanceTo(std::string_view key);

  [[nodiscard]] const PageLoader& fragment_loader() const { return fragment_loader_; }
  [[nodiscard]] const PageLoader& manifest_loader() const { return manifest_loader_; }

 private:
  struct Manifest {
    ManifestPagePtr root;
    bool includes_directories = false;
  };
  struct PageLoad {
    std::optional<Result<ManifestPagePtr>> result;
    TaskGroup task;
  };
  struct CachedPage {
    std::weak_ptr<PageLoad> load;
    std::weak_ptr<const ManifestPage> page;
  };
  // The extents [begin, end) of a fragment's leaf.
  struct KeyRun {
    ManifestPagePtr leaf;
    size_t begin = 0;
    size_t end = 0;
  };
  // The paths from the roots to one key.
  struct Lookup {
    KeyRun run;                // Its first extent has the key.
    std::string_view end_key;  // The keys from there up to this one have the same paths.
    std::vector<std::shared_ptr<PageLoad>> loads;
    TaskGroup task;
  };

  Task<Result<ManifestPagePtr>> LoadFragmentPage(PageReference reference);
  Task<Result<ManifestPagePtr>> LoadManifestPage(PageReference reference);
  std::shared_ptr<PageLoad> FindOrStartLoad(const PageReference& reference);
  void QueueRun(KeyRun run);
  void StartLookups();
  // Starts the loads that the loaded pages permit. Returns a load that a path awaits, or null.
  std::shared_ptr<PageLoad> ExtendPaths(std::string_view key, Lookup& lookup);
  // Returns Lookup::end_key for one manifest, or nothing if the path awaits `loads.back()`.
  std::optional<std::string_view> ExtendPath(const ManifestPage& root, std::string_view key,
                                             std::vector<std::shared_ptr<PageLoad>>& loads);

  PageLoader load_page_;
  PageLoader fragment_loader_ = std::bind_front(&PathPrefetcher::LoadFragmentPage, this);
  PageLoader manifest_loader_ = std::bind_front(&PathPrefetcher::LoadManifestPage, this);
  std::vector<Manifest> manifests_;
  std::string position_;
  boost::unordered_flat_map<Hash128, CachedPage, std::hash<Hash128>> pages_;
  size_t retained_page_count_ = 0;  // After the last removal of expired entries.
  std::multimap<std::string_view, KeyRun> queued_runs_;  // By first key.
  std::map<std::string_view, Lookup> lookups_;
};

}  // namespace tidepool
