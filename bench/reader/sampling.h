#pragma once

#include <cstdint>

// Stateless pseudorandom functions, with which every host derives the same workload from a seed.

namespace tidepool::bench {

// Returns a well-mixed 64-bit function of `seed` and each of `values`.
template <typename... Values>
constexpr uint64_t DeriveSeed(uint64_t seed, Values... values) {
  const auto mix = [](uint64_t bits) {  // The SplitMix64 step.
    bits += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  };
  ((seed = mix(mix(seed) + static_cast<uint64_t>(values))), ...);
  return seed;
}

// Maps random `bits` to [0, 1).
inline double ConvertToFraction(uint64_t bits) { return static_cast<double>(bits >> 11) * 0x1p-53; }

// Returns the image of `index` under the permutation of [0, count) that `seed` selects.
uint64_t PermuteIndex(uint64_t seed, uint64_t index, uint64_t count);

// Draws a rank in [0, count) with a probability proportional to (rank + 1)^-exponent.
uint64_t DrawZipfRank(uint64_t seed, uint64_t count, double exponent);

}  // namespace tidepool::bench
