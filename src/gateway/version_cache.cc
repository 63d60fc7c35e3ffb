#include "gateway/version_cache.h"

#include <ranges>

namespace tidepool {

std::optional<Version> VersionCache::FindVersion(const std::string& dataset, uint64_t number,
                                                 IdleTimer::Leases& leases) {
  const std::scoped_lock lock(mutex_);
  const auto entries = datasets_.find(dataset);
  if (entries == datasets_.end()) return std::nullopt;
  const auto entry = entries->second.find(number);
  if (entry == entries->second.end()) return std::nullopt;
  entry->second.idle_timer.AddLease(leases);
  return entry->second.version;
}

std::vector<Version> VersionCache::ListOpenVersions(const std::string& dataset) const {
  const std::scoped_lock lock(mutex_);
  const auto entries = datasets_.find(dataset);
  if (entries == datasets_.end()) return {};
  return entries->second | std::views::values | std::views::transform(&Entry::version) |
         std::ranges::to<std::vector>();
}

Result<Version> VersionCache::OpenVersion(const std::string& dataset, uint64_t number,
                                          IdleTimer::Leases& leases) {
  if (auto version = FindVersion(dataset, number, leases)) return *std::move(version);
  auto version = client_.Open(dataset, {.version = number});
  const std::scoped_lock lock(mutex_);
  if (version) {
    Entry& entry = datasets_[dataset].try_emplace(number, *version).first->second;
    entry.idle_timer.AddLease(leases);
  }
  return version;
}

Result<VersionHistory> VersionCache::FetchHistory(const std::string& dataset) {
  auto history = client_.GetVersionHistory(dataset);
  std::vector<Version> removed;  // Destroyed after `lock`, since the release of a pin blocks.
  const std::scoped_lock lock(mutex_);
  const auto found = datasets_.find(dataset);
  if (!history || found == datasets_.end()) return history;
  auto& entries = found->second;
  for (const VersionInfo& info : history->visible_versions) {
    const auto entry = entries.find(info.number);
    if (entry != entries.end() && entry->second.version.GetInfo().content_id != info.content_id)
      removed.push_back(entries.extract(entry).mapped().version);
  }
  return history;
}

std::vector<Version> VersionCache::RemoveIdleVersions(const Clock& clock, Duration timeout) {
  std::vector<Version> removed;
  const std::scoped_lock lock(mutex_);
  for (auto& entries : datasets_ | std::views::values) {
    for (auto next = entries.begin(); next != entries.end();) {
      if (const auto entry = next++; entry->second.idle_timer.CheckExpiry(clock, timeout))
        removed.push_back(entries.extract(entry).mapped().version);
    }
  }
  std::erase_if(datasets_, [](const auto& element) { return element.second.empty(); });
  return removed;
}

size_t VersionCache::GetPinnedCount() const {
  const std::scoped_lock lock(mutex_);
  size_t count = 0;
  for (const auto& entries : datasets_ | std::views::values) count += entries.size();
  return count;
}

}  // namespace tidepool
