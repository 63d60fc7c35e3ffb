#include "cache/read_history.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace tidepool {

ExtentReads ReadHistory::GetReads(uint64_t id) const {
  const auto tag = static_cast<uint32_t>(id);
  const Bucket& bucket = buckets_[tag % buckets_.size()];
  const auto* entry = std::ranges::find(bucket, tag, &Entry::tag);
  return entry == bucket.end() ? ExtentReads() : entry->reads;
}

void ReadHistory::SetReads(uint64_t id, ExtentReads reads) {
  const auto tag = static_cast<uint32_t>(id);
  Bucket& bucket = buckets_[tag % buckets_.size()];
  auto* entry = std::ranges::find(bucket, tag, &Entry::tag);
  if (entry == bucket.end()) {
    if (reads.count == 0) return;
    entry =
        std::ranges::min_element(bucket, {}, [](const Entry& other) { return other.reads.count; });
  }
  *entry = {tag, reads};
}

void ReadHistory::ScaleCounts(float factor) {
  for (Entry& entry : buckets_ | std::views::join) entry.reads.count *= factor;
}

void ReadHistory::Reserve(size_t entry_count) {
  const size_t bucket_count = std::bit_ceil((entry_count / std::tuple_size_v<Bucket>)+1);
  if (bucket_count <= buckets_.size()) return;
  const std::vector<Bucket> old_buckets =
      std::exchange(buckets_, std::vector<Bucket>(bucket_count));
  for (const Entry& entry : old_buckets | std::views::join) SetReads(entry.tag, entry.reads);
}

}  // namespace tidepool
