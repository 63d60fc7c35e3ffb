#include "cache/checkpoint_pool.h"

#include <algorithm>

namespace tidepool {

// Bounds the work per read. Beyond it, the oldest publish expires.
constexpr size_t kMaxPublishCount = 32;

void CheckpointPool::Add(const CacheExtent& extent, uint64_t dataset_id, TimePoint now) {
  auto publish = std::ranges::find(publishes_, extent.dataset_tag, &Publish::attempt_tag);
  if (publish == publishes_.end()) {
    publish = publishes_.emplace(publish, dataset_id, extent.dataset_tag, now + kLifetime);
  }
  publish->extents.Push(extent);
  for (Publish& older : std::ranges::subrange(publishes_.begin(), publish)) {
    if (older.dataset_id == dataset_id && !older.is_stale) older.expiry_time = now + kSettleTime;
  }
  if (publishes_.size() > kMaxPublishCount) publishes_.front().expiry_time = now;
}

bool CheckpointPool::RecordRead(const CacheExtent& extent, bool does_version_fit) {
  for (Publish& publish : publishes_) {
    if (!publish.extents.Contains(extent.id())) continue;
    publish.last_read = extent;
    if (!does_version_fit) publish.expiry_time = TimePoint::min();
    return true;
  }
  return false;
}

std::optional<CacheExtent> CheckpointPool::Remove(uint64_t id) {
  for (Publish& publish : publishes_) {
    if (auto extent = publish.extents.Remove(id)) return extent;
  }
  return std::nullopt;
}

std::optional<CacheExtent> CheckpointPool::PopExpired(TimePoint now) {
  publishes_.remove_if([](const Publish& publish) { return publish.extents.empty(); });
  for (Publish& publish : publishes_) {
    publish.is_stale = publish.expiry_time <= now;
    if (!publish.is_stale || (!publish.last_read && publishes_.size() <= kMaxPublishCount))
      continue;
    std::optional<CacheExtent> extent = publish.extents.PopOldest();
    if (extent && publish.last_read) {
      extent->dataset_tag = publish.last_read->dataset_tag;
      extent->dataset_size = publish.last_read->dataset_size;
    }
    return extent;
  }
  return std::nullopt;
}

std::optional<CacheExtent> CheckpointPool::PopStale() {
  for (Publish& publish : publishes_) {
    if (!publish.is_stale || publish.last_read || publish.extents.empty()) continue;
    return publish.extents.PopOldest();
  }
  return std::nullopt;
}

std::optional<CacheExtent> CheckpointPool::PopOldest(std::optional<uint64_t> protected_tag) {
  for (Publish& publish : publishes_) {
    if (publish.attempt_tag == protected_tag) break;
    if (publish.extents.empty()) continue;
    return publish.extents.PopOldest();
  }
  return std::nullopt;
}

bool CheckpointPool::ContainsVersion(uint64_t dataset_tag) const {
  return std::ranges::any_of(publishes_, [&](const Publish& publish) {
    return publish.last_read && publish.last_read->dataset_tag == dataset_tag;
  });
}

uint64_t CheckpointPool::GetByteCount() const {
  uint64_t byte_count = 0;
  for (const Publish& publish : publishes_) {
    if (!publish.is_stale) byte_count += publish.extents.byte_count();
  }
  return byte_count;
}

}  // namespace tidepool
