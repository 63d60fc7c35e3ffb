#include "meta/mark_set.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/checksum.h"

namespace tidepool {

void NameSetDigest::AddName(std::string_view name) {
  ++name_count;
  hash_sum += ComputeHash64(AsBytes(name));
}

void MarkSet::Mark(std::string_view name) {
  const uint64_t hash = ComputeHash64(AsBytes(name));
  if (hash < min_hash_ || hash > max_hash_) return;
  hashes_.push_back(hash);
  if (hashes_.size() < capacity_) return;
  FinishMarking();
  // A quarter stays free, so that the cost of sorting is amortized.
  const size_t retained_count = capacity_ / 4 * 3;
  if (hashes_.size() <= retained_count) return;
  hashes_.resize(retained_count);
  max_hash_ = hashes_.back();
}

void MarkSet::FinishMarking() {
  std::ranges::sort(hashes_);
  hashes_.erase(std::ranges::unique(hashes_).begin(), hashes_.end());
}

bool MarkSet::IsGarbage(std::string_view name) const {
  const uint64_t hash = ComputeHash64(AsBytes(name));
  return hash >= min_hash_ && hash <= max_hash_ && !std::ranges::binary_search(hashes_, hash);
}

NameSetDigest MarkSet::GetDigest() const {
  return {hashes_.size(), std::ranges::fold_left(hashes_, uint64_t{0}, std::plus())};
}

bool MarkSet::StartNextPass() {
  if (max_hash_ == kMaxHash) return false;
  min_hash_ = std::exchange(max_hash_, kMaxHash) + 1;
  hashes_.clear();
  return true;
}

}  // namespace tidepool
