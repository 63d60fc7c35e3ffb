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

RelayPlan HerdMonitor::PlanFetch(const Chunk& chunk, uint64_t byte_count) {
  VersionState& version = UseVersion(chunk);
  if (++version.recent_fetch_count > kRecentFetchCount) {
    version.recent_fetch_count /= 2;
    version.recent_redirect_count /= 2;
  }
  if (clock_.Now() < version.group_expiry) return version.group_plan;
  const bool is_metadata = chunk.kind == ChunkKind::kMetadata;
  if (!is_metadata && byte_count < kMinBulkBytes) return {};
  size_t& fetch_count = is_metadata ? version.metadata_fetch_count : version.bulk_fetch_count;
  return {.uses_tracker =
              ++fetch_count <= kInitialFetchCount || clock_.Now() < version.redirect_expiry};
}

bool HerdMonitor::IsAmongFirstPages(const Chunk& chunk) const {
  if (chunk.kind != ChunkKind::kMetadata) return false;
  const auto entry = versions_.find({chunk.dataset_id, chunk.version});
  return entry == versions_.end() || entry->second.metadata_fetch_count < kInitialFetchCount ||
         clock_.Now() < std::max(entry->second.group_expiry, entry->second.redirect_expiry);
}

void HerdMonitor::JoinGroup(const Chunk& chunk, RelayPlan plan) {
  VersionState& version = UseVersion(chunk);
  version.group_plan = std::move(plan);
  version.excess_decline_count = 0;
  version.group_expiry =
      version.group_plan.uses_tree ? clock_.Now() + kVersionLifetime : clock_.Now();
  expiry_by_unread_chunk_.clear();
}

void HerdMonitor::RenewGroup(const Chunk& chunk) {
  VersionState& version = UseVersion(chunk);
  if (clock_.Now() >= version.group_expiry) return;
  if (version.excess_decline_count > 0) --version.excess_decline_count;
  version.group_expiry = clock_.Now() + kVersionLifetime;
}

void HerdMonitor::RecordRelay(const Chunk& chunk, bool is_cluster_herd) {
  if (is_cluster_herd && clock_.Now() >= UseVersion(chunk).group_expiry) {
    JoinGroup(chunk, {.uses_tree = true});
  }
  RenewGroup(chunk);
}

void HerdMonitor::RecordDecline(const Chunk& chunk) {
  VersionState& version = UseVersion(chunk);
  if (version.group_plan.group && ++version.excess_decline_count >= kMaxExcessDeclineCount) {
    version.group_expiry = clock_.Now();
  }
}

RelayPlan HerdMonitor::GetGroupPlan(const Chunk& chunk) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && clock_.Now() < version->group_expiry ? version->group_plan
                                                                    : RelayPlan{};
}

void HerdMonitor::RecordRedirect(const Chunk& chunk, const std::string& relay) {
  latest_relay_ = relay;
  if (chunk.kind != ChunkKind::kData) return;
  VersionState& version = UseVersion(chunk);
  if (++version.recent_redirect_count * kMaxFetchesPerRedirect >= version.recent_fetch_count) {
    version.redirect_expiry = clock_.Now() + kHerdLifetime;
  }
}

bool HerdMonitor::IsHot(const Chunk& chunk) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr &&
         clock_.Now() < std::max(version->group_expiry, version->redirect_expiry);
}

void HerdMonitor::RecordHotRequest(const Chunk& chunk) {
  UseVersion(chunk).hot_request_expiry = clock_.Now() + kHerdLifetime;
}

bool HerdMonitor::IsServingRestore(const Chunk& chunk) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && clock_.Now() < version->hot_request_expiry;
}

void HerdMonitor::RecordLocalRead(const ChunkKey& key) {
  idle_time_ = clock_.Now() + kIdleDelay;
  expiry_by_unread_chunk_.erase(key);
}

RelayDecision HerdMonitor::DecideRelay(const Chunk& chunk) {
  if (chunk.kind == ChunkKind::kMetadata) return RelayDecision::kForward;
  const ChunkKey& key = chunk.key;
  std::erase_if(expiry_by_unread_chunk_,
                [&](const auto& entry) { return entry.second <= clock_.Now(); });
  if (expiry_by_unread_chunk_.size() < max_unread_count_ || expiry_by_unread_chunk_.contains(key)) {
    expiry_by_unread_chunk_.emplace(key, clock_.Now() + kUnreadLifetime);
    return RelayDecision::kForwardAndHold;
  }
  return clock_.Now() >= idle_time_ ? RelayDecision::kForward : RelayDecision::kDecline;
}

HerdMonitor::VersionState& HerdMonitor::UseVersion(const Chunk& chunk) {
  const auto has_expired = [&](const auto& entry) {
    return entry.second.last_use_time + kVersionLifetime <= clock_.Now();
  };
  const VersionId id(chunk.dataset_id, chunk.version);
  auto entry = versions_.find(id);
  if (entry == versions_.end() || has_expired(*entry)) {
    std::erase_if(versions_, has_expired);
    entry = versions_.try_emplace(id).first;
  }
  entry->second.last_use_time = clock_.Now();
  return entry->second;
}

const HerdMonitor::VersionState* HerdMonitor::FindVersion(const Chunk& chunk) const {
  const auto entry = versions_.find({chunk.dataset_id, chunk.version});
  return chunk.kind == ChunkKind::kData && entry != versions_.end() ? &entry->second : nullptr;
}

}  // namespace tidepool
