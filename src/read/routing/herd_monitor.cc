#include "read/routing/herd_monitor.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr Duration kHerdLifetime = 2s;
// Also of a reader group, which nothing restores once it has expired.
constexpr Duration kVersionLifetime = 10s;
constexpr Duration kIdleDelay = 3s;
constexpr Duration kUnreadLifetime = 30s;

// Smaller fetches of data are no sign of a restore.
constexpr uint64_t kMinBulkBytes = kChunkSize / 4;
// This many of a version's first metadata fetches, and of its first bulk fetches, ask the group's
// tracker. Later ones do so while many are redirected.
constexpr size_t kInitialFetchCount = 32;
constexpr size_t kMaxExcessDeclineCount = 32;
// Shuffled reads meet by chance. A version is hot only if one in so many of about the last
// kRecentFetchCount fetches was redirected.
constexpr size_t kMaxFetchesPerRedirect = 4;
constexpr size_t kRecentFetchCount = 64;

}  // namespace

RelayPlan HerdMonitor::PlanFetch(const Chunk& chunk, uint64_t byte_count, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  if (++version.recent_fetch_count > kRecentFetchCount) {
    version.recent_fetch_count /= 2;
    version.recent_redirect_count /= 2;
  }
  if (now < version.group_expiry) return version.group_plan;
  const bool is_metadata = chunk.kind == ChunkKind::kMetadata;
  if (!is_metadata && byte_count < kMinBulkBytes) return {};
  size_t& fetch_count = is_metadata ? version.metadata_fetch_count : version.bulk_fetch_count;
  return {.uses_tracker = ++fetch_count <= kInitialFetchCount || now < version.redirect_expiry};
}

void HerdMonitor::JoinGroup(const Chunk& chunk, RelayPlan plan, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  version.group_plan = std::move(plan);
  version.excess_decline_count = 0;
  version.group_expiry = version.group_plan.uses_tree ? now + kVersionLifetime : now;
  expiry_by_unread_chunk_.clear();
}

void HerdMonitor::RenewGroup(const Chunk& chunk, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  if (now >= version.group_expiry) return;
  if (version.excess_decline_count > 0) --version.excess_decline_count;
  version.group_expiry = now + kVersionLifetime;
}

void HerdMonitor::RecordRelay(const Chunk& chunk, bool is_cluster_herd, TimePoint now) {
  if (is_cluster_herd && now >= UseVersion(chunk, now).group_expiry) {
    JoinGroup(chunk, {.uses_tree = true}, now);
  }
  RenewGroup(chunk, now);
}

void HerdMonitor::RecordDecline(const Chunk& chunk, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  if (version.group_plan.group && ++version.excess_decline_count >= kMaxExcessDeclineCount) {
    version.group_expiry = now;
  }
}

RelayPlan HerdMonitor::GetGroupPlan(const Chunk& chunk, TimePoint now) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && now < version->group_expiry ? version->group_plan : RelayPlan{};
}

void HerdMonitor::RecordRedirect(const Chunk& chunk, const std::string& relay, TimePoint now) {
  latest_relay_ = relay;
  if (chunk.kind != ChunkKind::kData) return;
  VersionState& version = UseVersion(chunk, now);
  if (++version.recent_redirect_count * kMaxFetchesPerRedirect >= version.recent_fetch_count) {
    version.redirect_expiry = now + kHerdLifetime;
  }
}

bool HerdMonitor::IsHot(const Chunk& chunk, TimePoint now) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && now < std::max(version->group_expiry, version->redirect_expiry);
}

void HerdMonitor::RecordHotRequest(const Chunk& chunk, TimePoint now) {
  UseVersion(chunk, now).hot_request_expiry = now + kHerdLifetime;
}

bool HerdMonitor::IsServingRestore(const Chunk& chunk, TimePoint now) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && now < version->hot_request_expiry;
}

void HerdMonitor::RecordLocalRead(const ChunkKey& key, TimePoint now) {
  idle_time_ = now + kIdleDelay;
  expiry_by_unread_chunk_.erase(key);
}

RelayDecision HerdMonitor::DecideRelay(const Chunk& chunk, TimePoint now) {
  if (chunk.kind == ChunkKind::kMetadata) return RelayDecision::kForward;
  const ChunkKey& key = chunk.key;
  std::erase_if(expiry_by_unread_chunk_, [&](const auto& entry) { return entry.second <= now; });
  if (expiry_by_unread_chunk_.size() < max_unread_count_ || expiry_by_unread_chunk_.contains(key)) {
    expiry_by_unread_chunk_.emplace(key, now + kUnreadLifetime);
    return RelayDecision::kForwardAndHold;
  }
  return now >= idle_time_ ? RelayDecision::kForward : RelayDecision::kDecline;
}

HerdMonitor::VersionState& HerdMonitor::UseVersion(const Chunk& chunk, TimePoint now) {
  const auto has_expired = [&](const auto& entry) {
    return entry.second.last_use_time + kVersionLifetime <= now;
  };
  const VersionId id(chunk.dataset_id, chunk.version);
  auto entry = versions_.find(id);
  if (entry == versions_.end() || has_expired(*entry)) {
    std::erase_if(versions_, has_expired);
    entry = versions_.try_emplace(id).first;
  }
  entry->second.last_use_time = now;
  return entry->second;
}

const HerdMonitor::VersionState* HerdMonitor::FindVersion(const Chunk& chunk) const {
  const auto entry = versions_.find({chunk.dataset_id, chunk.version});
  return chunk.kind == ChunkKind::kData && entry != versions_.end() ? &entry->second : nullptr;
}

}  // namespace tidepool
