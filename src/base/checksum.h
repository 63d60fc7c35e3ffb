#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <functional>

#include "base/buffer.h"

namespace tidepool {

// Returns the CRC-64/NVME of `bytes`, the checksum of stored blocks. Pass the checksum of the
// preceding bytes as `previous` to extend it.
uint64_t ComputeChecksum(ByteView bytes, uint64_t previous = 0);

using Sha256Digest = std::array<std::byte, 32>;
Sha256Digest ComputeSha256(ByteView bytes);

struct Hash128 {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Hash128&) const = default;
};

// XXH3 hashes for placement and indexing. They are equal on every platform.
uint64_t ComputeHash64(ByteView bytes, uint64_t seed = 0);
Hash128 ComputeHash128(ByteView bytes, uint64_t seed = 0);

// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace tidepool

template <>
struct std::hash<tidepool::Hash128> {
  size_t operator()(const tidepool::Hash128& value) const noexcept { return value.low; }
};
