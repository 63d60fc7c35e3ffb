#pragma once

#include <algorithm>

#include "read/recent_jobs.h"

namespace tidepool {

// Lets a step of one job finish before an owner sends the slow misses of another. The hosts of a
// job read at the same time, so its request here shows that the requester's link is busy too. A
// miss is deferred by a small part of the time that it has already waited. See
// journal/job-isolation.md.
class ReplyDeferral {
 public:
  void RecordRequest(uint64_t job_id, TimePoint now) { recent_jobs_.RecordRequest(job_id, now); }

  // Returns when the reply to a request that arrived at `arrival_time` may start.
  [[nodiscard]] TimePoint GetSendTime(uint64_t job_id, TimePoint arrival_time,
                                      TimePoint now) const {
    if (now - arrival_time < kMinWait) return now;
    const Duration max_delay = std::min((now - arrival_time) / kWaitPerDelay, kMaxDelay);
    return std::max(now, recent_jobs_.GetOtherJobTime(job_id) + max_delay);
  }

 private:
  static constexpr Duration kMinWait = 200ms;
  static constexpr int kWaitPerDelay = 16;
  static constexpr Duration kMaxDelay = 40ms;

  RecentJobs recent_jobs_;
};

}  // namespace tidepool
