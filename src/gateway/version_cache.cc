#include "gateway/version_cache.h"

#include <vector>

namespace tidepool {

Result<Version> VersionCache::OpenVersion(const std::string& dataset, uint64_t number,
                                          TimePoint now) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = entries_.find({dataset, number}); entry != entries_.end()) {
      entry->second.last_use_time = now;
      return entry->second.version;
    }
  }
  auto version = client_.Open(dataset, {.version = number});
  const std::scoped_lock lock(mutex_);
  if (version) entries_.try_emplace({dataset, number}, *version, now);
  return version;
}

void VersionCache::ExpireBefore(TimePoint cutoff) {
  std::vector<Version> expired;  // Releasing a pin may block, so it happens after the unlock.
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) {
    const bool is_expired = entry.second.last_use_time < cutoff;
    if (is_expired) expired.push_back(entry.second.version);
    return is_expired;
  });
}

size_t VersionCache::GetPinnedCount() const {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

}  // namespace tidepool
