#include "cache/s3_fifo_policy.h"

#include <algorithm>

namespace tidepool {

constexpr int kMaxFrequency = 3;

void S3FifoPolicy::RecordHit(const CacheExtent& extent, double /*fraction*/) {
  int& frequency = frequencies_.at(extent.id());
  frequency = std::min(frequency + 1, kMaxFrequency);
}

std::optional<CacheExtent> S3FifoPolicy::Evict(const CacheExtent* /*candidate*/) {
  has_evicted_ = true;
  for (;;) {
    const bool is_from_small = main_.empty() || small_.byte_count() > small_capacity_;
    const std::optional<CacheExtent> oldest = (is_from_small ? small_ : main_).PopOldest();
    if (!oldest) return std::nullopt;
    if (int& frequency = frequencies_.at(oldest->id()); frequency > 0) {
      frequency = is_from_small ? 0 : frequency - 1;
      main_.Push(*oldest);
      continue;
    }
    frequencies_.erase(oldest->id());
    if (is_from_small) ghosts_.Push(*oldest);
    while (ghosts_.byte_count() > ghost_capacity_) ghosts_.PopOldest();
    return oldest;
  }
}

void S3FifoPolicy::Insert(const CacheExtent& extent) {
  const bool is_ghost = ghosts_.Remove(extent.id()).has_value();
  const bool is_filling_main = !has_evicted_ && small_.byte_count() >= small_capacity_;
  (is_ghost || is_filling_main ? main_ : small_).Push(extent);
  frequencies_[extent.id()] = 0;
}

std::optional<CacheExtent> S3FifoPolicy::Remove(uint64_t id) {
  frequencies_.erase(id);
  return small_.Remove(id).or_else([&] { return main_.Remove(id); });
}

}  // namespace tidepool
