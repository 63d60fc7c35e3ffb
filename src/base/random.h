#pragma once

#include <algorithm>
#include <cstdint>
#include <format>
#include <random>
#include <string>

#include "base/time.h"

namespace tidepool {

// Seeded from system entropy in production and from the test's seed in simulation.
using Random = std::mt19937_64;

// Returns 128 random bits as 32 hexadecimal digits. The result is unique but not secret.
inline std::string GenerateId(Random& random) {
  const uint64_t high = random();
  return std::format("{:016x}{:016x}", high, random());
}

// Exponential backoff with jitter.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : delay_(initial_delay), max_delay_(max_delay) {}

  // Returns between half and all of the current delay, then doubles it up to `max_delay`.
  Duration GetNextDelay(Random& random) {
    std::uniform_int_distribution<Duration::rep> distribution(delay_.count() / 2, delay_.count());
    delay_ = std::min(delay_ * 2, max_delay_);
    return Duration(distribution(random));
  }

 private:
  Duration delay_;
  Duration max_delay_;
};

}  // namespace tidepool
