#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace tidepool {

// Tells which dataset versions a job is still reading: those whose last read is no older than twice
// their longest pause. It does no I/O and is not thread-safe.
class ActiveDatasets {
 public:
  // A longer pause ends a job's activity, and does not count toward its next one.
  static constexpr Duration kMaxPause = 30s;

  // `use_time` is later than `now` for a read that is only announced.
  void RecordRead(uint64_t dataset_tag, TimePoint now, TimePoint use_time = {}) {
    if (now >= next_cleanup_time_) {
      erase_if(datasets_, [&](const auto& entry) {
        return now - entry.second.last_read_time > 2 * kMaxPause;
      });
      next_cleanup_time_ = now + kMaxPause;
    }
    Dataset& dataset = datasets_.try_emplace(dataset_tag, Dataset{now}).first->second;
    const Duration pause = now - dataset.last_read_time;
    dataset = {now, pause > kMaxPause ? Duration() : std::max(dataset.longest_pause, pause),
               std::max({dataset.last_use_time, use_time, now})};
  }

  [[nodiscard]] bool IsActive(uint64_t dataset_tag, TimePoint now) const {
    const auto found = datasets_.find(dataset_tag);
    return found != datasets_.end() &&
           now - found->second.last_read_time <= 2 * found->second.longest_pause;
  }

  // Returns nullopt if the dataset has had no read for a minute or two.
  [[nodiscard]] std::optional<TimePoint> FindLastUseTime(uint64_t dataset_tag) const {
    const auto found = datasets_.find(dataset_tag);
    return found == datasets_.end() ? std::nullopt : std::optional(found->second.last_use_time);
  }

  [[nodiscard]] bool HasOtherThan(uint64_t dataset_tag, TimePoint now) const {
    return std::ranges::any_of(datasets_, [&](const auto& entry) {
      return entry.first != dataset_tag && IsActive(entry.first, now);
    });
  }

 private:
  struct Dataset {
    TimePoint last_read_time;
    Duration longest_pause{};
    TimePoint last_use_time;
  };

  boost::unordered_flat_map<uint64_t, Dataset> datasets_;  // By tag.
  TimePoint next_cleanup_time_ = TimePoint::min();
};

}  // namespace tidepool
