#include "gateway/version_cache.h"

namespace tidepool {

std::optional<Version> VersionCache::FindVersion(const std::string& dataset, uint64_t number,
                                                 IdleTimer::Leases& leases) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find({dataset, number});
  if (entry == entries_.end()) return std::nullopt;
  entry->second.idle_timer.AddLease(leases);
  return entry->second.version;
}

Result<Version> VersionCache::OpenVersion(const std::string& dataset, uint64_t number,
                                          IdleTimer::Leases& leases) {
  if (auto version = FindVersion(dataset, number, leases)) return *std::move(version);
  auto version = client_.Open(dataset, {.version = number});
  const std::scoped_lock lock(mutex_);
  if (version) {
    entries_.try_emplace({dataset, number}, *version).first->second.idle_timer.AddLease(leases);
  }
  return version;
}

std::vector<Version> VersionCache::RemoveIdleVersions(const Clock& clock, Duration timeout) {
  std::vector<Version> removed;
  const std::scoped_lock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto entry = next++; entry->second.idle_timer.CheckExpiry(clock, timeout)) {
      removed.push_back(entries_.extract(entry).mapped().version);
    }
  }
  return removed;
}

size_t VersionCache::GetPinnedCount() const {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

}  // namespace tidepool
