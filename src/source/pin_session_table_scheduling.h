// A metadata node renews its lease by reading the pin session table, so data reads must not starve
// that read. It is a job of its own, which every fair queue serves ahead of the busy jobs, and for
// which `tidepool source` has request slots beyond its limit.
#pragma once

#include <cstdint>
#include <string_view>

#include "source/scheduling_parameters.h"

namespace tidepool {

inline constexpr std::string_view kPinSessionTablePrefix = "control/roster/";
inline constexpr uint64_t kPinSessionTableJobId = UINT64_MAX;

// Returns the scheduling parameters of a request for `key`, or for the keys that start with it,
// that has no job.
inline SchedulingParameters GetSchedulingParametersOfKey(std::string_view key) {
  return {.job_id = key.starts_with(kPinSessionTablePrefix) ? kPinSessionTableJobId : 0};
}

}  // namespace tidepool
