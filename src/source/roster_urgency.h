// A metadata node renews its lease by reading the roster, so data reads must not starve that read.
// It is a job of its own, which every fair queue serves ahead of the busy jobs, and for which
// `tidepool source` has request slots beyond its limit.
#pragma once

#include <cstdint>
#include <string_view>

#include "source/urgency.h"

namespace tidepool {

inline constexpr std::string_view kRosterPrefix = "control/roster/";
inline constexpr uint64_t kRosterJobId = UINT64_MAX;

// Returns the urgency of a request for `key`, or for the keys that start with it, that has no job.
inline Urgency GetUrgencyOfKey(std::string_view key) {
  return {.job_id = key.starts_with(kRosterPrefix) ? kRosterJobId : 0};
}

}  // namespace tidepool
