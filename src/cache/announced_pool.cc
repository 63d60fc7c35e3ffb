#include "cache/announced_pool.h"

#include <algorithm>
#include <utility>

#include "cache/recent_reads.h"

namespace tidepool {
namespace {

// A read is counted before it is served, which may first have to read flash.
constexpr Duration kServiceTime = 250ms;
// How long an extent waits for a job that reads nothing at all.
constexpr Duration kMaxLateness = 60s;

}  // namespace

void AnnouncedPool::Add(const CacheExtent& extent, const AnnouncedBlocks& announced) {
  const auto [found, is_new] = entries_.try_emplace(extent.id(), Entry{extent, announced});
  Entry& entry = found->second;
  if (is_new) {
    byte_count_ += extent.size();
  } else {
    GetQueue(entry).erase(entry.position);
    entry.unread.last_use = std::max(entry.unread.last_use, announced.last_use);
  }
  entry.unread.blocks = (entry.unread.blocks | announced.blocks) & ToBlockMask(extent.blocks);
  entry.position = GetQueue(entry).emplace(entry.unread.last_use, extent.id());
}

bool AnnouncedPool::RecordRead(uint64_t id, BlockMask blocks, TimePoint now) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return false;
  Entry& entry = found->second;
  const bool is_first_read = std::exchange(entry.is_untouched, false);
  progress_ = std::max(progress_, std::min(entry.unread.first_use, now));

  GetQueue(entry).erase(entry.position);
  entry.unread.blocks &= ~blocks;
  entry.unread.last_use = std::max(entry.unread.last_use, now);
  // If the extent was read in pieces, other pieces of its last block may follow.
  const TimePoint expiry_time = now + (is_first_read ? kServiceTime : RecentReads::kWindow);
  entry.position =
      GetQueue(entry).emplace(entry.unread.blocks == 0 ? expiry_time : entry.unread.last_use, id);
  return true;
}

std::optional<CacheExtent> AnnouncedPool::Remove(uint64_t id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return std::nullopt;
  const Entry entry = found->second;
  entries_.erase(found);
  GetQueue(entry).erase(entry.position);
  byte_count_ -= entry.extent.size();
  return entry.extent;
}

std::optional<CacheExtent> AnnouncedPool::PopExpired(TimePoint now) {
  if (!consumed_.empty() && consumed_.begin()->first <= now) {
    return Remove(consumed_.begin()->second);
  }
  if (pending_.empty()) return std::nullopt;
  const auto [last_use, id] = *pending_.begin();
  const bool is_skipped = last_use + RecentReads::kWindow < progress_;
  return is_skipped || last_use + kMaxLateness < now ? Remove(id) : std::nullopt;
}

std::optional<CacheExtent> AnnouncedPool::PopFarthest() {
  if (!consumed_.empty()) return Remove(consumed_.begin()->second);
  return pending_.empty() ? std::nullopt : Remove(pending_.rbegin()->second);
}

}  // namespace tidepool
