#include "client/manifest/sample_indexing.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/task_group.h"

namespace tidepool {
namespace {

constexpr size_t kLoadConcurrency = 256;

// The sample counts of consecutive objects.
struct ObjectGroup {
  uint64_t first_object = 0;
  uint64_t object_count = 0;
  uint64_t sample_count = 0;
  uint64_t samples_per_object = 0;  // 0 if the objects differ.

  [[nodiscard]] bool IsUniformWith(const ObjectGroup& next) const {
    return samples_per_object > 0 && samples_per_object == next.samples_per_object;
  }
  [[nodiscard]] bool IsFollowedBy(const ObjectGroup& next) const {
    return first_object + object_count == next.first_object;
  }
  void AppendGroup(const ObjectGroup& next) {
    if (object_count == 0) samples_per_object = next.samples_per_object;
    if (samples_per_object != next.samples_per_object) samples_per_object = 0;
    object_count += next.object_count;
    sample_count += next.sample_count;
  }
};

ObjectGroup CountGroup(const SampleLayout& layout, uint64_t first_object,
                       std::span<const SizeCount> sizes) {
  ObjectGroup group{.first_object = first_object};
  for (const auto [size, object_count] : sizes) {
    const uint64_t count = layout.CountSamples(size);
    group.AppendGroup({0, object_count, object_count * count, count});
  }
  return group;
}

SampleIndex MakeIndex(const SampleLayout& layout, std::span<const ObjectGroup> groups) {
  SampleIndex index{.layout = layout};
  const ObjectGroup* previous = nullptr;
  for (const ObjectGroup& group : groups) {
    if (group.sample_count == 0) continue;
    if (previous == nullptr || !previous->IsFollowedBy(group) || !previous->IsUniformWith(group))
      index.runs.emplace_back(index.sample_count, group.first_object, group.samples_per_object);
    index.sample_count += group.sample_count;
    previous = &group;
  }
  return index;
}

Task<Result<ManifestPagePtr>> LoadChild(const PageLoader& loader, const ChildPage& child) {
  const Result<ManifestPagePtr> page = co_await loader(child.reference);
  if (!page) co_return page;
  co_return (*page)->VerifySummary(child).transform([&] { return *page; });
}

bool IsWithinPrefix(const PageSummary& summary, std::string_view prefix) {
  return summary.first_key.starts_with(prefix) && summary.last_key.starts_with(prefix);
}

bool OverlapsPrefix(const PageSummary& summary, std::string_view prefix) {
  return summary.last_key >= prefix &&
         (summary.first_key.starts_with(prefix) || summary.first_key < prefix);
}

// Visits pages depth first, which bounds the parents in memory, and in no fixed order.
class PrefixScan {
 public:
  PrefixScan(PageLoader loader, std::string prefix, std::vector<SampleLayout> layouts,
             bool has_leaf_runs)
      : loader_(std::move(loader)),
        prefix_(std::move(prefix)),
        layouts_(std::move(layouts)),
        needs_sizes_(std::ranges::any_of(layouts_,
                                         [](const SampleLayout& layout) {
                                           return layout.kind != SampleLayout::Kind::kAllObjects;
                                         })),
        has_leaf_runs_(has_leaf_runs),
        groups_(layouts_.size()) {}

  Task<Result<IndexedSelection>> Run(ManifestPagePtr root) {
    status_ = VisitPage(root, 0);
    TaskGroup loads;
    while (status_ && (!pending_.empty() || load_count_ > 0)) {
      if (pending_.empty() || load_count_ == kLoadConcurrency) {
        co_await load_ended_.Wait();
        continue;
      }
      ++load_count_;
      loads.Spawn(LoadAndVisit(std::move(pending_.back())));
      pending_.pop_back();
    }
    co_return status_.transform([&] { return MakeSelection(); });
  }

 private:
  struct PendingPage {
    std::shared_ptr<const ChildPage> child;  // Shares ownership of the parent page.
    uint64_t first_object = 0;
  };

  Task<> LoadAndVisit(PendingPage pending) {
    const Result<ManifestPagePtr> page = co_await LoadChild(loader_, *pending.child);
    if (status_) {
      status_ = page.and_then(
          std::bind_back(std::bind_front(&PrefixScan::VisitPage, this), pending.first_object));
    }
    --load_count_;
    load_ended_.NotifyAll();
  }

  Status VisitPage(const ManifestPagePtr& page, uint64_t first_object) {
    if (page->children().empty()) VisitLeaf(*page, first_object);
    std::vector<std::vector<ObjectGroup>> page_groups(layouts_.size());
    for (const ChildPage& child : page->children()) {
      const PageSummary& summary = child.summary;
      if (IsWithinPrefix(summary, prefix_) && !OverlapsPrefix(summary, kIndexKeyPrefix) &&
          (child.statistics || !needs_sizes_)) {
        if (Status status = AddSubtree(child, first_object, page_groups); !status) return status;
      } else if (OverlapsPrefix(summary, prefix_) && !IsWithinPrefix(summary, kIndexKeyPrefix)) {
        pending_.emplace_back(std::shared_ptr<const ChildPage>(page, &child), first_object);
      }
      first_object += summary.totals.object_count;
    }
    for (auto [groups, added] : std::views::zip(groups_, page_groups)) groups.append_range(added);
    return {};
  }

