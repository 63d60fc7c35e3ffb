// Seeded random choices.
#pragma once

#include <cmath>
#include <iterator>
#include <ranges>

#include "base/random.h"

namespace tidepool::simulation {

inline bool DrawBoolean(Random& random, double probability = 0.5) {
  return std::bernoulli_distribution(probability)(random);
}

// Returns a value in [min, max], with every order of magnitude equally likely.
inline double DrawLogUniform(Random& random, double min, double max) {
  return std::exp(std::uniform_real_distribution(std::log(min), std::log(max))(random));
}

inline Duration DrawDuration(Random& random, Duration min, Duration max) {
  return FromSeconds(DrawLogUniform(random, ToSeconds(min), ToSeconds(max)));
}

// `range` must not be empty.
auto& DrawElement(Random& random, std::ranges::sized_range auto& range) {
  return *std::next(std::ranges::begin(range), random() % std::ranges::size(range));
}

}  // namespace tidepool::simulation
