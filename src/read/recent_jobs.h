#pragma once

#include <cstdint>

#include "base/time.h"

namespace tidepool {

// Tells a job when another job last used a resource, in constant memory.
class RecentJobs {
 public:
  void RecordRequest(uint64_t job_id, TimePoint now) {
    if (job_id != latest_job_id_) previous_job_time_ = latest_job_time_;
    latest_job_id_ = job_id;
    latest_job_time_ = now;
  }

  // Returns the time of the latest request that was not from `job_id`, or TimePoint::min().
  [[nodiscard]] TimePoint GetOtherJobTime(uint64_t job_id) const {
    return job_id == latest_job_id_ ? previous_job_time_ : latest_job_time_;
  }

 private:
  uint64_t latest_job_id_ = 0;
  TimePoint latest_job_time_ = TimePoint::min();
  TimePoint previous_job_time_ = TimePoint::min();
};

}  // namespace tidepool
