#include "meta/gc/mark_set.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "base/checksum.h"
#include "meta/gc/blob_listing.h"

namespace tidepool {
namespace {

constexpr int kPartitionBitCount = std::bit_width(kLastBlobPartition);
constexpr int kPartitionShift = 64 - kPartitionBitCount;
constexpr size_t kMinCapacity = 4;

uint64_t HashBlobName(std::string_view name) {
  return (GetBlobPartition(name) << kPartitionShift) |
         (ComputeHash64(AsBytes(name)) >> kPartitionBitCount);
}

}  // namespace

void NameSetDigest::AddName(std::string_view name) {
  ++name_count;
  hash_sum += HashBlobName(name);
}

MarkSet::MarkSet(size_t capacity, Permit slot, Semaphore& pool)
    : capacity_(capacity), pool_(&pool) {
  permits_.push_back(std::move(slot));
}

void MarkSet::Mark(std::string_view name) {
  const uint64_t hash = HashBlobName(name);
  if (hash < min_hash_ || hash > max_hash_) return;
  hashes_.push_back(hash);
  if (hashes_.size() < capacity_) return;
  FinishMarking();
  // A quarter stays free, so that the cost of sorting is amortized.
  if (hashes_.size() > capacity_ / 4 * 3) GrowCapacity();
  const size_t retained_count = capacity_ / 4 * 3;
  if (hashes_.size() <= retained_count) return;
  hashes_.resize(retained_count);
  max_hash_ = hashes_.back();
}

void MarkSet::GrowCapacity() {
  if (pool_ == nullptr) return;
  const size_t free_count = pool_->capacity() - pool_->used_count();
  if (free_count == 0) return;
  // Untouched pages take no memory, whereas a later reallocation would hold two copies.
  if (permits_.size() == 1) hashes_.reserve(capacity_ + pool_->capacity());
  const size_t count = std::min(capacity_, free_count);
  permits_.push_back(pool_->TryAcquire(count).value());
  capacity_ += count;
}

void MarkSet::FinishMarking() {
  std::ranges::sort(hashes_);
  hashes_.erase(std::ranges::unique(hashes_).begin(), hashes_.end());
}

bool MarkSet::IsGarbage(std::string_view name) const {
  const uint64_t hash = HashBlobName(name);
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

uint64_t MarkSet::GetFirstPartition() const { return min_hash_ >> kPartitionShift; }

uint64_t MarkSet::GetLastPartition() const {
  return std::min(max_hash_ >> kPartitionShift, kLastBlobPartition);
}

// A quarter of the memory is divided between the slots.
MarkMemory::MarkMemory(uint64_t byte_count)
    : own_capacity_(std::max(kMinCapacity, byte_count / sizeof(uint64_t) / 4 / kMaxSetCount)),
      pool_(std::max(byte_count / sizeof(uint64_t), kMaxSetCount * own_capacity_) -
            (kMaxSetCount * own_capacity_)) {}

Task<MarkSet> MarkMemory::CreateSet() {
  Permit slot = co_await slots_.Acquire();
  co_return MarkSet(own_capacity_, std::move(slot), pool_);
}

}  // namespace tidepool
