#include "client/order/permutation.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/checksum.h"

namespace tidepool {
namespace {

// Narrower Feistel networks produce visibly non-uniform permutations.
constexpr int kMinHalfBitCount = 3;

}  // namespace

Permutation::Permutation(uint64_t size, const RoundKeys& round_keys)
    : size_(size),
      half_bit_count_(
          std::max(kMinHalfBitCount, (static_cast<int>(std::bit_width(size - 1)) + 1) / 2)),
      round_keys_(round_keys) {}

uint64_t Permutation::MapPosition(uint64_t position) const {
  const uint64_t mask = (uint64_t{1} << half_bit_count_) - 1;
  while (true) {
    uint64_t left = position >> half_bit_count_;
    uint64_t right = position & mask;
    for (const uint64_t key : round_keys_)
      left = std::exchange(right, left ^ (MixBits(right + key) & mask));
    position = (left << half_bit_count_) | right;
    if (position < size_) return position;
  }
}

}  // namespace tidepool
