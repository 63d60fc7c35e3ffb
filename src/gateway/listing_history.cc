#include "gateway/listing_history.h"

#include <algorithm>

namespace tidepool {
namespace {

// Returns intervals that contain the objects of `page`, but no key under its common prefixes.
boost::icl::interval_set<std::string> ComputeKeyIntervals(const ListPage& page) {
  boost::icl::interval_set<std::string> keys;
  for (auto first = page.objects.begin(); first != page.objects.end();) {
    const auto prefix = std::ranges::upper_bound(page.common_prefixes, first->key);
    const auto end = std::find_if(first, page.objects.end(), [&](const ObjectInfo& object) {
      return prefix != page.common_prefixes.end() && object.key > *prefix;
    });
    keys.add(boost::icl::interval<std::string>::closed(first->key, std::prev(end)->key));
    first = end;
  }
  return keys;
}

}  // namespace

void ListingHistory::RecordPage(const ClientDataset& scope, const VersionIdentity& version,
                                const ListPage& page, IdleTimer::Leases& leases) {
  const auto keys = ComputeKeyIntervals(page);
  const std::scoped_lock lock(mutex_);
  auto& passes = passes_[scope];
  for (auto& [identity, pass] : passes) {
    pass.keys -= keys;
    for (const std::string& prefix : page.common_prefixes) pass.unlisted_prefixes.erase(prefix);
  }
  std::erase_if(passes, [](const auto& entry) {
    return entry.second.keys.empty() && entry.second.unlisted_prefixes.empty();
  });
  Pass& pass = passes[version];
  pass.keys += keys;
  pass.unlisted_prefixes.insert(page.common_prefixes.begin(), page.common_prefixes.end());
  pass.has_failed = false;
  pass.idle_timer.AddLease(leases);
}

std::optional<VersionIdentity> ListingHistory::FindKeyVersion(const ClientDataset& scope,
                                                              const std::string& key,
                                                              IdleTimer::Leases& leases) {
  const std::scoped_lock lock(mutex_);
  const auto passes = passes_.find(scope);
  if (passes == passes_.end()) return std::nullopt;
  for (auto& [identity, pass] : passes->second) {
    if (!boost::icl::contains(pass.keys, key)) continue;
    if (!pass.has_failed) pass.idle_timer.AddLease(leases);
    return identity;
  }
  return std::nullopt;
}

std::optional<VersionIdentity> ListingHistory::TakePrefixVersion(const ClientDataset& scope,
                                                                 const std::string& prefix) {
  const std::scoped_lock lock(mutex_);
  const auto passes = passes_.find(scope);
  if (passes == passes_.end()) return std::nullopt;
  for (auto& [identity, pass] : passes->second) {
    if (pass.unlisted_prefixes.erase(prefix) > 0) return identity;
  }
  return std::nullopt;
}

void ListingHistory::MarkFailed(const ClientDataset& scope, const VersionIdentity& version) {
  const std::scoped_lock lock(mutex_);
  const auto passes = passes_.find(scope);
  if (passes == passes_.end()) return;
  if (const auto pass = passes->second.find(version); pass != passes->second.end()) {
    pass->second.has_failed = true;
  }
}

void ListingHistory::RemoveIdlePasses(const Clock& clock, Duration timeout) {
  const std::scoped_lock lock(mutex_);
  RemoveIdleEntries(passes_, clock, timeout);
}

}  // namespace tidepool
