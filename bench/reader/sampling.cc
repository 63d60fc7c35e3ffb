#include "reader/sampling.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace tidepool::bench {

// A Feistel network over the next power of four, iterated until the result is in range.
uint64_t PermuteIndex(uint64_t seed, uint64_t index, uint64_t count) {
  constexpr int kRoundCount = 6;
  const int half_width = (std::bit_width(count) + 1) / 2;
  const uint64_t mask = (uint64_t{1} << half_width) - 1;
  while (true) {
    uint64_t left = index >> half_width;
    uint64_t right = index & mask;
    for (int round = 0; round < kRoundCount; ++round) {
      left = std::exchange(right, left ^ (DeriveSeed(seed, round, right) & mask));
    }
    index = (left << half_width) | right;
    if (index < count) return index;
  }
}

// Rejection sampling under the envelope min(1, x^-exponent), which needs no table.
uint64_t DrawZipfRank(uint64_t seed, uint64_t count, double exponent) {
  const double power = 1 - exponent;
  const bool is_harmonic = std::abs(power) < 1e-9;
  const auto limit = static_cast<double>(count);
  const double area = 1 + (is_harmonic ? std::log(limit) : (std::pow(limit, power) - 1) / power);
  for (uint64_t attempt = 0;; ++attempt) {
    const double tail_area = (area * ConvertToFraction(DeriveSeed(seed, attempt, 0))) - 1;
    if (tail_area < 0) return 0;
    const double x =
        is_harmonic ? std::exp(tail_area) : std::pow(1 + (tail_area * power), 1 / power);
    const double acceptance = std::pow(x / (std::floor(x) + 1), exponent);
    if (ConvertToFraction(DeriveSeed(seed, attempt, 1)) < acceptance) {
      return std::min(static_cast<uint64_t>(x), count - 1);
    }
  }
}

}  // namespace tidepool::bench
