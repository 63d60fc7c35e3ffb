#include "read/routing/reader_group_tracker.h"

#include <algorithm>

namespace tidepool {
namespace {

constexpr Duration kHerdLifetime = 2s;
constexpr Duration kVersionLifetime = 10s;
constexpr Duration kIdleDelay = 3s;
constexpr Duration kUnreadLifetime = 30s;
constexpr size_t kMaxReadChunkCount = 4096;

// Smaller fetches of data are no sign of a restore.
constexpr uint64_t kMinBulkBytes = kChunkSize / 4;
// This many of a version's first metadata fetches, and of its first bulk fetches, ask the group's
// directory.
constexpr size_t kInitialFetchCount = 32;
constexpr size_t kMaxExcessDeclineCount = 32;
// Shuffled reads meet by chance. A version is hot only if one in so many of about the last
// kRecentFetchCount fetches was redirected.
constexpr size_t kMaxFetchesPerRedirect = 4;
constexpr size_t kRecentFetchCount = 64;

}  // namespace

RelayPlan ReaderGroupTracker::PlanFetch(const Chunk& chunk, uint64_t byte_count, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  if (++version.recent_fetch_count > kRecentFetchCount) {
    version.recent_fetch_count /= 2;
    version.recent_redirect_count /= 2;
  }
  if (now < version.herd_expiry) return {.uses_tree = true, .cohort = version.cohort};
  const bool is_metadata = chunk.kind == ChunkKind::kMetadata;
  if (!is_metadata && byte_count < kMinBulkBytes) return {};
  size_t& fetch_count = is_metadata ? version.metadata_fetch_count : version.bulk_fetch_count;
  return {.uses_directory = ++fetch_count <= kInitialFetchCount || now < version.redirect_expiry};
}

void ReaderGroupTracker::RecordDeclaration(VersionId id, RelayPlan plan, TimePoint now) {
  if (plan.uses_tree) {
    RecordHerd({.dataset_id = id.first, .version = id.second}, std::move(plan.cohort), now);
  }
}

void ReaderGroupTracker::RecordHerd(const Chunk& chunk, CohortPtr cohort, TimePoint now) {
  if (chunk.kind != ChunkKind::kData) return;
  VersionState& version = UseVersion(chunk, now);
  version.cohort = std::move(cohort);
  ExtendHerd(version, now);
}

void ReaderGroupTracker::RenewHerd(const Chunk& chunk, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  if (chunk.kind == ChunkKind::kData && now < version.herd_expiry) ExtendHerd(version, now);
}

void ReaderGroupTracker::ExtendHerd(VersionState& version, TimePoint now) {
  ForgetEndedHerds(now);
  if (version.excess_decline_count > 0) --version.excess_decline_count;
  latest_herd_expiry_ = version.herd_expiry = now + kHerdLifetime;
}

void ReaderGroupTracker::RecordDecline(const Chunk& chunk, TimePoint now) {
  VersionState& version = UseVersion(chunk, now);
  if (!version.cohort || ++version.excess_decline_count < kMaxExcessDeclineCount) return;
  version.excess_decline_count = 0;
  version.herd_expiry = now;
}

bool ReaderGroupTracker::IsHerd(const Chunk& chunk, TimePoint now) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && now < version->herd_expiry;
}

bool ReaderGroupTracker::IsClusterHerd(const Chunk& chunk, TimePoint now) const {
  return IsHerd(chunk, now) && !FindVersion(chunk)->cohort;
}

void ReaderGroupTracker::RecordRedirect(const Chunk& chunk, const std::string& relay,
                                        TimePoint now) {
  latest_relay_ = relay;
  if (chunk.kind != ChunkKind::kData) return;
  VersionState& version = UseVersion(chunk, now);
  if (++version.recent_redirect_count * kMaxFetchesPerRedirect >= version.recent_fetch_count) {
    version.redirect_expiry = now + kHerdLifetime;
  }
}

bool ReaderGroupTracker::IsHot(const Chunk& chunk, TimePoint now) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && now < std::max(version->herd_expiry, version->redirect_expiry);
}

void ReaderGroupTracker::RecordHotRequest(const Chunk& chunk, TimePoint now) {
  UseVersion(chunk, now).hot_request_expiry = now + kHerdLifetime;
}

bool ReaderGroupTracker::IsServingRestore(const Chunk& chunk, TimePoint now) const {
  const VersionState* version = FindVersion(chunk);
  return version != nullptr && now < version->hot_request_expiry;
}

void ReaderGroupTracker::RecordLocalRead(const ChunkKey& key, TimePoint now) {
  idle_time_ = now + kIdleDelay;
  ForgetEndedHerds(now);
  expiry_by_unread_chunk_.erase(key);
  if (!latest_herd_expiry_) return;
  if (read_chunks_.insert(key).second) read_order_.push_back(key);
  if (read_order_.size() > kMaxReadChunkCount) {
    read_chunks_.erase(read_order_.front());
    read_order_.pop_front();
  }
}

RelayDecision ReaderGroupTracker::DecideRelay(const Chunk& chunk, TimePoint now) {
  if (chunk.kind == ChunkKind::kMetadata) return RelayDecision::kForward;
  ForgetEndedHerds(now);
  const ChunkKey& key = chunk.key;
  if (read_chunks_.contains(key)) return RelayDecision::kDecline;
  std::erase_if(expiry_by_unread_chunk_, [&](const auto& entry) { return entry.second <= now; });
  if (expiry_by_unread_chunk_.size() < max_unread_count_ || expiry_by_unread_chunk_.contains(key)) {
    expiry_by_unread_chunk_.emplace(key, now + kUnreadLifetime);
    return RelayDecision::kForwardAndHold;
  }
  return now >= idle_time_ ? RelayDecision::kForward : RelayDecision::kDecline;
}

ReaderGroupTracker::VersionState& ReaderGroupTracker::UseVersion(const Chunk& chunk,
                                                                 TimePoint now) {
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

const ReaderGroupTracker::VersionState* ReaderGroupTracker::FindVersion(const Chunk& chunk) const {
  const auto entry = versions_.find({chunk.dataset_id, chunk.version});
  return chunk.kind == ChunkKind::kData && entry != versions_.end() ? &entry->second : nullptr;
}

// A second restart reads the same chunks again, so their history must not outlive the herd.
void ReaderGroupTracker::ForgetEndedHerds(TimePoint now) {
  if (!latest_herd_expiry_ || now < *latest_herd_expiry_) return;
  latest_herd_expiry_.reset();
  read_chunks_.clear();
  read_order_.clear();
  expiry_by_unread_chunk_.clear();
}

}  // namespace tidepool
