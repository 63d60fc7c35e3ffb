#include "gateway/version_cache.h"

#include <algorithm>
#include <ranges>

namespace tidepool {

std::optional<Version> VersionCache::FindVersion(const std::string& dataset, uint64_t number,
                                                 IdleTimer::Leases& leases) {
  const std::scoped_lock lock(mutex_);
  const auto entries = datasets_.find(dataset);
  if (entries == datasets_.end()) return std::nullopt;
  const auto entry = entries->second.current.find(number);
  if (entry == entries->second.current.end()) return std::nullopt;
  entry->second.idle_timer.AddLease(leases);
  return entry->second.version;
}

std::vector<Version> VersionCache::ListOpenVersions(const std::string& dataset) const {
  const std::scoped_lock lock(mutex_);
  const auto entries = datasets_.find(dataset);
  if (entries == datasets_.end()) return {};
  return entries->second.current | std::views::values | std::views::transform(&Entry::version) |
         std::ranges::to<std::vector>();
}

Result<Version> VersionCache::OpenVersion(const std::string& dataset, uint64_t number,
                                          IdleTimer::Leases& leases) {
  if (auto version = FindVersion(dataset, number, leases)) return *std::move(version);
  auto version = client_.Open(dataset, {.version = number});
  const std::scoped_lock lock(mutex_);
  if (version) {
    Entry& entry = datasets_[dataset].current.try_emplace(number, *version).first->second;
    entry.idle_timer.AddLease(leases);
  }
  return version;
}

Result<VersionHistory> VersionCache::FetchHistory(const std::string& dataset) {
  auto history = client_.GetVersionHistory(dataset);
  const std::scoped_lock lock(mutex_);
  const auto found = datasets_.find(dataset);
  if (!history || found == datasets_.end()) return history;
  DatasetEntries& entries = found->second;
  for (const VersionInfo& info : history->visible_versions) {
    const auto entry = entries.current.find(info.number);
    if (entry != entries.current.end() &&
        entry->second.version.GetInfo().content_id != info.content_id) {
      entries.replaced.insert(entries.current.extract(entry));
    }
  }
  if (!entries.current.empty()) {
    history->highest_number = std::max(history->highest_number, entries.current.rbegin()->first);
  }
  entries.next_validation_time = std::chrono::steady_clock::now() + kValidationInterval;
  return history;
}

bool VersionCache::IsReplaced(const std::string& dataset, uint64_t number) const {
  const std::scoped_lock lock(mutex_);
  const auto entries = datasets_.find(dataset);
  return entries != datasets_.end() && entries->second.replaced.contains(number);
}

bool VersionCache::IsValidationDue(const std::string& dataset) const {
  const TimePoint now = std::chrono::steady_clock::now();
  const std::scoped_lock lock(mutex_);
  const auto entries = datasets_.find(dataset);
  return entries != datasets_.end() && now >= entries->second.next_validation_time;
}

Status VersionCache::ValidateVersions(const std::string& dataset) {
  if (!IsValidationDue(dataset)) return {};
  std::unique_lock lock(mutex_);
  if (std::exchange(datasets_[dataset].is_validating, true)) {
    validation_finished_.wait_for(lock, kValidationTimeout,
                                  [&] { return !datasets_[dataset].is_validating; });
    return {};
  }
  lock.unlock();
  const auto history = FetchHistory(dataset);
  lock.lock();
  datasets_[dataset].is_validating = false;
  validation_finished_.notify_all();
  return DiscardValue(history);
}

void VersionCache::PostponeValidation(const std::string& dataset) {
  const std::scoped_lock lock(mutex_);
  datasets_[dataset].next_validation_time = std::chrono::steady_clock::now() + kValidationInterval;
}

std::vector<Version> VersionCache::RemoveIdleVersions(const Clock& clock, Duration timeout) {
  std::vector<Version> removed;
  const auto remove_idle_entries = [&](auto& entries) {
    for (auto next = entries.begin(); next != entries.end();) {
      if (const auto entry = next++; entry->second.idle_timer.CheckExpiry(clock, timeout)) {
        removed.push_back(entries.extract(entry).mapped().version);
      }
    }
  };
  const std::scoped_lock lock(mutex_);
  for (auto& [dataset, entries] : datasets_) {
    remove_idle_entries(entries.current);
    remove_idle_entries(entries.replaced);
  }
  std::erase_if(datasets_, [](const auto& element) {
    const DatasetEntries& entries = element.second;
    return entries.current.empty() && entries.replaced.empty() && !entries.is_validating;
  });
  return removed;
}

size_t VersionCache::GetPinnedCount() const {
  const std::scoped_lock lock(mutex_);
  size_t count = 0;
  for (const auto& [dataset, entries] : datasets_) {
    count += entries.current.size() + entries.replaced.size();
  }
  return count;
}

}  // namespace tidepool
