#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/time.h"

namespace tidepool {

// The latest progress that writers have reported to this metadata node, by attempt. It is only in
// memory: after a restart, the next reports restore it. Not thread-safe.
class DraftProgressTable {
 public:
  static constexpr size_t kMaxAttemptCount = 16384;

  void RecordProgress(const std::string& attempt, TimePoint time) {
    if (times_.size() >= kMaxAttemptCount / 2 && !times_.contains(attempt))
      older_times_ = std::exchange(times_, {});
    time = std::max(time, FindProgress(attempt).value_or(time));
    times_[attempt] = time;
  }

  [[nodiscard]] std::optional<TimePoint> FindProgress(const std::string& attempt) const {
    for (const auto* times : {&times_, &older_times_}) {
      if (const auto entry = times->find(attempt); entry != times->end()) return entry->second;
    }
    return std::nullopt;
  }

 private:
  // Two generations, so that the attempts without a recent report are dropped first.
  std::map<std::string, TimePoint> times_;
  std::map<std::string, TimePoint> older_times_;
};

}  // namespace tidepool
