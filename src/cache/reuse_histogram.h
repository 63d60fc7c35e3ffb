#pragma once

#include <array>

namespace tidepool {

// Retaining every extent for `length` after each read gives `hit_rate` hits per extent and time.
struct ReuseWindow {
  double length = 0;
  double hit_rate = 0;
};

// The recent distribution of the time between two reads of one extent, in bytes read divided by
// the cache's capacity. It has a peak if jobs follow each other through a dataset.
class ReuseHistogram {
 public:
  // `reuse_time` is infinite for a first read. Older samples decay by `weight`, which is in (0, 1].
  void AddSample(double reuse_time, double weight);

  // Returns the window that gains the most hits if other uses of its space have `other_hit_rate`.
  [[nodiscard]] ReuseWindow FindBestWindow(double other_hit_rate) const;

 private:
  // The upper bounds of the buckets grow from 1/32 to 4, by a factor of the square root of 2.
  static constexpr double kFirstBound = 1.0 / 32;
  std::array<double, 15> read_fractions_{};
};

}  // namespace tidepool