  Status AddSubtree(const ChildPage& child, uint64_t first_object,
                    std::span<std::vector<ObjectGroup>> page_groups) {
    const uint64_t object_count = child.summary.totals.object_count;
    totals_ += child.summary.totals;
    sizes_ = {{.object_count = object_count}};
    bool is_valid = !child.statistics || !needs_sizes_ || child.statistics->DecodeHistogram(sizes_);
    for (auto [layout, groups] : std::views::zip(layouts_, page_groups)) {
      const ObjectGroup group = CountGroup(layout, first_object, sizes_);
      is_valid = is_valid && group.object_count == object_count;
      if (!has_leaf_runs_ && !groups.empty() && groups.back().IsFollowedBy(group)) {
        groups.back().AppendGroup(group);
      } else if (group.sample_count > 0) {
        groups.push_back(group);
      }
    }
    if (!is_valid) {
      return MakeError(ErrorCode::kMalformedData,
                       "the size histogram of a manifest page contradicts its object count");
    }
    if (child.statistics) {
      for (const std::string& key : child.statistics->example_keys) AddExampleKey(key);
    }
    return {};
  }

  void VisitLeaf(const ManifestPage& leaf, uint64_t first_object) {
    sizes_.clear();
    for (size_t index = 0; index < leaf.extent_count(); ++index) {
      const std::string_view key = leaf.GetKey(index);
      const Extent extent = leaf.GetExtent(index);
      const bool is_selected = key.starts_with(prefix_) && !key.starts_with(kIndexKeyPrefix);
      if (is_selected) totals_.AddExtent(key, extent);
      if (extent.object_offset != 0) continue;
      if (is_selected) {
        sizes_.emplace_back(extent.object_size, 1);
        if (extent.object_size > 0) AddExampleKey(key);
      } else {
        const size_t selected_count = sizes_.size();
        AddLeafGroups(first_object);
        first_object += selected_count + 1;
      }
    }
    AddLeafGroups(first_object);
  }

  // Consumes `sizes_`, which are those of consecutive objects.
  void AddLeafGroups(uint64_t first_object) {
    for (auto [layout, groups] : std::views::zip(layouts_, groups_)) {
      const ObjectGroup group = CountGroup(layout, first_object, sizes_);
      if (group.sample_count > 0) groups.push_back(group);
    }
    sizes_.clear();
  }

  void AddExampleKey(std::string_view key) {
    const std::string_view extension = GetKeyExtension(key);
    if (const auto entry = example_keys_.find(extension); entry != example_keys_.end()) {
      if (key < entry->second) entry->second = key;
    } else if (example_keys_.size() < IndexedSelection::kMaxExampleKeyCount) {
      example_keys_.emplace(extension, key);
    }
  }

  IndexedSelection MakeSelection() {
    IndexedSelection selection{
        .totals = totals_, .example_keys = {std::from_range, std::views::values(example_keys_)}};
    std::ranges::sort(selection.example_keys);
    for (auto [layout, groups] : std::views::zip(layouts_, groups_)) {
      std::ranges::sort(groups, {}, &ObjectGroup::first_object);
      selection.indexes.push_back(MakeIndex(layout, groups));
    }
    return selection;
  }

  PageLoader loader_;
  std::string prefix_;
  std::vector<SampleLayout> layouts_;
  bool needs_sizes_;
  bool has_leaf_runs_;
  std::vector<std::vector<ObjectGroup>> groups_;  // By layout. Each has a sample.
  ManifestTotals totals_;
  std::map<std::string, std::string, std::less<>> example_keys_;  // By extension.
  std::vector<SizeCount> sizes_;                                  // A reused buffer.
  std::vector<PendingPage> pending_;
  size_t load_count_ = 0;
  Signal load_ended_;
  Status status_;
};

struct FoundObject {
  uint64_t index = 0;
  uint64_t size = 0;
};

Task<Status> FindObject(const PageLoader& loader, ManifestPagePtr page, std::string_view key,
                        FoundObject& object) {
  while (const ChildPage* child = page->FindChild({key, 0})) {
    for (const ChildPage& sibling : std::span(page->children().data(), child))
      object.index += sibling.summary.totals.object_count;
    Result<ManifestPagePtr> loaded = co_await LoadChild(loader, *child);
    if (!loaded) co_return std::unexpected(loaded.error());
    page = *std::move(loaded);
  }
  const std::optional<Extent> extent = page->FindExtent({key, 0});
  if (!extent) co_return MakeError(ErrorCode::kNotFound, "key {:?} does not exist", key);
  object.index += page->CountObjects(page->FindLowerBound(key));
  object.size = extent->object_size;
  co_return {};
}

}  // namespace

Task<Result<IndexedSelection>> IndexPrefix(PageLoader loader, ManifestPagePtr root,
                                           std::string prefix, std::vector<SampleLayout> layouts,
                                           uint64_t max_leaf_run_object_count) {
  PrefixScan scan(std::move(loader), std::move(prefix), std::move(layouts),
                  root->summary().totals.object_count <= max_leaf_run_object_count);
  co_return co_await scan.Run(std::move(root));
}

Task<Result<IndexedSelection>> IndexKeys(PageLoader loader, ManifestPagePtr root,
                                         std::vector<std::string> keys,
                                         std::vector<SampleLayout> layouts) {
  std::vector<FoundObject> objects(keys.size());
  const Status status = co_await ForEachConcurrently(
      keys.size(), kLoadConcurrency,
      [&](size_t index) { return FindObject(loader, root, keys[index], objects[index]); });
  if (!status) co_return std::unexpected(status.error());
  IndexedSelection selection;
  for (const SampleLayout& layout : layouts) {
    std::vector<ObjectGroup> groups;
    for (const auto [index, size] : objects)
      groups.emplace_back(index, 1, layout.CountSamples(size), layout.CountSamples(size));
    selection.indexes.push_back(MakeIndex(layout, groups));
  }
  co_return selection;
}

}  // namespace tidepool
