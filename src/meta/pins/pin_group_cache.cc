#include "meta/pins/pin_group_cache.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "meta/catalog/catalog_keys.h"

namespace tidepool {

PinGroupCache::PinGroupCache(Catalog& catalog)
    : catalog_(catalog),
      refreshes_({}, [this](const auto&, const auto&) { return ReadChanges(); }) {}

std::vector<wire::PinGroupT> PinGroupCache::FindGroups(std::string_view boot_id,
                                                       std::string_view host) const {
  std::vector<wire::PinGroupT> groups;
  for (auto entry = groups_by_holder_.lower_bound({boot_id, host, {}});
       entry != groups_by_holder_.end() && std::get<0>(entry->first) == boot_id &&
       std::get<1>(entry->first) == host;
       ++entry) {
    groups.push_back(*entry->second);
  }
  return groups;
}

PinGroupCache::HolderKey PinGroupCache::MakeHolderKey(const GroupMap::value_type& entry) {
  const auto& [key, group] = entry;
  return {group.holders.front().boot_id, group.is_direct ? std::string_view() : group.host, key};
}

std::ranges::subrange<PinGroupCache::GroupMap::iterator> PinGroupCache::FindRange(
    const KeyRange& range) {
  return {groups_.lower_bound(range.begin),
          range.end.empty() ? groups_.upper_bound(range.begin) : groups_.lower_bound(range.end)};
}

Task<Status> PinGroupCache::ReadChanges() {
  const Result<CatalogReply> start = co_await catalog_.Execute({});
  if (!start) co_return DiscardValue(start);
  if (start->revision == revision_ && start->generation == generation_) co_return {};
  // A rollback reuses revisions, and always starts a generation.
  const bool is_incremental = start->generation == generation_ && start->revision > revision_;
  std::vector ranges = {MakePrefixRange(kAllPinGroupsPrefix)};
  for (const std::string& key :
       groups_ | std::views::keys | std::views::stride(kCatalogPageSize) | std::views::drop(1)) {
    ranges.push_back({.begin = key, .end = std::exchange(ranges.back().end, key)});
  }
  const Status status =
      co_await ForEachConcurrently(ranges.size(), kCatalogReadConcurrency, [&](size_t index) {
        return is_incremental ? UpdateRange(ranges[index]) : ReloadRange(ranges[index]);
      });
  if (!status) co_return status;
  revision_ = start->revision;
  generation_ = start->generation;
  co_return {};
}

// A filtered read shows no deletions. Every key of the range is cached or changed, so there are
// none if the range has as many keys as those two sets together.
Task<Status> PinGroupCache::UpdateRange(KeyRange range) {
  KeyRange changes = range;
  changes.limit = kCatalogPageSize;
  changes.min_revision = revision_ + 1;
  const Result<CatalogReply> reply = co_await catalog_.Execute({.reads = {changes}});
  if (!reply) co_return DiscardValue(reply);
  const std::vector<CatalogEntry>& entries = reply->reads.front();
  const size_t key_count = reply->key_counts.front();
  if (entries.size() == key_count) {
    EraseRange(range);
    co_return StoreEntries(entries);
  }
  const size_t new_count = std::ranges::count_if(
      entries, [&](const CatalogEntry& entry) { return !groups_.contains(entry.key); });
  if (reply->generation == generation_ && entries.size() < changes.limit &&
      std::ranges::distance(FindRange(range)) + new_count == key_count) {
    co_return StoreEntries(entries);
  }
  co_return co_await ReloadRange(std::move(range));
}

Task<Status> PinGroupCache::ReloadRange(KeyRange range) {
  const Result<std::vector<CatalogEntry>> entries = co_await catalog_.ReadRange(range);
  if (!entries) co_return DiscardValue(entries);
  EraseRange(range);
  co_return StoreEntries(*entries);
}

void PinGroupCache::EraseRange(const KeyRange& range) {
  const auto erased = FindRange(range);
  for (const GroupMap::value_type& entry : erased) groups_by_holder_.erase(MakeHolderKey(entry));
  groups_.erase(erased.begin(), erased.end());
}

Status PinGroupCache::StoreEntries(const std::vector<CatalogEntry>& entries) {
  for (const CatalogEntry& entry : entries) {
    EraseRange({.begin = entry.key});
    Result<wire::PinGroupT> group = Deserialize<wire::PinGroupT>(AsBytes(entry.value));
    if (!group) return AddContext(group.error(), entry.key);
    const GroupMap::value_type& stored = *groups_.emplace(entry.key, *std::move(group)).first;
    groups_by_holder_.emplace(MakeHolderKey(stored), &stored.second);
  }
  return {};
}

}  // namespace tidepool
