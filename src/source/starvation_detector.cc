#include "source/starvation_detector.h"

#include <algorithm>
#include <vector>

namespace tidepool {
namespace {

// A shorter body fits in the socket buffers, so its rate says nothing about the link.
constexpr Duration kMinBodyDuration = 250ms;
constexpr size_t kSampleCount = 9;
constexpr double kStarvedFraction = 0.5;  // Of the median rate.
// A small window is two short segments, and a sender otherwise keeps four full ones in flight.
constexpr double kMinRateToSmallWindowRatio = 4;

}  // namespace

bool StarvationDetector::CheckStarvation(Interval& interval, size_t received_size,
                                         double small_window_rate, TimePoint now) {
  if (now - interval.duration < interval.start_time) return false;
  RecordRate(interval, received_size, now);
  // The median misses a starved body if most of the samples are that body's own.
  if (rates_.back() < kMinRateToSmallWindowRatio * small_window_rate) {
    interval = {.start_size = received_size};
    return true;
  }
  std::vector sorted_rates(rates_.begin(), rates_.end());
  std::ranges::sort(sorted_rates);
  if (rates_.back() >= kStarvedFraction * sorted_rates[sorted_rates.size() / 2]) {
    interval = {now, received_size};
    return false;
  }
  // The backoff lets an object that is slow on every connection finish too.
  interval = {.start_size = received_size, .duration = 2 * interval.duration};
  return true;
}

void StarvationDetector::RecordCompletion(const Interval& interval, size_t received_size,
                                          TimePoint now) {
  if (now - kMinBodyDuration > interval.start_time) RecordRate(interval, received_size, now);
}

void StarvationDetector::RecordRate(const Interval& interval, size_t received_size, TimePoint now) {
  if (rates_.size() == kSampleCount) rates_.pop_front();
  rates_.push_back(static_cast<double>(received_size - interval.start_size) /
                   ToSeconds(now - interval.start_time));
}

}  // namespace tidepool
