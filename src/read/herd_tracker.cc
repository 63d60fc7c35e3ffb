#include "read/herd_tracker.h"

namespace tidepool {
namespace {

constexpr Duration kHerdLifetime = 2s;
constexpr Duration kIdleDelay = 3s;
constexpr Duration kUnreadLifetime = 30s;
constexpr size_t kMaxReadChunkCount = 4096;

size_t EraseExpired(auto& expiry_by_key, TimePoint now) {
  return std::erase_if(expiry_by_key, [&](const auto& entry) { return entry.second <= now; });
}

}  // namespace

void HerdTracker::RecordHerd(const Chunk& chunk, TimePoint now) {
  ForgetEndedHerds(now);
  expiry_by_version_[{chunk.dataset_id, chunk.version}] = now + kHerdLifetime;
}

bool HerdTracker::IsHerd(const Chunk& chunk, TimePoint now) const {
  const auto entry = expiry_by_version_.find({chunk.dataset_id, chunk.version});
  return chunk.kind == ChunkKind::kData && entry != expiry_by_version_.end() && now < entry->second;
}

void HerdTracker::RecordRedirect(const Chunk& chunk, const std::string& relay, TimePoint now) {
  if (chunk.kind != ChunkKind::kData) return;
  latest_relay_ = relay;
  redirected_version_ = {chunk.dataset_id, chunk.version};
  redirect_expiry_ = now + kHerdLifetime;
}

bool HerdTracker::IsHot(const Chunk& chunk, TimePoint now) const {
  return IsHerd(chunk, now) || (now < redirect_expiry_ &&
                                redirected_version_ == VersionId(chunk.dataset_id, chunk.version));
}

void HerdTracker::RecordLocalRead(const ChunkKey& key, TimePoint now) {
  idle_time_ = now + kIdleDelay;
  ForgetEndedHerds(now);
  if (expiry_by_version_.empty()) return;
  expiry_by_unread_chunk_.erase(key);
  if (read_chunks_.insert(key).second) read_order_.push_back(key);
  if (read_order_.size() > kMaxReadChunkCount) {
    read_chunks_.erase(read_order_.front());
    read_order_.pop_front();
  }
}

RelayDecision HerdTracker::DecideRelay(const ChunkKey& key, TimePoint now) {
  ForgetEndedHerds(now);
  if (read_chunks_.contains(key)) return RelayDecision::kDecline;
  EraseExpired(expiry_by_unread_chunk_, now);
  if (expiry_by_unread_chunk_.size() < max_unread_count_ || expiry_by_unread_chunk_.contains(key)) {
    expiry_by_unread_chunk_.emplace(key, now + kUnreadLifetime);
    return RelayDecision::kForwardAndHold;
  }
  return now >= idle_time_ ? RelayDecision::kForward : RelayDecision::kDecline;
}

// A second restart reads the same chunks again, so their history must not outlive the herd.
void HerdTracker::ForgetEndedHerds(TimePoint now) {
  if (EraseExpired(expiry_by_version_, now) == 0 || !expiry_by_version_.empty()) return;
  read_chunks_.clear();
  read_order_.clear();
  expiry_by_unread_chunk_.clear();
}

}  // namespace tidepool
