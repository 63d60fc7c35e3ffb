#include "cache/reuse_histogram.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <numbers>

namespace tidepool {

void ReuseHistogram::AddSample(double reuse_time, double weight) {
  // The lower limit avoids subnormal numbers, which are slow.
  for (double& fraction : read_fractions_) fraction = std::max(fraction * (1 - weight), 1e-9);
  const double index = std::ceil(2 * std::log2(std::max(reuse_time / kFirstBound, 1.0)));
  if (index < static_cast<double>(read_fractions_.size())) {
    read_fractions_[static_cast<size_t>(index)] += weight;
  }
}

ReuseWindow ReuseHistogram::FindBestWindow(double other_hit_rate) const {
  // A smaller gain, in hits per read, is likely to be noise.
  double best_gain = 0.05;
  ReuseWindow best;
  double hit_ratio = 0;
  double retention_time = 0;  // The mean time until an extent is read again or leaves the window.
  double previous_bound = 0;
  for (double bound = kFirstBound; const double fraction : read_fractions_) {
    retention_time += (bound - previous_bound) * (1 - hit_ratio - (fraction / 2));
    hit_ratio += fraction;
    if (const double gain = hit_ratio - (other_hit_rate * retention_time); gain > best_gain) {
      best_gain = gain;
      best = {.length = bound, .hit_rate = hit_ratio / retention_time};
    }
    previous_bound = bound;
    bound *= std::numbers::sqrt2;
  }
  return best;
}

}  // namespace tidepool
