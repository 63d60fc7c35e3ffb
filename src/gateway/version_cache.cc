#include "gateway/version_cache.h"

#include <algorithm>
#include <ranges>

#include "base/result.h"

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
    const std::string& content_id = version->GetInfo().content_id;
    ServedNumber& served = served_numbers_[dataset].try_emplace(number, content_id).first->second;
    served.is_reused |= served.content_id != content_id;
  }
  return version;
}

bool VersionCache::IsNumberReused(const std::string& dataset, uint64_t number) const {
  const std::scoped_lock lock(mutex_);
  const auto numbers = served_numbers_.find(dataset);
  if (numbers == served_numbers_.end()) return false;
  const auto served = numbers->second.find(number);
  return served != numbers->second.end() && served->second.is_reused;
}

uint64_t VersionCache::GetHighestServedNumber(const std::string& dataset) const {
  const std::scoped_lock lock(mutex_);
  const auto numbers = served_numbers_.find(dataset);
  return numbers == served_numbers_.end() ? 0 : numbers->second.rbegin()->first;
}

Result<VersionHistory> VersionCache::FetchHistory(const std::string& dataset) {
  // It precedes the listing, so only a restore can make it exceed the catalog's highest number.
  const uint64_t highest_served_number = GetHighestServedNumber(dataset);
  auto history = client_.GetVersionHistory(dataset);
  if (highest_served_number == 0) return history;
  if (GetErrorCode(history) == ErrorCode::kNotFound) history = VersionHistory{};
  if (!history) return history;
  history->highest_number = std::max(history->highest_number, highest_served_number);

  std::vector<Version> removed;  // Destroyed after `lock`, since the release of a pin blocks.
  const std::scoped_lock lock(mutex_);
  auto& numbers = served_numbers_.at(dataset);
  auto& entries = datasets_[dataset];
  for (const VersionInfo& info : history->visible_versions) {
    if (const auto served = numbers.find(info.number); served != numbers.end())
      served->second.is_reused |= served->second.content_id != info.content_id;
    const auto entry = entries.find(info.number);
    if (entry != entries.end() && entry->second.version.GetInfo().content_id != info.content_id)
      removed.push_back(entries.extract(entry).mapped().version);
  }
  return history;
}

void VersionCache::ValidateOpenVersions() {
  std::vector<std::string> datasets;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [dataset, entries] : datasets_) {
      if (!entries.empty()) datasets.push_back(dataset);
    }
  }
  for (const std::string& dataset : datasets) std::ignore = FetchHistory(dataset);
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
