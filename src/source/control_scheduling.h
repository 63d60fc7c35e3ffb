// Opens, listings and the lease depend on small requests for the keys below kControlPrefix, so the
// transfer of blobs must not delay them. They are jobs of their own, which every fair queue serves
// ahead of the busy jobs. `tidepool source` admits them beyond its limit of requests, and charges
// their bytes to the requests that follow.
#pragma once

#include <cstdint>
#include <string_view>

#include "source/scheduling_parameters.h"
#include "source/source_identity.h"

namespace tidepool {

inline constexpr std::string_view kPinSessionTablePrefix = "control/roster/";
// The lease needs this job, so it must not wait for a scan of all records either.
inline constexpr uint64_t kPinSessionTableJobId = UINT64_MAX;
inline constexpr uint64_t kRecordJobId = UINT64_MAX - 1;

inline bool IsControlJob(uint64_t job_id) {
  return job_id == kPinSessionTableJobId || job_id == kRecordJobId;
}

// Returns the scheduling parameters of a request for `key`, or for the keys that start with it.
inline SchedulingParameters GetSchedulingParametersOfKey(std::string_view key,
                                                         SchedulingParameters requested = {}) {
  if (IsControlJob(requested.job_id)) requested.job_id = 0;
  if (key.starts_with(kControlPrefix))
    requested.job_id =
        key.starts_with(kPinSessionTablePrefix) ? kPinSessionTableJobId : kRecordJobId;
  return requested;
}

}  // namespace tidepool
