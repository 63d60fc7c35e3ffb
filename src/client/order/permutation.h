#pragma once

#include <array>
#include <cstdint>

namespace tidepool {

// A bijection on [0, size) with constant memory: a Feistel network with cycle walking. Saved loader
// states depend on its output, so the algorithm must not change.
class Permutation {
 public:
  using RoundKeys = std::array<uint64_t, 8>;

  Permutation(uint64_t size, const RoundKeys& round_keys);

  // `position` must be less than the size.
  [[nodiscard]] uint64_t MapPosition(uint64_t position) const;

 private:
  uint64_t size_;
  int half_bit_count_;
  RoundKeys round_keys_;
};

}  // namespace tidepool
