#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/sync.h"
#include "read/recent_jobs.h"
#include "read/tier.h"
#include "source/fair_queue.h"

namespace tidepool {

// Limits the bytes that local reads fetch concurrently. Each job has a window of its own, so one
// that waits for a saturated source does not delay the hits of another.
//
// A job's window follows the latency of its fetches. On a saturated link a larger window adds only
// queueing, in which TCP, not the deadline, decides what arrives first.
//
// A saturated source answers requests that were sent together in one burst, which queues on this
// host's link. While another job uses the link, a job that waits for the source is therefore paced.
// See journal/job-isolation.md.
class ReadWindow {
 private:
  struct JobWindow {
    JobWindow(Clock& clock, uint64_t size)
        : size(size), reads(clock, size), prefetches(clock, size / 2) {}

    uint64_t size;
    FairQueue reads;
    FairQueue prefetches;  // Half as large, and separate so that demand reads never wait for them.
    Duration mean_source_wait{};  // Over about the last `size` bytes. A cache hit counts as 0.
    TimePoint next_start_time;
    Semaphore pacing_lock{1};  // Held by the request that starts next.
    size_t fetch_count = 0;
    Signal fetch_ended;
  };

 public:
  struct Slot {
    std::shared_ptr<JobWindow> job;
    FairQueue::Permit job_permit;
    FairQueue::Permit total_permit;
    std::shared_ptr<JobWindow> fetch_guard;  // Counts in JobWindow::fetch_count.
    uint64_t byte_count = 0;
    TimePoint start_time;
  };

  ReadWindow(Clock& clock, uint64_t max_job_size, uint64_t total_size);

  // Setting `demanded` raises a waiting request to Priority::kDemand.
  Task<Slot> AcquireSlot(Urgency urgency, uint64_t byte_count, Event& demanded);
  void RecordCompletion(const Slot& slot, Tier tier);

 private:
  std::shared_ptr<JobWindow> GetJobWindow(uint64_t job_id);
  // Waits until a fetch of `byte_count` bytes may start. Only fetches that do start delay others,
  // and only while one of them is running.
  Task<> WaitForPacing(JobWindow& job, uint64_t byte_count);

  Clock& clock_;
  uint64_t max_job_size_;
  uint64_t min_job_size_;
  FairQueue total_;
  RecentJobs recent_jobs_;
  std::map<uint64_t, std::shared_ptr<JobWindow>> jobs_;
};

}  // namespace tidepool
